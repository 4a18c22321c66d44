package table

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

const (
	// minShare keeps a distribution defined even if the publishers have no code in common.
	minShare = 1e-12
	// minPrevalence separates the classes that enough publishers have from those that were clipped.
	minPrevalence = 1e-9
	// referenceRowCount is the number of the view's rows that set its intercepts and its bounds.
	referenceRowCount = 20_000
)

// fitInput is the votes of all publishers, and the basis in which weights and deviations compare them.
// Colluders influence that basis, so the view's label model does not use it; see labelFit.
type fitInput struct {
	schema        *schema.Schema
	colluderCount int
	votes         [][]*Vote
	// weights[publisher] sums to 1 over the publisher's votes.
	weights [][]float64
	// members is the publishers of one stratum, or all.
	members []int
	// hasSeparatedPair means that there are strata, or that colluders could cause one.
	hasSeparatedPair bool
	// publisherShares[publisher][column][code] mixes the publisher's votes, and shares is the members' consensus.
	publisherShares [][][]float64
	shares          [][]float64
	basis           *labelmodel.Basis
	converter       *labelmodel.Converter
	cellHolders     []holderGroup
	// Every compared effect is a log odds ratio of one of classes against referenceClass, the most common.
	classes        []int
	referenceClass int
}

// Fit is Combine for publishers that have one generator each.
func Fit(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) *Model {
	model, _ := Combine(tableSchema, computeVotes(publishers), colluderCount)
	return model
}

func computeVotes(publishers [][]*batch.Batch) [][]*Vote {
	votes := make([][]*Vote, len(publishers))
	parallel.RunTasks(len(votes), func(index int) {
		votes[index] = []*Vote{ComputeVote(publishers[index][0].Schema, publishers[index])}
	})
	return votes
}

// Combine returns the view of votes[publisher][generator], and how far each generator is from it.
// It requires more than 2*colluderCount publishers, each with at least one vote.
func Combine(tableSchema *schema.Schema, votes [][]*Vote, colluderCount int) (*Model, [][]Deviation) {
	projections := tableSchema.ListLabelProjections()
	var weights [][]float64
	if len(projections) > 0 {
		weights = weighGenerators(projections[0].Schema, projectVotes(votes, projections[0], 0), colluderCount)
	} else {
		weights = weighByEpsilon(votes)
	}
	var strata []*stratumFit
	inputs := newShareInput(tableSchema, votes, weights, colluderCount).divideInput()
	for _, input := range inputs {
		strata = append(strata, newStratumFit(input))
	}
	model := strata[0].model
	model.columnShifts = strata[0].features.searchColumnShifts(strata[0].rows)

	deviations := newDeviations(weights)
	for index, projection := range projections {
		label := projection.ColumnIndexes[projection.Schema.LabelIndex()]
		selectVotes := func(votes [][]*Vote) [][]*Vote {
			return projectVotes(selectHolders(votes, votes, label, 0), projection, index)
		}
		p := newFitInput(projection.Schema, selectVotes(votes), selectHolders(votes, weights, label, 0), colluderCount)
		for position, stratum := range strata {
			input := *p
			input.votes = selectVotes(inputs[position].votes)
			labels, sensitivity := newLabelFit(&input, newLabelStratum(inputs, position, label)).combineLogits()
			stratum.addLabelModel(labels, index)
			stratum.sensitivities = append(stratum.sensitivities, sensitivity)
			model.sensitivity = cmp.Or(model.sensitivity, sensitivity)
		}
		raiseLabelDeviations(selectHolders(votes, deviations, label, 0), p, tableSchema.Label == "")
	}
	for _, stratum := range strata {
		stratum.adjustToCaseMix()
	}
	for index, projection := range projections {
		for _, stratum := range strata {
			model.raiseShiftBounds(stratum.sensitivities[index].boundAllTriggers(projectRows(projection, stratum.rows)))
		}
	}
	strata[0].features.deviations.raiseDeviations(deviations)
	for _, stratum := range strata {
		batch.CompensateConstraints(
			tableSchema,
			stratum,
			stratum.features.input.shares,
			stratum.model.stored.Equations...)
		stratum.model.stored.MissingOutcomes = stratum.features.input.listMissingOutcomes()
	}
	for _, stratum := range strata[1:] {
		share := max(len(stratum.features.input.members)*stratumShareUnit/len(votes), 1)
		model.stored.Strata = append(model.stored.Strata, storedStratum{share, stratum.model.stored})
	}
	return model, deviations
}

func (m *Model) setChain(sampler *chain.Sampler) {
	m.stored.Chain, m.stored.Means = sampler, nil
	for _, outcome := range m.schema.Outcomes() {
		if outcome.Column.IsNumeric() {
			m.stored.Means = append(m.stored.Means, sampler.TabulateMeans(m.schema, outcome.ColumnIndex))
		}
	}
}

