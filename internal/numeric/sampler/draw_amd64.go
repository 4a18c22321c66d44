package sampler

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		drawValues = drawValuesVectorized
		combineParents = combineParentsAVX2
	}
}

// drawValuesVectorized leaves the rows beyond a multiple of 32 to the portable kernel.
func drawValuesVectorized(
	output, values []byte, parents []parentColumn, table []byte, width uint32, state *randomState,
) {
	prefixLength := len(output) &^ 31
	if prefixLength > 0 {
		drawValuesAVX2(output[:prefixLength], values, parents, table, width, state)
	}
	drawValuesPortable(output[prefixLength:], values[prefixLength:], parents, table, width, state)
}
