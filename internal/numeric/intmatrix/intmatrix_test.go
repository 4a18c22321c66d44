package intmatrix

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const columnCount, maxRowNorm = 48, 7188

// drawRows returns rows of the largest norm. In the first half, one column has all of it, so sums are at their limit.
func drawRows(random *rand.Rand, rowCount int) (Matrix, linalg.Matrix) {
	const stride = columnCount + 2
	rows := Matrix{rowCount, columnCount, stride, make([]int16, rowCount*stride), maxRowNorm}
	values := linalg.NewMatrix(rowCount, columnCount)
	for row := range rowCount {
		for column := range columnCount {
			if row >= rowCount/2 {
				rows.Row(row)[column] = int16((2*random.Float64() - 1) * maxRowNorm / math.Sqrt(columnCount))
			} else if column == 0 {
				rows.Row(row)[column] = -maxRowNorm
			}
			values.Row(row)[column] = float32(rows.Row(row)[column])
		}
	}
	return rows, values
}

// computeOnAllKernels requires that compute has the same result with and without AVX2.
func computeOnAllKernels(t *testing.T, compute func() linalg.Matrix) linalg.Matrix {
	result := compute()
	defer func(original bool) { linalg.HasAVX2 = original }(linalg.HasAVX2)
	linalg.HasAVX2 = false
	require.Equal(t, compute(), result)
	return result
}

func TestScatterMatchesTheFloatOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rowCount := range []int{0, 1, 7, 40, 41, 333} {
		rows, values := drawRows(random, rowCount)
		expected := linalg.NewMatrix(columnCount, columnCount)
		linalg.AddLowerScatter(expected, values)
		scatter := computeOnAllKernels(t, func() linalg.Matrix {
			scatter := linalg.NewMatrix(columnCount, columnCount)
			AddLowerScatter(scatter, rows)
			return scatter
		})
		for row := range columnCount {
			require.InDeltaSlice(
				t,
				expected.Row(row)[:row+1],
				scatter.Row(row)[:row+1],
				1e-5*float64(expected.Row(row)[row]),
			)
		}
	}
}

func TestProductsMatchTheFloatOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 60 {
		rows, values := drawRows(random, trial)
		factor, magnitude := linalg.NewMatrix(columnCount, 1+trial), float32(math.Pow(10, float64(trial%9-6)))
		// The factor is upper triangular, as a whitener is.
		for row := range min(columnCount, factor.ColumnCount) {
			for column := row; column < factor.ColumnCount; column++ {
				factor.Row(row)[column] = magnitude * (2*random.Float32() - 1)
			}
		}
		offset := factor.Row(0)
		expected := linalg.NewMatrix(trial, factor.ColumnCount)
		for row := range trial {
			copy(expected.Row(row), offset)
		}
		linalg.AddProduct(expected, values, factor)
		products := computeOnAllKernels(t, func() linalg.Matrix {
			products := linalg.NewMatrix(trial, factor.ColumnCount)
			NewFactor(
				factor,
				maxRowNorm,
			).VisitProducts(
				rows,
				offset,
				func(row int, values []float32) { copy(products.Row(row), values) },
			)
			return products
		})
		require.InDeltaSlice(t, expected.Data, products.Data, 2e-4*maxRowNorm*float64(magnitude))
	}
}
