package scan

import (
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// floatRenderer draws raw images, and the compact ones of floatFormat.
type floatRenderer struct {
	latentSampler

	components  []component
	coordinates linalg.Matrix
	values      [imaging.Size]float32
	// spectrum holds the textureSide×textureSide lowest frequencies of the current component's.
	spectrum    []float32
	textureSide int
	dct         imaging.DCT
	unwarped    [imaging.Size]byte
	image       imaging.PaddedImage
}

func (g *Generator) newFloatRenderer(noisePool []float32) *floatRenderer {
	r := &floatRenderer{
		latentSampler: latentSampler{noisePool: noisePool, decoded: linalg.NewMatrix(renderChunkSize, featureCount)},
		components:    g.components,
		coordinates:   linalg.NewMatrix(renderChunkSize, 2*imaging.Size),
		textureSide:   imaging.Side,
	}
	if g.schema.HasCompactImages() {
		r.textureSide = imaging.RecordBlockSide // The encoding would drop the higher frequencies.
	}
	return r
}

func (r *floatRenderer) renderChunk(chunk rowChunk, sink imageSink) {
	c := &r.components[chunk.componentIndex]
	r.spectrum = r.spectrum[:0]
	for row := range r.textureSide {
		r.spectrum = append(r.spectrum, c.Spectrum[row*imaging.Side:][:r.textureSide]...)
	}
	_, decoded := r.drawChunk(c, chunk)
	warps := decoded.SliceColumns(0, imaging.WarpParameterCount)
	imaging.ComputeCoordinates(r.coordinates.SliceRows(0, len(chunk.rows)), warps)
	for index, row := range chunk.rows {
		output := sink.prefetchRow(row)
		appearance := decoded.Row(index)[poseSize:]
		r.addTexture(appearance, c)
		imaging.Quantize(r.unwarped[:], appearance, float32(computeGain(decoded.Row(index))))
		imaging.Resample(r.values[:], r.unwarped[:], r.coordinates.Row(index))
		imaging.Quantize(r.image.Pixels[:], r.values[:], 1)
		sink.putImage(output, &r.image)
	}
}

func (r *floatRenderer) addTexture(appearance []float32, c *component) {
	noise := r.values[:]
	coefficients := noise[:len(r.spectrum)]
	r.drawNormals(coefficients, float32(r.drawUniform(minTextureScale, maxTextureScale)))
	linalg.MultiplyElements(coefficients, r.spectrum)
	r.dct.Invert(noise, coefficients, r.textureSide)
	imaging.AddTexture(appearance, c.Amplitudes, noise, textureGateSlope, blackLevel)
}

// fixedComponent is a component's appearance in fixed point.
type fixedComponent struct {
	appearance *imaging.LinearModel
	// texture has maxTextureScale.
	texture *imaging.TextureModel
}

func (g *Generator) quantizeComponents() (quantized []fixedComponent) {
	for _, c := range g.components {
		amplitudes := make([]float32, imaging.Size)
		linalg.AddScaled(amplitudes, c.Amplitudes, maxTextureScale)
		quantized = append(quantized, fixedComponent{
			imaging.NewLinearModel(c.Mean[poseSize:], c.getLoadings().SliceColumns(poseSize, featureCount)),
			imaging.NewTextureModel(c.Spectrum, amplitudes),
		})
	}
	return quantized
}

func quantizeNoisePool(noisePool []float32) []int16 {
	quantized := make([]int16, len(noisePool))
	for index, value := range noisePool {
		quantized[index] = imaging.RoundToWord(float64(value) * imaging.NoiseUnit)
	}
	return quantized
}

// fixedRenderer draws the images of floatRenderer, from the same random words, to within a few gray levels.
// Only their textures differ, since its frequencies are in another order.
type fixedRenderer struct {
	latentSampler

	components      []component
	fixedComponents []fixedComponent
	fixedPool       []int16
	group           imaging.ImageGroup
	shader          imaging.Shader
	warper          imaging.Warper
}

func (g *Generator) newFixedRenderer(noisePool []float32, fixedPool []int16) *fixedRenderer {
	return &fixedRenderer{
		latentSampler: latentSampler{noisePool: noisePool, decoded: linalg.NewMatrix(renderChunkSize, poseSize)},
		components:    g.components, fixedComponents: g.getFixedComponents(), fixedPool: fixedPool,
		shader: imaging.Shader{BlackLevel: imaging.RoundToWord(blackLevel * imaging.FixedUnit)},
	}
}

func (r *fixedRenderer) renderChunk(chunk rowChunk, sink imageSink) {
	c := r.fixedComponents[chunk.componentIndex]
	latents, poses := r.drawChunk(&r.components[chunk.componentIndex], chunk)
	for index, row := range chunk.rows {
		if index%imaging.FixedGroupSize == 0 {
			r.group.CombineImages(
				c.appearance,
				latents.SliceRows(index, min(index+imaging.FixedGroupSize, len(chunk.rows))),
			)
		}
		output := sink.prefetchRow(row)
		scale, offsets := r.drawUniform(minTextureScale, maxTextureScale)/maxTextureScale, r.random.Uint64()
		r.shader.DrawTexture(
			c.texture, r.fixedPool[offsets%noisePoolSize:], r.fixedPool[offsets/noisePoolSize%noisePoolSize:], scale,
		)
		r.shader.ShadeImage(
			&r.warper.Input.Pixels,
			&r.group.Images[index%imaging.FixedGroupSize],
			computeGain(poses.Row(index)),
		)
		r.warper.WarpImage(imaging.SineWarps, poses.Row(index))
		sink.putImage(output, &r.warper.Output)
	}
}
