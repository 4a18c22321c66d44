// Package intmatrix multiplies matrices of 16-bit integers, which AVX2 does twice as fast as those of package
// linalg. The results are the same on every processor.
package intmatrix

import (
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// A tile of a product has up to tileHeight rows, and PanelWidth columns.
const (
	tileHeight = 6
	// PanelWidth must divide the ColumnCount of a Matrix.
	PanelWidth = 16
)

// Matrix is a row-major view. Copies share Data.
type Matrix struct {
	RowCount, ColumnCount, Stride int
	Data                          []int16
	// MaxRowNorm is a positive bound on each row's Euclidean norm, from which products derive how much they may sum.
	MaxRowNorm float64
}

// Row returns a view of one row.
func (m Matrix) Row(index int) []int16 { return m.Data[index*m.Stride:][:m.ColumnCount] }

// SliceRows returns a view of the rows in [start, end).
func (m Matrix) SliceRows(start, end int) Matrix {
	m.RowCount, m.Data = end-start, m.Data[min(start*m.Stride, len(m.Data)):min(end*m.Stride, len(m.Data))]
	return m
}

func (m *Matrix) checkShape(columnCount int) {
	if m.ColumnCount != columnCount || columnCount%PanelWidth != 0 {
		panic(
			fmt.Sprintf(
				"intmatrix: matrix has %d columns; expected %d, a multiple of %d",
				m.ColumnCount,
				columnCount,
				PanelWidth,
			),
		)
	}
}

// product describes C += scale·A·B for one panel of C. The elements of A and B are pairs of adjacent words.
type product struct {
	c                                         []float32
	a, b                                      []int16
	rowCount, pairCount                       int
	cStride, aRowStride, aPairStride, bStride int
	// scale is a power of two.
	scale float32
}

func addPanelPortable(p *product) {
	for row := range p.rowCount {
		var sums [PanelWidth]int32
		for pair := range p.pairCount {
			a, b := (*[2]int16)(
				p.a[row*p.aRowStride+pair*p.aPairStride:],
			), (*[2 * PanelWidth]int16)(
				p.b[pair*p.bStride:],
			)
			for column := range sums {
				sums[column] += int32(a[0])*int32(b[2*column]) + int32(a[1])*int32(b[2*column+1])
			}
		}
		for column, sum := range sums {
			p.c[row*p.cStride+column] += p.scale * float32(sum)
		}
	}
}

func interleavePortable(output, first, second []int16) {
	for index := range first {
		output[2*index], output[2*index+1] = first[index], second[index]
	}
}

// AddLowerScatter adds aᵀ·a to the lower triangle of c. Elements above the diagonal are unspecified.
func AddLowerScatter(c linalg.Matrix, a Matrix) {
	a.checkShape(c.ColumnCount)
	const maxPairCount = 32
	// The sums of this many pairs of rows fit in 32 bits.
	pairCount := min(int(math.MaxInt32/(2*a.MaxRowNorm*a.MaxRowNorm)), maxPairCount)
	size := a.ColumnCount
	pairs, zeros := make([]int16, pairCount*2*size), make([]int16, size)
	for start := 0; start < a.RowCount; start += 2 * pairCount {
		p := product{cStride: c.Stride, aRowStride: 2, aPairStride: 2 * size, bStride: 2 * size, scale: 1}
		for row := start; row < min(start+2*pairCount, a.RowCount); row += 2 {
			second := zeros
			if row+1 < a.RowCount {
				second = a.Row(row + 1)
			}
			interleave(pairs[p.pairCount*2*size:][:2*size], a.Row(row), second)
			p.pairCount++
		}
		for column := 0; column < size; column += PanelWidth {
			firstRow := max(size-(size-column+tileHeight-1)/tileHeight*tileHeight, 0)
			p.c, p.a, p.b, p.rowCount = c.Data[firstRow*c.Stride+column:], pairs[2*firstRow:], pairs[2*column:], size-firstRow
			addPanel(&p)
		}
	}
}

// Factor is a matrix that is rounded for the right side of products.
type Factor struct {
	rowCount, columnCount int
	// A panel holds pairs of rows of PanelWidth columns, up to the last that is not zero.
	panels [][]int16
	unit   float32
}

// NewFactor rounds m to the finest unit at which no product with a row of maxRowNorm overflows.
func NewFactor(m linalg.Matrix, maxRowNorm float64) *Factor {
	squaredNorms, squares := make([]float32, m.ColumnCount), make([]float32, m.ColumnCount)
	for row := range m.RowCount {
		copy(squares, m.Row(row))
		linalg.MultiplyElements(squares, squares)
		linalg.AddScaled(squaredNorms, squares, 1)
	}
	// The rounding adds at most half a unit to each element.
	maxUnitCount := min(math.MaxInt16-1, math.MaxInt32/maxRowNorm-math.Sqrt(float64(m.RowCount)))
	_, exponent := math.Frexp(max(math.Sqrt(float64(slices.Max(squaredNorms)))/maxUnitCount, 1e-30))
	f := &Factor{rowCount: m.RowCount, columnCount: m.ColumnCount, unit: float32(math.Ldexp(1, exponent))}
	for start := 0; start < m.ColumnCount; start += PanelWidth {
		panel, pairCount := make([]int16, (m.RowCount+1)/2*2*PanelWidth), 1
		for row := range m.RowCount {
			var rounded [PanelWidth]float32
			copy(rounded[:], m.Row(row)[start:])
			if rounded == [PanelWidth]float32{} {
				continue
			}
			linalg.RoundScaled(rounded[:], 1/f.unit)
			for column, value := range rounded {
				panel[row/2*2*PanelWidth+2*column+row%2] = int16(value)
			}
			pairCount = row/2 + 1
		}
		f.panels = append(f.panels, panel[:pairCount*2*PanelWidth])
	}
	return f
}

// VisitProducts calls visit with offset + row·f for each row of a, in order. visit must not retain products.
func (f *Factor) VisitProducts(a Matrix, offset []float32, visit func(row int, products []float32)) {
	a.checkShape(f.rowCount)
	// A chunk and its products stay in the first-level cache.
	const chunkSize = 4 * tileHeight
	products := linalg.NewMatrix(chunkSize, len(f.panels)*PanelWidth)
	for start := 0; start < a.RowCount; start += chunkSize {
		p := product{
			a: a.Data[start*a.Stride:], rowCount: min(chunkSize, a.RowCount-start), scale: f.unit,
			cStride: products.Stride, aRowStride: a.Stride, aPairStride: 2, bStride: 2 * PanelWidth,
		}
		for row := range p.rowCount {
			copy(products.Data[row*products.Stride:], offset[:f.columnCount])
		}
		for index, panel := range f.panels {
			p.c, p.b, p.pairCount = products.Data[index*PanelWidth:], panel, len(panel)/p.bStride
			addPanel(&p)
		}
		for row := range p.rowCount {
			visit(start+row, products.Data[row*products.Stride:][:f.columnCount])
		}
	}
}
