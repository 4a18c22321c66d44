package imagefile

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/png"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// addSequence appends a sequence of one item, whose elements addElements appends.
func (w *dicomWriter) addSequence(tag uint32, addElements func()) *dicomWriter {
	w.addElement(tag, "SQ", undefinedLength, "").addElement(tagItem, "", undefinedLength, "")
	addElements()
	return w.addValue(tagItemEnd, "", "").addValue(tagSequenceEnd, "", "")
}

func requireLevels(t *testing.T, content []byte, expected ...byte) {
	t.Helper()
	pixels := decodePixels(t, content)
	require.InDeltaSlice(t, expected, []byte{pixels[0], pixels[7], pixels[14], pixels[21]}, 1)
}

func TestFunctionalGroupsGiveRescaleAndWindow(t *testing.T) {
	for _, syntax := range []string{syntaxExplicit, syntaxImplicit} {
		w := startDICOM(syntax, "MONOCHROME2")
		w.addSequence(0x52009229, func() {
			w.addSequence(
				0x00289145,
				func() { w.addValue(tagRescaleIntercept, "DS", "100").addValue(tagRescaleSlope, "DS", "2") },
			)
		}).addSequence(0x52009230, func() {
			w.addSequence(
				0x00289132,
				func() { w.addValue(tagWindowCenter, "DS", "128").addValue(tagWindowWidth, "DS", "256") },
			)
		})
		requireLevels(t, w.addSamples(), 0, 100, 200, 255)
	}
}

func TestPaddingRangeIsOutsideOwnRange(t *testing.T) {
	w := startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagPaddingValue, "SS", "\x00\x00")
	w.addValue(0x00280121, "SS", "\x00\xff")
	requireLevels(t, w.addSamples(), 0, 0, 0, 255)
}

func TestVOITableIsScaledToItsEntries(t *testing.T) {
	for _, declaredBitCount := range []uint16{8, 12, 16} {
		descriptor, _ := binary.Append(nil, binary.LittleEndian, []uint16{2, 0, declaredBitCount})
		w := startDICOM(syntaxExplicit, "MONOCHROME2")
		w.addSequence(tagVOITable, func() {
			w.addValue(tagTableDescriptor, "US", string(descriptor)).addValue(tagTableData, "OW", "\x00\x08\xff\x0f")
		})
		requireLevels(t, w.addSamples(), 128, 128, 255, 255)
	}
}

func TestDICOMWithoutContrastOrHeaderNamesTheCause(t *testing.T) {
	withoutSlope := startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagRescaleSlope, "DS", "0").addSamples()
	requireLevels(t, withoutSlope, 0, 128, 191, 255)
	scan, err := Decode(withoutSlope, 1)
	require.NoError(t, err)
	require.Contains(t, scan.Conversions, "a Rescale Slope of 0 read as 1")
	scan, err = Decode(startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagWindowCenter, "DS", "900").
		addValue(tagWindowWidth, "DS", "10").addSamples(), 1)
	require.NoError(t, err)
	require.Contains(t, scan.Conversions, "the window or lookup table leaves one gray level")
	whole := startDICOM(syntaxExplicit, "MONOCHROME2").addSamples()
	for _, content := range [][]byte{whole[preambleSize-4:], whole[preambleSize:], []byte("\x08\x00\x05\x00\x00\x00\x00\x00")} {
		_, err := Decode(content, 1)
		require.ErrorContains(t, err, "preamble")
	}
}

func TestDetectorSamplesInColorPNGAreScaled(t *testing.T) {
	for _, alpha := range []uint16{0xffff, 0xfffe} {
		wide := image.NewNRGBA64(image.Rect(0, 0, 4, 1))
		for x, level := range []uint16{0, 1365, 2730, 4095} {
			wide.SetNRGBA64(x, 0, color.NRGBA64{R: level, G: level, B: level, A: alpha})
		}
		var encoded bytes.Buffer
		require.NoError(t, png.Encode(&encoded, wide))
		requireLevels(t, encoded.Bytes(), 0, 85, 170, 255)
	}
}

func TestEmptyFunctionalGroupKeepsTopLevelAttributes(t *testing.T) {
	for _, window := range [][2]string{{"", ""}, {"0 ", "0 "}, {"  ", "10"}} {
		w := startDICOM(syntaxExplicit, "MONOCHROME2").
			addValue(tagWindowCenter, "DS", "128").addValue(tagWindowWidth, "DS", "256").
			addValue(tagRescaleIntercept, "DS", "100").addValue(tagRescaleSlope, "DS", "2")
		w.addSequence(tagSharedGroups, func() {
			w.addSequence(tagFrameVOI, func() {
				w.addValue(tagWindowCenter, "DS", window[0]).addValue(tagWindowWidth, "DS", window[1])
			}).addSequence(tagValueTransformation, func() { w.addValue(tagRescaleSlope, "DS", "") })
		})
		requireLevels(t, w.addSamples(), 0, 100, 200, 255)
	}
}

func TestHighBitLocatesTheStoredBits(t *testing.T) {
	// The last two files declare a High Bit that their samples contradict.
	for _, samples := range [][]int16{{-100 << 4, 0, 50 << 4, 100 << 4}, {-100, 0, 50, 100}, {-100 & 0xfff, 0, 50, 100}} {
		encoded, _ := binary.Append(nil, binary.LittleEndian, samples)
		w := startDICOM(syntaxExplicit, "MONOCHROME2").addValue(0x00280102, "US", "\x0f\x00").
			addValue(tagWindowCenter, "DS", "0").addValue(tagWindowWidth, "DS", "256")
		requireLevels(t, w.addValue(tagPixelData, "OW", string(encoded)).content, 28, 128, 178, 228)
	}
}

func TestOutlierDoesNotConfirmAWrongHighBit(t *testing.T) {
	samples := slices.Concat(slices.Repeat([]int16{-100, 0, 50, 100}, 27), []int16{-100, 0, 50, 0x1000})
	encoded, _ := binary.Append(nil, binary.LittleEndian, samples)
	w := startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagRows, "US", "\x1c\x00").
		addValue(
			tagHighBit,
			"US",
			"\x0f\x00",
		).addValue(tagWindowCenter, "DS", "0").addValue(tagWindowWidth, "DS", "256")
	requireLevels(t, w.addValue(tagPixelData, "OW", string(encoded)).content, 28, 128, 178, 228)
}
