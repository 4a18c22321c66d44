package linalg

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// runOnEachInstructionSet runs test with every kernel family that this processor supports.
func runOnEachInstructionSet(t *testing.T, test func(t *testing.T)) {
	hasAVX2 := HasAVX2
	hasAVX512 := HasAVX512
	defer func() { HasAVX2, HasAVX512 = hasAVX2, hasAVX512 }()
	t.Run("native", test)
	HasAVX512 = false
	t.Run("without AVX-512", test)
	HasAVX2 = false
	t.Run("portable", test)
}

// newIntegerMatrix returns a strided view of small integers, on which arithmetic is exact.
func newIntegerMatrix(random *rand.Rand, rowCount, columnCount int) Matrix {
	m := NewMatrix(rowCount, columnCount+3)
	for index := range m.Data {
		m.Data[index] = float32(random.IntN(41) - 20)
	}
	return m.SliceColumns(1, 1+columnCount)
}

func TestProductsMatchNaiveLoopsAndStayInsideTheirView(t *testing.T) {
	runOnEachInstructionSet(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for trial := range 600 {
			rowCount := random.IntN(30)
			columnCount := random.IntN(140)
			depth := trial % 150
			a := newIntegerMatrix(random, rowCount, depth)
			b := newIntegerMatrix(random, depth, columnCount)
			actual := newIntegerMatrix(random, rowCount, columnCount)
			expected := actual
			operation := random.IntN(3)
			expected.Data = slices.Clone(actual.Data)
			for row := range rowCount {
				if operation == 0 {
					clear(expected.Row(row))
				}
				for step, element := range a.Row(row) {
					for column, factor := range b.Row(step) {
						expected.Data[row*expected.Stride+column] += element * factor
					}
				}
			}
			switch operation {
			case 0:
				Multiply(actual, a, b)
			case 1:
				AddProduct(actual, a, b)
			default:
				AddTransposedProduct(actual, a.Transpose(), b)
			}
			require.True(
				t,
				slices.Equal(expected.Data, actual.Data),
				"operation %d on %dx%dx%d",
				operation,
				rowCount,
				columnCount,
				depth,
			)
		}
	})
}

func TestProductRefusesBadShapes(t *testing.T) {
	require.Panics(t, func() { Multiply(NewMatrix(2, 2), NewMatrix(2, 3), NewMatrix(2, 2)) })
	require.Panics(t, func() { Multiply(NewMatrix(2, 2).SliceRows(0, 3), NewMatrix(3, 2), NewMatrix(2, 2)) })
}

func TestVectorKernelsMatchScalarArithmetic(t *testing.T) {
	runOnEachInstructionSet(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		for length := range 70 {
			x := newIntegerMatrix(random, 1, length).Row(0)
			y := newIntegerMatrix(random, 1, length).Row(0)
			combined := slices.Clone(y)
			rounded := slices.Clone(x)
			converted := slices.Clone(x)
			codes := make([]byte, length)
			for index := range codes {
				codes[index] = byte(random.Uint32())
			}
			Combine(combined, 2, x, -3)
			products := slices.Clone(y)
			MultiplyElements(products, x)
			RoundScaled(rounded, 0.25)
			ConvertBytes(converted, codes)
			var expectedDot float32
			for index := range length {
				require.Equal(t, x[index]*y[index], products[index])
				expectedDot += x[index] * y[index]
				require.Equal(t, 2*y[index]-3*x[index], combined[index])
				require.Equal(t, float32(math.RoundToEven(float64(x[index])/4)), rounded[index])
				require.Equal(t, float32(codes[index]), converted[index])
			}
			require.Equal(t, expectedDot, Dot(x, y))
		}
	})
}

func TestWhitenerAndEigenvaluesGiveTheSameInverse(t *testing.T) {
	const size, ridge = 70, 500
	scatter := NewMatrix(size, size)
	rows := newIntegerMatrix(rand.New(rand.NewPCG(5, 6)), 40, size)
	AddLowerScatter(scatter, rows)
	whitener := ComputeWhitener(scatter, ridge)
	actual := NewMatrix(size, size)
	fullScatter := NewMatrix(size, size)
	Multiply(actual, whitener, whitener.Transpose())
	AddTransposedProduct(fullScatter, rows, rows)
	expected := MapEigenvalues(fullScatter, func(value float64) float64 { return 1 / (value + ridge) })
	require.InDeltaSlice(t, expected.Data, actual.Data, 1e-4/ridge)
}

func BenchmarkMultiply(b *testing.B) {
	for _, shape := range [][3]int{{384, 384, 384}, {48, 784, 48}, {2000, 144, 144}, {12, 28, 28}} {
		b.Run(fmt.Sprint(shape), func(b *testing.B) {
			result := NewMatrix(shape[0], shape[1])
			left := NewMatrix(shape[0], shape[2])
			right := NewMatrix(shape[2], shape[1])
			for b.Loop() {
				Multiply(result, left, right)
			}
			b.ReportMetric(float64(2*shape[0]*shape[1]*shape[2]*b.N)/float64(b.Elapsed().Nanoseconds()), "GFLOP/s")
		})
	}
}

func TestMultiplyAddRoundsOnce(t *testing.T) {
	const epsilon = 1.0 / (1 << 23)
	// In float64, each of these sums rounds to a tie of two float32 values.
	operands := [][3]float32{
		{1 + epsilon, (1 - epsilon) * epsilon / 2, 1 + epsilon},
		{-1 - epsilon, (1 - epsilon) * epsilon / 2, 1 + epsilon},
		{1 + epsilon, (1 - epsilon) * epsilon / 2, -1 - epsilon},
		{1 + 1.0/4096, 1 + 1.0/4096, 1e-30},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		var drawn [3]float32
		for index := range drawn {
			drawn[index] = float32(math.Ldexp(float64(random.IntN(1<<14)-1<<13), -random.IntN(90)))
		}
		operands = append(operands, drawn)
	}
	for _, values := range operands {
		convert := func(index int) *big.Float { return big.NewFloat(float64(values[index])).SetPrec(1000) }
		product := new(big.Float).Mul(convert(0), convert(1))
		expected, _ := product.Add(product, convert(2)).Float32()
		require.True(t, expected == MultiplyAdd(values[0], values[1], values[2]), values)
		require.True(t, expected == emulateMultiplyAdd(values[0], values[1], values[2]), values)
	}
}
