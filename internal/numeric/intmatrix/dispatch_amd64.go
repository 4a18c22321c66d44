//go:build !purego

package intmatrix

import "cirrus.example/cirrus/internal/numeric/linalg"

func addPanel(p *product) {
	if !linalg.HasAVX2 {
		addPanelPortable(p)
		return
	}
	// The kernels check no bounds.
	_, _ = p.c[(p.rowCount-1)*p.cStride+PanelWidth-1], p.b[(p.pairCount-1)*p.bStride+2*PanelWidth-1]
	_ = p.a[(p.rowCount-1)*p.aRowStride+(p.pairCount-1)*p.aPairStride+1]
	row := 0
	for ; row+tileHeight <= p.rowCount; row += tileHeight {
		addTile6AVX2(
			&p.c[row*p.cStride],
			&p.a[row*p.aRowStride],
			&p.b[0],
			4*p.cStride,
			2*p.aRowStride,
			2*p.aPairStride,
			2*p.bStride,
			p.pairCount,
			p.scale,
		)
	}
	for ; row < p.rowCount; row++ {
		addTile1AVX2(
			&p.c[row*p.cStride],
			&p.a[row*p.aRowStride],
			&p.b[0],
			0,
			0,
			2*p.aPairStride,
			2*p.bStride,
			p.pairCount,
			p.scale,
		)
	}
}

func interleave(output, first, second []int16) {
	if linalg.HasAVX2 {
		interleaveAVX2(&output[:2*len(first)][0], &first[0], &second[:len(first)][0], len(first))
	} else {
		interleavePortable(output, first, second)
	}
}
