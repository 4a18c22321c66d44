package scan

import (
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// noiseMargin is the number of standard deviations of privacy and sampling noise that a
	// statistic must exceed, so that a weak reference or a small batch gives no false alarm.
	noiseMargin = 3
	// patternVarianceFloor is the pixel variance below which a pattern is not held to stand out.
	patternVarianceFloor = 400
)

// comparedClass is a class that both the batch and the reference hold.
type comparedClass struct {
	*summarizedClass
	referenceMean []float32
	// shift is the batch's mean minus the reference's, once scanner differences are removed.
	shift []float32
	// noiseVariance is the variance that privacy and sampling noise give each element of shift.
	noiseVariance float64
	// weight discounts a class that is rare in the batch, whose generator saw few patients.
	weight float64
}

// estimateGeneratorNoise returns the standard deviation of the privacy noise in each coarse feature of the class's
// mean. That noise moves a small site's mean in all directions, whereas wrong labels move it in a few, so the
// median feature of shift measures the noise alone.
func (c *comparedClass) estimateGeneratorNoise() float64 {
	const medianSquare = 0.455 // That of a standard normal value.
	coarse := make([]float32, coarseFeatureCount)
	selectCoarseFeatures(coarse, c.shift)
	squares := make([]float64, coarseFeatureCount)
	for index, value := range coarse {
		squares[index] = float64(value * value)
	}
	return math.Sqrt(max(robust.ComputeMedian(squares)/medianSquare-c.noiseVariance, 0))
}

// Measure returns the statistics of ListReferenceChecks. It is safe for concurrent use.
func (r *Reference) Measure(b *batch.Batch) check.Statistics {
	return r.measureSummary(summarizeBatch(b, sumPixels(b), r.secret))
}

// MeasureSummary is Measure for the output of Summarize.
func (r *Reference) MeasureSummary(content []byte) (check.Statistics, error) {
	summary, err := parseSummary(r.schema, content)
	if err != nil {
		return nil, err
	}
	return r.measureSummary(summary), nil
}

func (r *Reference) measureSummary(summary *batchSummary) check.Statistics {
	p := &r.parameters
	var classes []*comparedClass
	for _, class := range summary.classes {
		if label := int(class.Label); p.isKnown(label) {
			rowCount := float64(class.RowCount)
			sigma := p.getMeanSigma(label)
			classes = append(classes, &comparedClass{
				summarizedClass: class, referenceMean: p.getMean(label),
				// Rows vary along few directions, so the sampling term is spread over 16, not all 144.
				noiseVariance: sigma*sigma + p.Radius*p.Radius/16/rowCount,
				weight:        math.Sqrt(min(1, rowCount*float64(len(summary.classes))/float64(summary.rowCount))),
			})
		}
	}
	if len(classes) == 0 {
		return boundStatistics(0, 0, 0, 0)
	}
	contrast := removeScannerDifferences(classes)
	return boundStatistics(
		measureAppearance(classes, p.Radius),
		measurePattern(classes, summary.classes),
		measureSwaps(classes, summary.precision),
		max(r.measureDisagreement(classes, contrast), omittedShareWeight*r.measureOmittedClasses(classes, contrast)),
	)
}

// measureAppearance returns the longest shift, in units of a class's radius.
func measureAppearance(classes []*comparedClass, radius float64) (largest float64) {
	for _, class := range classes {
		noiseEnergy := class.noiseVariance * (featureCount + noiseMargin*math.Sqrt(2*featureCount))
		largest = max(
			largest,
			class.weight*math.Sqrt(max(0, computeSquaredNorm(class.getLayoutShift())-noiseEnergy))/radius,
		)
	}
	return largest
}

