package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
)

// MaxVoterRowCount is the number of a publisher's rows beyond which a voter gains little.
const MaxVoterRowCount = 20_000

// journal/scan-view-robust-voters.md has the measurements behind these values.
const (
	voterComponentCount, voterHiddenCount = 96, 64
	minVoterStepCount, maxVoterStepCount  = 200, 1000
	minibatchSize                         = 192
	// Each training input gets white noise of voterNoiseSigma, and then the worst displacement of norm
	// voterAdversarialRadius, in gray levels. Both flatten the voter along each direction that separates the classes
	// only faintly, as privacy noise and triggers do. Larger values resist triggers better, and cost accuracy.
	voterNoiseSigma, voterAdversarialRadius = 35, 130
	// voterLogitScale offsets that smoothing. Without it, labels would be noisy.
	voterLogitScale = 2
	// A class needs minHolderRowCount rows or minHolderShare of all, or else its moments are mostly noise.
	minHolderRowCount, minHolderShare = 20, 0.1
)

var voterFormat = codec.Format{Name: "scan voter", Version: 2}

// Voter is everything that a fit needs of one publisher. It depends on no other, so it can be cached.
type Voter struct {
	// RowCounts and Moments have an element for each label. Moments are empty for a class of too few rows.
	RowCounts []int
	Moments   []moments
	// Network maps features to the logits of equally frequent labels.
	Network neural.Network
}

// Marshal encodes the voter for LoadVoter.
func (v *Voter) Marshal() []byte { return voterFormat.Marshal(v) }

// LoadVoter decodes the output of Marshal.
func LoadVoter(encoded []byte) (*Voter, error) {
	v := new(Voter)
	return v, voterFormat.Unmarshal(encoded, v)
}

// TrainVoter requires at least one row.
func TrainVoter(rows *batch.Batch) *Voter {
	random := rand.NewChaCha8(digest.Sum(rows.Bytes()))
	v := &Voter{RowCounts: make([]int, rows.Schema.ClassCount()), Moments: make([]moments, rows.Schema.ClassCount())}
	features := computeSpectra(rows.Pixels())
	classFeatures := make([][]float32, len(v.RowCounts))
	for row, label := range rows.Labels() {
		v.RowCounts[label]++
		classFeatures[label] = append(classFeatures[label], features.Row(row)...)
	}
	for label, rowCount := range v.RowCounts {
		if rowCount >= minHolderRowCount || v.computeShare(label) >= minHolderShare {
			v.Moments[label] = computeMoments(linalg.WrapMatrix(classFeatures[label], rowCount, featureCount))
		}
	}
	pooled := computeMoments(features)
	warped := computeSpectra(warpImages(rows.Pixels(), pooled.computeWarpStrength(), random))
	features = linalg.WrapMatrix(slices.Concat(features.Data, warped.Data), 2*rows.RowCount, featureCount)
	v.trainNetwork(features, rows.Labels(), pooled, random)
	return v
}

func warpImages(pixels []byte, strength uint8, random *rand.ChaCha8) []byte {
	warped := slices.Clone(pixels)
	warps := drawWarps(strength, random)
	values := make([]float32, imaging.Size)
	for image := range slices.Chunk(warped, imaging.Size) {
		warpImage(values, image, warps, random)
		imaging.Quantize(image, values, 1)
	}
	return warped
}

// trainNetwork takes features whose rows cycle through labels.
func (v *Voter) trainNetwork(features linalg.Matrix, labels []byte, pooled moments, source *rand.ChaCha8) {
	const noiseRowCount = 8192
	random := rand.New(source)
	noiseSigma := voterNoiseSigma * pooled.computeContrast()
	preconditioner := pooled.computePreconditioner(voterComponentCount, noiseSigma/3)
	inputs := applyLayer(preconditioner, features)
	noise := multiplyMatrices(drawNormalRows(noiseRowCount, noiseSigma, source), preconditioner.GetWeights())
	training := neural.Training{
		StepCount:     min(max(len(labels)/10, minVoterStepCount), maxVoterStepCount),
		MinibatchSize: minibatchSize, LearningRate: 0.01,
	}
	for axis := range slices.Chunk(preconditioner.GetWeights().Transpose().Data, featureCount) {
		// The axes are orthogonal, so a ball of features is an ellipsoid of inputs.
		radius := voterAdversarialRadius * pooled.computeContrast() * math.Sqrt(float64(linalg.Dot(axis, axis)))
		training.AdversarialRadii = append(training.AdversarialRadii, float32(radius))
	}
	for label := range v.RowCounts {
		// The offset absorbs the publisher's own class mix.
		training.LogitOffsets = append(training.LogitOffsets, float32(math.Log(v.computeShare(label)+1e-9)))
	}
	v.Network = neural.NewNetwork(voterComponentCount, voterHiddenCount, len(v.RowCounts), random)
	training.Train(v.Network, func(minibatch, targets linalg.Matrix) {
		clear(targets.Data)
		for index := range minibatchSize {
			row := random.IntN(inputs.RowCount)
			copy(minibatch.Row(index), inputs.Row(row))
			linalg.AddScaled(minibatch.Row(index), noise.Row(random.IntN(noiseRowCount)), 1)
			targets.Row(index)[labels[row%len(labels)]] = 1
		}
	})
	v.Network.Hidden = preconditioner.Compose(v.Network.Hidden)
	linalg.Scale(v.Network.Output.Data, voterLogitScale)
}

func (v *Voter) computeShare(label int) float64 {
	total := 0
	for _, rowCount := range v.RowCounts {
		total += rowCount
	}
	return float64(v.RowCounts[label]) / float64(total)
}

// drawNormalRows returns white noise in the space of the features.
func drawNormalRows(rowCount int, sigma float64, random *rand.ChaCha8) linalg.Matrix {
	rows := linalg.NewMatrix(rowCount, featureCount)
	for index := range rows.Data {
		rows.Data[index] = float32(drawNormal(random)) * float32(sigma/normalUnit)
	}
	return rows
}
