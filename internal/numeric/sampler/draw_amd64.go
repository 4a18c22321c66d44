package sampler

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		kernels = append(kernels, completeKernel(drawValuesAVX2))
		combineParents = combineParentsAVX2
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL {
		kernels = append(kernels, completeKernel(drawValuesAVX512))
	}
	drawValues = kernels[len(kernels)-1]
}

// completeKernel leaves the rows beyond a multiple of 32 to the portable kernel.
func completeKernel(drawPrefix kernel) kernel {
	return func(output, values []byte, parents []parentColumn, table []byte, width uint32, state *randomState) {
		prefixLength := len(output) &^ 31
		if prefixLength > 0 {
			drawPrefix(output[:prefixLength], values, parents, table, width, state)
		}
		drawValuesPortable(output[prefixLength:], values[prefixLength:], parents, table, width, state)
	}
}
