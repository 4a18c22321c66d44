package quality

import (
	"fmt"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// ColumnSummary describes one column as it was read, so that a wrong unit or code is noticed.
type ColumnSummary struct {
	Name         string `json:"name"`
	MissingCount int    `json:"missing_count"`
	// Quantiles holds the minimum, median and maximum of a numeric column that has any value.
	Quantiles []float64 `json:"quantiles,omitempty"`
	Mean      float64   `json:"mean,omitempty"`
	// CategoryCounts holds the number of rows with each value of a category column.
	CategoryCounts map[string]int `json:"category_counts,omitempty"`
	// Description is one line of text about the values.
	Description string `json:"-"`
}

// SummarizeColumns returns exact statistics of every column but the image and a course's ID.
func SummarizeColumns(data *dataset.Dataset) (summaries []ColumnSummary) {
	for index, codes := range data.Columns {
		column := &data.Schema.Columns[index]
		if column.Type == schema.TypeImage || column.Type == schema.TypeCourseID {
			continue
		}
		counts := countCodes(codes)
		summary := ColumnSummary{
			Name:         column.Name,
			MissingCount: counts[column.MissingCode()],
			Description:  "no values",
		}
		switch counts := counts[:column.LevelCount()]; {
		case summary.MissingCount == len(codes):
		case column.IsNumeric():
			summary.describeNumbers(column, counts)
		default:
			summary.describeCategories(column, counts)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func (s *ColumnSummary) describeNumbers(column *schema.Column, counts []int) {
	for _, fraction := range []float64{0, 0.5, 1} {
		s.Quantiles = append(s.Quantiles, column.Levels()[findQuantile(counts, fraction)])
	}
	s.Mean, _ = computeMoments(column, counts)
	s.Description = fmt.Sprintf("min %s, median %s, mean %.4g, max %s %s",
		formatLevel(s.Quantiles[0]), formatLevel(s.Quantiles[1]), s.Mean, formatLevel(s.Quantiles[2]), column.Unit)
}

func (s *ColumnSummary) describeCategories(column *schema.Column, counts []int) {
	s.CategoryCounts = map[string]int{}
	for code, count := range counts {
		if count > 0 {
			s.CategoryCounts[column.Values[code]] = count
		}
	}
	mode := slices.Index(counts, slices.Max(counts))
	s.Description = fmt.Sprintf(
		"%d of %d values occur; %q in %d rows",
		len(s.CategoryCounts),
		len(counts),
		column.Values[mode],
		counts[mode],
	)
}

func formatLevel(level float64) string { return strconv.FormatFloat(level, 'f', -1, 64) }

func countCodes(codes []byte) []int {
	counts := make([]int, schema.MaxLevelCount+1)
	for _, code := range codes {
		counts[code]++
	}
	return counts
}

func sumCounts(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// findQuantile returns the first code at which the cumulative count reaches fraction of the total,
// or zero if the total is zero.
func findQuantile(counts []int, fraction float64) int {
	remaining := max(fraction*float64(sumCounts(counts)), 1)
	for code, count := range counts {
		remaining -= float64(count)
		if remaining <= 0 {
			return code
		}
	}
	return 0
}
