package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// These values are part of the stored format. With them, no template can make a partial sum exceed
// maxExactSum: the loadings contribute at most templateRank·(110·255/16)·loadingUnit < 2^23.
const (
	templateRank = 32
	// loadingUnit is both the stored value of a loading of 0, and the distance from there to 1.
	loadingUnit = 128
	// normalUnit is the standard deviation of drawNormal, and levelUnit the value of one gray level.
	normalUnit, levelUnit = 32, 256
)

// storedTemplate is one component of a Gaussian mixture over images.
type storedTemplate struct {
	Label  byte   `json:"label"`
	Weight uint32 `json:"weight"`
	Mean   []byte `json:"mean"`
	// Loadings holds templateRank images. Amplitudes holds the gray levels that 1 means in each.
	Loadings   []byte `json:"loadings"`
	Amplitudes []byte `json:"amplitudes"`
}

func (t storedTemplate) validate(classCount int) error {
	if int(t.Label) >= classCount || t.Weight == 0 {
		return fmt.Errorf(
			"a template has label %d and weight %d; expected a label below %d and a positive weight",
			t.Label,
			t.Weight,
			classCount,
		)
	}
	sizes := [...]int{len(t.Mean), len(t.Loadings), len(t.Amplitudes)}
	expected := [...]int{imaging.Size, templateRank * imaging.Size, templateRank}
	if sizes != expected {
		return fmt.Errorf("a template's mean, loadings and amplitudes have sizes %d; expected %d", sizes, expected)
	}
	return nil
}

// mixture is the consensus distribution of images.
type mixture []storedTemplate

// drawImages fills pixels with one image for each element of labels, which gets its template's label.
// The result is equal on every CPU.
func (m mixture) drawImages(pixels, labels []byte, random *rand.ChaCha8) {
	cumulativeWeights := make([]uint64, len(m))
	totalWeight := uint64(0)
	for index, t := range m {
		totalWeight += uint64(t.Weight)
		cumulativeWeights[index] = totalWeight
	}
	templateImages := make([][][]byte, len(m))
	for row := range labels {
		index, _ := slices.BinarySearch(cumulativeWeights, 1+random.Uint64()%totalWeight)
		templateImages[index], labels[row] = append(
			templateImages[index],
			imaging.GetImage(pixels, row),
		), m[index].Label
	}
	sampler := newImageSampler(random)
	for index, images := range templateImages {
		sampler.loadTemplate(m[index])
		for chunk := range slices.Chunk(images, sampler.values.RowCount) {
			sampler.drawChunk(chunk, m[index].Amplitudes)
		}
	}
}

// drawNormal returns a nearly normal integer of magnitude at most 110: a sum of four uniform ones.
func drawNormal(random *rand.ChaCha8) int32 {
	bits := random.Uint64()
	sum := int32(-110)
	for range 4 {
		sum = sum + int32(uint16(bits))*56>>16
		bits = bits >> 16
	}
	return sum
}

// imageSampler holds the random state and scratch memory of one call of drawImages.
type imageSampler struct {
	random          *rand.ChaCha8
	decoder         layer
	latents, values linalg.Matrix
}

func newImageSampler(random *rand.ChaCha8) *imageSampler {
	const chunkSize = 24
	return &imageSampler{
		random:  random,
		decoder: layer{linalg.NewMatrix(templateRank+1, imaging.Size)},
		latents: linalg.NewMatrix(chunkSize, templateRank), values: linalg.NewMatrix(chunkSize, imaging.Size),
	}
}

func (s *imageSampler) loadTemplate(t storedTemplate) {
	for index, loading := range t.Loadings {
		s.decoder.Data[index] = float32(int32(loading) - loadingUnit)
	}
	linalg.ConvertBytes(s.decoder.getBiases(), t.Mean)
	linalg.Scale(s.decoder.getBiases(), levelUnit)
}

func (s *imageSampler) drawChunk(images [][]byte, amplitudes []byte) {
	latents := s.latents.SliceRows(0, len(images))
	values := s.values.SliceRows(0, len(images))
	for index := range latents.Data {
		latents.Data[index] = float32(
			drawNormal(s.random) * int32(amplitudes[index%templateRank]) / (normalUnit * loadingUnit / levelUnit),
		)
	}
	s.decoder.computeOutputs(values, latents)
	for row, image := range images {
		imaging.Quantize(image, values.Row(row), 1.0/levelUnit)
	}
}
