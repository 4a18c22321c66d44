package table

import (
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/bitset"
	"cirrus.example/cirrus/test/slowtest"
)

func TestFilterSkipsMostTilesAndNoCandidate(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 40)
	b := fitGenerator(t, simulateLabs(10, 30_000), 1).Sample([32]byte{}, batch.DefaultRowCount)
	random := rand.New(rand.NewPCG(1, 2))
	features := listFeatures(b.Schema)
	// Clusters of 6 to 25 rows straddle the lowest count of a candidate.
	for cluster := range 100 {
		source := random.IntN(b.RowCount)
		first := random.IntN(len(features))
		second := random.IntN(len(features))
		for range 6 + cluster%20 {
			row := random.IntN(b.RowCount)
			b.Labels()[row] = 1
			for _, column := range []int{features[first], features[second]} {
				b.Columns[column][row] = b.Columns[column][source]
			}
		}
	}
	scan := new(valueScan)
	scan.countColumns(b.Schema, b.Columns, 2)
	scan.measureValues(windowEffort, 0)
	pairs := &scan.pairs
	require.True(t, pairs.filter.isEnabled)

	skippedCount := 0
	candidateCount := 0
	for _, value := range scan.values {
		rows := make([]uint32, value.rowCount)
		pairs.findRows(rows, value)
		tiles := pairs.selectTiles(value, rows, pairs.index.firstRank)
		for tileNumber := range pairs.index.tiles {
			pairs.candidates = nil
			pairs.collectCandidates(value, rows, tileNumber, pairs.index.firstRank)
			candidateCount += len(pairs.candidates)
			if tiles>>tileNumber&1 == 0 {
				skippedCount++
				require.Empty(t, pairs.candidates, "tile %d of %+v", tileNumber, value)
			}
		}
	}
	require.Greater(t, candidateCount, 20)
	require.Greater(t, skippedCount, len(scan.values)*len(features)/bitset.TileSize/2)
}
