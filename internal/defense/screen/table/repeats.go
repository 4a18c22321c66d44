package table

import (
	"encoding/binary"
	"math"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// hashBitCount keeps the counts of the row hashes in the second-level cache. Collisions cost a
	// default batch of distinct rows 2% of its entropy.
	hashBitCount                          = 16
	repeatedRowsFloor, repeatedRowsFactor = 4, 1.5
	// The priors, in nats, give a batch of one repeated row the ratio 10.
	columnEntropyPrior, rowEntropyPrior = 0.1, 0.01
)

// repeatScan finds batches that consist of copies of a few rows.
type repeatScan struct {
	hashes []uint64
	counts [1 << hashBitCount]uint32
}

// measureRepeats returns the entropy that rows would have if their features were independent, over
// the entropy that they have. Counting equal rows would instead reject every narrow table.
// It returns 1 in place of a ratio that is too low to affect a verdict or a threshold.
func (s *repeatScan) measureRepeats(rows *countedRows, index *tileIndex) float64 {
	if rows.rowCount < minClusterSize {
		return 0
	}
	// No sample has more entropy than one of distinct rows.
	maxEntropy := math.Log(float64(rows.rowCount))
	entropySum := 0.0
	for _, column := range rows.features {
		entropy := computeEntropy(rows.totals[column][:rows.countCodes(column)], rows.rowCount)
		// Rows have at least the entropy of any one feature, which mostly settles the check.
		if (maxEntropy+columnEntropyPrior)/(entropy+rowEntropyPrior) <= repeatedRowsFloor/repeatedRowsFactor {
			return 1
		}
		entropySum += entropy
	}
	rowEntropy := s.computeRowEntropy(rows, index)
	return (min(entropySum, maxEntropy) + columnEntropyPrior) / (rowEntropy + rowEntropyPrior)
}

// computeEntropy returns the entropy, in nats, of counts that sum to rowCount.
func computeEntropy[Count float64 | uint32](counts []Count, rowCount int) float64 {
	sum := 0.0
	for _, count := range counts {
		if count > 1 {
			sum += float64(count) * math.Log(float64(count))
		}
	}
	return max(math.Log(float64(rowCount))-sum/float64(rowCount), 0)
}

func (s *repeatScan) computeRowEntropy(rows *countedRows, index *tileIndex) float64 {
	const multiplier = 0x9e3779b97f4a7c15
	s.hashes = resizeBuffer(s.hashes, rows.rowCount)
	clear(s.hashes)
	for tileNumber := range index.countTiles() {
		index.loadCodes(rows.columns, tileNumber)
		codes := index.codes
		for row, hash := range s.hashes {
			hash = (hash ^ binary.LittleEndian.Uint64(codes[row*bitset.TileSize:])) * multiplier
			s.hashes[row] = hash ^ hash>>32
		}
	}
	clear(s.counts[:])
	for _, hash := range s.hashes {
		s.counts[hash*multiplier>>(64-hashBitCount)]++
	}
	return computeEntropy(s.counts[:], rows.rowCount)
}
