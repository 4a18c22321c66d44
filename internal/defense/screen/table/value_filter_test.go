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
	for tileNumber := range pairs.index.countTiles() {
		pairs.index.loadCodes(pairs.classColumns, tileNumber)
		pairs.index.loadClassCounts(pairs.countedRows, pairs.class)
		for _, value := range scan.values {
			pairs.groupRows([]classValue{value})
			rows := pairs.groupedRows
			pairs.candidates = nil
			for _, large := range pairs.findLargeShares(&valueVisit{classValue: value, firstRank: pairs.index.firstRank}, rows) {
				column := pairs.index.columns[tileNumber*bitset.TileSize+large.Index/256]
				pairs.considerPair(value, column, large.Index%256, float64(large.Count))
			}
			candidateCount += len(pairs.candidates)
			if pairs.selectTiles(value, rows, pairs.index.firstRank)>>tileNumber&1 == 0 {
				skippedCount++
				require.Empty(t, pairs.candidates, "tile %d of %+v", tileNumber, value)
			}
		}
	}
	require.Greater(t, candidateCount, 20)
	require.Greater(t, skippedCount, len(scan.values)*len(features)/bitset.TileSize/2)
}

func TestFilterLimitsAreBelowEveryCandidateAndNearTheLowest(t *testing.T) {
	for _, classRowCount := range []int{150, 3000, 40_000} {
		rows := &countedRows{classCounts: []int{classRowCount}, byClass: make([]codeCounts, 1)}
		scan := &pairScan{countedRows: rows, classRows: make([]uint32, classRowCount)}
		isCandidate := func(rowCount, codeCount, count int) bool {
			scan.candidates, rows.byClass[0][0] = nil, uint32(max(codeCount, count))
			scan.considerPair(classValue{rowCount: rowCount}, 0, 0, float64(count))
			return len(scan.candidates) > 0
		}
		for rowCount := minClusterSize; rowCount <= maxFilteredRowCount; rowCount++ {
			scan.fillLimits(rowCount)
			limits := &scan.filter.limits[rowCount]
			for index, limit := range limits.ofPart {
				const squaredScale = limitIndexScale * limitIndexScale
				codeCount := (classRowCount*index*index + squaredScale - 1) / squaredScale
				for count := 1; count <= limits.partCount*int(limit); count++ {
					require.False(
						t,
						isCandidate(rowCount, codeCount, count),
						"%d of %d rows, index %d",
						count,
						rowCount,
						index,
					)
				}
			}
			if count := limits.partCount*int(limits.ofPart[0]) + 3; count <= rowCount {
				require.True(t, isCandidate(rowCount, 0, count), "%d of %d rows", count, rowCount)
			}
		}
	}
}
