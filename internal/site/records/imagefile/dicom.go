package imagefile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// sampleReader returns the value of the pixel at a row-major index.
type sampleReader func(index int) float64

// decodeDICOM renders a single-frame grayscale image as a viewer would (DICOM PS3.3, C.11).
func decodeDICOM(content []byte) (Scan, error) {
	parsed, err := parseAttributes(content)
	if err != nil {
		return Scan{}, err
	}
	photometric := parsed.getText(tagPhotometric)
	frameCount := parsed.getDecimal(tagFrameCount, 1)
	switch {
	case (photometric != "MONOCHROME1" && photometric != "MONOCHROME2") || parsed.getShort(tagSamplesPerPixel) > 1:
		return Scan{}, fmt.Errorf("DICOM photometric interpretation is %q; expected MONOCHROME1 or MONOCHROME2",
			photometric)
	case frameCount != 1:
		return Scan{}, fmt.Errorf("DICOM file has %g frames; expected 1", frameCount)
	}
	if parsed.getText(tagTransferSyntax) == syntaxBaselineJPEG {
		defer reserveDecoderMemory(parsed[tagPixelData])()
	}
	width, height, getStored, err := parsed.openSamples()
	if err != nil {
		return Scan{}, err
	}
	getIntensity, err := parsed.newRenderer(width*height, getStored)
	if err != nil {
		return Scan{}, err
	}
	scan := newScan(width, height, getIntensity)
	if parsed.getDecimal(tagRescaleSlope, 1) == 0 {
		scan.Conversions = append(scan.Conversions, "a Rescale Slope of 0 read as 1")
	}
	if slices.Min(scan.Pixels) == slices.Max(scan.Pixels) {
		if low, high := findRange(width*height, getIntensity, nil); high-low < 1 {
			if low, high := findRange(width*height, getStored, nil); low < high {
				scan.Conversions = append(scan.Conversions, "the window or lookup table leaves one gray level")
			}
		}
	}
	// With MONOCHROME1, the shape INVERSE states the same inversion (C.8.11.3.1.2).
	if photometric == "MONOCHROME1" || parsed.getText(tagPresentationShape) == "INVERSE" {
		for index := range scan.Pixels {
			scan.Pixels[index] = math.MaxUint8 - scan.Pixels[index]
		}
	}
	return scan, nil
}

// openSamples returns the stored values.
func (a attributes) openSamples() (width, height int, _ sampleReader, _ error) {
	samples := a[tagPixelData]
	if a.getText(tagTransferSyntax) == syntaxBaselineJPEG {
		decoded, _, err := decodeImage(samples)
		if err != nil {
			return 0, 0, nil, err
		}
		return decoded.Bounds().Dx(), decoded.Bounds().Dy(), newGrayReader(decoded), nil
	}
	width, height = a.getShort(tagColumns), a.getShort(tagRows)
	if err := checkDimensions(width, height); err != nil {
		return 0, 0, nil, err
	}
	bitsAllocated := a.getShort(tagBitsAllocated)
	bitsStored := a.getShort(tagBitsStored)
	if (bitsAllocated != 8 && bitsAllocated != 16) || bitsStored < 1 || bitsStored > bitsAllocated {
		return 0, 0, nil, fmt.Errorf("DICOM samples use %d of %d bits; expected samples of 8 or 16 bits", bitsStored,
			bitsAllocated)
	}
	if len(samples) < width*height*bitsAllocated/8 {
		return 0, 0, nil, errTruncated
	}
	isSigned := a.isSigned()
	getWord := func(index int) int {
		if bitsAllocated == 16 {
			return int(binary.LittleEndian.Uint16(samples[2*index:]))
		}
		return int(samples[index])
	}
	shift := a.findShift(width*height, getWord)
	return width, height, func(index int) float64 {
		sample := getWord(index) >> shift & (1<<bitsStored - 1)
		if isSigned && sample >= 1<<(bitsStored-1) {
			sample -= 1 << bitsStored
		}
		return float64(sample)
	}, nil
}

// minSamplesPerOutlier is the number of samples that must contradict High Bit for each one that confirms it.
const minSamplesPerOutlier = 20

// findShift returns the number of unused bits below the stored ones, which High Bit gives (PS3.5, 8.1.1). It is 0
// if the samples contradict High Bit: they use those bits, and all but a few outliers fit in Bits Stored without a shift.
func (a attributes) findShift(pixelCount int, getWord func(index int) int) int {
	bitsAllocated, bitsStored := a.getShort(tagBitsAllocated), a.getShort(tagBitsStored)
	shift := a.getShort(tagHighBit) + 1 - bitsStored
	if shift <= 0 || shift+bitsStored > bitsAllocated {
		return 0
	}
	lowCount, highCount := 0, 0
	for index := range pixelCount {
		word := getWord(index)
		isSignExtended := a.isSigned() && word >= 1<<bitsAllocated-1<<(bitsStored-1)
		if word >= 1<<bitsStored && !isSignExtended {
			highCount++
		}
		if word&(1<<shift-1) != 0 {
			lowCount++
		}
	}
	if lowCount > minSamplesPerOutlier*highCount {
		return 0
	}
	return shift
}

