package main

import (
	. "github.com/mmcloughlin/avo/build" //nolint:staticcheck // avo is designed for dot imports.
	"github.com/mmcloughlin/avo/reg"
)

func generateAddImage() {
	TEXT("addImageAVX2", NOSPLIT, "func(sums *uint32, image *byte)")
	Pragma("noescape")
	sums := loadPointer("sums")
	image := loadPointer("image")
	emitPixelLoop(56, func(index reg.Register) {
		PREFETCHT0(image.Idx(index, 1).Offset(4 * imageSize)) // Callers visit a batch in order.
		for pixel := 0; pixel < 56; pixel += 8 {
			values := YMM()
			address := sums.Idx(index, 4).Offset(4 * pixel)
			VPMOVZXBD(image.Idx(index, 1).Offset(pixel), values)
			VPADDD(address, values, values)
			VMOVDQU(values, address)
		}
	})
}
