// Package imagefile converts PNG, JPEG and DICOM files to gray or color images of one size. Each is scaled by
// its own content and attributes alone.
package imagefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	_ "image/jpeg" // Registers the format.
	_ "image/png"  // Registers the format.
	"math"
	"os"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// Limits of one image.
const (
	maxFileSize   = 128 << 20
	maxPixelCount = 32 << 20
)

// maxDetectorValue identifies a 16-bit PNG file that holds unscaled samples of 10 to 14 bits, which
// would be nearly black on the format's own scale.
const maxDetectorValue = 1<<14 - 1

// maxAspectRatio is the ratio of the sides above which resizing to a square is reported.
const maxAspectRatio = 1.5

// Scan is a decoded image.
type Scan struct {
	// Pixels holds schema.ImageSize gray levels, or as many interleaved red, green and blue values.
	Pixels []byte
	// Conversions describes each change, besides the size, that the operator may not expect.
	Conversions []string
}

// Load decodes the image file at path.
func Load(path string, channelCount int) (Scan, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Scan{}, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return Scan{}, fmt.Errorf("not a regular file of at most %d bytes", maxFileSize)
	}
	defer reserveMemory(fileMemory, info.Size())()
	content, err := os.ReadFile(path)
	if err != nil {
		return Scan{}, err
	}
	return Decode(content, channelCount)
}

// HasSignature reports whether content starts like a PNG, JPEG or DICOM file, and not like raw pixels.
func HasSignature(content string) bool {
	// The three bytes that start a JPEG file are also plausible pixels, so its end must match too.
	mayBePixels := len(content) == schema.ImageSize || len(content) == schema.ColorChannelCount*schema.ImageSize
	isJPEG := strings.HasPrefix(content, "\xff\xd8\xff") && (!mayBePixels || strings.HasSuffix(content, "\xff\xd9"))
	return isJPEG || strings.HasPrefix(content, "\x89PNG\r\n\x1a\n") ||
		isDICOM([]byte(content[:min(len(content), preambleSize+2)]))
}

// Decode decodes the content of an image file to 1 or 3 channels.
func Decode(content []byte, channelCount int) (_ Scan, err error) {
	// A decoder's panic on one patient's file must not end the fit.
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("the image is corrupt (%v)", value)
		}
	}()
	if isDICOM(content) {
		scan, err := decodeDICOM(content)
		scan.expandGray(channelCount)
		return scan, err
	}
	if lacksPreamble(content) {
		return Scan{}, errors.New("DICOM data without the preamble and meta header; convert the file with 'gdcmconv " +
			"--raw'")
	}
	defer reserveDecoderMemory(content)()
	decoded, formatName, err := decodeImage(content)
	if err != nil {
		return Scan{}, err
	}
	var scan Scan
	if model := decoded.ColorModel(); channelCount == 1 || model == color.GrayModel || model == color.Gray16Model {
		scan = renderRaster(decoded)
		scan.expandGray(channelCount)
	} else {
		scan = renderColor(decoded)
	}
	scan.applyOrientation(readOrientation(content, formatName))
	return scan, nil
}

func checkDimensions(width, height int) error {
	if width < 1 || height < 1 || width > maxPixelCount/height {
		return fmt.Errorf("image is %d by %d; expected 1 to %d pixels", width, height, maxPixelCount)
	}
	return nil
}

func decodeImage(content []byte) (_ image.Image, formatName string, _ error) {
	header, _, err := image.DecodeConfig(bytes.NewReader(content))
	if errors.Is(err, image.ErrFormat) {
		return nil, "", errors.New("not a PNG, JPEG or DICOM file")
	} else if err != nil {
		return nil, "", err
	}
	if err := checkDimensions(header.Width, header.Height); err != nil {
		return nil, "", err
	}
	return image.Decode(bytes.NewReader(content))
}

