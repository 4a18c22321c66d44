package imaging

import (
	"fmt"
	"math"
)

// decodeDICOM renders a single-frame grayscale image as a viewer would (DICOM PS3.3, C.11).
func decodeDICOM(content []byte) (pixels []byte, err error) {
	parsed, err := parseAttributes(content)
	if err != nil {
		return nil, err
	}
	photometric, frameCount := parsed.getText(tagPhotometric), parsed.getDecimal(tagFrameCount, 1)
	isInverted := photometric == "MONOCHROME1"
	switch {
	case !isInverted && photometric != "MONOCHROME2" || parsed.getShort(tagSamplesPerPixel) > 1:
		return nil, fmt.Errorf("DICOM photometric interpretation is %q; expected MONOCHROME1 or MONOCHROME2", photometric)
	case frameCount != 1:
		return nil, fmt.Errorf("DICOM file has %g frames; expected 1", frameCount)
	case parsed.getText(tagTransferSyntax) == syntaxBaselineJPEG:
		pixels, err = decodeRaster(parsed[tagPixelData])
	default:
		pixels, err = parsed.renderUncompressed()
	}
	if isInverted {
		for index := range pixels {
			pixels[index] = math.MaxUint8 - pixels[index]
		}
	}
	return pixels, err
}

// renderUncompressed applies the file's window, or else one that spans the image's own range.
func (a attributes) renderUncompressed() ([]byte, error) {
	width, height := a.getShort(tagColumns), a.getShort(tagRows)
	if err := checkDimensions(width, height); err != nil {
		return nil, err
	}
	getValue, err := a.newSampleReader(width * height)
	if err != nil {
		return nil, err
	}
	var low, high float64
	if windowWidth := a.getDecimal(tagWindowWidth, 0); windowWidth > 1 {
		low = a.getDecimal(tagWindowCenter, 0) - windowWidth/2
		high = low + windowWidth - 1
	} else if a.getShort(tagBitsStored) == 8 && a.getShort(tagPixelRepresentation) == 0 && a[tagRescaleSlope] == nil {
		low, high = 0, math.MaxUint8
	} else {
		low, high = findRange(width*height, getValue)
	}
	return renderWindow(width, height, low, high, getValue), nil
}

// newSampleReader returns a function that decodes and rescales one stored sample.
func (a attributes) newSampleReader(pixelCount int) (func(index int) float64, error) {
	samples, bitsAllocated, bitsStored := a[tagPixelData], a.getShort(tagBitsAllocated), a.getShort(tagBitsStored)
	if bitsAllocated != 8 && bitsAllocated != 16 || bitsStored < 1 || bitsStored > bitsAllocated {
		return nil, fmt.Errorf("DICOM samples use %d of %d bits; expected samples of 8 or 16 bits", bitsStored, bitsAllocated)
	}
	if len(samples) < pixelCount*bitsAllocated/8 {
		return nil, errTruncated
	}
	isSigned := a.getShort(tagPixelRepresentation) == 1
	slope, intercept := a.getDecimal(tagRescaleSlope, 1), a.getDecimal(tagRescaleIntercept, 0)
	return func(index int) float64 {
		sample := int(samples[index])
		if bitsAllocated == 16 {
			sample = int(samples[2*index]) | int(samples[2*index+1])<<8
		}
		if sample &= 1<<bitsStored - 1; isSigned && sample >= 1<<(bitsStored-1) {
			sample -= 1 << bitsStored
		}
		return float64(sample)*slope + intercept
	}, nil
}
