package imagefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The tags that are read (DICOM PS3.6).
const (
	tagTransferSyntax      = 0x00020010
	tagSamplesPerPixel     = 0x00280002
	tagPhotometric         = 0x00280004
	tagFrameCount          = 0x00280008
	tagRows                = 0x00280010
	tagColumns             = 0x00280011
	tagBitsAllocated       = 0x00280100
	tagBitsStored          = 0x00280101
	tagHighBit             = 0x00280102
	tagPixelRepresentation = 0x00280103
	tagPaddingValue        = 0x00280120
	tagPaddingLimit        = 0x00280121
	tagWindowCenter        = 0x00281050
	tagWindowWidth         = 0x00281051
	tagRescaleIntercept    = 0x00281052
	tagRescaleSlope        = 0x00281053
	tagWindowFunction      = 0x00281056
	tagModalityTable       = 0x00283000
	tagTableDescriptor     = 0x00283002
	tagTableData           = 0x00283006
	tagVOITable            = 0x00283010
	tagFrameVOI            = 0x00289132
	tagValueTransformation = 0x00289145
	tagPresentationShape   = 0x20500020
	tagSharedGroups        = 0x52009229
	tagPerFrameGroups      = 0x52009230
	tagPixelData           = 0x7fe00010
	tagItemEnd             = 0xfffee00d
	tagSequenceEnd         = 0xfffee0dd
)

const (
	syntaxImplicit     = "1.2.840.10008.1.2"
	syntaxExplicit     = "1.2.840.10008.1.2.1"
	syntaxBaselineJPEG = "1.2.840.10008.1.2.4.50"

	metadataGroup   = 0x0002
	imageGroup      = 0x0028
	delimiterGroup  = 0xfffe
	preambleSize    = 132
	undefinedLength = 0xffffffff
	maxNestingDepth = 64
)

var (
	errTruncated    = errors.New("DICOM file is truncated or corrupt")
	errInvalidTable = errors.New("DICOM lookup table does not match its descriptor")
	// These value representations have a four-byte length.
	longRepresentations = strings.Fields("OB OD OF OL OV OW SQ SV UC UN UR UT UV")
)

// attributes maps top-level tags to their values.
type attributes map[uint32][]byte

func isDICOM(content []byte) bool {
	// The metadata group follows the signature.
	return bytes.HasPrefix(content[min(len(content), preambleSize-4):], []byte("DICM\x02\x00"))
}

// lacksPreamble reports whether content starts with the signature, or with a group that begins a DICOM data set.
func lacksPreamble(content []byte) bool {
	return slices.ContainsFunc([]string{"DICM", "\x02\x00", "\x08\x00"}, func(prefix string) bool {
		return bytes.HasPrefix(content, []byte(prefix))
	})
}

// elementReader slices values from the file and never allocates by a declared length, so that one
// corrupt file cannot exhaust memory and abort a fit. See journal/record-isolation.md.
type elementReader struct{ remaining []byte }

// parseAttributes reads the elements up to the pixel data.
func parseAttributes(content []byte) (attributes, error) {
	reader := elementReader{content[preambleSize:]}
	parsed := attributes{}
	for len(reader.remaining) >= 2 {
		isMetadata := binary.LittleEndian.Uint16(reader.remaining) == metadataGroup
		syntax := parsed.getText(tagTransferSyntax)
		if !isMetadata && syntax != syntaxImplicit && syntax != syntaxExplicit && syntax != syntaxBaselineJPEG {
			return nil, fmt.Errorf("DICOM transfer syntax %q is not supported; convert the file with 'gdcmconv --raw'",
				syntax)
		}
		tag, value, err := reader.readElement(isMetadata || syntax != syntaxImplicit, 0)
		if err != nil {
			return nil, err
		}
		if isMetadata || tag>>16 == imageGroup ||
			slices.Contains([]uint32{tagPresentationShape, tagSharedGroups, tagPerFrameGroups, tagPixelData}, tag) {
			parsed[tag] = value
		}
		if tag == tagPixelData {
			return parsed, parsed.applyFunctionalGroups()
		}
	}
	return nil, errors.New("DICOM file has no pixel data")
}

