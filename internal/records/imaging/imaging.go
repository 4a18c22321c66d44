// Package imaging converts PNG, JPEG and DICOM files to grayscale scans. Each image is scaled by
// its own content and attributes alone.
package imaging

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/draw"
	_ "image/jpeg" // Registers the format.
	_ "image/png"  // Registers the format.
	"math"
	"os"

	"cirrus.example/cirrus/internal/schema"
)

// Limits of one image.
const (
	maxFileSize   = 128 << 20
	maxPixelCount = 32 << 20
)

// maxDetectorValue identifies a 16-bit PNG file that holds unscaled samples of 10 to 14 bits, which
// would be nearly black on the format's own scale.
const maxDetectorValue = 1<<14 - 1

// Load returns the schema.ImageSize pixels of the image file at path.
func Load(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return nil, fmt.Errorf("not a regular file of at most %d bytes", maxFileSize)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(content)
}

// Decode returns the schema.ImageSize pixels of an encoded image.
func Decode(content []byte) ([]byte, error) {
	if isDICOM(content) {
		return decodeDICOM(content)
	}
	return decodeRaster(content)
}

func checkDimensions(width, height int) error {
	if width < 1 || height < 1 || width > maxPixelCount/height {
		return fmt.Errorf("image is %d by %d; expected 1 to %d pixels", width, height, maxPixelCount)
	}
	return nil
}

func decodeRaster(content []byte) ([]byte, error) {
	header, _, err := image.DecodeConfig(bytes.NewReader(content))
	if errors.Is(err, image.ErrFormat) {
		return nil, errors.New("not a PNG, JPEG or DICOM file")
	} else if err != nil {
		return nil, err
	}
	if err := checkDimensions(header.Width, header.Height); err != nil {
		return nil, err
	}
	decoded, _, err := image.Decode(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	if wide, isWide := decoded.(*image.Gray16); isWide {
		getValue := func(index int) float64 { return float64(binary.BigEndian.Uint16(wide.Pix[2*index:])) }
		if low, high := findRange(header.Width*header.Height, getValue); low < high && high <= maxDetectorValue {
			return renderWindow(header.Width, header.Height, low, high, getValue), nil
		}
	}
	gray := image.NewGray(image.Rect(0, 0, header.Width, header.Height))
	draw.Draw(gray, gray.Rect, decoded, decoded.Bounds().Min, draw.Src)
	return resizeImage(header.Width, header.Height, func(index int) float64 { return float64(gray.Pix[index]) }), nil
}

func findRange(pixelCount int, getValue func(index int) float64) (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for index := range pixelCount {
		low, high = min(low, getValue(index)), max(high, getValue(index))
	}
	return low, high
}

// renderWindow maps the values from low to high onto the gray levels, and resizes the image.
func renderWindow(width, height int, low, high float64, getValue func(index int) float64) []byte {
	gain := math.MaxUint8 / max(high-low, 1e-9)
	return resizeImage(width, height, func(index int) float64 { return gain * (min(max(getValue(index), low), high) - low) })
}

// resizeImage averages the source area under each output pixel, which does not alias.
// getIntensity returns a value from 0 to 255 for a row-major index.
func resizeImage(width, height int, getIntensity func(index int) float64) []byte {
	const side = schema.ImageSide
	// Lengths are in units of 1/side of a source pixel.
	computeOverlap := func(source, output, size int) int {
		return min((source+1)*side, (output+1)*size) - max(source*side, output*size)
	}
	pixels := make([]byte, schema.ImageSize)
	for index := range pixels {
		outputX, outputY, sum := index%side, index/side, 0.0
		for y := outputY * height / side; y*side < (outputY+1)*height; y++ {
			for x := outputX * width / side; x*side < (outputX+1)*width; x++ {
				sum += getIntensity(y*width+x) * float64(computeOverlap(x, outputX, width)*computeOverlap(y, outputY, height))
			}
		}
		pixels[index] = byte(sum/float64(width*height) + 0.5)
	}
	return pixels
}
