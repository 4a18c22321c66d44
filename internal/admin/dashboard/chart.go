package dashboard

import (
	"fmt"
	"math"
	"strings"
)

type point struct{ timeMs, value int64 }

// chart is a time series scaled to an SVG view box of 100 by 100.
type chart struct {
	Title                    string
	Segments                 []segment
	MaxValue, StartMs, EndMs int64
}

// segment is a part of a chart without a gap. Area closes Points along the axis.
type segment struct{ Points, Area string }

// maxPollGapMs is a few polls, even if each waits for a node that is down.
const maxPollGapMs = 15_000

// newChart draws no line between points that are over maxGapMs apart.
func newChart(title string, series []point, maxGapMs int64) chart {
	scaled := chart{Title: title, MaxValue: 1}
	if len(series) == 0 {
		return scaled
	}
	scaled.StartMs = series[0].timeMs
	scaled.EndMs = series[len(series)-1].timeMs
	for _, sample := range series {
		scaled.MaxValue = max(scaled.MaxValue, sample.value)
	}
	getX := func(sample point) float64 {
		return 100 * float64(sample.timeMs-scaled.StartMs) / float64(max(1, scaled.EndMs-scaled.StartMs))
	}
	var points strings.Builder
	first := series[0]
	for index, sample := range series {
		fmt.Fprintf(&points, "%.2f,%.1f ", getX(sample), 100-100*float64(sample.value)/float64(scaled.MaxValue))
		if index+1 < len(series) && series[index+1].timeMs-sample.timeMs <= maxGapMs {
			continue
		}
		area := fmt.Sprintf("%.2f,100 %s%.2f,100", getX(first), points.String(), getX(sample))
		scaled.Segments = append(scaled.Segments, segment{points.String(), area})
		points.Reset()
		first = series[min(index+1, len(series)-1)]
	}
	return scaled
}

// ListCharts is called by the page template.
func (s *snapshot) ListCharts() []chart {
	return []chart{
		newChart("Pool growth, entries", appendPoint(s.growth, point{s.TimeMs, s.Version}), math.MaxInt64),
		newChart("Backlog, batches awaiting a verdict", s.backlog, maxPollGapMs),
		newChart("Verdict latency, p99 of the slowest table, ms", s.latency, maxPollGapMs),
	}
}
