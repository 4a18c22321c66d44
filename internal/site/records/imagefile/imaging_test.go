package imagefile

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/draw"
	"image/jpeg"
	"image/png"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// dicomWriter appends elements in explicit or implicit little-endian syntax.
type dicomWriter struct {
	content    []byte
	isImplicit bool
}

func (w *dicomWriter) addElement(tag uint32, representation string, length uint32, value string) *dicomWriter {
	order := binary.LittleEndian
	w.content = order.AppendUint32(w.content, tag<<16|tag>>16)
	switch {
	case w.isImplicit || representation == "":
		w.content = order.AppendUint32(w.content, length)
	case slices.Contains(longRepresentations, representation):
		w.content = order.AppendUint32(append(w.content, representation+"\x00\x00"...), length)
	default:
		w.content = order.AppendUint16(append(w.content, representation...), uint16(length))
	}
	w.content = append(w.content, value...)
	return w
}

func (w *dicomWriter) addValue(tag uint32, representation, value string) *dicomWriter {
	return w.addElement(tag, representation, uint32(len(value)), value)
}

const tagItem, tagIconSequence = 0xfffee000, 0x00880200

// startDICOM describes one row of four signed 12-bit samples, and an icon with other dimensions.
func startDICOM(syntax, photometric string) *dicomWriter {
	w := &dicomWriter{content: append(make([]byte, 128), "DICM"...)}
	w.addValue(tagTransferSyntax, "UI", syntax).isImplicit = syntax == syntaxImplicit
	for _, attribute := range [][2]uint32{{tagRows, 1}, {tagColumns, 4}, {tagBitsAllocated, 16}, {tagBitsStored, 12}, {tagPixelRepresentation, 1}} {
		w.addValue(attribute[0], "US", string([]byte{byte(attribute[1]), 0}))
	}
	return w.addValue(tagPhotometric, "CS", photometric).
		addElement(tagIconSequence, "SQ", undefinedLength, "").addElement(tagItem, "", undefinedLength, "").
		addValue(tagRows, "US", "\x40\x00").addValue(tagItemEnd, "", "").addValue(tagSequenceEnd, "", "")
}

// addSamples appends the samples -100, 0, 50 and 100.
func (w *dicomWriter) addSamples() []byte {
	return w.addValue(tagPixelData, "OW", "\x9c\x0f\x00\x00\x32\x00\x64\x00").content
}

func TestDICOMRendering(t *testing.T) {
	var compressed bytes.Buffer
	require.NoError(
		t,
		jpeg.Encode(&compressed, &image.Gray{Pix: []byte{80}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)}, nil),
	)
	for expected, content := range map[[4]byte][]byte{
		{0, 128, 191, 255}: startDICOM(syntaxExplicit, "MONOCHROME2").addSamples(),
		{255, 127, 64, 0}:  startDICOM(syntaxImplicit, "MONOCHROME1").addSamples(),
		{0, 100, 200, 255}: startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagRescaleSlope, "DS", "2").addValue(tagRescaleIntercept, "DS", "100").
			addValue(tagWindowCenter, "DS", `128\40`).addValue(tagWindowWidth, "DS", `256\400`).addSamples(),
		{80, 80, 80, 80}: startDICOM(syntaxBaselineJPEG, "MONOCHROME2").addElement(tagPixelData, "OB", undefinedLength, "").
			addValue(tagItem, "", "").addValue(tagItem, "", compressed.String()).addValue(tagSequenceEnd, "", "").content,
	} {
		pixels := decodePixels(t, content)
		require.InDeltaSlice(t, expected[:], []byte{pixels[0], pixels[7], pixels[14], pixels[21]}, 1)
	}
}

func TestUnusableImagesNameTheCause(t *testing.T) {
	nested := startDICOM(syntaxImplicit, "MONOCHROME2")
	nested.content = append(nested.content, strings.Repeat("\xfe\xff\x00\xe0\xff\xff\xff\xff", 100_000)...)
	for expected, content := range map[string][]byte{
		"not a PNG":       []byte("text"),
		"gdcmconv":        startDICOM("1.2.840.10008.1.2.4.90", "MONOCHROME2").addSamples(),
		`is "RGB"`:        startDICOM(syntaxExplicit, "RGB").addSamples(),
		"has 30 frames":   startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagFrameCount, "IS", "30").addSamples(),
		"is truncated":    startDICOM(syntaxExplicit, "MONOCHROME2").addElement(tagPixelData, "OW", 0xfffffff0, "").content,
		"or corrupt":      nested.content,
		"65535 by 65535;": startDICOM(syntaxExplicit, "MONOCHROME2").addValue(tagRows, "US", "\xff\xff").addValue(tagColumns, "US", "\xff\xff").addSamples(),
	} {
		_, err := Decode(content, 1)
		require.ErrorContains(t, err, expected)
	}
}

func TestResizeAveragesWithoutAliasing(t *testing.T) {
	pixels := imaging.Resize(56, 33, func(index int) float64 { return float64(index%2) * 200 })
	require.Equal(t, bytes.Repeat([]byte{100}, schema.ImageSize), pixels)
}

func TestScanSizedPNGIsUnchanged(t *testing.T) {
	scan := image.NewGray(image.Rect(0, 0, schema.ImageSide, schema.ImageSide))
	for index := range scan.Pix {
		scan.Pix[index] = byte(index * 7)
	}
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, scan))
	pixels := decodePixels(t, encoded.Bytes())
	require.Equal(t, scan.Pix, pixels)
}

