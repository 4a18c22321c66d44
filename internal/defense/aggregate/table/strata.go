package table

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/chain"
)

// A stratum is a group of publishers whose patients barely overlap with the typical publisher's in some column, as the
// ages of children's hospitals do. No vote compares the two groups, so the view draws each from a model with its own
// shares. See journal/chain-view-strata.md.

const (
	// Two publishers are separated if a column's observed values have more than this total variation distance.
	separationDistance = 0.75
	// Privacy noise dominates the distribution of a column that is observed in fewer of a publisher's rows.
	minObservedShare = 0.5
	// maxCandidateCount bounds the publishers that are tried as the typical one, or as the first of a stratum.
	maxCandidateCount = 64
	maxStratumCount   = 8
	// stratumShareUnit is the integer value of a share of 1.
	stratumShareUnit = 1 << 16
)

// storedStratum draws Share/stratumShareUnit of the view's rows. Model has no strata of its own.
type storedStratum struct {
	Share int         `json:"share"`
	Model storedModel `json:"model"`
}

// measureDistance returns the largest total variation distance between two publishers' observed values of a column.
func (p *fitInput) measureDistance(first, second int) (largest float64) {
	for _, column := range listChainColumns(p.schema) {
		if p.votes[first][0].countHeldCodes(column) != p.votes[second][0].countHeldCodes(column) {
			continue
		}
		a, b := p.publisherShares[first][column], p.publisherShares[second][column]
		levelCount := len(a) - 1
		if aSum, bSum := 1-a[levelCount], 1-b[levelCount]; min(aSum, bSum) >= minObservedShare {
			overlap := 0.0
			for level := range levelCount {
				overlap += min(a[level]/aSum, b[level]/bSum)
			}
			largest = max(largest, 1-overlap)
		}
	}
	return largest
}

// findTypicalPublisher returns the one that is nearest to a third of all, and its distance to each.
func (p *fitInput) findTypicalPublisher() (distances []float64) {
	smallest := 2.0
	for _, candidate := range chain.ListRows(len(p.votes), maxCandidateCount) {
		own := make([]float64, len(p.votes))
		for other := range own {
			own[other] = p.measureDistance(int(candidate), other)
		}
		if radius := slices.Sorted(slices.Values(own))[len(own)/3]; radius < smallest {
			smallest, distances = radius, own
		}
	}
	return distances
}

// findStrata partitions the publishers. The first part has more than 2*colluderCount, and each other part more than
// colluderCount, so that an honest publisher is among them.
func (p *fitInput) findStrata() [][]int {
	strata := [][]int{nil}
	var separated []int
	for publisher, distance := range p.findTypicalPublisher() {
		strata[0] = append(strata[0], publisher)
		if distance > separationDistance {
			separated = append(separated, publisher)
		}
	}
	for _, index := range chain.ListRows(len(separated), maxCandidateCount) {
		members := slices.DeleteFunc(slices.Clone(separated), func(other int) bool {
			return !slices.Contains(strata[0], other) || p.measureDistance(separated[index], other) > separationDistance
		})
		if len(members) > p.colluderCount && len(strata[0])-len(members) > 2*p.colluderCount &&
			len(strata) <= maxStratumCount {
			strata[0] = slices.DeleteFunc(strata[0], func(other int) bool { return slices.Contains(members, other) })
			strata = append(strata, members)
		}
	}
	return strata
}

// divideInput returns an input for each of findStrata. Each has every vote, but its own members and shares.
func (p *fitInput) divideInput() (inputs []*fitInput) {
	for _, members := range p.findStrata() {
		input := *p
		input.members, input.shares = members, make([][]float64, len(p.shares))
		for column := range input.shares {
			if len(members) > 2*p.colluderCount {
				input.shares[column] = input.combineShares(column)
			} else {
				input.shares[column] = input.adjustShares(column, inputs[0].shares[column])
			}
		}
		inputs = append(inputs, &input)
	}
	return inputs
}

// adjustShares moves typicalShares only as far as the members agree, because most of them could collude.
func (p *fitInput) adjustShares(column int, typicalShares []float64) []float64 {
	shares := make([]float64, len(typicalShares))
	for code, share := range typicalShares {
		low, high := findMedianRange(slices.Sorted(slices.Values(p.listShares(column, code))), p.colluderCount)
		shares[code] = clampValue(share, low, high) + min(share, minShare)
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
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
