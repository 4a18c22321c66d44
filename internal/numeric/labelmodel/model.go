package labelmodel

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// maxExactInteger is the largest magnitude up to which float32 holds every integer.
	maxExactInteger = 1 << 24
	maxPairExponent = 16
	// maxInputMagnitude is in units of 1/InputUnit. No input of a Basis is that large.
	maxInputMagnitude = 1 << 12
)

// Model holds only integers, so its logits are equal on every processor. It is part of stored
// formats. A decoded Model must pass Validate before any other use.
type Model struct {
	// Inputs[column][input][code] is in units of 1/InputUnit.
	Inputs [][][]int16 `json:"inputs"`
	// Logits has one element for each class, except that of two classes, class 0 has none.
	Logits []Logit `json:"logits"`

	prepareOnce sync.Once
	evaluator   evaluator
}

// Logit is the integer form of Coefficients.
type Logit struct {
	// Intercept and Codes[column][code] are in units of 1/softlabel.LogitUnit.
	Intercept int16     `json:"intercept"`
	Codes     [][]int16 `json:"codes"`
	// Pairs is in units of 2^-PairExponent. An empty list stands for zeros.
	Pairs        []int16 `json:"pairs"`
	PairExponent int     `json:"pair_exponent"`
	// IsExact means that the quadratic form is summed without rounding, modulo 2^32. Releases before 0.7.0 lack it.
	IsExact bool `json:"is_exact,omitempty"`
}

// Compile rounds the basis's LogitCount logits to integers. Values beyond the range of the format,
// about ±128 log odds, saturate, and NaN becomes zero.
func (b *Basis) Compile(logits []Coefficients) *Model {
	m := &Model{Inputs: b.quantizeInputs()}
	for _, coefficients := range logits {
		logit := Logit{Intercept: quantizeValue(coefficients.Intercept * softlabel.LogitUnit)}
		for _, column := range b.Columns {
			logit.Codes = append(
				logit.Codes,
				quantizeValues(column.ComputeCodeLogits(coefficients.Cells), softlabel.LogitUnit),
			)
		}
		logit.Pairs, logit.PairExponent = m.quantizePairs(coefficients.Pairs)
		m.Logits = append(m.Logits, logit)
	}
	return m
}

// quantizePairs uses the finest unit that keeps evaluation exact. Weights that no unit fits become zero.
func (m *Model) quantizePairs(weights []float64) (pairs []int16, exponent int) {
	isSaturated := func(pair int16) bool { return pair == math.MaxInt16 || pair == -math.MaxInt16 }
	for exponent = maxPairExponent; exponent >= 0; exponent-- {
		pairs = quantizeValues(weights, math.Ldexp(1, exponent))
		if !slices.ContainsFunc(pairs, func(pair int16) bool { return pair != 0 }) {
			break
		}
		if !slices.ContainsFunc(pairs, isSaturated) && slices.Max(m.boundProducts(pairs)) <= maxExactInteger {
			return pairs, exponent
		}
	}
	return nil, 0
}

// CoarsenPairs rounds the pair weights to the coarsest unit that changes a typical logit by at most one of its own
// units. Most weights then fit in a byte, and many are zero. It must precede any evaluation.
func (m *Model) CoarsenPairs() {
	for index := range m.Logits {
		logit := &m.Logits[index]
		if len(logit.Pairs) == 0 {
			continue
		}
		for shift := logit.PairExponent; shift >= 0; shift-- {
			pairs, squaredError := make([]int16, len(logit.Pairs)), 0.0
			for pair, weight := range logit.Pairs {
				pairs[pair] = quantizeValue(math.Ldexp(float64(weight), -shift))
				difference := math.Ldexp(float64(int(weight)-int(pairs[pair])<<shift), -logit.PairExponent)
				squaredError += difference * difference
			}
			// The product of two inputs has a variance of about 1.
			if math.Sqrt(squaredError) <= 1.0/softlabel.LogitUnit {
				if m.boundQuadraticForm(pairs) <= math.MaxInt32 &&
					slices.Max(m.boundProducts(pairs)) <= maxExactInteger {
					logit.Pairs, logit.PairExponent, logit.IsExact = pairs, logit.PairExponent-shift, true
				}
				break
			}
		}
	}
}

