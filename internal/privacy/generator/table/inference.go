package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// innerCellCount is the least length of a product's inner loop, where the table is large enough.
const innerCellCount = 96

// tensor is a table of values, with the derivative of the log partition function by each.
type tensor struct {
	scope             scope
	values, gradients []float64
}

func (d domain) newTensor(s scope) *tensor {
	cellCount := int(d.countCells(&s))
	return &tensor{s, make([]float64, cellCount), make([]float64, cellCount)}
}

type offsets struct{ left, right, output int32 }

// product multiplies two tensors and sums the result into a third. Each term's indexes are the sum
// of an outer and an inner offset, so the offsets take far less memory than the tables.
type product struct {
	left, right, output *tensor
	outer, inner        []offsets
	// scale normalizes the output, so that long chains of products do not underflow.
	scale float64
}

// junctionTree computes the exact marginals of a product of tensors. It is variable elimination
// written as pairwise products; differentiating those in reverse yields every marginal.
type junctionTree struct {
	products []*product
	buckets  []bucket
	// bucketProducts holds each bucket's last product, whose operands span its clique.
	bucketProducts []*product
}

func (d domain) newJunctionTree(factors []*tensor) *junctionTree {
	g := make(graph, len(d))
	for _, factor := range factors {
		g.connectAxes(&factor.scope)
	}
	tree := new(junctionTree)
	pending := slices.Clone(factors)
	d.eliminateAxes(g, math.Inf(1), func(b bucket) {
		var operands []*tensor
		pending = slices.DeleteFunc(pending, func(t *tensor) bool {
			isOperand := t.scope.getStage(b.eliminated.column) == b.eliminated.stage
			if isOperand {
				operands = append(operands, t)
			}
			return isOperand
		})
		for len(operands) > 2 {
			first, second, union := d.findSmallestUnion(operands)
			merged := d.newProduct(operands[first], operands[second], union, union)
			tree.products = append(tree.products, merged)
			operands[first] = merged.output
			operands = slices.Delete(operands, second, second+1)
		}
		if len(operands) == 1 {
			operands = append(operands, &tensor{values: []float64{1}, gradients: []float64{0}})
		}
		message := d.newProduct(operands[0], operands[1], b.clique, b.separator)
		tree.products = append(tree.products, message)
		tree.bucketProducts = append(tree.bucketProducts, message)
		tree.buckets = append(tree.buckets, b)
		pending = append(pending, message.output)
	})
	return tree
}

func (d domain) findSmallestUnion(tensors []*tensor) (first, second int, smallest scope) {
	smallestSize := math.Inf(1)
	for right := range tensors {
		for left := range right {
			union := tensors[left].scope
			union.addAxes(&tensors[right].scope)
			if size := d.countCells(&union); size < smallestSize {
				first = left
				second = right
				smallest = union
				smallestSize = size
			}
		}
	}
	return first, second, smallest
}

func (d domain) newProduct(left, right *tensor, union, output scope) *product {
	buildOffsets := func(axes []axis) []offsets {
		lefts := d.mapCells(axes, &left.scope)
		rights := d.mapCells(axes, &right.scope)
		outputs := d.mapCells(axes, &output)
		all := make([]offsets, len(lefts))
		for cell := range all {
			all[cell] = offsets{lefts[cell], rights[cell], outputs[cell]}
		}
		return all
	}
	axes := slices.Collect(union.iterateAxes())
	split := len(axes)
	for cellCount := 1; split > 0 && cellCount < innerCellCount; cellCount *= d.countBins(axes[split]) {
		split--
	}
	return &product{
		left: left, right: right, output: d.newTensor(output),
		outer: buildOffsets(axes[:split]), inner: buildOffsets(axes[split:]),
	}
}

// propagateMessages returns the log partition function and sets the gradients of every factor. A factor's
// marginal is its values times its gradients.
func (t *junctionTree) propagateMessages() (logPartition float64) {
	for _, p := range t.products {
		p.multiplyFactors()
		logPartition -= math.Log(p.scale)
		// This is the gradient of a root. Any other output's consumer overwrites it.
		p.output.gradients[0] = 1
	}
	for _, p := range slices.Backward(t.products) {
		p.computeGradients()
	}
	return logPartition
}

func (p *product) multiplyFactors() {
	clear(p.output.values)
	for _, outer := range p.outer {
		left := p.left.values[outer.left:]
		right := p.right.values[outer.right:]
		output := p.output.values[outer.output:]
		for _, inner := range p.inner {
			output[inner.output] += left[inner.left] * right[inner.right]
		}
	}
	p.scale = 1 / floats.Sum(p.output.values)
	floats.Scale(p.scale, p.output.values)
}

func (p *product) computeGradients() {
	clear(p.left.gradients)
	clear(p.right.gradients)
	scale := p.scale
	for _, outer := range p.outer {
		left := p.left.values[outer.left:]
		right := p.right.values[outer.right:]
		leftGradients := p.left.gradients[outer.left:][:len(left)]
		rightGradients := p.right.gradients[outer.right:][:len(right)]
		outputGradients := p.output.gradients[outer.output:]
		for _, inner := range p.inner {
			gradient := outputGradients[inner.output] * scale
			leftGradients[inner.left] += gradient * right[inner.right]
			rightGradients[inner.right] += gradient * left[inner.left]
		}
	}
}
