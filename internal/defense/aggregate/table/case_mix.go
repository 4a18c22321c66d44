package table

import (
	"maps"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

// The shares of a column or class that a revision adds describe its holders' patients, and the view's rows have the
// case mix of all members. So the intercepts of such a column are calibrated on the holders' case mix, and its shares
// are those that result on the view's. See journal/chain-view-strata.md.

const (
	caseMixRowCount = 100_000
	// caseMixPriorShare keeps a rare code from following its sampling error.
	caseMixPriorShare = 5.0 / caseMixRowCount
)

// adjustToCaseMix replaces the shares of the columns and classes that only some members hold. It needs all label models.
func (s *stratumFit) adjustToCaseMix() {
	p := s.features.input
	// Revisions only add, so equal counts are equal sets of holders.
	columnsByHolderCount := map[int][]int{}
	for column := range p.shares {
		count := len(p.listHolders(column, len(p.shares[column])-1))
		isNew := len(p.listHolders(column, 0)) == count
		isLabel := slices.Contains(p.schema.ListCategoryOutcomes(), column)
		if count > p.colluderCount && count < len(p.members) && (isNew || isLabel) {
			columnsByHolderCount[count] = append(columnsByHolderCount[count], column)
		}
	}
	for _, count := range slices.Backward(slices.Sorted(maps.Keys(columnsByHolderCount))) {
		m := newHolderModel(s, columnsByHolderCount[count])
		shares := p.shares
		for _, column := range m.columns {
			shares = m.restoreDroppedRows(shares, column)
		}
		p.shares = m.transferShares(shares)
		s.SetShares(p.shares)
	}
}

// holderModel is the stratum's model, calibrated to the shares of the members that hold columns. While it is in use,
// the stratum's labels among columns keep the holders' intercepts.
type holderModel struct {
	stratum *stratumFit
	columns []int
	holders *fitInput
	steps   []chain.Step
	// rows has the holders' case mix, and rowShares is its shares.
	rows      *batch.Batch
	rowShares [][]float64
}

func newHolderModel(s *stratumFit, columns []int) *holderModel {
	p := s.features.input
	holders := p.withMembers(p.listHolders(columns[0], len(p.shares[columns[0]])-1), p.shares)
	s.SetShares(holders.shares)
	m := &holderModel{stratum: s, columns: columns, holders: holders, steps: s.model.stored.Chain.Steps}
	m.rows = m.drawRows(holders.shares)
	m.rowShares = labelmodel.CountShares(p.schema, m.rows.Columns)
	return m
}

// drawRows draws m.columns as the holders do, and the others with shares. Every call uses the same random numbers.
func (m *holderModel) drawRows(shares [][]float64) *batch.Batch {
	s := m.stratum
	steps := s.features.layout.CalibrateToShares(s.features.weights, shares).Steps
	for index, step := range m.steps {
		if slices.Contains(m.columns, step.Column) {
			steps[index] = step
		}
	}
	s.model.setChain(&chain.Sampler{Steps: steps})
	s.rows, _ = s.model.drawUnlabeledRows([32]byte{}, caseMixRowCount)
	for index, projection := range s.model.projections {
		if slices.Contains(m.columns, projection.ColumnIndexes[projection.Schema.LabelIndex()]) {
			s.model.drawLabel(s.rows, index, [32]byte{})
		} else {
			s.calibrateLabel(index, shares)
		}
	}
	return s.rows
}

// transferShares returns a copy of shares in which the new codes of m.columns have the holders' conditional distribution.
func (m *holderModel) transferShares(shares [][]float64) [][]float64 {
	p := m.stratum.features.input
	rowShares := labelmodel.CountShares(p.schema, m.drawRows(shares).Columns)
	transferred := slices.Clone(shares)
	for _, column := range m.columns {
		codeShares := slices.Clone(m.holders.shares[column])
		for code, share := range rowShares[column] {
			codeShares[code] *= (share + caseMixPriorShare) / (m.rowShares[column][code] + caseMixPriorShare)
		}
		floats.Scale(1/floats.Sum(codeShares), codeShares)
		// All members vote on the proportions among the earlier classes.
		if count := p.countCommonCodes(column); count != allCodes {
			earlier := shares[column][:count]
			floats.ScaleTo(codeShares[:count], floats.Sum(codeShares[:count])/floats.Sum(earlier), earlier)
		}
		transferred[column] = codeShares
	}
	return transferred
}

// restoreDroppedRows returns shares with the patients of the new classes of label, as far as the members that lack
// those classes have dropped them. The evidence is that the classes are rarer in the view's case mix than in the holders'.
func (m *holderModel) restoreDroppedRows(shares [][]float64, label int) [][]float64 {
	p := m.stratum.features.input
	firstNewClass := p.countCommonCodes(label)
	if firstNewClass == allCodes {
		return shares
	}
	classColumns := make([][]byte, len(shares))
	for row, class := range m.rows.Columns[label] {
		for column := 0; int(class) >= firstNewClass && column < len(shares); column++ {
			classColumns[column] = append(classColumns[column], m.rows.Columns[column][row])
		}
	}
	if len(classColumns[label]) == 0 {
		return shares
	}
	classShares := labelmodel.CountShares(p.schema, classColumns)
	addRows := func(addedShare float64) [][]float64 {
		mixed := slices.Clone(shares)
		for column, codeShares := range shares {
			if column != label && len(p.listHolders(column, 0)) > len(m.holders.members) {
				mixed[column] = floats.ScaleTo(make([]float64, len(codeShares)), 1-addedShare, codeShares)
				floats.AddScaled(mixed[column], addedShare, classShares[column])
			}
		}
		return mixed
	}
	sumNewClasses := func(shares [][]float64) float64 { return floats.Sum(shares[label][firstNewClass:]) }
	expected := sumNewClasses(m.holders.shares)
	// maxShare restores the rows if every other member has dropped them.
	keptShare := expected * float64(len(m.holders.members)) / float64(len(p.members))
	maxShare := (expected - keptShare) / (1 - keptShare)
	lowest, highest := sumNewClasses(m.transferShares(shares)), sumNewClasses(m.transferShares(addRows(maxShare)))
	if highest <= lowest {
		return shares
	}
	return addRows(maxShare * clampValue((expected-lowest)/(highest-lowest), 0, 1))
}