func (m *Model) boundQuadraticForm(pairs []int16) (bound int64) {
	productBounds := m.boundProducts(pairs)
	for input, inputBound := range m.boundInputs() {
		bound += inputBound * productBounds[input]
	}
	return bound
}

func quantizeValues(values []float64, unit float64) []int16 {
	quantized := make([]int16, len(values))
	for index, value := range values {
		quantized[index] = quantizeValue(value * unit)
	}
	return quantized
}

func quantizeValue(value float64) int16 {
	if math.IsNaN(value) {
		return 0
	}
	return int16(min(max(math.Round(value), -math.MaxInt16), math.MaxInt16))
}

func (m *Model) countInputs() []int {
	counts := make([]int, len(m.Inputs))
	for column, inputs := range m.Inputs {
		counts[column] = len(inputs)
	}
	return counts
}

// boundInputs returns the largest magnitude of each input.
func (m *Model) boundInputs() (bounds []int64) {
	for _, input := range slices.Concat(m.Inputs...) {
		bounds = append(bounds, max(int64(slices.Max(input)), -int64(slices.Min(input))))
	}
	return bounds
}

// boundProducts bounds, for each second input, every partial sum of first inputs times their pairs.
func (m *Model) boundProducts(pairs []int16) []int64 {
	inputBounds := m.boundInputs()
	bounds := make([]int64, len(inputBounds))
	for first, second := range iteratePairs(m.countInputs()) {
		bounds[second] += inputBounds[first] * max(int64(pairs[0]), -int64(pairs[0]))
		pairs = pairs[1:]
	}
	return bounds
}

// Validate checks that the model fits tableSchema, and that its evaluation is exact.
func (m *Model) Validate(tableSchema *schema.Schema) error {
	logitCount := CountLogits(tableSchema.ClassCount())
	if len(m.Inputs) != len(tableSchema.Columns) || len(m.Logits) != logitCount {
		return fmt.Errorf("label model has %d columns and %d logits; expected %d and %d",
			len(m.Inputs), len(m.Logits), len(tableSchema.Columns), logitCount)
	}
	inputCount := 0
	pairCount := 0
	for column, inputs := range m.Inputs {
		for _, input := range inputs {
			if len(input) == 0 || len(input) != countCodes(tableSchema, column) {
				return fmt.Errorf("label model has an input of %d codes for column %d; expected %d",
					len(input), column, countCodes(tableSchema, column))
			}
		}
		pairCount += inputCount * len(inputs)
		inputCount += len(inputs)
	}
	if inputCount > maxInputCount || (inputCount > 0 && slices.Max(m.boundInputs()) > maxInputMagnitude) {
		return fmt.Errorf("label model has more than %d inputs, or one beyond ±%d", maxInputCount, maxInputMagnitude)
	}
	for index := range m.Logits {
		if err := m.validateLogit(tableSchema, &m.Logits[index], pairCount); err != nil {
			return fmt.Errorf("logit %d of the label model: %w", index, err)
		}
	}
	return nil
}

func (m *Model) validateLogit(tableSchema *schema.Schema, logit *Logit, pairCount int) error {
	if len(logit.Codes) != len(tableSchema.Columns) {
		return fmt.Errorf("found %d columns; expected %d", len(logit.Codes), len(tableSchema.Columns))
	}
	for column, codes := range logit.Codes {
		if len(codes) != countCodes(tableSchema, column) {
			return fmt.Errorf(
				"column %d has %d codes; expected %d",
				column,
				len(codes),
				countCodes(tableSchema, column),
			)
		}
	}
	if len(logit.Pairs) == 0 {
		return nil
	}
	if len(logit.Pairs) != pairCount || logit.PairExponent < 0 || logit.PairExponent > maxPairExponent {
		return fmt.Errorf("found %d pairs with exponent %d; expected %d with exponent 0 to %d",
			len(logit.Pairs), logit.PairExponent, pairCount, maxPairExponent)
	}
	if bound := slices.Max(m.boundProducts(logit.Pairs)); bound > maxExactInteger {
		return fmt.Errorf("pair products reach %d; expected at most %d", bound, maxExactInteger)
	}
	return nil
}

// countCodes returns the length of a column's tables. The label has none.
func countCodes(tableSchema *schema.Schema, column int) int {
	if column == tableSchema.LabelIndex() {
		return 0
	}
	return tableSchema.Columns[column].LevelCount() + 1
}