// applyFunctionalGroups moves the rescale and the window of an enhanced image to the top level (PS3.3, C.7.6.16).
func (a attributes) applyFunctionalGroups() error {
	for _, groupsTag := range []uint32{tagSharedGroups, tagPerFrameGroups} {
		groups, err := a.readFirstItem(groupsTag)
		if err != nil {
			return err
		}
		for _, macroTag := range []uint32{tagValueTransformation, tagFrameVOI} {
			a[macroTag] = groups[macroTag]
			macro, err := a.readFirstItem(macroTag)
			if err != nil {
				return err
			}
			// An empty value or an unusable window does not replace the one of an outer level.
			maps.DeleteFunc(macro, func(_ uint32, value []byte) bool { return len(bytes.Trim(value, " \x00")) == 0 })
			if macro[tagWindowCenter] == nil || macro.getDecimal(tagWindowWidth, 0) <= 0 {
				delete(macro, tagWindowCenter)
				delete(macro, tagWindowWidth)
				delete(macro, tagWindowFunction)
			}
			maps.Copy(a, macro)
		}
	}
	return nil
}

// readFirstItem returns the image attributes of the first item of a sequence, if it has one.
func (a attributes) readFirstItem(sequenceTag uint32) (item attributes, err error) {
	if len(a[sequenceTag]) == 0 {
		return nil, nil
	}
	isExplicit := a.getText(tagTransferSyntax) != syntaxImplicit
	reader := elementReader{a[sequenceTag]}
	if _, reader.remaining, err = reader.readElement(isExplicit, 0); err != nil {
		return nil, err
	}
	item = attributes{}
	for len(reader.remaining) > 0 {
		tag, value, err := reader.readElement(isExplicit, 0)
		if err != nil {
			return nil, err
		}
		if tag>>16 == imageGroup {
			item[tag] = value
		}
	}
	return item, nil
}

func (r *elementReader) readElement(isExplicit bool, depth int) (tag uint32, value []byte, err error) {
	header := r.remaining
	order := binary.LittleEndian
	if len(header) < 8 || depth > maxNestingDepth {
		return 0, nil, errTruncated
	}
	tag = uint32(order.Uint16(header))<<16 | uint32(order.Uint16(header[2:]))
	headerSize := 8
	length := order.Uint32(header[4:])
	if isExplicit && tag>>16 != delimiterGroup {
		representation := string(header[4:6])
		// The content of an element of unknown representation is always implicit.
		length = uint32(order.Uint16(header[6:]))
		isExplicit = representation != "UN"
		if slices.Contains(longRepresentations, representation) {
			headerSize = 12
			if len(header) < headerSize {
				return 0, nil, errTruncated
			}
			length = order.Uint32(header[8:])
		}
	}
	r.remaining = r.remaining[headerSize:]
	if length == undefinedLength {
		value, err = r.readChildren(isExplicit, depth+1, tag == tagPixelData)
		return tag, value, err
	}
	if int64(length) > int64(len(r.remaining)) {
		return 0, nil, errTruncated
	}
	value = r.remaining[:length]
	r.remaining = r.remaining[length:]
	return tag, value, nil
}

// readChildren returns the elements up to a delimiter. For pixel data, it returns the concatenated fragments.
func (r *elementReader) readChildren(isExplicit bool, depth int, isPixelData bool) (content []byte, err error) {
	start := r.remaining
	for isOffsetTable := true; ; isOffsetTable = false {
		tag, value, err := r.readElement(isExplicit, depth)
		switch {
		case err != nil || tag == tagItemEnd || tag == tagSequenceEnd:
			return content, err
		case !isPixelData:
			content = start[:len(start)-len(r.remaining)]
		case !isOffsetTable:
			content = append(content, value...)
		}
	}
}

// getText returns the first value of a string attribute.
func (a attributes) getText(tag uint32) string {
	const maxTextSize = 64
	text, _, _ := strings.Cut(string(a[tag][:min(len(a[tag]), maxTextSize)]), `\`)
	return strings.Trim(text, " \x00")
}

func (a attributes) getDecimal(tag uint32, defaultValue float64) float64 {
	if value, err := strconv.ParseFloat(a.getText(tag), 64); err == nil && -1e15 < value && value < 1e15 {
		return value
	}
	return defaultValue
}

// getShort returns an unsigned 16-bit attribute, or zero.
func (a attributes) getShort(tag uint32) int {
	if len(a[tag]) < 2 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(a[tag]))
}
