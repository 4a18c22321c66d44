package predicate

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
)

const codeCount = 256

// block is the rows of cells from start on. The length of an evaluation's output is their number.
type block struct {
	cells [][]byte
	start int
}

// expression computes a value for each row of a block from the columns at the sorted columnIndexes.
type expression[Value any] struct {
	columnIndexes []int
	evaluate      func(rows block, output []Value)
}

type (
	condition = expression[Truth]
	// In a number, NaN is NULL.
	number = expression[float64]
)

// comparisons holds each operator's result if the left side is smaller, equal or larger.
var comparisons = map[string][3]Truth{
	"<": {True, False, False}, "<=": {True, True, False}, ">": {False, False, True}, ">=": {False, True, True},
	"=": {False, True, False}, "==": {False, True, False}, "<>": {True, False, True}, "!=": {True, False, True},
}

var (
	numberPool bufferpool.Scratch[[blockRowCount]float64]
	truthPool  bufferpool.Scratch[[blockRowCount]Truth]
)

func mergeIndexes(first, second []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func newConstant[Value any](value Value) expression[Value] {
	return expression[Value]{nil, func(_ block, output []Value) {
		for row := range output {
			output[row] = value
		}
	}}
}

func newLookup[Value any](columnIndex int, table *[codeCount]Value) expression[Value] {
	return expression[Value]{[]int{columnIndex}, func(rows block, output []Value) {
		for row, code := range rows.cells[columnIndex][rows.start:][:len(output)] {
			output[row] = table[code]
		}
	}}
}

func newColumnNumber(columnIndex int, values []float64) number {
	table := [codeCount]float64(slices.Repeat([]float64{math.NaN()}, codeCount))
	copy(table[:], values)
	return newLookup(columnIndex, &table)
}

// foldIntoTable replaces a condition on one column by a lookup of its value for each code.
func foldIntoTable(source condition, columnCount int) condition {
	if len(source.columnIndexes) != 1 {
		return source
	}
	codes := make([]byte, codeCount)
	for code := range codes {
		codes[code] = byte(code)
	}
	var table [codeCount]Truth
	source.evaluate(block{cells: slices.Repeat([][]byte{codes}, columnCount)}, table[:])
	return newLookup(source.columnIndexes[0], &table)
}

// newArithmetic has one operation in each loop, so that no processor fuses two with another rounding.
func newArithmetic(left number, operator byte, right number) number {
	return number{mergeIndexes(left.columnIndexes, right.columnIndexes), func(rows block, output []float64) {
		left.evaluate(rows, output)
		operands := numberPool.Get()
		defer numberPool.Put(operands)
		right.evaluate(rows, operands[:len(output)])
		for row, operand := range operands[:len(output)] {
			switch {
			case operator == '+':
				output[row] += operand
			case operator == '-':
				output[row] -= operand
			case operator == '*':
				output[row] *= operand
			case operand == 0:
				output[row] = math.NaN()
			default:
				output[row] /= operand
			}
		}
	}}
}

func newComparison(left, right number, results [3]Truth) condition {
	return condition{mergeIndexes(left.columnIndexes, right.columnIndexes), func(rows block, output []Truth) {
		leftValues, rightValues := numberPool.Get(), numberPool.Get()
		defer numberPool.Put(leftValues)
		defer numberPool.Put(rightValues)
		left.evaluate(rows, leftValues[:len(output)])
		right.evaluate(rows, rightValues[:len(output)])
		for row := range output {
			switch leftValue, rightValue := leftValues[row], rightValues[row]; {
			case leftValue < rightValue:
				output[row] = results[0]
			case leftValue == rightValue:
				output[row] = results[1]
			case leftValue > rightValue:
				output[row] = results[2]
			default:
				output[row] = Unknown
			}
		}
	}}
}

func newNullTest(value number) condition {
	equality := newComparison(value, value, comparisons["="])
	return mapTruths(equality, [3]Truth{Unknown: True})
}

func negateIf(isNegated bool, source condition) condition {
	if !isNegated {
		return source
	}
	return mapTruths(source, [3]Truth{False: True, Unknown: Unknown, True: False})
}

func mapTruths(source condition, results [3]Truth) condition {
	return condition{source.columnIndexes, func(rows block, output []Truth) {
		source.evaluate(rows, output)
		for row, truth := range output {
			output[row] = results[truth]
		}
	}}
}

func newJunction(isConjunction bool, left, right condition) condition {
	return condition{mergeIndexes(left.columnIndexes, right.columnIndexes), func(rows block, output []Truth) {
		left.evaluate(rows, output)
		operands := truthPool.Get()
		defer truthPool.Put(operands)
		right.evaluate(rows, operands[:len(output)])
		for row, operand := range operands[:len(output)] {
			if isConjunction {
				output[row] = min(output[row], operand)
			} else {
				output[row] = max(output[row], operand)
			}
		}
	}}
}
