package scan

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// latentPoolSize normals provide each latent vector and warp, as the difference of two windows.
const latentPoolSize = 1 << 13

// imageSampler draws the images of votedVersion and later, which are equal on every CPU. It is immutable.
type imageSampler struct {
	stored      storedModel
	appearances []*imaging.LinearModel
}

func newImageSampler(stored storedModel) *imageSampler {
	s := &imageSampler{stored: stored}
	for _, t := range stored.Templates {
		mean, loadings := make([]float32, imaging.Size), linalg.NewMatrix(len(t.Amplitudes), imaging.Size)
		for pixel, value := range t.Mean {
			mean[pixel] = float32(value) / math.MaxUint8
		}
		for index, value := range t.Loadings {
			product := (int(value) - loadingUnit) * int(t.Amplitudes[index/imaging.Size])
			loadings.Data[index] = float32(product) / (loadingUnit * math.MaxUint8)
		}
		s.appearances = append(s.appearances, imaging.NewLinearModel(mean, loadings))
	}
	return s
}

// warpDeviations holds the standard deviation of each parameter of a warp of strength 1, as in drawWarps.
var warpDeviations = func() (deviations [imaging.WarpParameterCount]float32) {
	for index := range deviations {
		along, across := index/imaging.WarpOrder%imaging.WarpOrder, index%imaging.WarpOrder
		deviations[index] = float32(1 / (imaging.Side * math.Sqrt(float64(1+along*along+across*across))))
	}
	return deviations
}()

// drawImages draws each image from a template, warps it, which restores variation that a Gaussian lacks, and adds noise.
func (s *imageSampler) drawImages(pixels []byte, random *rand.ChaCha8) {
	noise := make([]int16, pixelNoisePoolSize+imaging.Size)
	for index := range noise {
		noise[index] = int16(drawNormal(random) * (imaging.NoiseUnit / normalUnit))
	}
	latentPool := make([]float32, latentPoolSize+maxTemplateRank)
	for index := range latentPool {
		latentPool[index] = float32(drawNormal(random))
	}
	drawNormals := func(values []float32, deviation float32) {
		offsets, scale := random.Uint64(), deviation/(normalUnit*math.Sqrt2)
		copy(values, latentPool[offsets%latentPoolSize:])
		linalg.Combine(values, scale, latentPool[offsets/latentPoolSize%latentPoolSize:], -scale)
	}
	group, shader, warper := new(imaging.ImageGroup), new(imaging.Shader), new(imaging.Warper)
	warp, labels := make([]float32, imaging.WarpParameterCount), make([]byte, len(pixels)/imaging.Size)
	var templateSeed [32]byte
	if s.stored.IsNested {
		_, _ = random.Read(templateSeed[:]) // It never fails.
	}
	for template, images := range s.stored.Templates.assignTemplates(pixels, labels, random) {
		if s.stored.IsNested {
			// With its own stream and whole groups of latents, a template's n-th image does not depend on the row count.
			random = rand.NewChaCha8(digest.Sum(binary.LittleEndian.AppendUint32(templateSeed[:], uint32(template))))
		}
		latents := linalg.NewMatrix(imaging.FixedGroupSize, len(s.stored.Templates[template].Amplitudes))
		for chunk := range slices.Chunk(images, imaging.FixedGroupSize) {
			latentRowCount := len(chunk)
			if s.stored.IsNested {
				latentRowCount = imaging.FixedGroupSize
			}
			for index := range latentRowCount {
				drawNormals(latents.Row(index), 1)
			}
			group.CombineImages(s.appearances[template], latents.SliceRows(0, len(chunk)))
			for index, image := range chunk {
				imaging.Prefetch(image)
				shader.ShadeImage(&warper.Input.Pixels, &group.Images[index], math.MaxUint8)
				word := random.Uint64()
				strength, uniform, offset := word>>32%(uint64(s.stored.WarpStrength)+1), uint64(
					uint16(word),
				), word>>16%pixelNoisePoolSize
				drawNormals(warp, float32(strength))
				linalg.MultiplyElements(warp, warpDeviations[:])
				warper.WarpImage(imaging.CosineWarps, warp)
				// The square leaves many images nearly clean, as real ones are.
				sigma := uint8(uint64(s.stored.NoiseSigma) * uniform * uniform >> 32)
				imaging.AddNoise(&warper.Output.Pixels, noise[offset:], sigma)
				copy(image, warper.Output.Pixels[:])
			}
		}
	}
}
