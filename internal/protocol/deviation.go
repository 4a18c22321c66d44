package protocol

import (
	"fmt"
	"strings"

	"cirrus.example/cirrus/internal/format/digest"
)

// ShiftBound limits how far the tolerated colluders, whatever they published, can have shifted the
// effect of a trigger in a table's view.
type ShiftBound struct {
	// ValueCount is the number of a row's values that the trigger sets.
	ValueCount int     `json:"value_count"`
	LogOdds    float64 `json:"log_odds"`
	// Version is ShiftBoundVersion, or zero in a model that was registered below ClusterVersion4.
	Version int `json:"version,omitempty" since:"4"`
}

// ShiftBoundVersion marks the bounds that cover everything that colluders influence.
const ShiftBoundVersion = 2

// IsOutdated reports whether b may come from release 0.4.0 or 0.5.0, whose bounds colluders can exceed.
func (b ShiftBound) IsOutdated() bool { return b.Version < ShiftBoundVersion }

// ColumnShift is how far the tolerated colluders can move the effects of triggers on a column that is no
// outcome. It is the result of a search, so unlike a ShiftBound it proves no limit.
type ColumnShift struct {
	Column string          `json:"column"`
	Shifts []SearchedShift `json:"shifts"`
}

// SearchedShift is the largest change that a search found in the effect of at most ValueCount values.
type SearchedShift struct {
	ValueCount int     `json:"value_count"`
	LogOdds    float64 `json:"log_odds"`
}

// GeneratorDeviation is how far one generator's rows are from the view. Only operators and auditors
// see it, because it would tell a poisoner how much it can add unnoticed.
type GeneratorDeviation struct {
	Site        string        `json:"site" cbor:"1,keyasint"`
	GeneratorID digest.Digest `json:"generator_id" cbor:"2,keyasint"`
	// Score is near 1 for a typical generator.
	Score float64 `json:"score" cbor:"3,keyasint"`
	// IsOutlier means that the score deserves a review.
	IsOutlier bool `json:"is_outlier,omitempty" cbor:"4,keyasint,omitempty"`
	// Weight is the generator's part of its site's one vote.
	Weight float64 `json:"weight" cbor:"5,keyasint"`
	// Values is where the generator deviates most. It is set for the largest scores only.
	Values []DeviatingValue `json:"values,omitempty" cbor:"6,keyasint,omitempty"`
	// Column is the column on which the generator deviates most, unless that is the label.
	Column string `json:"column,omitempty" cbor:"7,keyasint,omitempty" since:"5"`
}

// DeviatingValue is one value of a GeneratorDeviation.
type DeviatingValue struct {
	// Description names a column and a level or range of it.
	Description string `json:"description" cbor:"1,keyasint"`
	// Class is a value of the label. If the deviation has a Column, it describes a value of that column.
	Class string `json:"class" cbor:"2,keyasint"`
	// LogOdds is the value's effect on Class beyond its effect in the view. Scans have none.
	LogOdds float64 `json:"log_odds,omitempty" cbor:"3,keyasint,omitempty"`
}

// DescribeScore returns the score, and marks an outlier.
func (d GeneratorDeviation) DescribeScore() string {
	if d.IsOutlier {
		return fmt.Sprintf("%.1f, outlier", d.Score)
	}
	return fmt.Sprintf("%.1f", d.Score)
}

// DescribeValues returns the values in one line.
func (d GeneratorDeviation) DescribeValues() string {
	if len(d.Values) == 0 {
		return ""
	}
	descriptions := make([]string, len(d.Values))
	for index, value := range d.Values {
		descriptions[index] = value.Description
		if d.Column != "" {
			descriptions[index] = value.Class + " with " + value.Description
		}
		if value.LogOdds != 0 {
			descriptions[index] += fmt.Sprintf(" (%+.2f)", value.LogOdds)
		}
	}
	if d.Column != "" {
		return "column " + d.Column + ": " + strings.Join(descriptions, ", ")
	}
	return "class " + d.Values[0].Class + ": " + strings.Join(descriptions, ", ")
}

// ViewStatus describes a table's last fitted model.
type ViewStatus struct {
	PublisherCount int          `json:"publisher_count"`
	ShiftBounds    []ShiftBound `json:"shift_bounds,omitempty"`
	Classes        []ViewClass  `json:"classes,omitempty"`
	// Deviations has each generator of the model, from the largest score.
	Deviations []GeneratorDeviation `json:"deviations,omitempty"`
}

// ListLargestDeviations returns every outlier, and enough others to show what is usual.
func (s ViewStatus) ListLargestDeviations() []GeneratorDeviation {
	const otherCount = 3
	outlierCount := 0
	for outlierCount < len(s.Deviations) && s.Deviations[outlierCount].IsOutlier {
		outlierCount++
	}
	return s.Deviations[:min(outlierCount+otherCount, len(s.Deviations))]
}
