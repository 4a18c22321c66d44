package scan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// These values are part of the stored format. With them, no template can make a partial sum exceed
// maxExactSum: the loadings contribute at most (110·maxAmplitudeSum/16)·loadingUnit < 2^23.
const (
	maxTemplateRank, maxAmplitudeSum = imaging.MaxTermCount, 32 * math.MaxUint8
	// loadingUnit is both the stored value of a loading of 0, and the distance from there to 1.
	loadingUnit = 128
	// normalUnit is the standard deviation of drawNormal.
	normalUnit = 32
)

// storedTemplate is one component of a Gaussian mixture over images.
type storedTemplate struct {
	Label  byte   `json:"label"`
	Weight uint32 `json:"weight"`
	Mean   []byte `json:"mean"`
	// Loadings holds one image for each amplitude. Amplitudes holds the gray levels that 1 means in each.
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
	sizes := [...]int{len(t.Mean), len(t.Loadings)}
	expected := [...]int{imaging.Size, len(t.Amplitudes) * imaging.Size}
	if sizes != expected {
		return fmt.Errorf("a template's mean and loadings have sizes %d; expected %d", sizes, expected)
	}
	amplitudeSum := 0
	for _, amplitude := range t.Amplitudes {
		amplitudeSum += int(amplitude)
	}
	if len(t.Amplitudes) > maxTemplateRank || amplitudeSum > maxAmplitudeSum {
		return fmt.Errorf("a template has %d amplitudes that sum to %d; expected at most %d and %d",
			len(t.Amplitudes), amplitudeSum, maxTemplateRank, maxAmplitudeSum)
	}
	return nil
}

// quantizeTemplate takes one image in each row of loadings, the most important first.
func quantizeTemplate(label byte, mean []float32, loadings linalg.Matrix) storedTemplate {
	// minAmplitude keeps the rounding of the latent values negligible.
	const minAmplitude = 16
	t := storedTemplate{Label: label, Weight: 1, Mean: make([]byte, imaging.Size)}
	imaging.Quantize(t.Mean, mean, 1)
	amplitudeSum := 0.0
	for loading := range slices.Chunk(loadings.Data, imaging.Size) {
		peak := float64(max(slices.Max(loading), -slices.Min(loading), minAmplitude))
		amplitude := min(math.Ceil(peak), math.MaxUint8)
		if amplitudeSum += amplitude; amplitudeSum > maxAmplitudeSum {
			break
		}
		t.Amplitudes = append(t.Amplitudes, byte(amplitude))
		for _, value := range loading {
			t.Loadings = append(t.Loadings, quantizeLoading(float64(value)/amplitude))
		}
	}
	return t
}

// quantizeLoading clamps value to the range from -1 to just below 1.
func quantizeLoading(value float64) byte {
	return byte(min(max(math.Round(loadingUnit*(1+value)), 0), math.MaxUint8))
}

// mixture is the consensus distribution of images.
type mixture []storedTemplate

// assignTemplates draws a template for each element of labels, which gets its label. It returns each template's images.
func (m mixture) assignTemplates(pixels, labels []byte, random *rand.ChaCha8) [][][]byte {
	cumulativeWeights := make([]uint64, len(m))
	totalWeight := uint64(0)
	for index, t := range m {
		totalWeight += uint64(t.Weight)
		cumulativeWeights[index] = totalWeight
	}
	templateImages := make([][][]byte, len(m))
	for row := range labels {
		index, _ := slices.BinarySearch(cumulativeWeights, 1+random.Uint64()%totalWeight)
		templateImages[index] = append(templateImages[index], imaging.GetImage(pixels, row))
		labels[row] = m[index].Label
	}
	return templateImages
}

// drawImages fills pixels and labels as the versions before votedVersion do. The result is equal on every CPU.
func (m mixture) drawImages(pixels, labels []byte, random *rand.ChaCha8) {
	combiner := new(imaging.Combiner)
	for index, images := range m.assignTemplates(pixels, labels, random) {
		combiner.Load(m[index].Mean, m[index].Loadings, loadingUnit)
		for chunk := range slices.Chunk(images, imaging.CombinationCount) {
			drawChunk(chunk, combiner, m[index].Amplitudes, random)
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

// drawChunk draws up to imaging.CombinationCount images from the template that combiner has loaded.
func drawChunk(images [][]byte, combiner *imaging.Combiner, amplitudes []byte, random *rand.ChaCha8) {
	const divisor = normalUnit * loadingUnit / imaging.CombinationUnit
	for row, image := range images {
		imaging.Prefetch(image)
		for index, amplitude := range amplitudes {
			combiner.Factors[row][index] = int16(drawNormal(random) * int32(amplitude) / divisor)
		}
	}
	combiner.Combine(len(images))
	for row, image := range images {
		copy(image, combiner.Images[row][:])
	}
}
