package linalg

// depthBlockSize keeps a 64-column panel of B (32 KiB) in the first-level cache.
const depthBlockSize = 128

// product describes C = A·B, or C += A·B. A has two strides, so that it can be read transposed.
type product struct {
	c, a, b                                    []float32
	rowCount, columnCount, depth               int
	cStride, aRowStride, aDepthStride, bStride int
	accumulate                                 bool
}

// Multiply sets c to a·b. In every product, c must not overlap a or b, and mismatched shapes panic.
func Multiply(c, a, b Matrix) {
	a.checkShape(c.RowCount, b.RowCount)
	multiplyStrided(&c, a.Data, a.Stride, 1, &b, false)
}

// AddProduct adds a·b to c.
func AddProduct(c, a, b Matrix) {
	a.checkShape(c.RowCount, b.RowCount)
	multiplyStrided(&c, a.Data, a.Stride, 1, &b, true)
}

// AddTransposedProduct adds aᵀ·b to c.
func AddTransposedProduct(c, a, b Matrix) {
	a.checkShape(b.RowCount, c.RowCount)
	multiplyStrided(&c, a.Data, 1, a.Stride, &b, true)
}

// AddLowerScatter adds aᵀ·a to the lower triangle of c. Elements above the diagonal are unspecified.
func AddLowerScatter(c, a Matrix) {
	const panelWidth = 48
	for start := 0; start < a.ColumnCount; start += panelWidth {
		end := min(start+panelWidth, a.ColumnCount)
		panel := c.SliceRows(start, c.RowCount).SliceColumns(start, end)
		AddTransposedProduct(panel, a.SliceColumns(start, a.ColumnCount), a.SliceColumns(start, end))
	}
}

func multiplyStrided(c *Matrix, a []float32, aRowStride, aDepthStride int, b *Matrix, accumulate bool) {
	c.checkShape(c.RowCount, b.ColumnCount)
	b.checkShape(b.RowCount, c.ColumnCount)
	if c.RowCount == 0 || c.ColumnCount == 0 {
		return
	}
	if b.RowCount == 0 && !accumulate {
		for row := range c.RowCount {
			clear(c.Row(row))
		}
	}
	for start := 0; start < b.RowCount; start += depthBlockSize {
		multiplyBlock(&product{
			c: c.Data, a: a[start*aDepthStride:], b: b.Data[start*b.Stride:],
			rowCount: c.RowCount, columnCount: c.ColumnCount, depth: min(depthBlockSize, b.RowCount-start),
			cStride: c.Stride, aRowStride: aRowStride, aDepthStride: aDepthStride, bStride: b.Stride,
			accumulate: accumulate || start > 0,
		})
	}
}

func multiplyBlockPortable(p *product) {
	for row := range p.rowCount {
		sums := p.c[row*p.cStride:][:p.columnCount]
		if !p.accumulate {
			clear(sums)
		}
		for step := range p.depth {
			addScaledPortable(sums, p.b[step*p.bStride:][:len(sums)], p.a[row*p.aRowStride+step*p.aDepthStride])
		}
	}
}
