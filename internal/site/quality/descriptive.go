package quality

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// A statistic of one column is distorted if it exceeds one of these limits, and differs by minErrorScore standard
// errors. journal/bugs/research/quality-report-approves-distorted-columns.md has the measurements.
const (
	minErrorScore = 5
	// maxRatio limits a mean, the share of the cells that have a value, and the share of an outcome's class.
	maxRatio = 1.5
	// maxMeanError is in standard deviations of the real values.
	maxMeanError = 0.5
	// maxShareRatio limits the share of any other category, if it also differs by minShareError.
	maxShareRatio, minShareError = 2, 0.005
	maxDescribedDistance         = 0.25
)

// tailLimits replaces maxShareRatio for the values beyond each of these quantiles of a number's real ones.
var tailLimits = []struct{ share, maxRatio float64 }{{0.05, 2}, {0.01, 3}}

// proportion is count of total rows.
type proportion struct{ count, total int }

func (p proportion) computeShare() float64 { return float64(p.count) / float64(max(p.total, 1)) }

func (p proportion) String() string { return fmt.Sprintf("%.3g%%", 100*p.computeShare()) }

// isShareDistorted reports whether two shares differ significantly, by more than ratio, and by at least minError.
func isShareDistorted(actual, synthetic proportion, ratio, minError float64) bool {
	pooled := proportion{actual.count + synthetic.count, actual.total + synthetic.total}.computeShare()
	variance := pooled * (1 - pooled) * (1/float64(max(actual.total, 1)) + 1/float64(max(synthetic.total, 1)))
	return exceedsRatio(actual.computeShare(), synthetic.computeShare(), ratio) &&
		math.Abs(actual.computeShare()-synthetic.computeShare()) > max(minError, minErrorScore*math.Sqrt(variance))
}

func exceedsRatio(first, second, ratio float64) bool {
	return max(first, second) > ratio*min(first, second)
}

// computeMoments returns the mean and the variance of a number's values. counts must have one.
func computeMoments(column *schema.Column, counts []int) (mean, variance float64) {
	weights := make([]float64, len(counts))
	for code, count := range counts {
		weights[code] = float64(count)
	}
	mean, variance = stat.PopMeanVariance(column.Levels(), weights)
	return mean, max(variance, 0)
}

// judgeDescriptions allows the description of single columns, except those with a distorted statistic.
func (v *Verdict) judgeDescriptions(data *dataset.Dataset, sample *batch.Batch, views []columnView) {
	var distortions []string
	for _, view := range views {
		index := data.Schema.FindColumn(view.Column.Name)
		distortion := view.describeDistortion(data.Schema.IsOutcome(index))
		if course := data.Schema.Course(); course != nil && index == course.EventIndex {
			actual, synthetic := countEvents(course, data.Columns), countEvents(course, sample.Columns)
			if isShareDistorted(actual, synthetic, maxRatio, 0) {
				distortion = fmt.Sprintf("%v of the real courses have the event, and %v of the synthetic ones",
					actual, synthetic)
			}
		}
		if distortion != "" {
			distortions = append(distortions, fmt.Sprintf("%q (%s)", view.Column.Name, distortion))
		}
	}
	if len(distortions) == 0 {
		v.Uses = append(v.Uses, "describing single columns")
		return
	}
	v.Exclusions = append(v.Exclusions, "describing "+strings.Join(distortions, ", "))
	if len(distortions) < len(views) {
		v.Uses = append(v.Uses, fmt.Sprintf("describing %d of the %d columns", len(views)-len(distortions), len(views)))
	}
}

// countEvents counts courses, of which the event's share of the rows says little.
func countEvents(course *schema.Course, columns [][]byte) (events proportion) {
	for row, event := range columns[course.EventIndex] {
		isFirstStep := columns[schema.CourseIDIndex][row] == schema.FirstStepCode
		if isFirstStep {
			events.total++
		}
		if event == schema.EventCode && (isFirstStep || row == 0 || columns[course.EventIndex][row-1] != event) {
			events.count++
		}
	}
	return events
}

