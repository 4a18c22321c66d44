package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
)

// A stratum is a group of publishers whose patients barely overlap with most others' in some column, as the
// ages of children's hospitals do. No vote compares the two groups, so the view draws each from a model with its own
// shares and effects. See journal/chain-view-strata.md.

// stratumShareUnit is the integer value of a share of 1.
const stratumShareUnit = 1 << 16

// quietNaNBits is fixed, because a pinned view keeps its bytes on every CPU.
const quietNaNBits = 0x7fc00000

// storedStratum draws Share/stratumShareUnit of the view's rows. Model has no strata of its own.
type storedStratum struct {
	Share int         `json:"share"`
	Model storedModel `json:"model"`
}

// divideInput returns an input for each stratum. Each has every vote, but its own members and shares.
func (p *fitInput) divideInput() (inputs []*fitInput) {
	s := newSeparation(p)
	p.hasSeparatedPair = s.hasSeparatedPair()
	strata := s.findStrata()
	if len(strata) == 1 {
		return []*fitInput{p}
	}
	typicalShares := slices.Clone(p.shares)
	for index, members := range strata {
		input := p.withMembers(members, typicalShares)
		input.votes = input.markReductions()
		inputs = append(inputs, input)
		for column := 0; index == 0 && column < len(typicalShares); column++ {
			if isObserved(input.shares[column]) {
				typicalShares[column] = input.shares[column]
			}
		}
	}
	return inputs
}

// listMissingOutcomes returns the outcomes whose members' shares only colluders could have supplied. The other
// publishers' shares describe other patients.
func (p *fitInput) listMissingOutcomes() (columns []int) {
	for _, outcome := range p.schema.Outcomes() {
		if len(p.listHolders(outcome.ColumnIndex, 0)) <= p.colluderCount {
			columns = append(columns, outcome.ColumnIndex)
		}
	}
	return columns
}

// clearMissingOutcomes makes the cells of MissingOutcomes missing, and their predictions NaN.
func (m *Model) clearMissingOutcomes(rows *batch.Batch, predictions []float32) {
	width := m.schema.PredictionWidth()
	for _, outcome := range m.schema.Outcomes() {
		if !slices.Contains(m.stored.MissingOutcomes, outcome.ColumnIndex) {
			continue
		}
		for row := range rows.RowCount {
			rows.Columns[outcome.ColumnIndex][row] = outcome.Column.MissingCode()
			for offset := range outcome.PredictionWidth() {
				predictions[row*width+outcome.PredictionOffset+offset] = math.Float32frombits(quietNaNBits)
			}
		}
	}
}

func (m *Model) validateStrata() error {
	remainder := stratumShareUnit
	for index, stored := range m.stored.Strata {
		stratum := &Model{schema: m.schema, projections: m.projections, stored: stored.Model}
		if stored.Share < 1 || stored.Share >= remainder || stored.Model.Chain == nil || len(stored.Model.Strata) > 0 {
			return fmt.Errorf("its stratum %d is not a chain with a share from 1 to %d", index, remainder-1)
		}
		if err := stratum.validateShape(); err != nil {
			return err
		}
		remainder -= stored.Share
	}
	return nil
}

// mixStrata replaces random rows, and their predictions, by those of each stratum.
func (m *Model) mixStrata(rows *batch.Batch, predictions []float32, seed [32]byte) {
	width, start := m.schema.PredictionWidth(), 0
	for index, stored := range m.stored.Strata {
		random := rand.NewChaCha8(digest.Sum(append(seed[:], "strata"...)))
		var replaced []int
		for row := range rows.RowCount {
			if draw := int(random.Uint64() % stratumShareUnit); draw >= start && draw < start+stored.Share {
				replaced = append(replaced, row)
			}
		}
		start += stored.Share
		stratum := &Model{schema: m.schema, projections: m.projections, stored: stored.Model}
		drawn, drawnPredictions := stratum.Render(
			nil,
			digest.Sum(fmt.Appendf(seed[:], "stratum %d", index)),
			len(replaced),
		)
		for position, row := range replaced {
			for column, codes := range drawn.Columns {
				rows.Columns[column][row] = codes[position]
			}
			copy(predictions[row*width:], drawnPredictions[position*width:][:width])
		}
	}
}