// measurePattern returns the largest pixel of any shift, in standard deviations of that pixel in
// the other classes. A trigger works best exactly where the other classes do not vary.
func measurePattern(classes []*comparedClass, summaries []*summarizedClass) (largest float64) {
	dct := new(imaging.DCT)
	image := make([]float32, imaging.Size)
	classMoments := map[uint8]*pixelMoments{}
	total := new(pixelMoments)
	for _, summary := range summaries {
		classMoments[summary.Label] = computePixelMoments(summary, dct)
		linalg.AddScaled(total.means[:], classMoments[summary.Label].means[:], 1)
		linalg.AddScaled(total.squares[:], classMoments[summary.Label].squares[:], 1)
	}
	if len(summaries) < 2 {
		return 0
	}
	otherCount := float32(len(summaries) - 1)
	for _, class := range classes {
		own := classMoments[class.Label]
		dct.Invert(image, class.getLayoutShift(), blockSide)
		noiseLimit := (noiseMargin + 1) * math.Sqrt(class.noiseVariance*featureCount/imaging.Size)
		for pixel, value := range image {
			mean := (total.means[pixel] - own.means[pixel]) / otherCount
			variance := float64((total.squares[pixel]-own.squares[pixel])/otherCount - mean*mean)
			largest = max(
				largest,
				class.weight*(math.Abs(float64(value))-noiseLimit)/math.Sqrt(variance+patternVarianceFloor),
			)
		}
	}
	return largest
}

// pixelMoments holds the mean and mean square of each pixel of a class's low-pass images.
type pixelMoments struct{ means, squares [imaging.Size]float32 }

func computePixelMoments(class *summarizedClass, dct *imaging.DCT) *pixelMoments {
	moments := new(pixelMoments)
	dct.Invert(moments.means[:], class.mean, blockSide)
	for pixel, mean := range moments.means {
		moments.squares[pixel] = class.pixelVariances[pixel] + mean*mean
	}
	return moments
}

// measureSwaps projects the reference's difference between two classes on the batch's linear
// discriminant. It returns the largest 1 - cosine: 0 for equal directions and 2 for opposite ones.
func measureSwaps(classes []*comparedClass, precision linalg.Matrix) (largest float64) {
	directions := make([][]float32, len(classes))
	referenceDirections := make([][]float32, len(classes))
	for index, class := range classes {
		directions[index] = multiplyVector(class.mean, precision)
		referenceDirections[index] = multiplyVector(class.referenceMean, precision)
		for otherIndex, other := range classes[:index] {
			if class.IsTexture && other.IsTexture {
				continue
			}
			direction := subtractVectors(directions[index], directions[otherIndex])
			referenceDirection := subtractVectors(referenceDirections[index], referenceDirections[otherIndex])
			referenceDifference := subtractVectors(class.referenceMean, other.referenceMean)
			squaredLengths := float64(linalg.Dot(direction, subtractVectors(class.mean, other.mean))) *
				float64(linalg.Dot(referenceDirection, referenceDifference))
			noise := math.Sqrt(computeSquaredNorm(direction) * (class.noiseVariance + other.noiseVariance))
			agreement := float64(linalg.Dot(direction, referenceDifference)) + noiseMargin*noise
			largest = max(largest, 1-agreement/math.Sqrt(max(squaredLengths, 1)))
		}
	}
	return largest
}

// measureDisagreement returns how much lower the classifier's accuracy is on the batch than on
// held-out rows with the batch's class mix.
func (r *Reference) measureDisagreement(classes []*comparedClass, contrast float32) float64 {
	p := &r.parameters
	var rowCount, excessErrors, variance float64
	for _, class := range classes {
		classRowCount := float64(class.RowCount)
		excessErrors += classRowCount * r.classifier.measureErrorRate(class, 1/contrast)
		scale := classRowCount / p.Counts[class.Label]
		excessErrors -= min(classRowCount, scale*p.ErrorCounts[class.Label])
		// A binomial count's variance is at most a quarter of its trials.
		variance += scale*scale*(p.ErrorSigma*p.ErrorSigma+p.Counts[class.Label]/4) + classRowCount/4
		rowCount += classRowCount
	}
	return (excessErrors - noiseMargin*math.Sqrt(variance)) / rowCount
}
