// Package chain models a table as a chain of conditional models, which draws its columns in order.
//
// Each column has nodes, and a node is one linear function of the features of earlier columns: a logit
// for "missing", a softmax logit for each class, or the location and log scale of an ordered logit. The
// private generator and the votes fit the same nodes, and both compile them to one integer Sampler.
// See docs/design/chain.md.
package chain

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// InterceptFeature is the value of feature 0. It exceeds 1 so that ridges barely affect intercepts.
	InterceptFeature = 2
	// maxGroupCount bounds one category's groups, and maxTotalGroupCount those of all categories.
	maxGroupCount      = 64
	maxTotalGroupCount = 384
	// The logistic distribution with initialScale is close to the standard normal distribution.
	initialScale             = 0.57
	minLogScale, maxLogScale = -3.5, 0.5
	// primaryCurveCount curves of a number are read by every later node.
	primaryCurveCount = 2
	// panelWidth is the number of nodes in one matrix product. Each reads only the features that they need.
	panelWidth = 16
)

// NodeKind is the meaning of a node's output.
type NodeKind int

// The kinds of node.
const (
	NodeMissing NodeKind = iota
	NodeClass
	NodeLocation
	NodeScale
)

// Node describes one column of a weight matrix.
type Node struct {
	Kind NodeKind
	// Column is an index into Layout.Columns.
	Column int
	// Feature is the feature of the node's own column that measures what the node draws.
	Feature int
	// block is the first of the nodes that share the node's softmax or joint number, or the node itself.
	block int
}

// ReadsAllFeatures is false for the nodes that read only the primary features of earlier columns.
func (k NodeKind) ReadsAllFeatures() bool { return k == NodeClass || k == NodeLocation }

// Layout is the features and nodes of a chain. Weights are a matrix with a row for each feature and a
// column for each node. A Layout is immutable.
type Layout struct {
	Columns []Column
	Nodes   []Node
	// IsPrimary holds, for each feature, whether every later node reads it.
	IsPrimary []bool
	// mask is 1 where a node reads a feature, and 0 elsewhere.
	mask linalg.Matrix
	// panels covers the weights that are read. The first panel of each range of nodes starts at the intercept.
	panels []panel
	// hasJointNumbers is set by joinNumberNodes.
	hasJointNumbers bool
}

// panel is the part of the weights in one matrix product.
type panel struct{ nodeStart, nodeEnd, featureStart, featureEnd int }

func (p panel) selectWeights(m linalg.Matrix) linalg.Matrix {
	return m.SliceRows(p.featureStart, p.featureEnd).SliceColumns(p.nodeStart, p.nodeEnd)
}

// OrderColumns returns the order of a chain: categories by decreasing level count, numbers, columns of two
// levels, and outcomes, of which numbers come first. A rare flag that came early would have a noisy weight in every later node.
func OrderColumns(tableSchema *schema.Schema) []int {
	getRank := func(index int) int {
		column := &tableSchema.Columns[index]
		switch {
		case tableSchema.IsOutcome(index) && column.IsNumeric():
			return 2
		case tableSchema.IsOutcome(index):
			return 3 + slices.Index(tableSchema.ListCategoryOutcomes(), index)
		case isNumber(tableSchema, index):
			return 0
		case column.LevelCount() <= 2:
			return 1
		}
		return -column.LevelCount()
	}
	order := make([]int, len(tableSchema.Columns))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	return order
}

// NewLayout returns the chain of the columns in order, given shares[column][code]. A value whose share is
// below minShare gets no weights of its own.
func NewLayout(tableSchema *schema.Schema, order []int, shares [][]float64, minShare float64) *Layout {
	l := &Layout{IsPrimary: []bool{true}}
	groupLimit := chooseGroupLimit(tableSchema, order)
	for _, index := range order {
		l.appendColumn(newColumn(tableSchema, index, shares[index], minShare, groupLimit))
	}
	l.mask = l.NewWeights()
	for index, node := range l.Nodes {
		for feature, isPrimary := range l.IsPrimary[:l.Columns[node.Column].FeatureOffset] {
			if isPrimary || node.Kind.ReadsAllFeatures() {
				l.mask.Row(feature)[index] = 1
			}
		}
	}
	for start := 0; start < len(l.Nodes); start += panelWidth {
		end := min(start+panelWidth, len(l.Nodes))
		l.panels = append(l.panels, panel{start, end, 0, l.Columns[l.Nodes[end-1].Column].FeatureOffset})
	}
	return l
}

