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
func sampleClasses(b *batch.Batch, secret digest.Digest) []*classSummary {
	// A mean is linear in the pixels, so it needs no transform of each row.
	pixelSums := make([][imaging.Size]uint32, b.Schema.ClassCount())
	pixels := b.Pixels()
	for row, label := range b.Labels() {
		imaging.AddImage(&pixelSums[label], imaging.GetImage(pixels, row))
	}
	classes := groupClasses(b)
	dct := new(imaging.DCT)
	meanImage := make([]float32, imaging.Size)
	// The secret keeps a publisher from predicting the sample; a repeated batch gets the same score.
	seed := secret[:]
	for _, class := range classes {
		for pixel, sum := range &pixelSums[class.label] {
			meanImage[pixel] = float32(sum) / float32(len(class.rows))
			seed = binary.LittleEndian.AppendUint32(seed, sum)
		}
		dct.Transform(class.mean, meanImage, blockSide)
	}
	random := rand.New(rand.NewChaCha8(digest.Sum(seed)))
	for _, class := range classes {
		rows := class.rows
		class.residuals = linalg.NewMatrix(
			min(len(rows), max(minClassSampleRowCount, sampleRowCount*len(rows)/b.RowCount)),
			featureCount,
		)
		for index := range class.residuals.RowCount {
			drawn := index + random.IntN(len(rows)-index)
			rows[index], rows[drawn] = rows[drawn], rows[index]
			dct.TransformBytes(class.residuals.Row(index), imaging.GetImage(pixels, rows[index]), blockSide)
		}
		centerAndScatter(class.scatter, class.residuals, class.mean)
		linalg.Scale(class.scatter.Data, float32(len(rows))/float32(class.residuals.RowCount))
		class.isTexture = class.hasFlatMean()
	}
	return classes
}
