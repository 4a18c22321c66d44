//go:build !amd64 || purego

package linalg

// HasAVX2 and HasAVX512 are false, because this build has no assembly.
var HasAVX2, HasAVX512 bool

var (
	dotPrefix     = dotPrefixPortable
	combinePrefix = combinePrefixPortable
)

func multiplyBlock(p *product)                  { multiplyBlockPortable(p) }
func multiplyElementsPrefix(_, _ []float32) int { return 0 }
func roundScaledPrefix([]float32, float32) int  { return 0 }
func convertBytesPrefix([]float32, []byte) int  { return 0 }
