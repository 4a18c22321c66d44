package scan

import (
	"encoding/binary"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// Means come from every row. Variances only scale the statistics, and an error rate fails only if it is
// large, so both are estimated from about sampleRowCount rows.
const (
	sampleRowCount         = 1024
	minClassSampleRowCount = 64
)

// sampleClasses is summarizeClasses with the residuals of only a random sample of each class, and
// the scatter extrapolated from them.
func sampleClasses(b *batch.Batch, sums pixelSums, secret digest.Digest) []*classSummary {
	classes, pixels, dct := groupClasses(b, sums), b.Pixels(), new(imaging.DCT)
	// The secret keeps a publisher from predicting the sample; a repeated batch gets the same score.
	seed := secret[:]
	for _, class := range classes {
		for _, sum := range &sums[class.label] {
			seed = binary.LittleEndian.AppendUint32(seed, sum)
		}
	}
	random := rand.New(rand.NewChaCha8(digest.Sum(seed)))
	for _, class := range classes {
		rows := class.rows
		class.samples = linalg.NewMatrix(
			min(len(rows), max(minClassSampleRowCount, sampleRowCount*len(rows)/b.RowCount)),
			featureCount,
		)
		for index := range class.samples.RowCount {
			drawn := index + random.IntN(len(rows)-index)
			rows[index], rows[drawn] = rows[drawn], rows[index]
			dct.TransformBytes(class.samples.Row(index), imaging.GetImage(pixels, rows[index]), blockSide)
			linalg.AddScaled(class.samples.Row(index), class.mean, -1)
		}
		linalg.AddLowerScatter(class.scatter, class.samples)
		linalg.Scale(class.scatter.Data, float32(len(rows))/float32(class.samples.RowCount))
		class.isTexture = class.hasFlatMean()
	}
	return classes
}
