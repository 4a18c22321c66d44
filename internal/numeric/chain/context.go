package chain

import (
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// contextPanelWidth is narrow, because each column of a context layout has features that only it reads.
	contextPanelWidth = 16
	// maxPanelGap is the longest run of unread features within one matrix product.
	maxPanelGap = 8
)

// NewFixedColumn returns a column whose nodes and features have the same meaning under any shares, so that weights
// which were fitted under different shares can be compared.
func NewFixedColumn(tableSchema *schema.Schema, index int, shares []float64, hasMissingNode bool) Column {
	c := Column{Index: index, IsNumber: isNumber(tableSchema, index), HasMissingNode: hasMissingNode}
	c.setShares(shares)
	if !c.IsNumber {
		c.listLevels()
		c.assignGroups(min(len(c.levels), maxGroupCount))
	}
	c.buildFeatures()
	return c
}

// TabulateFeature returns one feature's value for each code, in units of 1/FeatureUnit.
func (c *Column) TabulateFeature(feature int) []int16 {
	values := make([]int16, len(c.Shares))
	for code := range values {
		values[code] = int16(c.Features.Row(code)[feature] * FeatureUnit)
	}
	return values
}

// Scores returns the normal score of each level of a number. The caller must not modify it.
func (c *Column) Scores() []float64 { return c.scores }

// NewContextLayout returns a chain whose caller computes all featureCount features, of which the first is the
// intercept. The caller must keep isRead from showing a node its own cell, or a later one.
func NewContextLayout(columns []Column, featureCount int, isRead func(feature int, node Node) bool) *Layout {
	l := &Layout{IsPrimary: []bool{true}}
	for _, c := range columns {
		l.appendColumn(c)
	}
	l.IsPrimary = slices.Repeat([]bool{true}, featureCount)
	l.mask = l.NewWeights()
	for index := range l.Nodes {
		l.Nodes[index].Feature = 0
		for feature := range featureCount {
			if feature == 0 || isRead(feature, l.Nodes[index]) {
				l.mask.Row(feature)[index] = 1
			}
		}
	}
	for start := 0; start < len(l.Nodes); start += contextPanelWidth {
		end := min(start+contextPanelWidth, len(l.Nodes))
		l.panels = append(l.panels, listPanels(start, end, featureCount,
			func(feature int) bool { return slices.Contains(l.mask.Row(feature)[start:end], 1) })...)
	}
	return l
}

// listPanels covers the intercept, and the features that a range of nodes reads.
func listPanels(nodeStart, nodeEnd, featureCount int, isRead func(feature int) bool) []panel {
	panels := []panel{{nodeStart, nodeEnd, 0, 1}}
	for feature := range featureCount {
		switch last := &panels[len(panels)-1]; {
		case !isRead(feature):
		case feature <= last.featureEnd+maxPanelGap:
			last.featureEnd = feature + 1
		default:
			panels = append(panels, panel{nodeStart, nodeEnd, feature, feature + 1})
		}
	}
	return panels
}

// ClearProducts zeroes the elements of sums that AddProducts can change.
func (l *Layout) ClearProducts(sums linalg.Matrix) {
	for _, p := range l.panels {
		for feature := p.featureStart; feature < p.featureEnd; feature++ {
			clear(sums.Row(feature)[p.nodeStart:p.nodeEnd])
		}
	}
}
