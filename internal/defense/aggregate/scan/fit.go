package scan

import (
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
)

const (
	// The vote labels as many images as maxMarginCount margins allow, within these limits.
	minQueryCount, maxQueryCount, maxMarginCount = 10_000, 120_000, 60_000_000
	// The weights and the probes are fitted on one image for each queriesPerSurveyRow.
	queriesPerSurveyRow                   = 20
	studentHiddenCount, studentEpochCount = 128, 8
	// weightUnit is the stored weight of a template with probability 1.
	weightUnit = 1 << 20
)

// Result is the outcome of a fit.
type Result struct {
	// Model is nil if fewer than two classes have enough holders.
	Model *Model
	// Classes has an element for each label.
	Classes []Class
	// Deviations holds each voter's distance from the vote, as a multiple of the median voter's. It is nil without a model.
	Deviations []float64
}

// Fit requires more than 2*colluderCount voters.
func Fit(tableSchema *schema.Schema, voters []*Voter, colluderCount int) Result {
	result := Result{Classes: selectClasses(voters, colluderCount)}
	served := slices.DeleteFunc(slices.Clone(result.Classes), func(c Class) bool { return c.Share == 0 })
	if len(served) < 2 {
		return result
	}
	v := newVote(voters, served, colluderCount)
	stored := storedModel{Schema: tableSchema.Digest(), Probes: quantizeProbes(nil, 0)}
	gaussians := v.fitGaussians()
	for index, c := range served {
		stored.Labels = append(stored.Labels, c.label)
		stored.Templates = append(stored.Templates, gaussians[index].buildTemplate(c.label))
		// A rare class needs as many queries at its boundaries as a common one.
		stored.Templates[index].Weight = 1 + uint32(weightUnit*(c.Share+1/float64(len(served)))/2)
	}
	queryCount := v.computeQueryCount()
	survey := drawQueries(stored, queryCount/queriesPerSurveyRow, "survey")
	pooled := computeMoments(survey)
	contrast := pooled.computeContrast()
	probabilities := v.predictProbabilities(survey)
	result.Deviations = v.fitWeights(survey, probabilities, contrast)
	random := rand.New(rand.NewPCG(0, 0))
	probes := v.drawProbes(newShortcuts(gaussians, pooled), survey, probabilities, random)
	stored.Probes = quantizeProbes(probes, contrast)
	stored.WarpStrength = pooled.computeWarpStrength()
	stored.NoiseSigma = uint8(maxNoiseSigma * contrast)
	queries := drawQueries(stored, queryCount, "queries")
	student := distillVote(v, queries, random)
	queries = queries.SliceRows(0, minQueryCount)
	stored.Hidden, stored.Output = quantizeNetwork(student, queries)
	weights, offsets := newModel(tableSchema, stored).fitClassShares(served)
	for index, weight := range weights {
		stored.Templates[index].Weight = 1 + uint32(weightUnit*weight)
	}
	linalg.AddScaled(student.Output.GetBiases(), offsets, 1)
	stored.Hidden, stored.Output = quantizeNetwork(student, queries)
	result.Model = newModel(tableSchema, stored)
	return result
}

func (v *vote) fitGaussians() []gaussian {
	gaussians := make([]gaussian, len(v.classes))
	parallel.RunTasks(len(v.classes), func(index int) {
		var holders []moments
		for _, holder := range v.classes[index].holders {
			holders = append(holders, v.voters[holder].Moments[v.classes[index].label])
		}
		gaussians[index] = fitGaussian(holders, v.colluderCount)
	})
	return gaussians
}

// computeQueryCount also keeps the fit of a small pool short.
func (v *vote) computeQueryCount() int {
	rowCount := 0
	for _, voter := range v.voters {
		for _, classRowCount := range voter.RowCounts {
			rowCount += classRowCount
		}
	}
	affordableCount := maxMarginCount / (len(v.voters) * max(len(v.pairs), 6))
	return max(min(affordableCount, rowCount, maxQueryCount), minQueryCount)
}

// drawQueries returns the features of images as stored renders them, without their noise.
func drawQueries(stored storedModel, rowCount int, purpose string) linalg.Matrix {
	const chunkSize = 4000
	queries := linalg.NewMatrix(rowCount, featureCount)
	parallel.RunTasks((rowCount+chunkSize-1)/chunkSize, func(chunk int) {
		features := queries.SliceRows(chunk*chunkSize, min((chunk+1)*chunkSize, rowCount))
		pixels := make([]byte, features.RowCount*imaging.Size)
		stored.drawProbedImages(pixels, rand.NewChaCha8(digest.Sum(append([]byte(purpose), byte(chunk)))))
		copy(features.Data, computeSpectra(pixels).Data)
	})
	return queries
}

// distillVote returns one network that imitates v, so that the cost of rendering does not grow with the
// number of voters. It never sees a published row.
func distillVote(v *vote, queries linalg.Matrix, random *rand.Rand) neural.Network {
	probabilities := v.predictProbabilities(queries)
	pooled := computeMoments(queries.SliceRows(0, minQueryCount))
	preconditioner := pooled.computePreconditioner(featureCount, slopeNoiseSigma*pooled.computeContrast())
	inputs := applyLayer(preconditioner, queries)
	student := neural.NewNetwork(featureCount, studentHiddenCount, len(v.classes), random)
	training := neural.Training{
		StepCount:     studentEpochCount * queries.RowCount / minibatchSize,
		MinibatchSize: minibatchSize,
		LearningRate:  0.005,
	}
	training.Train(student, func(minibatch, targets linalg.Matrix) {
		for index := range minibatchSize {
			row := random.IntN(inputs.RowCount)
			copy(minibatch.Row(index), inputs.Row(row))
			copy(targets.Row(index), probabilities.Row(row))
		}
	})
	student.Hidden = preconditioner.Compose(student.Hidden)
	return student
}