// NewZeroWeights is NewLayout followed by NewWeights, without the cost of the features.
func NewZeroWeights(tableSchema *schema.Schema, order []int, shares [][]float64, minShare float64) linalg.Matrix {
	groupLimit := chooseGroupLimit(tableSchema, order)
	rowCount, columnCount := 1, 0
	for _, index := range order {
		c := newFeaturelessColumn(tableSchema, index, shares[index], minShare, groupLimit)
		featureCount, nodeCount := c.measureShape()
		rowCount, columnCount = rowCount+featureCount, columnCount+nodeCount
	}
	return linalg.NewMatrix(rowCount, columnCount)
}

func chooseGroupLimit(tableSchema *schema.Schema, order []int) int {
	for limit := maxGroupCount; ; limit-- {
		total := 0
		for _, index := range order {
			if column := &tableSchema.Columns[index]; !isNumber(tableSchema, index) {
				total += countLogits(min(column.LevelCount(), limit))
			}
		}
		if total <= maxTotalGroupCount {
			return limit
		}
	}
}

func (l *Layout) appendColumn(c Column) {
	c.FeatureOffset = len(l.IsPrimary)
	c.NodeOffset = len(l.Nodes)
	featureCount := c.Features.ColumnCount
	for feature := range featureCount {
		l.IsPrimary = append(
			l.IsPrimary,
			feature < primaryCurveCount || !c.IsNumber || c.HasMissingNode && feature == featureCount-1,
		)
	}
	appendNode := func(kind NodeKind, feature, block int) {
		l.Nodes = append(l.Nodes, Node{kind, len(l.Columns), c.FeatureOffset + feature, block})
	}
	if c.HasMissingNode {
		appendNode(NodeMissing, featureCount-1, c.NodeOffset)
	}
	start, end := c.getValueNodes()
	if c.IsNumber {
		appendNode(NodeLocation, 0, start)
		appendNode(NodeScale, 0, start+1)
	} else {
		for logit := range end - start {
			appendNode(NodeClass, logit, start)
		}
	}
	l.Columns = append(l.Columns, c)
}

// NewWeights returns a weight matrix of zeros.
func (l *Layout) NewWeights() linalg.Matrix { return linalg.NewMatrix(len(l.IsPrimary), len(l.Nodes)) }

// IsRead reports whether node has a weight for feature.
func (l *Layout) IsRead(feature, node int) bool { return l.mask.Row(feature)[node] != 0 }

// NewIndependentWeights returns the weights under which the columns are independent and have their shares.
func (l *Layout) NewIndependentWeights() linalg.Matrix {
	const minClassShare = 1e-7
	weights := l.NewWeights()
	for index, node := range l.Nodes {
		c := &l.Columns[node.Column]
		intercept := 0.0
		switch node.Kind {
		case NodeMissing:
			intercept = computeLogit(c.Shares[c.MissingCode()])
		case NodeClass:
			_, end := c.getValueNodes()
			intercept = math.Log(max(c.groupShares[len(c.groupShares)-end+index], minClassShare) / c.groupShares[0])
		case NodeScale:
			intercept = math.Log(initialScale)
		case NodeLocation:
		}
		weights.Row(0)[index] = float32(intercept / InterceptFeature)
	}
	return weights
}

func computeLogit(probability float64) float64 { return math.Log(probability / (1 - probability)) }

// computeOutputs sets outputs to features·weights.
func (l *Layout) computeOutputs(outputs, features, weights linalg.Matrix) {
	for _, p := range l.panels {
		multiply := linalg.Multiply
		if p.featureStart > 0 {
			multiply = linalg.AddProduct
		}
		multiply(outputs.SliceColumns(p.nodeStart, p.nodeEnd), features.SliceColumns(p.featureStart, p.featureEnd),
			p.selectWeights(weights))
	}
}

// AddProducts adds featuresᵀ·residuals to sums. The elements that are not read are unspecified.
func (l *Layout) AddProducts(sums, features, residuals linalg.Matrix) {
	for _, p := range l.panels {
		linalg.AddTransposedProduct(p.selectWeights(sums), features.SliceColumns(p.featureStart, p.featureEnd),
			residuals.SliceColumns(p.nodeStart, p.nodeEnd))
	}
}
