package records

import (
	"cmp"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file tells the shards of one stay from stays in separate files. Their records can be equal, so the files'
// names decide, which are public. See journal/bugs/input/stays-in-separate-files-merge.md.

// shardNamePattern matches the names that table writers give the parts of one table by default.
var shardNamePattern = regexp.MustCompile(strings.Join([]string{
	`^part-([mr]-)?\d+([-.]|$)`,     // Spark, Hadoop and Arrow's write_dataset
	`^[0-9a-f]{32}-\d+\.`,           // Arrow's write_to_dataset
	`^part\.\d+\.|^\d+\.part(\.|$)`, // Dask
	`^data_\d{1,3}\.`,               // DuckDB; four digits may be a year
	`^0\d{5}_\d+(_copy_\d+)?(\.|$)`, // Hive
	`(^|\D)0{6}\d{6}(\.|$)`,         // BigQuery
}, "|"))

const (
	// minInterleavedCount exceeds the late entries that an incremental export usually has.
	minInterleavedCount = 3
	// maxSortedChance is the chance that two parts of a shuffled series are sorted, above which that shows nothing.
	maxSortedChance = 1e-5
)

// getShardSet returns a key that the shards of one table share, and that any other file has alone.
func getShardSet(path string) string {
	if shardNamePattern.MatchString(filepath.Base(path)) {
		return filepath.Dir(path)
	}
	return path
}

func (c *collector) isInOneShardSet(series ...sample) bool {
	return !slices.ContainsFunc(series, func(other sample) bool {
		return other.fileNumber != series[0].fileNumber &&
			c.fileStarts[other.fileNumber-1].shardSet != c.fileStarts[series[0].fileNumber-1].shardSet
	})
}

// hasInterleavedFiles takes a series in the order of the input. It reports whether two files that are no shards of one
// table each hold a sorted run, with results of its own within the other's period.
func (c *collector) hasInterleavedFiles(series []sample) bool {
	if series[0].rank != series[len(series)-1].rank || c.isInOneShardSet(series...) {
		return false
	}
	var runs [][]sample
	for start, end := 0, 1; start < len(series); end++ {
		if end < len(series) && series[end].fileNumber == series[start].fileNumber {
			continue
		}
		if riseCount, fallCount := countChanges(series[start:end]); min(riseCount, fallCount) == 0 {
			run := slices.SortedFunc(slices.Values(series[start:end]), compareResults)
			runs = append(runs, slices.CompactFunc(run, func(a, b sample) bool { return compareResults(a, b) == 0 }))
		}
		start = end
	}
	for index, run := range runs {
		if slices.ContainsFunc(runs[:index], func(other []sample) bool {
			return hasOwnResultsWithin(run, other) && hasOwnResultsWithin(other, run) &&
				!c.isInOneShardSet(run[0], other[0]) &&
				computeSortedChance(run)*computeSortedChance(other) < maxSortedChance
		}) {
			return true
		}
	}
	return false
}

func compareResults(a, b sample) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.valueHash, b.valueHash))
}

// hasOwnResultsWithin takes two runs in the order of compareResults. A result that both have is a copy.
func hasOwnResultsWithin(run, other []sample) bool {
	count := 0
	start, _ := slices.BinarySearchFunc(run, other[0], compareResults)
	for _, result := range run[start:] {
		if result.time > other[len(other)-1].time || count == minInterleavedCount {
			break
		} else if _, isCopy := slices.BinarySearchFunc(other, result, compareResults); !isCopy {
			count++
		}
	}
	return count == minInterleavedCount
}

// computeSortedChance returns an upper bound of the chance that a shuffle sorts run in either direction.
func computeSortedChance(run []sample) float64 {
	riseCount, _ := countChanges(run)
	return min(1, 2/math.Gamma(float64(riseCount+2)))
}
