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
	// The weights are fitted on one image for each queriesPerSurveyRow.
	queriesPerSurveyRow                   = 20
	studentHiddenCount, studentEpochCount = 128, 8
	// studentWeightDecay removes the initial weights that no query corrects, on which a trigger could act.
	studentWeightDecay = 3e-4
	// viewNoiseSigma bounds each image's level of white noise, in gray levels. With 80, a trigger gained far more.
	viewNoiseSigma = 120
	// weightUnit is the stored weight of a template with probability 1.
	weightUnit = 1 << 20
)

// Result is the outcome of a fit.
type Result struct {
	// Model is nil if fewer than two classes have enough holders.
	Model *Model
	// Classes has an element for each label. With a model, the shares are measured on its rows.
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
	stored := storedModel{Schema: tableSchema.Digest()}
	for index, fitted := range v.fitGaussians() {
		c := served[index]
		stored.Labels = append(stored.Labels, c.label)
		stored.Templates = append(stored.Templates, fitted.buildTemplate(c.label))
		// A rare class needs as many queries at its boundaries as a common one.
		stored.Templates[index].Weight = 1 + uint32(weightUnit*(c.Share+1/float64(len(served)))/2)
	}
	queryCount := v.computeQueryCount()
	survey := drawQueries(stored, queryCount/queriesPerSurveyRow, "survey")
	pooled := computeMoments(survey)
	contrast := pooled.computeContrast()
	result.Deviations = v.fitWeights(survey, v.predictProbabilities(survey), contrast)
	stored.WarpStrength = pooled.computeWarpStrength()
	stored.NoiseSigma = uint8(max(viewNoiseSigma*contrast, 1))
	queries := drawQueries(stored, queryCount, "queries")
	logits := v.predictLogits(queries)
	labeled, shareError := fitLabeler(tableSchema, stored, served, queries, logits)
	if shareError > maxShareError {
		// The correction can also raise the error, so it applies only where it is measured to help.
		clean := stored
		clean.NoiseSigma = 0
		v.subtractNoiseBias(logits, queries, drawQueries(clean, queryCount, "queries"))
		corrected, correctedError := fitLabeler(tableSchema, stored, served, queries, logits)
		if correctedError < shareError {
			labeled = corrected
		}
	}
	// This also changes the random streams, so the shares are measured on images that the fit has not seen.
	labeled.IsNested = true
	result.Model = newModel(tableSchema, labeled)
	for index, share := range result.Model.measureShares(served) {
		result.Classes[served[index].label].Share = float64(share)
	}
	return result
}

// fitLabeler returns stored with a network that imitates the logits of queries, and with the template weights for the
// shares of classes. shareError is that of shareFit.
func fitLabeler(
	tableSchema *schema.Schema, stored storedModel, classes []Class, queries, logits linalg.Matrix,
) (labeled storedModel, shareError float64) {
	student := distillVote(queries, computeProbabilities(logits))
	queries = queries.SliceRows(0, minQueryCount)
	stored.Hidden, stored.Output = quantizeNetwork(student, queries)
	fitted := newModel(tableSchema, stored).fitClassShares(classes)
	stored.Templates = slices.Clone(stored.Templates)
	for index, weight := range fitted.weights {
		stored.Templates[index].Weight = 1 + uint32(weightUnit*weight)
	}
	linalg.Scale(student.Output.Data, fitted.logitScale)
	linalg.AddScaled(student.Output.GetBiases(), fitted.offsets, 1)
	stored.Hidden, stored.Output = quantizeNetwork(student, queries)
	return stored, fitted.shareError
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

// drawQueries returns the features of images as stored renders them.
func drawQueries(stored storedModel, rowCount int, purpose string) linalg.Matrix {
	const chunkSize = 4000
	queries := linalg.NewMatrix(rowCount, featureCount)
	sampler := newImageSampler(stored)
	parallel.RunTasks((rowCount+chunkSize-1)/chunkSize, func(chunk int) {
		features := queries.SliceRows(chunk*chunkSize, min((chunk+1)*chunkSize, rowCount))
		pixels := make([]byte, features.RowCount*imaging.Size)
		sampler.drawImages(pixels, rand.NewChaCha8(digest.Sum(append([]byte(purpose), byte(chunk)))))
		copy(features.Data, computeSpectra(pixels).Data)
	})
	return queries
}

// distillVote returns one network that imitates the vote on queries, so that the cost of rendering does not grow
// with the number of voters. It never sees a published row.
func distillVote(queries, probabilities linalg.Matrix) neural.Network {
	random := rand.New(rand.NewPCG(0, 0))
	pooled := computeMoments(queries.SliceRows(0, minQueryCount))
	preconditioner := pooled.computePreconditioner(featureCount, slopeNoiseSigma*pooled.computeContrast())
	inputs := applyLayer(preconditioner, queries)
	student := neural.NewNetwork(featureCount, studentHiddenCount, probabilities.ColumnCount, random)
	training := neural.Training{
		StepCount:     studentEpochCount * queries.RowCount / minibatchSize,
		MinibatchSize: minibatchSize,
		LearningRate:  0.005,
		WeightDecay:   studentWeightDecay,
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
