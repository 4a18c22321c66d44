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
	"cirrus.example/cirrus/internal/numeric/robust"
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
	// publisherShares[publisher][column][code] mixes the publisher's votes, and shares is their consensus.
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
	model := newModel(tableSchema)
	var weights [][]float64
	if len(model.projections) > 0 {
		weights = weighGenerators(
			model.projections[0].Schema,
			projectVotes(votes, model.projections[0], 0),
			colluderCount,
		)
	} else {
		weights = weighByEpsilon(votes)
	}
	features := newChainFit(newShareInput(tableSchema, votes, weights, colluderCount))
	model.setChain(features.layout.Calibrate(features.weights))
	rows, _ := model.drawUnlabeledRows([32]byte{}, referenceRowCount)
	model.columnShifts = features.searchColumnShifts(rows)

	deviations := newDeviations(weights)
	for index, projection := range model.projections {
		p := newFitInput(projection.Schema, projectVotes(votes, projection, index), weights, colluderCount)
		model.addLabelModel(p, projectRows(projection, rows))
		model.drawLabel(rows, index, [32]byte{})
		raiseLabelDeviations(deviations, p, tableSchema.Label == "")
	}
	features.deviations.raiseDeviations(deviations)
	batch.CompensateConstraints(tableSchema, shareModel{model, features}, features.input.shares)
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

// shareModel is a fitted view as a batch.ShareModel. Only intercepts and cut points change, which no bound covers.
type shareModel struct {
	model    *Model
	features *chainFit
}

func (s shareModel) SetShares(shares [][]float64) {
	m := s.model
	m.setChain(s.features.layout.CalibrateToShares(s.features.weights, shares))
	rows, _ := m.drawUnlabeledRows([32]byte{}, referenceRowCount)
	for index, labels := range m.stored.listLabelModels() {
		projection := m.projections[index]
		labelShares := schema.SelectColumns(projection, shares)[projection.Schema.LabelIndex()]
		labels.MatchPrevalences(
			schema.SelectColumns(projection, rows.Columns),
			labelShares[:projection.Schema.ClassCount()],
		)
		m.drawLabel(rows, index, [32]byte{})
	}
}

func (s shareModel) Sample(seed [32]byte, rowCount int) *batch.Batch {
	rows, _ := s.model.Render(nil, seed, rowCount)
	return rows
}

// addLabelModel combines the votes on the next label. rows holds the view's rows, with the earlier labels.
func (m *Model) addLabelModel(p *fitInput, rows *batch.Batch) {
	labels, sensitivity := newLabelFit(p).combineLogits()
	labels.MatchPrevalences(rows.Columns, p.getPrevalences())
	bounds := sensitivity.boundAllTriggers(rows)
	if m.stored.Labels == nil {
		m.stored.Labels, m.sensitivity, m.stored.ShiftBounds = labels, sensitivity, bounds
		return
	}
	m.stored.LaterLabels = append(m.stored.LaterLabels, labels)
	for index, bound := range bounds {
		m.stored.ShiftBounds[index].LogOdds = max(m.stored.ShiftBounds[index].LogOdds, bound.LogOdds)
	}
}

// newShareInput returns an input that has only the votes and their shares.
func newShareInput(tableSchema *schema.Schema, votes [][]*Vote, weights [][]float64, colluderCount int) *fitInput {
	p := &fitInput{schema: tableSchema, colluderCount: colluderCount, votes: votes, weights: weights}
	for publisher := range votes {
		p.publisherShares = append(p.publisherShares, mixShares(votes[publisher], weights[publisher]))
	}
	p.shares = make([][]float64, len(tableSchema.Columns))
	parallel.RunTasks(len(p.shares), func(column int) { p.shares[column] = p.combineShares(column) })
	return p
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

// combineShares returns the winsorized share of each code. A label is never missing.
func (p *fitInput) combineShares(column int) []float64 {
	shares := make([]float64, p.schema.Columns[column].LevelCount()+1)
	values := make([]float64, len(p.votes))
	for code := range shares {
		for publisher := range values {
			values[publisher] = p.publisherShares[publisher][column][code]
		}
		shares[code] = robust.ComputeWinsorizedMean(values, p.colluderCount) + minShare
	}
	if p.schema.IsOutcome(column) {
		shares[len(shares)-1] = 0
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

func (p *fitInput) getPrevalences() []float64 {
	return p.shares[p.schema.LabelIndex()][:p.schema.ClassCount()]
}

// splitCoefficients returns views of a vector of cells followed by pairs.
func (p *fitInput) splitCoefficients(values []float64) labelmodel.Coefficients {
	return labelmodel.Coefficients{Cells: values[:p.basis.CellCount], Pairs: values[p.basis.CellCount:]}
}
