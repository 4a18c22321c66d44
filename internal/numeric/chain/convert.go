package chain

import (
	"math"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// targetFraction of the target's shares joins the source's in a conversion, so that a curve that the source
	// saw in a narrow range is not extrapolated.
	targetFraction = 0.1
	// A source holds a feature if its variance there is at least heldFraction of that in the target.
	heldFraction    = 0.1
	conversionRidge = 1e-5
)

// Converter expresses the weights of a source layout in a target layout with the same order of columns.
// So a fit on one publisher's shares stays valid when the shares of the pool change.
type Converter struct {
	// IsHeld reports, for each of the target's features, whether the source's rows vary in it enough to
	// know its effects.
	IsHeld []bool

	target  *Layout
	weights linalg.Matrix
	columns []columnConverter
}

type columnConverter struct {
	featureOffset, nodeOffset int
	// inputs has a column for each source feature: its coefficients on the target's intercept and features.
	inputs linalg.Matrix
	// outputs has a row for each source node: its part in each target node.
	outputs linalg.Matrix
	// logStretch is the logarithm of the target's normal scores over the source's.
	logStretch float32
}

// NewConverter takes the weights of source.
func NewConverter(source, target *Layout, weights linalg.Matrix) *Converter {
	converter := &Converter{IsHeld: []bool{true}, target: target, weights: weights}
	for index := range target.Columns {
		from, to := &source.Columns[index], &target.Columns[index]
		c := columnConverter{
			featureOffset: from.FeatureOffset,
			nodeOffset:    from.NodeOffset,
			inputs:        projectFeatures(from, to),
		}
		c.mapNodes(from, to)
		converter.columns = append(converter.columns, c)
		values := make([]float64, len(to.Shares))
		for feature := range to.Features.ColumnCount {
			for code := range values {
				values[code] = float64(to.Features.Row(code)[feature])
			}
			isHeld := stat.PopVariance(values, from.Shares) >= heldFraction*stat.PopVariance(values, to.Shares)
			converter.IsHeld = append(converter.IsHeld, isHeld)
		}
	}
	return converter
}

// projectFeatures regresses each feature of from on the intercept and the features of to.
func projectFeatures(from, to *Column) linalg.Matrix {
	projection := linalg.NewMatrix(1+to.Features.ColumnCount, from.Features.ColumnCount)
	if projection.ColumnCount == 0 {
		return projection
	}
	inputs := mat.NewDense(len(to.Shares), projection.RowCount, nil)
	outputs := mat.NewDense(len(to.Shares), projection.ColumnCount, nil)
	for code, share := range from.Shares {
		weight := math.Sqrt((1-targetFraction)*share + targetFraction*to.Shares[code])
		inputs.Set(code, 0, weight*InterceptFeature)
		for feature, value := range to.Features.Row(code) {
			inputs.Set(code, 1+feature, weight*float64(value))
		}
		for feature, value := range from.Features.Row(code) {
			outputs.Set(code, feature, weight*float64(value))
		}
	}
	var covariance mat.SymDense
	covariance.SymOuterK(1, inputs.T())
	for index := range projection.RowCount {
		covariance.SetSym(index, index, covariance.At(index, index)+conversionRidge)
	}
	var products, solution mat.Dense
	var cholesky mat.Cholesky
	products.Mul(inputs.T(), outputs)
	if !cholesky.Factorize(&covariance) || cholesky.SolveTo(&solution, &products) != nil {
		panic("chain: a covariance with a ridge is singular; the shares must be finite")
	}
	for index, value := range solution.RawMatrix().Data {
		projection.Data[index] = float32(value)
	}
	return projection
}

func (c *columnConverter) mapNodes(from, to *Column) {
	c.outputs = linalg.NewMatrix(from.NodeCount, to.NodeCount)
	if from.HasMissingNode && to.HasMissingNode {
		c.outputs.Row(0)[0] = 1
	}
	fromStart, _ := from.getValueNodes()
	toStart, _ := to.getValueNodes()
	values := c.outputs.SliceRows(fromStart-from.NodeOffset, from.NodeCount).
		SliceColumns(toStart-to.NodeOffset, to.NodeCount)
	if to.IsNumber {
		stretch := math.Sqrt((stat.PopVariance(to.scores, from.levelShares) + varianceFloor) /
			(stat.PopVariance(from.scores, from.levelShares) + varianceFloor))
		values.Row(0)[0] = float32(stretch)
		values.Row(1)[1] = 1
		c.logStretch = float32(math.Log(stretch))
		return
	}
	for logit := range values.RowCount {
		// parts holds the fraction of each target group that is in the logit's source group.
		parts := make([]float64, len(to.groupShares))
		for level, group := range from.groups {
			if int(group) == len(from.groupShares)-values.RowCount+logit {
				parts[to.groups[level]] += to.levelShares[level] / to.groupShares[to.groups[level]]
			}
		}
		reference := parts[0]
		if values.ColumnCount > 1 {
			reference = stat.Mean(parts, to.groupShares)
		}
		for index, part := range parts[len(parts)-values.ColumnCount:] {
			values.Row(logit)[index] = float32(part - reference)
		}
	}
}

// ConvertColumn returns the weights of the nodes of the target's Columns[index], with a row for each earlier
// feature. The intercepts of logits and locations are unspecified: calibration sets them.
func (c *Converter) ConvertColumn(index int) linalg.Matrix {
	to, own := &c.target.Columns[index], &c.columns[index]
	mapped := linalg.NewMatrix(own.featureOffset, to.NodeCount)
	source := c.weights.SliceRows(
		0,
		own.featureOffset,
	).SliceColumns(
		own.nodeOffset,
		own.nodeOffset+own.outputs.RowCount,
	)
	linalg.Multiply(mapped, source, own.outputs)
	converted := linalg.NewMatrix(to.FeatureOffset, to.NodeCount)
	copy(converted.Row(0), mapped.Row(0))
	for earlier, input := range c.columns[:index] {
		weights := mapped.SliceRows(input.featureOffset, input.featureOffset+input.inputs.ColumnCount)
		offset, featureCount := c.target.Columns[earlier].FeatureOffset, input.inputs.RowCount-1
		linalg.AddProduct(converted.SliceRows(0, 1), input.inputs.SliceRows(0, 1), weights)
		linalg.Multiply(
			converted.SliceRows(offset, offset+featureCount),
			input.inputs.SliceRows(1, 1+featureCount),
			weights,
		)
	}
	if to.IsNumber {
		converted.Row(0)[to.NodeCount-1] += own.logStretch / InterceptFeature
	}
	for feature := range converted.RowCount {
		linalg.MultiplyElements(converted.Row(feature), c.target.mask.Row(feature)[to.NodeOffset:])
	}
	return converted
}
