// Package moments releases private counts, sums and scatter matrices of one vector per row.
// Vectors are computed in small chunks on all cores, so memory does not grow with the row count.
//
// Each row is in one group and adds one integer term of bounded norm to that group's statistic.
// A patient has at most RowBound rows, so by the triangle inequality the statistics of all groups
// together move by at most RowBound times that norm.
package moments

import (
	"math"
	"runtime"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// ChunkSize is the largest number of rows in one call of Source.Encode.
	ChunkSize   = 64
	minTaskSize = 16 * ChunkSize

	// These integer norms keep one chunk's totals within 2^24, where float32 arithmetic is exact.
	sumNorm     = 1 << 16
	scatterNorm = 1 << 9
	// A scatter matrix's diagonal and lower triangle are weighted 5 to 7, just under 1 to √2, so
	// the weighted terms of a row q have an L2 norm of at most diagonalWeight·|q|².
	diagonalWeight    = 5
	offDiagonalWeight = 7
)

// Source describes a private vector for each row.
type Source struct {
	// Groups holds disjoint subsets of dp.SelectRows. Their number must be public, and a row's
	// group must depend only on that row and on released values.
	Groups    [][]uint32
	RowBound  int
	Dimension int
	// Encode overwrites vectors with one vector for each of rows, which all belong to group. Each
	// must depend only on its own row and on released values. It is called concurrently.
	Encode func(vectors linalg.Matrix, group int, rows []uint32)
}

// GroupRows splits rows by groupIndexes[row], which must be below groupCount.
func GroupRows(rows []uint32, groupIndexes []byte, groupCount int) [][]uint32 {
	groups := make([][]uint32, groupCount)
	for _, row := range rows {
		groups[groupIndexes[row]] = append(groups[groupIndexes[row]], row)
	}
	return groups
}

// RunTasks calls task concurrently on slices of each group, and returns when all rows are done.
func RunTasks(groups [][]uint32, task func(group int, rows []uint32)) {
	type slice struct {
		group int
		rows  []uint32
	}
	rowCount := 0
	for _, rows := range groups {
		rowCount += len(rows)
	}
	// Each task allocates its own buffers, so a few tasks for each core keep the garbage small.
	taskSize := max(minTaskSize, rowCount/(2*runtime.GOMAXPROCS(0)))
	var tasks []slice
	for group, groupRows := range groups {
		for rows := range slices.Chunk(groupRows, taskSize) {
			tasks = append(tasks, slice{group, rows})
		}
	}
	parallel.RunTasks(len(tasks), func(index int) { task(tasks[index].group, tasks[index].rows) })
}

// VisitChunks encodes rows chunk by chunk. visit may modify vectors, but must not retain it.
func (s Source) VisitChunks(group int, rows []uint32, visit func(vectors linalg.Matrix, rows []uint32)) {
	buffer := linalg.NewMatrix(ChunkSize, s.Dimension)
	for chunk := range slices.Chunk(rows, ChunkSize) {
		vectors := buffer.SliceRows(0, len(chunk))
		s.Encode(vectors, group, chunk)
		visit(vectors, chunk)
	}
}

// accumulateTotals returns width integer totals for each group. newAdder is called once for each task.
func (s Source) accumulateTotals(width int, newAdder func() func(totals []int64, vectors linalg.Matrix)) []int64 {
	var mutex sync.Mutex
	totals := make([]int64, len(s.Groups)*width)
	RunTasks(s.Groups, func(group int, rows []uint32) {
		taskTotals := make([]int64, width)
		addChunk := newAdder()
		s.VisitChunks(group, rows, func(vectors linalg.Matrix, _ []uint32) { addChunk(taskTotals, vectors) })
		mutex.Lock()
		defer mutex.Unlock()
		for index, total := range taskTotals {
			totals[group*width+index] += total
		}
	})
	return totals
}

// ReleaseCounts releases the number of rows in each group, raised to at least 1.
func (s Source) ReleaseCounts(accountant *dp.Accountant, name string, share float64) dp.Noisy {
	counts := make([]int64, len(s.Groups))
	for group, rows := range s.Groups {
		counts[group] = int64(len(rows))
	}
	noisy := accountant.ReleaseVector(name, counts, int64(s.RowBound), share)
	for group, count := range noisy.Values {
		noisy.Values[group] = max(count, 1)
	}
	return noisy
}