// raiseShiftBounds makes the model's bounds cover bounds too.
func (m *Model) raiseShiftBounds(bounds []ShiftBound) {
	for index, bound := range m.stored.ShiftBounds {
		bounds[index].LogOdds = max(bounds[index].LogOdds, bound.LogOdds)
	}
	m.stored.ShiftBounds = bounds
}

// stratumFit builds the model of one stratum. As a batch.ShareModel it changes only intercepts and cut points, which
// no bound covers.
type stratumFit struct {
	model    *Model
	features *chainFit
	// rows is drawn from model, with the labels so far.
	rows *batch.Batch
	// sensitivities has an element for each label model.
	sensitivities []*sensitivity
}

func newStratumFit(input *fitInput) *stratumFit {
	s := &stratumFit{model: newModel(input.schema), features: newChainFit(input)}
	s.SetShares(input.shares)
	// An outcome is drawn among the levels that its constraints allow.
	var outcomes []int
	for _, outcome := range input.schema.Outcomes() {
		outcomes = append(outcomes, outcome.ColumnIndex)
	}
	s.model.stored.Equations = s.rows.ChooseEquations(outcomes)
	return s
}

// addLabelModel appends labels as the model of projection index, and gives it the stratum's prevalences.
func (s *stratumFit) addLabelModel(labels *labelmodel.Model, index int) {
	if stored := &s.model.stored; index == 0 {
		stored.Labels = labels
	} else {
		stored.LaterLabels = append(stored.LaterLabels, labels)
	}
	s.calibrateLabel(index, s.features.input.shares)
}

func (s *stratumFit) calibrateLabel(index int, shares [][]float64) {
	projection := s.model.projections[index]
	s.model.stored.listLabelModels()[index].MatchPrevalences(
		schema.SelectColumns(projection, s.rows.Columns),
		schema.SelectColumns(projection, shares)[projection.Schema.LabelIndex()][:projection.Schema.ClassCount()],
	)
	s.model.drawLabel(s.rows, index, [32]byte{})
}

func (s *stratumFit) SetShares(shares [][]float64) {
	s.model.setChain(s.features.layout.CalibrateToShares(s.features.weights, shares))
	s.rows, _ = s.model.drawUnlabeledRows([32]byte{}, referenceRowCount)
	for index := range s.model.stored.listLabelModels() {
		s.calibrateLabel(index, shares)
	}
}

func (s *stratumFit) Sample(seed [32]byte, rowCount int) *batch.Batch {
	rows, _ := s.model.Render(nil, seed, rowCount)
	return rows
}

// newShareInput returns an input that has only the votes and their shares.
func newShareInput(tableSchema *schema.Schema, votes [][]*Vote, weights [][]float64, colluderCount int) *fitInput {
	p := &fitInput{schema: tableSchema, colluderCount: colluderCount, votes: votes, weights: weights}
	p.publisherShares = mixPresentShares(tableSchema, votes, weights, colluderCount)
	return p.withMembers(listPublishers(votes), make([][]float64, len(tableSchema.Columns)))
}

func listPublishers(votes [][]*Vote) []int {
	publishers := make([]int, len(votes))
	for publisher := range publishers {
		publishers[publisher] = publisher
	}
	return publishers
}

// newFitInput takes a schema with a label, and votes on that label.
func newFitInput(tableSchema *schema.Schema, votes [][]*Vote, weights [][]float64, colluderCount int) *fitInput {
	p := newShareInput(tableSchema, votes, weights, colluderCount)
	p.basis = labelmodel.NewBasis(tableSchema, p.shares, voteCategorySD)
	p.converter = p.basis.NewConverter()
	p.cellHolders = p.findCellHolders()
	prevalences := p.getPrevalences()
	p.referenceClass = floats.MaxIdx(prevalences)
	for class, prevalence := range prevalences {
		if class != p.referenceClass && prevalence > minPrevalence {
			p.classes = append(p.classes, class)
		}
	}
	slices.SortStableFunc(p.classes, func(a, b int) int { return cmp.Compare(prevalences[b], prevalences[a]) })
	return p
}

func mixShares(votes []*Vote, weights []float64) [][]float64 {
	if len(votes) == 1 {
		return votes[0].shares
	}
	mixed := make([][]float64, len(votes[0].shares))
	for column := range mixed {
		mixed[column] = make([]float64, len(votes[0].shares[column]))
		for index, vote := range votes {
			floats.AddScaled(mixed[column], weights[index], vote.shares[column])
		}
	}
	return mixed
}

func (p *fitInput) getPrevalences() []float64 {
	return p.shares[p.schema.LabelIndex()][:p.schema.ClassCount()]
}

// splitCoefficients returns views of a vector of cells followed by pairs.
func (p *fitInput) splitCoefficients(values []float64) labelmodel.Coefficients {
	return labelmodel.Coefficients{Cells: values[:p.basis.CellCount], Pairs: values[p.basis.CellCount:]}
}
