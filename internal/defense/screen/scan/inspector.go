package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// minInspectedRows is the smallest class whose spread can be estimated. A smaller class cannot
	// be told from its own outliers, and is left to the reference checks.
	minInspectedRows = 40
	// minTailScore stands for the tail of a batch that is too small to show its own.
	minTailScore = 6
)

// Inspector runs the checks that need no private data on the successive batches of one generator.
// It is safe for concurrent use.
type Inspector struct {
	window outlierWindow
}

// NewInspector returns an inspector with an empty window.
func NewInspector() *Inspector { return new(Inspector) }

// Inspect returns the statistics of ListInspectionChecks, and adds b to the window. It uses several cores,
// because a publisher waits for it.
func (i *Inspector) Inspect(b *batch.Batch) check.Statistics { return i.inspectRows(b, sumPixels(b)) }

// InspectAndSummarize returns the results of Inspect and Summarize, from one sum of b's pixels.
func (i *Inspector) InspectAndSummarize(b *batch.Batch, seed [32]byte) (statistics check.Statistics, summary []byte) {
	sums := sumPixels(b)
	parallel.RunAll(
		func() { statistics = i.inspectRows(b, sums) },
		func() { summary = encodeSummary(b, sums, seed, screen.MaxSummarySize) },
	)
	return statistics, summary
}

func (i *Inspector) inspectRows(b *batch.Batch, sums pixelSums) check.Statistics {
	classes, imageHashes, release := summarizeClasses(b, sums)
	defer release()
	classes = slices.DeleteFunc(classes, func(class *classSummary) bool { return len(class.rows) < minInspectedRows })
	// Ranks grow with a large batch, so that they stay the quantiles that were calibrated.
	rankScale := 1 + (b.RowCount-1)/batch.DefaultRowCount
	var outlierScores []float64
	var mislabelScore, mislabeledShare, stampScore, copyCount float64
	var contentHash uint64
	parallel.RunAll(
		func() {
			discriminantScores := computeDiscriminantScores(classes)
			cores := make([]classCore, len(classes))
			parallel.RunTasks(len(classes), func(index int) {
				cores[index] = fitClassCore(classes[index], computeForeignMargins(discriminantScores[index], index))
			})
			outlierScores = listOutlierScores(cores)
			mislabelScore = measureMislabeledImages(cores, rankScale)
			mislabeledShare = measureMislabeledShare(classes, discriminantScores)
		},
		func() { stampScore = measureStampedPixels(b, classes) },
		func() { contentHash, copyCount = hashRows(b.Labels(), imageHashes) },
	)
	tailScore := findLargest(outlierScores, rankScale*outlierRank)
	// One calibration batch cannot calibrate a window, so its score is relative to the batch's own tail.
	relativeScore := findLargest(outlierScores, rankScale) / max(tailScore, minTailScore)
	windowScore := i.window.addBatch(contentHash, b.RowCount, relativeScore)
	return boundStatistics(tailScore, mislabelScore, mislabeledShare, stampScore, windowScore, copyCount)
}

// Commit advances the window by the rows of b.
func (i *Inspector) Commit(b *batch.Batch, _ check.Statistics, _ []float64) {
	i.window.expireEntries(b.RowCount)
}

// findLargest returns the rank-th largest value, counting from 1, or 0 if there are too few.
func findLargest(values []float64, rank int) float64 {
	if len(values) < rank {
		return 0
	}
	return robust.SelectRank(slices.Clone(values), len(values)-rank)
}
