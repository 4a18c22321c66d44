package dashboard

import (
	"fmt"
	"strings"
)

type point struct{ timeMs, value int64 }

// chart is a time series scaled to an SVG view box of 100 by 100.
type chart struct {
	Title                    string
	Points                   string
	MaxValue, StartMs, EndMs int64
}

func newChart(title string, series []point) chart {
	scaled := chart{Title: title, MaxValue: 1}
	if len(series) == 0 {
		return scaled
	}
	scaled.StartMs = series[0].timeMs
	scaled.EndMs = series[len(series)-1].timeMs
	for _, sample := range series {
		scaled.MaxValue = max(scaled.MaxValue, sample.value)
	}
	var points strings.Builder
	for _, sample := range series {
		fmt.Fprintf(
			&points,
			"%.2f,%.1f ",
			100*float64(sample.timeMs-scaled.StartMs)/float64(max(1, scaled.EndMs-scaled.StartMs)),
			100-100*float64(sample.value)/float64(scaled.MaxValue),
		)
	}
	scaled.Points = points.String()
	return scaled
}

// ListCharts is called by the page template.
func (s *snapshot) ListCharts() []chart {
	return []chart{
		newChart("Pool growth, entries", appendPoint(s.growth, point{s.TimeMs, s.Version})),
		newChart("Backlog, batches awaiting a verdict", s.backlog),
		newChart("Verdict latency, p99 of the slowest table, ms", s.latency),
	}
}
