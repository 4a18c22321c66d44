package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

func generateAddImage() {
	TEXT("addImageAVX2", NOSPLIT, "func(sums *uint32, image *byte)")
	Pragma("noescape")
	sums, image := loadPointer("sums"), loadPointer("image")
	emitPixelLoop(56, func(index reg.Register) {
		PREFETCHT0(image.Idx(index, 1).Offset(4 * imageSize)) // Callers visit a batch in order.
		for pixel := 0; pixel < 56; pixel += 8 {
			values, address := YMM(), sums.Idx(index, 4).Offset(4*pixel)
			VPMOVZXBD(image.Idx(index, 1).Offset(pixel), values)
			VPADDD(address, values, values)
			VMOVDQU(values, address)
		}
	})
}

// generateApplyFilters emits the inner products of one image with four consecutive filters.
func generateApplyFilters() {
	TEXT("applyFiltersAVX2", NOSPLIT, "func(responses *int32, filters *int16, image *byte)")
	Pragma("noescape")
	filters, image := loadPointer("filters"), loadPointer("image")
	sums := []reg.VecVirtual{YMM(), YMM(), YMM(), YMM()}
	for _, sum := range sums {
		VPXOR(sum, sum, sum)
	}
	emitPixelLoop(16, func(index reg.Register) {
		pixels := YMM()
		VPMOVZXBW(image.Idx(index, 1), pixels)
		for filter, sum := range sums {
			products := YMM()
			VPMADDWD(filters.Idx(index, 2).Offset(2*imageSize*filter), pixels, products)
			VPADDD(products, sum, sum)
		}
	}, func() {
		total := XMM()
		VPHADDD(sums[1], sums[0], sums[0])
		VPHADDD(sums[3], sums[2], sums[2])
		VPHADDD(sums[2], sums[0], sums[0])
		VEXTRACTI128(Imm(1), sums[0], total)
		VPADDD(sums[0].AsX(), total, total)
		VMOVDQU(total, loadPointer("responses"))
	})
}