// describeDistortion returns the first distorted statistic of the column, or "".
func (c *columnView) describeDistortion(isOutcome bool) string {
	levelCount := c.Column.LevelCount()
	realCounts, syntheticCounts := c.realCounts[:levelCount], c.syntheticCounts[:levelCount]
	actual := proportion{sumCounts(realCounts), sumCounts(c.realCounts)}
	synthetic := proportion{sumCounts(syntheticCounts), sumCounts(c.syntheticCounts)}
	if isShareDistorted(actual, synthetic, maxRatio, 0) {
		return fmt.Sprintf("%v of the real rows have a value, and %v of the synthetic ones", actual, synthetic)
	}
	if actual.count == 0 || synthetic.count == 0 {
		return ""
	}
	if c.Column.IsNumeric() && c.isMeanDistorted() {
		return fmt.Sprintf("the real mean is %.4g, and the synthetic one %.4g", c.Mean.Real, c.Mean.Synthetic)
	}
	for _, r := range c.listComparedRanges(isOutcome) {
		realShare := proportion{sumCounts(realCounts[r.start:r.end]), actual.count}
		syntheticShare := proportion{sumCounts(syntheticCounts[r.start:r.end]), synthetic.count}
		if isShareDistorted(realShare, syntheticShare, r.maxRatio, r.minError) {
			return fmt.Sprintf("%v of the real values are %s, and %v of the synthetic ones",
				realShare, r.label, syntheticShare)
		}
	}
	if c.Distance > maxDescribedDistance {
		return fmt.Sprintf("its distance is %.2f", c.Distance)
	}
	return ""
}

// isMeanDistorted requires a real and a synthetic value.
func (c *columnView) isMeanDistorted() bool {
	realCounts, syntheticCounts := c.realCounts[:c.Column.LevelCount()], c.syntheticCounts[:c.Column.LevelCount()]
	realMean, realVariance := computeMoments(c.Column, realCounts)
	syntheticMean, syntheticVariance := computeMoments(c.Column, syntheticCounts)
	difference := math.Abs(syntheticMean - realMean)
	// A few real values do not show their own variance.
	meanVariance := realVariance/float64(sumCounts(realCounts)) + syntheticVariance/float64(sumCounts(syntheticCounts))
	if sumCounts(realCounts) < rareRowCount {
		meanVariance += syntheticVariance / float64(sumCounts(realCounts))
	}
	// A skewed number's standard deviation can be many times its mean.
	isRatioMeaningful := c.Column.Levels()[0] >= 0
	return difference > minErrorScore*math.Sqrt(meanVariance) && (difference > maxMeanError*math.Sqrt(realVariance) ||
		isRatioMeaningful && exceedsRatio(realMean, syntheticMean, maxRatio))
}

// codeRange is the codes from start to before end, with the limits of their share.
type codeRange struct {
	label              string
	start, end         int
	maxRatio, minError float64
}

// listComparedRanges returns each category, or the tails of a number's real values.
func (c *columnView) listComparedRanges(isOutcome bool) (ranges []codeRange) {
	for code, value := range c.Column.Values {
		ranges = append(ranges, codeRange{strconv.Quote(value), code, code + 1, maxShareRatio, minShareError})
		if isOutcome {
			ranges[code].maxRatio, ranges[code].minError = maxRatio, 0
		}
	}
	if levels := c.Column.Levels(); levels != nil {
		counts := c.realCounts[:len(levels)]
		for _, limit := range tailLimits {
			low, high := findQuantile(counts, limit.share), findQuantile(counts, 1-limit.share)
			ranges = append(ranges,
				codeRange{"above " + formatLevel(levels[high]), high + 1, len(levels), limit.maxRatio, minShareError},
				codeRange{"below " + formatLevel(levels[low]), 0, low, limit.maxRatio, minShareError})
		}
	}
	return ranges
}
