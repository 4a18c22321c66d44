package scan

import (
	"math/rand/v2"
	"runtime"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

const (
	// The classes share maxTemplateCount, which bounds the size of a model. Each gets at least one.
	maxTemplateCount       = 160
	minMeanClusterRowCount = 300
	maxMixtureRowCount     = 360_000
	// weightUnit is the stored weight of a template with probability 1.
	weightUnit = 1 << 20
)

// fitMixture returns the templates of every class that more than colluderCount publishers supply.
func fitMixture(samples [][]example, classes []class, colluderCount int) mixture {
	classImages := groupByLabel(samples)
	limitedImages := make([]cluster, len(classes))
	classClusters := make([][]cluster, len(classes))
	classWeights := make([][]uint32, len(classes))
	parallel.RunTasks(len(classes), func(index int) {
		images := classImages[classes[index].label].limitToHonestCount(colluderCount)
		if len(images) == 0 {
			return
		}
		limitedImages[index] = images
		limitClassMeans(images, colluderCount)
		clusterCount := min(maxTemplateCount/len(classes), images.countRows()/minMeanClusterRowCount)
		classClusters[index] = splitClass(images, clusterCount, colluderCount, rand.New(rand.NewPCG(uint64(index), 3)))
		classWeights[index] = computeClusterWeights(classClusters[index], classes[index].prevalence)
	})
	clusters := slices.Concat(classClusters...)
	weights := slices.Concat(classWeights...)
	fits := make([]clusterFit, len(clusters))
	workerCount := runtime.GOMAXPROCS(0)
	parallel.RunTasks(workerCount, func(worker int) {
		buffer := make([]float32, max(maxClusterRowCount, len(samples))*imaging.Size)
		for index := worker; index < len(clusters); index += workerCount {
			fits[index] = fitCluster(clusters[index], colluderCount, buffer)
		}
	})
	noise := fitSharedNoise(limitedImages, classClusters, fits, colluderCount)
	templates := make(mixture, len(clusters))
	parallel.RunTasks(len(clusters), func(index int) {
		templates[index] = fits[index].buildTemplate(noise)
		templates[index].Label = clusters[index][0][0].label
		templates[index].Weight = weights[index]
	})
	return templates
}

// groupByLabel takes at most an equal share of maxMixtureRowCount from each publisher. The rows are
// shuffled, so that truncating them favors none of a publisher's batches.
func groupByLabel(samples [][]example) map[byte]cluster {
	classImages := map[byte]cluster{}
	random := rand.New(rand.NewPCG(0, 4))
	for publisher, sample := range samples {
		examples := subsampleExamples(sample, 1+maxMixtureRowCount/len(samples))
		for _, row := range random.Perm(len(examples)) {
			label := examples[row].label
			if classImages[label] == nil {
				classImages[label] = make(cluster, len(samples))
			}
			classImages[label][publisher] = append(classImages[label][publisher], examples[row])
		}
	}
	return classImages
}

// computeClusterWeights divides a class's prevalence among its clusters by their row counts.
func computeClusterWeights(clusters []cluster, prevalence float64) (weights []uint32) {
	rowCount := slices.Concat(clusters...).countRows()
	for _, c := range clusters {
		weights = append(weights, 1+uint32(weightUnit*prevalence*float64(c.countRows())/float64(rowCount)))
	}
	return weights
}
