package sampler

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		kernels = append(kernels, drawValuesAVX2)
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL {
		kernels = append(kernels, drawValuesWide)
	}
	drawValues = kernels[len(kernels)-1]
}

// drawValuesWide leaves the rows beyond a multiple of 64 to the AVX2 kernel.
func drawValuesWide(output, values []byte, parents []parentColumn, table []byte, width uint32, state *randomState) {
	prefixLength := len(output) &^ 63
	if prefixLength > 0 {
		drawValuesAVX512(output[:prefixLength], values, parents, table, width, state)
	}
	if prefixLength < len(output) {
		drawValuesAVX2(output[prefixLength:], values[prefixLength:], parents, table, width, state)
	}
}
