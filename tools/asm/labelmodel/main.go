// Command labelmodel generates the vector kernels of internal/numeric/labelmodel.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

//go:generate go run . -out ../../../internal/numeric/labelmodel/kernel_amd64.s -stubs ../../../internal/numeric/labelmodel/kernel_amd64.go -pkg labelmodel

const (
	vectorSize = 32
	// A tile of 6 rows and 2 vectors leaves four registers for its operands.
	tileRowCount    = 6
	tileVectorCount = 2
	rowsPerPass     = 8
)

func main() {
	ConstraintExpr("!purego")
	emitCopyGroups()
	emitAddEffects()
	emitAddPanel()
	emitLookUpInputs()
	emitSumByteProducts()
	emitLookUpPairs()
	emitSumPairs()
	emitSumProducts()
	Generate()
}

func emitCopyGroups() {
	TEXT("copyGroupsAVX2", NOSPLIT, "func(output []int16, stride int, codes []byte, values *[256][4]int16)")
	Pragma("noescape")
	Doc("copyGroupsAVX2 is copyGroupsPortable without bounds checks. len(codes) must be a positive multiple of 8.")
	output := Load(Param("output").Base(), GP64())
	stride := Load(Param("stride"), GP64())
	codes := Load(Param("codes").Base(), GP64())
	index := Load(Param("codes").Len(), GP64())
	values := Load(Param("values"), GP64())
	ADDQ(stride, stride)
	ADDQ(index, codes)
	NEGQ(index)
	Label("rows")
	for row := range rowsPerPass {
		value := GP64()
		MOVBLZX(Mem{Base: codes, Index: index, Scale: 1, Disp: row}, value.As32())
		MOVQ(Mem{Base: values, Index: value, Scale: 8}, value)
		MOVQ(value, Mem{Base: output})
		ADDQ(stride, output)
	}
	ADDQ(Imm(rowsPerPass), index)
	JNZ(LabelRef("rows"))
	RET()
}

// emitAddEffects needs 2 instructions for a cell, where the Go compiler emits 5.
func emitAddEffects() {
	const columnCount, tableSize = 8, 256 * 4
	TEXT("addEffectsAMD64", NOSPLIT, "func(sums []int32, columns *[8][]byte, start int, tables *[8][256]int32)")
	Pragma("noescape")
	Doc("addEffectsAMD64 is addEffectsPortable without bounds checks. sums must not be empty.")
	const sliceSize = 24
	array, row := Load(Param("columns"), GP64()), Load(Param("sums").Len(), GP64())
	start := Load(Param("start"), GP64())
	var columns [columnCount]reg.Register
	for index := range columns {
		columns[index] = GP64()
		MOVQ(Mem{Base: array, Disp: index * sliceSize}, columns[index])
		ADDQ(start, columns[index])
	}
	sums, tables := Load(Param("sums").Base(), GP64()), Load(Param("tables"), GP64())
	Label("rows")
	sum, address := GP32(), Mem{Base: sums, Index: row, Scale: 4, Disp: -4}
	MOVL(address, sum)
	for index, codes := range columns {
		code := GP64()
		MOVBLZX(Mem{Base: codes, Index: row, Scale: 1, Disp: -1}, code.As32())
		ADDL(Mem{Base: tables, Index: code, Scale: 4, Disp: index * tableSize}, sum)
	}
	MOVL(sum, address)
	DECQ(row)
	JNZ(LabelRef("rows"))
	RET()
}

func emitAddPanel() {
	TEXT("addPanelAVX2", NOSPLIT,
		"func(sums [][8]int32, inputs []int16, stride int, weights [][16][2]int16, firstInput int, scale float32)")
	Pragma("noescape")
	Doc("addPanelAVX2 is addPanelPortable without bounds checks. It rounds the rows up to a multiple of 6.",
		"Neither sums nor weights may be empty.")
	sums := Load(Param("sums").Base(), GP64())
	rowCount := Load(Param("sums").Len(), GP64())
	inputs := Load(Param("inputs").Base(), GP64())
	stride := Load(Param("stride"), GP64())
	ADDQ(stride, stride)
	firstInput := Load(Param("firstInput"), GP64())
	LEAQ(Mem{Base: inputs, Index: firstInput, Scale: 2}, inputs)

	Label("tiles")
	rows := rowPointers{GP64(), GP64(), stride}
	MOVQ(inputs, rows.upper)
	LEAQ(Mem{Base: inputs, Index: stride, Scale: 2}, rows.lower)
	ADDQ(stride, rows.lower)
	products := multiplyTile(rows)

	Comment("The panel's own inputs are the last that were multiplied.")
	scale := emit.BroadcastParameter("scale")
	for row := range products {
		sum := Mem{Base: sums, Disp: row * vectorSize}
		for vector, product := range products[row] {
			factor := YMM()
			VCVTDQ2PS(product, product)
			VMULPS(scale, product, product)
			VCVTPS2DQ(product, product)
			VPMOVSXWD(rows.getAddress(row).Offset((vector-tileVectorCount)*vectorSize/2), factor)
			VPMULLD(factor, product, product)
		}
		VPADDD(products[row][1], products[row][0], products[row][0])
		VPADDD(sum, products[row][0], products[row][0])
		VMOVDQU(products[row][0], sum)
	}
	ADDQ(U32(tileRowCount*vectorSize), sums)
	LEAQ(Mem{Base: inputs, Index: stride, Scale: 4}, inputs)
	LEAQ(Mem{Base: inputs, Index: stride, Scale: 2}, inputs)
	SUBQ(Imm(tileRowCount), rowCount)
	JG(LabelRef("tiles"))
	VZEROUPPER()
	RET()
}

// rowPointers addresses the six rows of a tile from the first and the fourth.
type rowPointers struct{ upper, lower, stride reg.Register }

func (p rowPointers) getAddress(row int) Mem {
	address := Mem{Base: p.upper}
	if row >= tileRowCount/2 {
		address.Base = p.lower
	}
	if offset := row % (tileRowCount / 2); offset > 0 {
		address.Index, address.Scale = p.stride, uint8(offset)
	}
	return address
}

// multiplyTile advances rows past the panel's inputs.
func multiplyTile(rows rowPointers) (products [tileRowCount][tileVectorCount]reg.VecVirtual) {
	for row := range products {
		for vector := range products[row] {
			products[row][vector] = YMM()
			VPXOR(products[row][vector], products[row][vector], products[row][vector])
		}
	}
	weights := Load(Param("weights").Base(), GP64())
	pairCount := Load(Param("weights").Len(), GP64())
	Label("pairs")
	var factors [tileVectorCount]reg.VecVirtual
	for vector := range factors {
		factors[vector] = YMM()
		VMOVDQU(Mem{Base: weights, Disp: vector * vectorSize}, factors[vector])
	}
	for row := range products {
		pair := YMM()
		VPBROADCASTD(rows.getAddress(row), pair)
		for vector, product := range products[row] {
			term := YMM()
			VPMADDWD(factors[vector], pair, term)
			VPADDD(term, product, product)
		}
	}
	ADDQ(Imm(tileVectorCount*vectorSize), weights)
	ADDQ(Imm(4), rows.upper)
	ADDQ(Imm(4), rows.lower)
	DECQ(pairCount)
	JG(LabelRef("pairs"))
	return products
}
