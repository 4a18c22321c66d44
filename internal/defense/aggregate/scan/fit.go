package scan

import (
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// The limits on the rows of one voter and of all voters bound a fit's memory and time.
	maxVoterRowCount, maxTotalRowCount = 20_000, 600_000
	// The ensemble is distilled on as many images as maxVoteCount probabilities allow, within these limits.
	minQueryCount, maxQueryCount, maxVoteCount = 40_000, 120_000, 120_000_000
	// templateLogit is the evidence that an image is of the class of its template. More would gain
	// accuracy and attack success; see journal/scan-consensus-exclusion.md.
	templateLogit = softlabel.LogitUnit
	// logitScale offsets the smoothing by input noise and averaging, which makes sampled labels noisy.
	logitScale = 2
	// warpStrengthPerSpread warps less where images vary less, because a warp blurs faint detail.
	warpStrengthPerSpread = 2.2
)

// journal/scan-consensus-labeler.md has the measurements behind these values and voterTraining.
var studentTraining = trainingOptions{
	componentCount:      96,
	hiddenCount:         256,
	epochCount:          12,
	learningRate:        0.005,
	relativeNoiseSigma:  0.021,
	relativeTriggerNorm: 0.42,
	shardCount:          4,
}

// Fit requires more than 2*colluderCount publishers, each with at least one row.
func Fit(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) *Model {
	samples := samplePublishers(publishers)
	publisherClasses := selectClasses(computeSourceShares(samples, tableSchema.ClassCount()), colluderCount)
	if len(publisherClasses) == 0 {
		return newUniformModel(tableSchema)
	}
	deviations := excludeDeviatingPublishers(samples, publisherClasses, colluderCount)
	e, trainVoters := newEnsemble(
		samples,
		groupPublishers(len(samples), publisherClasses, colluderCount),
		tableSchema.ClassCount(),
		colluderCount,
	)
	// Neither the voters nor the templates keep every processor busy alone.
	var training sync.WaitGroup
	defer training.Wait()
	training.Go(trainVoters)
	templates := fitMixture(samples, e.classes, colluderCount)
	if len(templates) == 0 {
		return newUniformModel(tableSchema)
	}
	queries := drawQueries(templates, computeQueryCount(e, publishers))
	training.Wait()
	// One network imitates the ensemble, so that the cost of rendering does not grow with the
	// number of voters. It never sees a published row.
	student := studentTraining.trainNetwork(queries, e.predictProbabilities(queries), rand.New(rand.NewPCG(0, 2)))
	linalg.Scale(student.output.Data, logitScale)
	queries = drawQueries(templates, maxQueryCount/10)
	stored := quantizeNetwork(student, e.classes, queries)
	stored.Schema = tableSchema.Digest()
	stored.Templates = templates
	stored.TemplateLogit = templateLogit
	spread := findPrincipalComponents(queries, studentTraining.componentCount).computeSpread()
	stored.WarpStrength = uint8(min(max(warpStrengthPerSpread*spread, 1), maxWarpStrength))
	model := newModel(tableSchema, stored)
	for publisher, batches := range publishers {
		// The sample can miss a publisher's last batches.
		unsampled := make([]Deviation, len(batches)-len(deviations[publisher]))
		model.deviations = append(model.deviations, append(deviations[publisher], unsampled...))
	}
	return model
}

// GetDeviations has an element for each batch of each publisher that Fit took. It is nil for a loaded or uniform model.
func (m *Model) GetDeviations() [][]Deviation { return m.deviations }

// newEnsemble takes each publisher's sample, and the publishers of each voter. The ensemble can
// predict once trainVoters has returned.
func newEnsemble(samples [][]example, groups [][]int, labelCount, colluderCount int) (e *ensemble, trainVoters func()) {
	e = &ensemble{colluderCount: colluderCount}
	groupExamples := make([][]example, len(groups))
	for index, members := range groups {
		rowsPerMember := 1 + min(maxVoterRowCount, maxTotalRowCount/len(groups))/len(members)
		for _, member := range members {
			groupExamples[index] = slices.Concat(
				groupExamples[index],
				subsampleExamples(samples[member], rowsPerMember),
			)
		}
	}
	groupShares := computeSourceShares(groupExamples, labelCount)
	e.classes = selectClasses(groupShares, colluderCount)
	e.voters = make([]voter, len(groups))
	return e, func() {
		parallel.RunTasks(len(groups), func(index int) {
			e.voters[index] = trainVoter(index, groupExamples[index], groupShares[index], e.classes)
		})
	}
}

// computeQueryCount also keeps the fit of a small pool short.
func computeQueryCount(e *ensemble, publishers [][]*batch.Batch) int {
	affordableCount := max(maxVoteCount/(len(e.voters)*len(e.classes)), minQueryCount)
	return min(affordableCount, maxQueryCount, 2*countBatchRows(slices.Concat(publishers...)))
}

// drawQueries returns the inputs of rowCount images of templates.
func drawQueries(templates mixture, rowCount int) linalg.Matrix {
	const chunkSize = 4000
	queries := linalg.NewMatrix(rowCount, featureCount)
	parallel.RunTasks((rowCount+chunkSize-1)/chunkSize, func(chunk int) {
		inputs := queries.SliceRows(chunk*chunkSize, min((chunk+1)*chunkSize, rowCount))
		pixels := make([]byte, inputs.RowCount*imaging.Size)
		examples := make([]example, inputs.RowCount)
		templates.drawImages(pixels, make([]byte, inputs.RowCount), rand.NewChaCha8([32]byte{byte(chunk)}))
		for row := range examples {
			examples[row].image = imaging.GetImage(pixels, row)
		}
		extractInputs(inputs, examples)
	})
	return queries
}
