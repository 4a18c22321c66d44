// Package imaging holds the image operations that the scan generator, screen and consensus model
// share: the discrete cosine transform (DCT), smooth warps and pixel quantization.
package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// The dimensions of an image, in pixels.
const (
	Side = schema.ImageSide
	Size = schema.ImageSize
)

// cosines holds the orthonormal DCT-II basis, one frequency in each row.
var (
	cosines           = buildCosines()
	transposedCosines = cosines.Transpose()
)

func buildCosines() linalg.Matrix {
	basis := linalg.NewMatrix(Side, Side)
	for frequency := range Side {
		scale := math.Sqrt(float64(min(frequency+1, 2)) / Side)
		for position := range Side {
			basis.Row(frequency)[position] = float32(scale * math.Cos(computePhase(frequency, position)))
		}
	}
	return basis
}

func computePhase(frequency, position int) float64 {
	return math.Pi * float64(frequency) * (float64(position) + 0.5) / Side
}

// GetImage returns a view of one image among concatenated images.
func GetImage(pixels []byte, index int) []byte { return pixels[index*Size:][:Size:Size] }

// DCT computes orthonormal two-dimensional transforms. The zero value is ready to use. It holds
// scratch memory, so each goroutine needs its own. Input and output may be the same slice.
type DCT struct {
	values, partial [Size]float32
}

// Transform writes the blockSide×blockSide lowest frequencies of an image to coefficients, in
// row-major order, with the vertical frequency as the row.
func (d *DCT) Transform(coefficients, values []float32, blockSide int) {
	partial := linalg.WrapMatrix(d.partial[:], blockSide, Side)
	linalg.Multiply(partial, cosines.SliceRows(0, blockSide), linalg.WrapMatrix(values, Side, Side))
	linalg.Multiply(
		linalg.WrapMatrix(coefficients, blockSide, blockSide),
		partial,
		transposedCosines.SliceColumns(0, blockSide),
	)
}

// TransformBytes is Transform for an image of bytes, taken as values from 0 to 255.
func (d *DCT) TransformBytes(coefficients []float32, image []byte, blockSide int) {
	if transformBytesVector(coefficients[:blockSide*blockSide], (*[Size]byte)(image), blockSide) {
		return
	}
	linalg.ConvertBytes(d.values[:], image[:Size])
	d.Transform(coefficients, d.values[:], blockSide)
}

// Invert writes the image whose only nonzero frequencies are the given block of coefficients.
func (d *DCT) Invert(values, coefficients []float32, blockSide int) {
	if invertVector((*[Size]float32)(values[:Size]), coefficients[:blockSide*blockSide], blockSide) {
		return
	}
	partial := linalg.WrapMatrix(d.partial[:], blockSide, Side)
	linalg.Multiply(partial, linalg.WrapMatrix(coefficients, blockSide, blockSide), cosines.SliceRows(0, blockSide))
	linalg.Multiply(linalg.WrapMatrix(values, Side, Side), transposedCosines.SliceColumns(0, blockSide), partial)
}
