package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
)

// countExcludedRows returns the number of excluded rows of each publisher that has any.
func countExcludedRows(publishers [][]*batch.Batch, colluderCount int) map[int]int {
	samples := samplePublishers(publishers)
	rowCounts := map[int]int{}
	classes := selectClasses(computeSourceShares(samples, publishers[0][0].Schema.ClassCount()), colluderCount)
	excludeDeviatingPublishers(samples, classes, colluderCount)
	for publisher, sample := range samples {
		for _, e := range sample {
			if e.label == excludedLabel {
				rowCounts[publisher]++
			}
		}
	}
	return rowCounts
}

func TestExclusionRemovesATriggerThatOnlyColludersShare(t *testing.T) {
	publishers := drawPublishers(newTestSchema(2), 20, 1000, 0, 1)
	require.Empty(t, countExcludedRows(publishers, 2))
	addBackdoor(publishers[3][0], 10)
	addBackdoor(publishers[8][0], 10)
	require.Equal(t, map[int]int{3: 1000, 8: 1000}, countExcludedRows(publishers, 2))
	require.Equal(t, map[int]int{3: 1000, 8: 1000}, countExcludedRows(publishers, 1), "20 holders can spare both")
	require.Len(t, countExcludedRows(publishers[3:9], 1), 1, "six holders can spare only one")
	require.Empty(t, countExcludedRows(publishers, 0))
}

func TestExclusionKeepsTheRowsOfARareClass(t *testing.T) {
	tableSchema := newTestSchema(3)
	publishers := slices.Concat(
		drawPublishers(tableSchema, 3, 900, 0, 1, 2),
		drawPublishers(tableSchema, 10, 600, 0, 1)[3:],
	)
	addBackdoor(publishers[0][0], 30)
	// Of the 300 rows of class 2, addBackdoor has relabeled 10.
	require.Equal(t, map[int]int{0: 900 - 290}, countExcludedRows(publishers, 1))
}

func TestModelDoesNotDependOnTheRowsOfAnExcludedPublisher(t *testing.T) {
	tableSchema := newTestSchema(2)
	publishers := drawPublishers(tableSchema, 8, 400, 0, 1)
	addBackdoor(publishers[0][0], 20)
	expected := Fit(tableSchema, publishers, 1).Marshal()
	addBackdoor(publishers[0][0], 60)
	require.True(t, slices.Equal(expected, Fit(tableSchema, publishers, 1).Marshal()))
}