func FuzzDecodeDICOM(f *testing.F) {
	f.Add(startDICOM(syntaxExplicit, "MONOCHROME2").addSamples())
	f.Add(startDICOM(syntaxImplicit, "MONOCHROME1").addValue(tagWindowWidth, "DS", "400").addSamples())
	f.Add(
		startDICOM(syntaxExplicit, "MONOCHROME2").addTable(tagVOITable, "\x02\x00\x00\x00\x08\x00", "ab").addSamples(),
	)
	f.Fuzz(func(t *testing.T, content []byte) {
		if scan, err := Decode(content, 1); err == nil {
			require.Len(t, scan.Pixels, schema.ImageSize)
		}
	})
}

func TestSixteenBitPNGUsesAllGrayLevels(t *testing.T) {
	for samples, expected := range map[string][]byte{
		"\x00\x00\x04\x00\x08\x00\x0f\xff": {0, 64, 128, 255}, // 12 bits, unscaled
		"\x0a\x0a\x40\x40\x80\x80\xc8\xc8": {10, 64, 128, 200},
	} {
		var encoded bytes.Buffer
		require.NoError(
			t,
			png.Encode(&encoded, &image.Gray16{Pix: []byte(samples), Stride: 8, Rect: image.Rect(0, 0, 4, 1)}),
		)
		pixels := decodePixels(t, encoded.Bytes())
		require.Equal(t, expected, []byte{pixels[0], pixels[7], pixels[14], pixels[21]})
	}
}

func decodePixels(t *testing.T, content []byte) []byte {
	scan, err := Decode(content, 1)
	require.NoError(t, err)
	return scan.Pixels
}

func (w *dicomWriter) addTable(tag uint32, descriptor, entries string) *dicomWriter {
	return w.addElement(tag, "SQ", undefinedLength, "").addElement(tagItem, "", undefinedLength, "").
		addValue(tagTableDescriptor, "SS", descriptor).addValue(tagTableData, "OW", entries).
		addValue(tagItemEnd, "", "").addValue(tagSequenceEnd, "", "")
}

func TestDICOMDisplayTransforms(t *testing.T) {
	start := func(syntax string) *dicomWriter { return startDICOM(syntax, "MONOCHROME2") }
	// Three entries, for the values -1, 0 and 1.
	const packedDescriptor, wideDescriptor = "\x03\x00\xff\xff\x08\x00", "\x03\x00\xff\xff\x0a\x00"
	for expected, writer := range map[[4]byte]*dicomWriter{
		{10, 20, 90, 90}:   start(syntaxExplicit).addValue(tagWindowWidth, "DS", "50").addTable(tagVOITable, packedDescriptor, "\x0a\x14\x5a\x00"),
		{0, 64, 255, 255}:  start(syntaxImplicit).addTable(tagVOITable, wideDescriptor, "\x00\x00\x00\x01\xff\x03"),
		{255, 0, 128, 128}: start(syntaxExplicit).addTable(tagModalityTable, packedDescriptor, "\x1e\x0a\x14\x00"),
		{5, 128, 225, 250}: start(syntaxExplicit).addValue(tagWindowWidth, "DS", "100").addValue(tagWindowFunction, "CS", "SIGMOID"),
		{0, 0, 128, 255}:   start(syntaxExplicit).addValue(tagPaddingValue, "SS", "\x9c\xff"),
		{255, 127, 64, 0}:  start(syntaxExplicit).addValue(tagPresentationShape, "CS", "INVERSE"),
	} {
		pixels := decodePixels(t, writer.addSamples())
		require.InDeltaSlice(t, expected[:], []byte{pixels[0], pixels[7], pixels[14], pixels[21]}, 1)
	}
	_, err := Decode(start(syntaxExplicit).addTable(tagVOITable, wideDescriptor, "\x00\x00").addSamples(), 1)
	require.ErrorIs(t, err, errInvalidTable)
}

func TestEXIFOrientationIsApplied(t *testing.T) {
	// The stored image is bright in the second quarter of its top edge.
	stored := image.NewGray(image.Rect(0, 0, 32, 32))
	draw.Draw(stored, image.Rect(8, 0, 16, 8), image.White, image.Point{}, draw.Src)
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, stored, nil))
	for orientation, expected := range map[byte]image.Point{
		1: {10, 3}, 2: {17, 3}, 3: {17, 24}, 4: {10, 24}, 5: {3, 10}, 6: {24, 10}, 7: {24, 17}, 8: {3, 17},
	} {
		segment := "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00" +
			string(
				orientation,
			) + "\x00\x00\x00\x00\x00\x00"
		pixels := decodePixels(t, slices.Insert(slices.Clone(encoded.Bytes()), 2, []byte(segment)...))
		require.Greater(t, pixels[expected.Y*schema.ImageSide+expected.X], byte(200), orientation)
	}
}

func TestDecodeWaitsForMemory(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 10, 10))))
	shared := decoderMemory
	defer func() { decoderMemory = shared }()
	synctest.Test(t, func(t *testing.T) {
		decoderMemory = semaphore.NewWeighted(100)
		require.True(t, decoderMemory.TryAcquire(1))
		result := make(chan error, 1)
		go func() {
			_, err := Decode(encoded.Bytes(), 1)
			result <- err
		}()
		synctest.Wait()
		require.Empty(t, result)
		decoderMemory.Release(1)
		require.NoError(t, <-result)
		require.True(t, decoderMemory.TryAcquire(100))
	})
}
