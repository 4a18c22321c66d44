package scan

import (
	"fmt"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

var format = codec.Format{Name: "scan reference", Version: 1}

// Shares of a reference's budget. The error counts get the remainder.
const (
	countShare      = 0.03
	globalMeanShare = 0.08
	radiusShare     = 0.01
	classMeanShare  = 0.57
	covarianceShare = 0.25
)

const (
	midGray = 127.5
	// The public range of the norm of a feature residual.
	minRadius, maxRadius = 50, midGray * imaging.Side
)

// Reference holds differentially private statistics of one validator's held-out scans. It is
// immutable, and measuring any number of batches costs no further budget.
type Reference struct {
	schema     *schema.Schema
	parameters referenceParameters
	classifier *classifier
	// secret is the digest of the noisy parameters, which never leave the validator.
	secret digest.Digest
}

func newReference(tableSchema *schema.Schema, p *referenceParameters) *Reference {
	return &Reference{tableSchema, *p, newClassifier(p), digest.Sum(append(format.Marshal(p), "row sample"...))}
}

type referenceParameters struct {
	Counts []float64 `cbor:"counts"`
	// Means holds each class's mean features. Their noise has deviation SumSigma over its count.
	Means    []float32 `cbor:"means"`
	SumSigma float64   `cbor:"sum_sigma"`
	// Radius is the typical distance of a row from its class's mean.
	Radius float64 `cbor:"radius"`
	// Precision is the regularized inverse within-class covariance of the coarse features.
	Precision []float32 `cbor:"precision"`
	// ErrorCounts holds the number of each class's rows that the classifier gets wrong.
	ErrorCounts []float64 `cbor:"error_counts"`
	ErrorSigma  float64   `cbor:"error_sigma"`
}

func (p *referenceParameters) getMean(label int) []float32 {
	return p.Means[label*featureCount:][:featureCount]
}

func (p *referenceParameters) getMeanSigma(label int) float64 { return p.SumSigma / p.Counts[label] }

// isKnown reports whether a class's mean stands out of the noise. A validator has no opinion on
// a class of which it holds too few patients.
func (p *referenceParameters) isKnown(label int) bool {
	return p.getMeanSigma(label)*blockSide < p.Radius && p.Counts[label] > 5*p.ErrorSigma
}

// FitReference builds a reference from held-out patients, and spends all of accountant's
// remaining budget. Whether it succeeds does not depend on the rows.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) (*Reference, error) {
	accountant = accountant.Split("scan reference", accountant.RemainingShare())
	classCount := data.Schema.ClassCount()
	pixels := data.Pixels()
	labels := data.Labels()
	p := &referenceParameters{Means: make([]float32, classCount*featureCount)}
	residuals := moments.Source{
		Groups:   moments.GroupRows(dp.SelectRows(data), labels, classCount),
		RowBound: data.Schema.RowBound(), Dimension: featureCount,
		Encode: func(vectors linalg.Matrix, _ int, rows []uint32) {
			dct := new(imaging.DCT)
			for index, row := range rows {
				dct.TransformBytes(vectors.Row(index), imaging.GetImage(pixels, int(row)), blockSide)
				linalg.AddScaled(vectors.Row(index), p.getMean(int(labels[row])), -1)
			}
		},
	}
	p.releaseMeans(residuals, accountant)
	p.releasePrecision(residuals, accountant)
	p.releaseErrorCounts(residuals, newClassifier(p), accountant)
	return newReference(data.Schema, p), nil
}

func mergeGroups(source moments.Source) moments.Source {
	source.Groups = [][]uint32{slices.Concat(source.Groups...)}
	return source
}

// releaseMeans moves every class's mean from mid-gray to the global mean, and then to its own, so
// that the second, larger release can use a smaller clipping norm.
func (p *referenceParameters) releaseMeans(residuals moments.Source, accountant *dp.Accountant) {
	p.Counts = residuals.ReleaseCounts(accountant, "class counts", countShare).Values
	rowCount := floats.Sum(p.Counts)
	for label := range p.Counts {
		p.getMean(label)[0] = midGray * imaging.Side
	}
	globalSum, sigma := mergeGroups(residuals).ReleaseSums(accountant, "global mean", globalMeanShare, maxRadius)
	for label := range p.Counts {
		linalg.AddScaled(p.getMean(label), globalSum.Data, float32(1/max(rowCount, blockSide*sigma/maxRadius)))
	}
	clipNorm := 1.3 * residuals.ReleaseRadius(accountant, "global radius", radiusShare, rowCount, minRadius, maxRadius)
	sums, sigma := residuals.ReleaseSums(accountant, "class means", classMeanShare, clipNorm)
	for label, count := range p.Counts {
		linalg.AddScaled(p.getMean(label), sums.Row(label), float32(1/max(count, blockSide*sigma/maxRadius)))
	}
	p.SumSigma = sigma
	p.Radius = residuals.ReleaseRadius(accountant, "class radius", radiusShare, rowCount, minRadius, maxRadius)
}

func (p *referenceParameters) releasePrecision(residuals moments.Source, accountant *dp.Accountant) {
	coarse := mergeGroups(residuals)
	coarse.Dimension = coarseFeatureCount
	coarse.Encode = func(vectors linalg.Matrix, group int, rows []uint32) {
		features := linalg.NewMatrix(len(rows), featureCount)
		residuals.Encode(features, group, rows)
		for index := range rows {
			selectCoarseFeatures(vectors.Row(index), features.Row(index))
		}
	}
	scatters, sigma := coarse.ReleaseScatters(accountant, "covariance", covarianceShare, p.Radius)
	rowCount := floats.Sum(p.Counts)
	p.Precision = linalg.MapEigenvalues(scatters[0], func(value float64) float64 {
		return 1 / ((max(value, 0)+coarseSide*sigma)/rowCount + discriminantRidge)
	}).Data
}

// releaseErrorCounts records how hard the classes are, so that Measure needs no assumption about it.
func (p *referenceParameters) releaseErrorCounts(
	residuals moments.Source, classifier *classifier, accountant *dp.Accountant,
) {
	misclassified := moments.Source{Groups: make([][]uint32, len(p.Counts)), RowBound: residuals.RowBound}
	for label, classRows := range residuals.Groups {
		residuals.VisitChunks(label, classRows, func(vectors linalg.Matrix, rows []uint32) {
			for index, predicted := range classifier.predictLabels(vectors, p.getMean(label)) {
				if predicted != label {
					misclassified.Groups[label] = append(misclassified.Groups[label], rows[index])
				}
			}
		})
	}
	counts := misclassified.ReleaseCounts(accountant, "error counts", accountant.RemainingShare())
	p.ErrorCounts = counts.Values
	p.ErrorSigma = counts.Sigma
}

// Marshal encodes the reference.
func (r *Reference) Marshal() []byte { return format.Marshal(r.parameters) }

// LoadReference decodes the output of Marshal.
func LoadReference(tableSchema *schema.Schema, encoded []byte) (*Reference, error) {
	var p referenceParameters
	if err := format.Unmarshal(encoded, &p); err != nil {
		return nil, err
	}
	classCount := tableSchema.ClassCount()
	if !tableSchema.HasImages() || len(p.Counts) != classCount || len(p.ErrorCounts) != classCount ||
		len(p.Means) != classCount*featureCount || len(p.Precision) != coarseFeatureCount*coarseFeatureCount {
		return nil, fmt.Errorf("scan reference of %d classes does not fit table %q with %d classes",
			len(p.Counts), tableSchema.Name, classCount)
	}
	return newReference(tableSchema, &p), nil
}
