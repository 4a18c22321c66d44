//go:build !amd64.v3

package scan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
)

func TestPortableFunctionsEqualTheStandardLibraryOfX86(t *testing.T) {
	expected, actual := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
	for index := range 5_000_000 {
		if expected.NormFloat64() != drawNormal(actual) {
			require.Fail(t, "the normal values differ", "index %d", index)
		}
	}
	tolerance := 1e-15
	if cpu.X86.HasAVX && cpu.X86.HasFMA {
		tolerance = 0
	}
	for range 100_000 {
		x := 1 - 8*expected.Float64()
		require.InDelta(t, math.Exp(x), computeExponential(x), tolerance*math.Exp(x))
	}
}
