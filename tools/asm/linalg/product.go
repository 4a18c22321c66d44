package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

// instructionSet hides the differences between AVX2 and AVX-512 from the product kernel.
type instructionSet struct {
	name        string
	vectorSize  int // in bytes
	newVector   func() reg.VecVirtual
	loadMask    func(address Mem) reg.Register
	loadMasked  func(address Mem, mask, vector reg.Register)
	storeMasked func(vector, mask reg.Register, address Mem)
}

var avx512 = instructionSet{
	name: "AVX512", vectorSize: 64, newVector: ZMM,
	loadMask: func(address Mem) reg.Register {
		lanes := ZMM()
		mask := K()
		VMOVUPS(address, lanes)
		VPTESTMD(lanes, lanes, mask)
		return mask
	},
	loadMasked:  func(address Mem, mask, vector reg.Register) { VMOVUPS_Z(address, mask, vector) },
	storeMasked: func(vector, mask reg.Register, address Mem) { VMOVUPS(vector, mask, address) },
}

var avx2 = instructionSet{
	name: "AVX2", vectorSize: 32, newVector: YMM,
	loadMask: func(address Mem) reg.Register {
		mask := YMM()
		VMOVUPS(address, mask)
		return mask
	},
	loadMasked:  func(address Mem, mask, vector reg.Register) { VMASKMOVPS(address, mask, vector) },
	storeMasked: func(vector, mask reg.Register, address Mem) { VMASKMOVPS(vector, mask, address) },
}

func generateProductKernels() {
	for vectorCount := 1; vectorCount <= 4; vectorCount++ {
		tallest := 6
		if vectorCount <= 2 {
			tallest = 12
		}
		for _, height := range []int{tallest, 4, 1} {
			generateProductKernel(avx512, height, vectorCount)
		}
	}
	for vectorCount := 1; vectorCount <= 2; vectorCount++ {
		for _, height := range []int{6, 4, 1} {
			generateProductKernel(avx2, height, vectorCount)
		}
	}
}

// generateProductKernel emits C = A·B, or C += A·B, for one tile of C that stays in registers.
// Strides are in bytes. The mask selects the valid lanes of each row's last vector. AVX2's masked
// moves are slow, so its last vector starts at lastOffset instead if it has a predecessor to overlap.
func generateProductKernel(set instructionSet, height, vectorCount int) {
	TEXT(
		fmt.Sprintf("multiply%dx%d%s", height, vectorCount, set.name),
		NOSPLIT,
		"func(c, a, b *float32, mask *int32, lastOffset, cStride, aRowStride, aDepthStride, bStride, depth int, accumulate bool)",
	)
	Pragma("noescape")
	loadVector, storeVector := prepareVectorMoves(set, vectorCount)
	sums := make([]reg.VecVirtual, height*vectorCount)
	for index := range sums {
		sums[index] = set.newVector()
		VXORPS(sums[index], sums[index], sums[index])
	}
	visitTile := func(visit vectorMove) {
		row := Load(Param("c"), GP64())
		stride := Load(Param("cStride"), GP64())
		for rowIndex := range height {
			for index := range vectorCount {
				visit(row, index, sums[rowIndex*vectorCount+index])
			}
			ADDQ(stride, row)
		}
	}
	accumulate := Load(Param("accumulate"), GP8())
	TESTB(accumulate, accumulate)
	JZ(LabelRef("start"))
	visitTile(loadVector)

	Label("start")
	// Each base register addresses three rows of A, at 0, 1 and 2 times the row stride.
	rowStride := Load(Param("aRowStride"), GP64())
	bases := []reg.Register{Load(Param("a"), GP64())}
	for len(bases)*3 < height {
		base := GP64()
		LEAQ(Mem{Base: bases[len(bases)-1], Index: rowStride, Scale: 2}, base)
		ADDQ(rowStride, base)
		bases = append(bases, base)
	}
	b := Load(Param("b"), GP64())
	bStride := Load(Param("bStride"), GP64())
	depth := Load(Param("depth"), GP64())
	depthStride := Load(Param("aDepthStride"), GP64())

	Label("loop")
	factors := make([]reg.VecVirtual, vectorCount)
	for index := range factors {
		factors[index] = set.newVector()
		loadVector(b, index, factors[index])
	}
	for rowIndex := range height {
		address := Mem{Base: bases[rowIndex/3]}
		element := set.newVector()
		if rowIndex%3 != 0 {
			address.Index, address.Scale = rowStride, uint8(rowIndex%3)
		}
		VBROADCASTSS(address, element)
		for index, factor := range factors {
			VFMADD231PS(factor, element, sums[rowIndex*vectorCount+index])
		}
	}
	for _, base := range bases {
		ADDQ(depthStride, base)
	}
	ADDQ(bStride, b)
	DECQ(depth)
	JNZ(LabelRef("loop"))

	visitTile(storeVector)
	VZEROUPPER()
	RET()
}

// vectorMove emits a move between vector and the index-th vector of the row that starts at row.
type vectorMove func(row reg.Register, index int, vector reg.Register)

func prepareVectorMoves(set instructionSet, vectorCount int) (loadVector, storeVector vectorMove) {
	var mask, lastOffset reg.Register
	if set.name == avx2.name && vectorCount > 1 {
		lastOffset = Load(Param("lastOffset"), GP64())
	} else {
		mask = set.loadMask(Mem{Base: Load(Param("mask"), GP64())})
	}
	getAddress := func(row reg.Register, index int) (address Mem, isMasked bool) {
		if index == vectorCount-1 && lastOffset != nil {
			return Mem{Base: row, Index: lastOffset, Scale: 1}, false
		}
		return Mem{Base: row, Disp: index * set.vectorSize}, index == vectorCount-1
	}
	loadVector = func(row reg.Register, index int, vector reg.Register) {
		if address, isMasked := getAddress(row, index); isMasked {
			set.loadMasked(address, mask, vector)
		} else {
			VMOVUPS(address, vector)
		}
	}
	storeVector = func(row reg.Register, index int, vector reg.Register) {
		if address, isMasked := getAddress(row, index); isMasked {
			set.storeMasked(vector, mask, address)
		} else {
			VMOVUPS(vector, address)
		}
	}
	return loadVector, storeVector
}