// expandGray repeats each gray level channelCount times.
func (s *Scan) expandGray(channelCount int) {
	if channelCount == 1 {
		return
	}
	var expanded []byte
	for _, level := range s.Pixels {
		expanded = append(expanded, level, level, level)
	}
	s.Pixels, s.Conversions = expanded, append(s.Conversions, "gray converted to color")
}

func renderColor(decoded image.Image) Scan {
	size := decoded.Bounds().Size()
	rgba := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(rgba, rgba.Rect, decoded, decoded.Bounds().Min, draw.Src)
	getIntensity := func(index, channel int) float64 { return float64(rgba.Pix[4*index+channel]) }
	return Scan{imaging.ResizeColor(size.X, size.Y, getIntensity), describeStretch(size.X, size.Y)}
}

func renderRaster(decoded image.Image) Scan {
	width := decoded.Bounds().Dx()
	height := decoded.Bounds().Dy()
	if getValue := newWideReader(decoded); getValue != nil {
		low, high := findRange(width*height, getValue, nil)
		if low < high && high <= maxDetectorValue {
			scan := newScan(width, height, applyWindow(low, high, getValue))
			scan.Conversions = append(scan.Conversions, "16-bit samples scaled to their own range")
			return scan
		}
	}
	scan := newScan(width, height, newGrayReader(decoded))
	if hasColor(decoded) {
		scan.Conversions = append(scan.Conversions, "color converted to gray")
	}
	return scan
}

// newWideReader returns the gray levels of an image that has 16-bit samples, or nil for any other.
func newWideReader(decoded image.Image) sampleReader {
	wide, isGray := decoded.(*image.Gray16)
	if !isGray {
		if model := decoded.ColorModel(); model != color.RGBA64Model && model != color.NRGBA64Model {
			return nil
		}
		wide = image.NewGray16(decoded.Bounds())
		draw.Draw(wide, wide.Rect, decoded, wide.Rect.Min, draw.Src)
	}
	return func(index int) float64 { return float64(binary.BigEndian.Uint16(wide.Pix[2*index:])) }
}

// hasColor tests a grid of pixels, because most color files of scans hold gray.
func hasColor(decoded image.Image) bool {
	const side, tolerance = schema.ImageSide, 8 << 8
	bounds := decoded.Bounds()
	for index := range schema.ImageSize {
		red, green, blue, _ := decoded.At(bounds.Min.X+index%side*bounds.Dx()/side,
			bounds.Min.Y+index/side*bounds.Dy()/side).RGBA()
		if max(red, green, blue)-min(red, green, blue) > tolerance {
			return true
		}
	}
	return false
}

func newGrayReader(decoded image.Image) sampleReader {
	gray := image.NewGray(image.Rectangle{Max: decoded.Bounds().Size()})
	draw.Draw(gray, gray.Rect, decoded, decoded.Bounds().Min, draw.Src)
	return func(index int) float64 { return float64(gray.Pix[index]) }
}

// findRange returns the range of the pixels. isExcluded may be nil.
func findRange(pixelCount int, getValue sampleReader, isExcluded func(index int) bool) (low, high float64) {
	low = math.MaxFloat32
	high = -math.MaxFloat32
	for index := range pixelCount {
		if isExcluded == nil || !isExcluded(index) {
			low = min(low, getValue(index))
			high = max(high, getValue(index))
		}
	}
	return low, max(low, high)
}

// applyWindow maps the values from low to high onto the gray levels.
func applyWindow(low, high float64, getValue sampleReader) sampleReader {
	gain := math.MaxUint8 / max(high-low, 1e-9)
	return func(index int) float64 { return gain * (min(max(getValue(index), low), high) - low) }
}

func newScan(width, height int, getIntensity sampleReader) Scan {
	return Scan{imaging.Resize(width, height, getIntensity), describeStretch(width, height)}
}

func describeStretch(width, height int) (conversions []string) {
	if float64(max(width, height)) > maxAspectRatio*float64(min(width, height)) {
		return []string{fmt.Sprintf("stretched from %d by %d", width, height)}
	}
	return nil
}
