//go:build !amd64 || purego

package linalg

// HasAVX2 and HasAVX512 are false, because this build has no assembly.
var HasAVX2, HasAVX512 bool

func multiplyBlock(p *product)                                 { multiplyBlockPortable(p) }
func dotPrefix(_, _ []float32) (sum float32, length int)       { return 0, 0 }
func combinePrefix([]float32, float32, []float32, float32) int { return 0 }
func multiplyElementsPrefix(_, _ []float32) int                { return 0 }
func roundScaledPrefix([]float32, float32) int                 { return 0 }
func convertBytesPrefix([]float32, []byte) int                 { return 0 }
