// Package linalg provides single-threaded float32 matrix and vector kernels, in AVX-512, AVX2 and
// portable Go. The purego build tag selects the portable code.
//
// Products and vector operations round alike on every processor. They are exact
// when every input is an integer and every partial sum is at most 2^24 in magnitude.
package linalg

import "fmt"

// Matrix is a row-major view of float32 values. Copies share Data.
type Matrix struct {
	RowCount, ColumnCount int
	// Stride is the distance between the starts of successive rows, in elements.
	Stride int
	Data   []float32
}

// NewMatrix returns a matrix of zeros.
func NewMatrix(rowCount, columnCount int) Matrix {
	return WrapMatrix(make([]float32, rowCount*columnCount), rowCount, columnCount)
}

// WrapMatrix views the first rowCount*columnCount elements of data as a matrix.
func WrapMatrix(data []float32, rowCount, columnCount int) Matrix {
	return Matrix{RowCount: rowCount, ColumnCount: columnCount, Stride: columnCount, Data: data[:rowCount*columnCount]}
}

// Row returns a view of one row.
func (m Matrix) Row(index int) []float32 { return m.Data[index*m.Stride:][:m.ColumnCount] }

// SliceRows returns a view of the rows in [start, end).
func (m Matrix) SliceRows(start, end int) Matrix {
	m.RowCount = end - start
	m.Data = m.Data[min(start*m.Stride, len(m.Data)):min(end*m.Stride, len(m.Data))]
	return m
}

// SliceColumns returns a view of the columns in [start, end).
func (m Matrix) SliceColumns(start, end int) Matrix {
	m.ColumnCount = end - start
	m.Data = m.Data[min(start, len(m.Data)):]
	return m
}

// Transpose returns a transposed copy.
func (m Matrix) Transpose() Matrix {
	transposed := NewMatrix(m.ColumnCount, m.RowCount)
	values, rowCount := transposed.Data, m.RowCount
	for row := range m.RowCount {
		index := row
		for _, value := range m.Row(row) {
			values[index] = value
			index += rowCount
		}
	}
	return transposed
}

// checkShape panics unless m has the given shape and Data covers it. The assembly kernels rely on it.
func (m *Matrix) checkShape(rowCount, columnCount int) {
	isCovered := rowCount == 0 || columnCount == 0 || (rowCount-1)*m.Stride+columnCount <= len(m.Data)
	if m.RowCount != rowCount || m.ColumnCount != columnCount || min(rowCount, columnCount) < 0 ||
		m.Stride < columnCount || !isCovered {
		panic(fmt.Sprintf("linalg: matrix is %dx%d with stride %d over %d elements; expected %dx%d",
			m.RowCount, m.ColumnCount, m.Stride, len(m.Data), rowCount, columnCount))
	}
}
