package scan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

var summaryFormat = codec.Format{Name: "scan summary", Version: 1}

// batchSummary holds all that a reference needs of a batch. Nothing in it is searched for, so a
// publisher gains nothing from knowing how it is computed, as long as the seed of its sample is secret.
type batchSummary struct {
	rowCount int
	classes  []*summarizedClass
	// precision is the regularized inverse of the covariance within classes.
	precision linalg.Matrix
}

type summarizedClass struct {
	classHeader
	mean []float32
	// pixelVariances holds the variance of each pixel of the low-pass images.
	pixelVariances []float32
	// samples holds the coarse features of a sample of rows, minus their mean, in whole gray levels.
	samples []int16
}

// classHeader has exported fields for encoding/binary.
type classHeader struct {
	Label                 uint8
	IsTexture             bool
	RowCount, SampleCount uint32
}

// encodedSummary holds little-endian arrays, which are smaller than CBOR's.
type encodedSummary struct {
	SchemaDigest digest.Digest `cbor:"schema_digest"`
	// Precision is the lower triangle.
	Precision []byte   `cbor:"precision"`
	Classes   [][]byte `cbor:"classes"`
}

// Summarize returns the input of Reference.MeasureSummary, or nil if that exceeds maxSize bytes.
func Summarize(b *batch.Batch, seed [32]byte, maxSize int) []byte {
	return encodeSummary(b, sumPixels(b), seed, maxSize)
}

func encodeSummary(b *batch.Batch, sums pixelSums, seed [32]byte, maxSize int) []byte {
	summary := summarizeBatch(b, sums, seed)
	encoded := encodedSummary{SchemaDigest: b.Schema.Digest()}
	for row := range featureCount {
		encoded.Precision = appendValues(encoded.Precision, summary.precision.Row(row)[:row+1])
	}
	for _, class := range summary.classes {
		encoded.Classes = append(encoded.Classes, appendValues(nil, class.classHeader, class.mean,
			class.pixelVariances, class.samples))
	}
	if content := summaryFormat.Marshal(encoded); len(content) <= maxSize {
		return content
	}
	return nil
}

func summarizeBatch(b *batch.Batch, sums pixelSums, seed digest.Digest) *batchSummary {
	sampled := sampleClasses(b, sums, seed)
	dct := new(imaging.DCT)
	summary := &batchSummary{rowCount: b.RowCount,
		precision: linalg.InvertCovariance(computePooledCovariance(sampled), discriminantRidge)}
	coarse := make([]float32, coarseFeatureCount)
	for _, class := range sampled {
		summarized := &summarizedClass{
			classHeader: classHeader{uint8(class.label), class.isTexture, uint32(len(class.rows)),
				uint32(class.samples.RowCount)},
			mean: class.mean, pixelVariances: estimatePixelVariances(class, dct),
		}
		for row := range class.samples.RowCount {
			selectCoarseFeatures(coarse, class.samples.Row(row))
			linalg.RoundScaled(coarse, 1)
			for _, value := range coarse {
				summarized.samples = append(summarized.samples, int16(value))
			}
		}
		summary.classes = append(summary.classes, summarized)
	}
	return summary
}

func estimatePixelVariances(class *classSummary, dct *imaging.DCT) []float32 {
	sampleSize := min(len(class.rows), minClassSampleRowCount)
	variances := make([]float32, imaging.Size)
	image := make([]float32, imaging.Size)
	for index := range sampleSize {
		dct.Invert(image, class.samples.Row(index), blockSide)
		linalg.MultiplyElements(image, image)
		linalg.AddScaled(variances, image, 1/float32(sampleSize))
	}
	return variances
}

func parseSummary(tableSchema *schema.Schema, content []byte) (*batchSummary, error) {
	var encoded encodedSummary
	if err := summaryFormat.Unmarshal(content, &encoded); err != nil {
		return nil, err
	}
	if encoded.SchemaDigest != tableSchema.Digest() {
		return nil, fmt.Errorf("the summary is of a schema other than that of table %q", tableSchema.Name)
	}
	triangle := make([]float32, featureCount*(featureCount+1)/2)
	if err := decodeValues(encoded.Precision, triangle); err != nil {
		return nil, err
	}
	summary := &batchSummary{precision: linalg.NewMatrix(featureCount, featureCount)}
	for row := range featureCount {
		for column, value := range triangle[row*(row+1)/2:][:row+1] {
			summary.precision.Row(row)[column] = value
			summary.precision.Row(column)[row] = value
		}
	}
	previousLabel := -1
	for _, content := range encoded.Classes {
		class, err := parseClass(content)
		if err != nil {
			return nil, err
		}
		if int(class.Label) <= previousLabel || int(class.Label) >= tableSchema.ClassCount() {
			return nil, fmt.Errorf("the summary has label %d after %d; expected increasing labels below %d",
				class.Label, previousLabel, tableSchema.ClassCount())
		}
		previousLabel = int(class.Label)
		summary.rowCount += int(class.RowCount)
		summary.classes = append(summary.classes, class)
	}
	if summary.rowCount == 0 {
		return nil, errors.New("the summary has no class")
	}
	return summary, nil
}

func parseClass(content []byte) (*summarizedClass, error) {
	class := &summarizedClass{mean: make([]float32, featureCount), pixelVariances: make([]float32, imaging.Size)}
	headerSize, err := binary.Decode(content, binary.LittleEndian, &class.classHeader)
	if err != nil || class.SampleCount < 1 || class.SampleCount > min(class.RowCount, sampleRowCount) {
		return nil, fmt.Errorf("a class of the summary has %d samples of %d rows", class.SampleCount, class.RowCount)
	}
	class.samples = make([]int16, class.SampleCount*coarseFeatureCount)
	return class, decodeValues(content[headerSize:], class.mean, class.pixelVariances, class.samples)
}

func appendValues(content []byte, values ...any) []byte {
	for _, value := range values {
		content, _ = binary.Append(content, binary.LittleEndian, value) // Every type has a fixed size.
	}
	return content
}

// decodeValues fills arrays from the whole of content.
func decodeValues(content []byte, arrays ...any) error {
	isUnbounded := func(value float32) bool { return math.IsNaN(float64(value)) || math.Abs(float64(value)) > 1e9 }
	for _, array := range arrays {
		size, err := binary.Decode(content, binary.LittleEndian, array)
		if err != nil {
			return fmt.Errorf("decode the summary: %w", err)
		}
		if floats, _ := array.([]float32); slices.ContainsFunc(floats, isUnbounded) {
			return errors.New("the summary has a value that is not finite")
		}
		content = content[size:]
	}
	if len(content) > 0 {
		return fmt.Errorf("an array of the summary has %d bytes too many", len(content))
	}
	return nil
}