func (a attributes) isSigned() bool { return a.getShort(tagPixelRepresentation) == 1 }

// newRenderer applies the modality transform, and then the file's VOI table or window, or else a
// window that spans the image's own range. The result is from 0 to 255.
func (a attributes) newRenderer(pixelCount int, getStored sampleReader) (sampleReader, error) {
	modality, modalityError := a.readLookupTable(tagModalityTable, a.isSigned())
	slope := cmp.Or(a.getDecimal(tagRescaleSlope, 1), 1)
	intercept := a.getDecimal(tagRescaleIntercept, 0)
	voi, voiError := a.readLookupTable(tagVOITable, modality == nil && (a.isSigned() || intercept < 0))
	if err := errors.Join(modalityError, voiError); err != nil {
		return nil, err
	}
	getValue := func(index int) float64 { return getStored(index)*slope + intercept }
	if modality != nil {
		getValue = func(index int) float64 { return modality.lookUp(getStored(index)) }
	}
	center := a.getDecimal(tagWindowCenter, 0)
	width := a.getDecimal(tagWindowWidth, 0)
	isEightBit := a.getText(tagTransferSyntax) == syntaxBaselineJPEG ||
		(a.getShort(tagBitsStored) == 8 && !a.isSigned())
	switch function := a.getText(tagWindowFunction); {
	case voi != nil:
		return applyWindow(0, voi.maxEntry, func(index int) float64 { return voi.lookUp(getValue(index)) }), nil
	case width > 0 && function == "SIGMOID":
		return func(index int) float64 { return math.MaxUint8 / (1 + math.Exp(-4*(getValue(index)-center)/width)) }, nil
	case width > 0 && function == "LINEAR_EXACT":
		return applyWindow(center-width/2, center+width/2, getValue), nil
	case width > 1:
		return applyWindow(center-width/2, center+width/2-1, getValue), nil
	case isEightBit && modality == nil && slope == 1 && intercept == 0:
		return getValue, nil
	}
	low, high := findRange(pixelCount, getValue, a.newPaddingTest(getStored))
	return applyWindow(low, high, getValue), nil
}

// newPaddingTest returns a test for the pixels outside the scanned field, which the range excludes.
func (a attributes) newPaddingTest(getStored sampleReader) func(index int) bool {
	if len(a[tagPaddingValue]) < 2 {
		return nil
	}
	getSample := func(tag uint32) float64 {
		if a.isSigned() {
			return float64(int16(a.getShort(tag)))
		}
		return float64(a.getShort(tag))
	}
	padding := getSample(tagPaddingValue)
	limit := padding
	if len(a[tagPaddingLimit]) >= 2 {
		limit = getSample(tagPaddingLimit)
	}
	return func(index int) bool {
		stored := getStored(index)
		return min(padding, limit) <= stored && stored <= max(padding, limit)
	}
}

// lookupTable is the first item of a Modality or VOI LUT Sequence (C.11.1.1 and C.11.2.1.1).
type lookupTable struct {
	firstInput, maxEntry float64
	entries              []float64
}

// readLookupTable returns nil if the file has no such table.
func (a attributes) readLookupTable(sequenceTag uint32, hasSignedInput bool) (*lookupTable, error) {
	item, err := a.readFirstItem(sequenceTag)
	if err != nil || len(item) == 0 {
		return nil, err
	}
	descriptor := item[tagTableDescriptor]
	data := item[tagTableData]
	order := binary.LittleEndian
	if len(descriptor) != 6 {
		return nil, errInvalidTable
	}
	entryCount := int(order.Uint16(descriptor)-1) + 1
	bitCount := order.Uint16(descriptor[4:]) // A count of 0 means 65,536.
	isPacked := bitCount == 8 && len(data) < 2*entryCount
	if bitCount < 8 || bitCount > 16 || len(data) < entryCount || (!isPacked && len(data) < 2*entryCount) {
		return nil, errInvalidTable
	}
	table := &lookupTable{firstInput: float64(order.Uint16(descriptor[2:])), maxEntry: float64(int(1)<<bitCount - 1)}
	if hasSignedInput {
		table.firstInput = float64(int16(order.Uint16(descriptor[2:])))
	}
	for index := range entryCount {
		if isPacked {
			table.entries = append(table.entries, float64(data[index]))
		} else {
			table.entries = append(table.entries, float64(order.Uint16(data[2*index:])))
		}
	}
	// Some devices declare 16 bits for narrower entries, or 8 for wider ones.
	if largest := slices.Max(table.entries); largest > table.maxEntry ||
		(bitCount == 16 && largest <= maxDetectorValue) {
		table.maxEntry = float64(int(1)<<max(bits.Len(uint(largest)), 8) - 1)
	}
	return table, nil
}

func (t *lookupTable) lookUp(value float64) float64 {
	return t.entries[int(min(max(value-t.firstInput, 0), float64(len(t.entries)-1)))]
}
