package scan

import (
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

const clusterDimension = 96

const (
	lloydRoundCount   = 5
	clusterClipFactor = 0.9
)

// clustering runs private k-means on one class. Its rows are indexes into the class's rows.
type clustering struct {
	// points reads a cache of one byte per coordinate, because each round needs two passes.
	points  moments.Source
	indexes []uint32
	centers linalg.Matrix
}

// splitIntoClusters replaces the single group and its mean by clusterCount clusters.
func (f *classFit) splitIntoClusters(clusterCount int) {
	clipNorm := clusterClipFactor * f.releaseRadius("cluster radius", clusterDimension)
	c := f.newClustering(clusterCount, float32(clipNorm/64))
	// Initial directions are independent of the data, so a constant seed reveals nothing.
	random := rand.New(rand.NewPCG(1, 1))
	for cluster := range clusterCount {
		perturbCenter(c.centers.Row(cluster), random, clipNorm)
	}
	for round := range lloydRoundCount {
		offsets := c.assignPoints()
		counts := offsets.ReleaseCounts(f.accountant, "cluster counts", 0.1*clusterShare/lloydRoundCount)
		sums, _ := offsets.ReleaseSums(f.accountant, "cluster sums", 0.9*clusterShare/lloydRoundCount, clipNorm)
		for cluster, count := range counts.Values {
			addClippedMean(c.centers.Row(cluster), sums.Row(cluster), max(count, 3*counts.Sigma), clipNorm)
		}
		smallest := floats.MinIdx(counts.Values)
		largest := floats.MaxIdx(counts.Values)
		if round < lloydRoundCount-1 && counts.Values[smallest] < 0.25*f.rowCount/float64(clusterCount) {
			copy(c.centers.Row(smallest), c.centers.Row(largest))
			perturbCenter(c.centers.Row(smallest), random, clipNorm)
		}
	}

	classRows := f.groups[0]
	classMean := f.means.Row(0)
	f.groups, f.means = c.assignPoints().Groups, linalg.NewMatrix(clusterCount, featureCount)
	for cluster, members := range f.groups {
		for position, index := range members {
			members[position] = classRows[index]
		}
		copy(f.means.Row(cluster), c.centers.Row(cluster))
		linalg.AddScaled(f.means.Row(cluster), classMean, 1)
	}
}

// perturbCenter moves a center slightly, so that it divides points with an equal center at random.
func perturbCenter(center []float32, random *rand.Rand, clipNorm float64) {
	for index := range center {
		center[index] += float32(0.001 * clipNorm * random.NormFloat64())
	}
}

// newClustering caches the class's residuals in multiples of unit.
func (f *classFit) newClustering(clusterCount int, unit float32) *clustering {
	classRows := f.groups[0]
	indexes := make([]uint32, len(classRows))
	codes := make([][clusterDimension]int8, len(classRows))
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	moments.RunTasks([][]uint32{indexes}, func(_ int, task []uint32) {
		next := int(task[0])
		f.getResiduals(
			clusterDimension,
		).VisitChunks(
			0,
			classRows[next:][:len(task)],
			func(residuals linalg.Matrix, _ []uint32) {
				for row := range residuals.RowCount {
					for column, value := range residuals.Row(row) {
						codes[next][column] = int8(min(max(int(value/unit+128.5), 0), 255) - 128)
					}
					next++
				}
			},
		)
	})
	points := moments.Source{RowBound: f.rowBound, Dimension: clusterDimension}
	points.Encode = func(vectors linalg.Matrix, _ int, chunk []uint32) {
		for row, index := range chunk {
			vector := (*[clusterDimension]float32)(vectors.Row(row))
			for column, code := range &codes[index] {
				vector[column] = unit * float32(code)
			}
		}
	}
	return &clustering{points: points, indexes: indexes, centers: linalg.NewMatrix(clusterCount, clusterDimension)}
}

// assignPoints groups the points by nearest center, and returns their offsets from it.
func (c *clustering) assignPoints() moments.Source {
	clusterCount := c.centers.RowCount
	transposedCenters := c.centers.Transpose()
	squaredNorms := make([]float32, clusterCount)
	assignments := make([]byte, len(c.indexes))
	for cluster := range squaredNorms {
		squaredNorms[cluster] = linalg.Dot(c.centers.Row(cluster), c.centers.Row(cluster))
	}
	moments.RunTasks([][]uint32{c.indexes}, func(_ int, task []uint32) {
		products := linalg.NewMatrix(moments.ChunkSize, clusterCount)
		c.points.VisitChunks(0, task, func(points linalg.Matrix, chunk []uint32) {
			linalg.Multiply(products.SliceRows(0, len(chunk)), points, transposedCenters)
			for row, index := range chunk {
				nearest := float32(math.Inf(1))
				for cluster, product := range products.Row(row) {
					if distance := squaredNorms[cluster] - 2*product; distance < nearest {
						nearest = distance
						assignments[index] = byte(cluster)
					}
				}
			}
		})
	})
	offsets := c.points
	offsets.Groups = moments.GroupRows(c.indexes, assignments, clusterCount)
	offsets.Encode = func(vectors linalg.Matrix, cluster int, chunk []uint32) {
		c.points.Encode(vectors, cluster, chunk)
		for row := range chunk {
			linalg.AddScaled(vectors.Row(row), c.centers.Row(cluster), -1)
		}
	}
	return offsets
}