// ReleaseRadius releases the geometric mean of the vectors' norms, each clamped to [low, high].
// rowCount is the released number of rows in all groups.
func (s Source) ReleaseRadius(accountant *dp.Accountant, name string, share, rowCount, low, high float64) float64 {
	center := math.Log(low*high) / 2
	halfRange := math.Log(high/low) / 2
	totals := s.accumulateTotals(1, func() func([]int64, linalg.Matrix) {
		return func(totals []int64, vectors linalg.Matrix) {
			for row := range vectors.RowCount {
				logNorm := math.Log(float64(linalg.Dot(vectors.Row(row), vectors.Row(row)))+1e-30) / 2
				var term [1]int64
				dp.QuantizeVector(term[:], []float64{logNorm - center}, halfRange, sumNorm)
				totals[0] += term[0]
			}
		}
	})
	for _, total := range totals[1:] {
		totals[0] += total
	}
	noisy := accountant.ReleaseVector(name, totals[:1], int64(s.RowBound)*sumNorm, share)
	return math.Exp(center + halfRange*min(max(noisy.Values[0]/sumNorm/rowCount, -1), 1))
}

// ReleaseSums releases each group's sum of vectors, each clipped to clipNorm, as one row of sums.
// sigma is the standard deviation of the noise in each element.
func (s Source) ReleaseSums(
	accountant *dp.Accountant,
	name string,
	share, clipNorm float64,
) (sums linalg.Matrix, sigma float64) {
	totals := s.accumulateTotals(s.Dimension, func() func([]int64, linalg.Matrix) {
		chunkSum := make([]float32, s.Dimension)
		return func(totals []int64, vectors linalg.Matrix) {
			clear(chunkSum)
			for row := range vectors.RowCount {
				dp.QuantizeVector(vectors.Row(row), vectors.Row(row), clipNorm, sumNorm)
				linalg.AddScaled(chunkSum, vectors.Row(row), 1)
			}
			for index, value := range chunkSum {
				totals[index] += int64(value)
			}
		}
	})
	noisy := accountant.ReleaseVector(name, totals, int64(s.RowBound)*sumNorm, share)
	unit := clipNorm / sumNorm
	sums = linalg.NewMatrix(len(s.Groups), s.Dimension)
	for index, value := range noisy.Values {
		sums.Data[index] = float32(value * unit)
	}
	return sums, noisy.Sigma * unit
}

// ReleaseScatters releases each group's symmetric sum of outer products of vectors, each clipped
// to clipNorm. sigma is the standard deviation of the noise in each off-diagonal element.
func (s Source) ReleaseScatters(
	accountant *dp.Accountant,
	name string,
	share, clipNorm float64,
) (scatters []linalg.Matrix, sigma float64) {
	noisy := accountant.ReleaseVector(
		name,
		s.sumScatters(clipNorm),
		int64(s.RowBound)*diagonalWeight*scatterNorm*scatterNorm,
		share,
	)
	unit := clipNorm * clipNorm / (scatterNorm * scatterNorm)
	return s.unpackScatters(noisy.Values, unit), noisy.Sigma * unit / offDiagonalWeight
}

// ComputeScatters is ReleaseScatters without noise, so the source must not depend on private rows.
// It gives synthetic rows the same clipping and rounding as real ones.
func (s Source) ComputeScatters(clipNorm float64) []linalg.Matrix {
	var values []float64
	for _, total := range s.sumScatters(clipNorm) {
		values = append(values, float64(total))
	}
	return s.unpackScatters(values, clipNorm*clipNorm/(scatterNorm*scatterNorm))
}

func (s Source) sumScatters(clipNorm float64) []int64 {
	return s.accumulateTotals(s.Dimension*(s.Dimension+1)/2, func() func([]int64, linalg.Matrix) {
		chunkScatter := linalg.NewMatrix(s.Dimension, s.Dimension)
		return func(totals []int64, vectors linalg.Matrix) {
			for row := range vectors.RowCount {
				dp.QuantizeVector(vectors.Row(row), vectors.Row(row), clipNorm, scatterNorm)
			}
			clear(chunkScatter.Data)
			linalg.AddLowerScatter(chunkScatter, vectors)
			addWeightedTriangle(totals, chunkScatter)
		}
	})
}

func (s Source) unpackScatters(values []float64, unit float64) (scatters []linalg.Matrix) {
	for range s.Groups {
		scatter := linalg.NewMatrix(s.Dimension, s.Dimension)
		for row := range s.Dimension {
			for column, value := range values[:row] {
				element := float32(value * unit / offDiagonalWeight)
				scatter.Row(row)[column], scatter.Row(column)[row] = element, element
			}
			scatter.Row(row)[row] = float32(values[row] * unit / diagonalWeight)
			values = values[row+1:]
		}
		scatters = append(scatters, scatter)
	}
	return scatters
}

func addWeightedTriangle(totals []int64, scatter linalg.Matrix) {
	for row := range scatter.RowCount {
		values := scatter.Row(row)
		for column, value := range values[:row] {
			totals[column] += offDiagonalWeight * int64(value)
		}
		totals[row] += diagonalWeight * int64(values[row])
		totals = totals[row+1:]
	}
}
