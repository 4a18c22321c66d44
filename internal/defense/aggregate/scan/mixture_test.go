package scan

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// drawCluster returns rowCount images with one label for each publisher.
func drawCluster(rowCount int, labels ...byte) (c cluster) {
	for publisher, label := range labels {
		c = append(
			c,
			sampleExamples([]*batch.Batch{drawBatch(newTestSchema(10), publisher, rowCount, label)}, rowCount),
		)
	}
	return c
}

// computePixelDeviation returns the standard deviation that t's loadings give one pixel.
func computePixelDeviation(t storedTemplate, pixel int) (deviation float64) {
	for index, amplitude := range t.Amplitudes {
		deviation = math.Hypot(
			deviation,
			float64(amplitude)*(float64(t.Loadings[index*imaging.Size+pixel])/loadingUnit-1),
		)
	}
	return deviation
}

func TestTemplateKeepsAPatternOnlyIfMorePublishersThanColludersShareIt(t *testing.T) {
	const sharingCount = 3
	c := drawCluster(200, make([]byte, 12)...)
	buffer := make([]float32, maxClusterRowCount*imaging.Size)
	noise := linalg.NewMatrix(noiseRank, imaging.Size)
	clean := fitCluster(c, sharingCount, buffer).buildTemplate(noise)
	for _, e := range slices.Concat(c[:sharingCount]...) {
		copy(e.image, slices.Repeat([]byte{255}, 9))
	}
	kept := fitCluster(c, sharingCount-1, buffer).buildTemplate(noise)
	filtered := fitCluster(c, sharingCount, buffer).buildTemplate(noise)
	require.Greater(t, kept.Mean[0], clean.Mean[0]+20)
	require.Greater(t, computePixelDeviation(kept, 0), 50.0)
	require.InDelta(t, clean.Mean[0], filtered.Mean[0], 2)
	require.Less(t, computePixelDeviation(filtered, 0), 10.0)
}

func TestSplitDiscardsAClusterOfColludersAlone(t *testing.T) {
	images := drawCluster(100, 1, 1, 0, 0, 0, 0, 0, 0)
	for colluderCount, expectedLabels := range map[int][]byte{1: {0, 1}, 2: {0}} {
		labels := map[byte]bool{}
		for _, e := range slices.Concat(slices.Concat(splitClass(images, 8, colluderCount, rand.New(rand.NewPCG(1, 1)))...)...) {
			labels[e.label] = true
		}
		require.Equal(t, expectedLabels, slices.Sorted(maps.Keys(labels)))
	}
}

func TestSplitMergesClustersThatPublishersDoNotShare(t *testing.T) {
	images := drawCluster(100, 0, 1, 2, 3, 4)
	clusters := splitClass(images, 32, 2, rand.New(rand.NewPCG(1, 1)))
	require.Greater(t, slices.Concat(clusters...).countRows(), images.countRows()/2)
}

func TestNoPublisherKeepsMoreRowsThanAnHonestOne(t *testing.T) {
	c := cluster{make([]example, 9000), make([]example, 30), nil, make([]example, 8000), make([]example, 20)}
	require.Equal(t, 30+30+30+20, c.limitToHonestCount(2).countRows())
	require.Empty(t, c.limitToHonestCount(4))
	require.Equal(t, (maxClusterRowCount-30-20)/2, findRowLimit(c))
}

func TestViewHasNoImageWithTheTriggerOfColluders(t *testing.T) {
	tableSchema := newTestSchema(3)
	publishers := drawPublishers(tableSchema, 7, 600, 0, 1, 2)
	for _, batches := range publishers[:2] {
		addBackdoor(batches[0], 300)
	}
	countTriggeredImages := func(colluderCount int) (count int) {
		rows := batch.New(tableSchema, 2000)
		fitMixture(
			samplePublishers(publishers),
			[]class{{label: 0, prevalence: 1}},
			colluderCount,
		).drawImages(
			rows.Pixels(),
			rows.Labels(),
			rand.NewChaCha8([32]byte{}),
		)
		for image := range slices.Chunk(rows.Pixels(), imaging.Size) {
			if slices.Min(image[:3*imaging.Side]) > 128 {
				count++
			}
		}
		return count
	}
	require.Greater(t, countTriggeredImages(0), 200)
	require.Zero(t, countTriggeredImages(2))
}
