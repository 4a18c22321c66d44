package imagefile

import (
	"bytes"

	"github.com/bep/imagemeta"

	"cirrus.example/cirrus/internal/format/schema"
)

var metadataFormats = map[string]imagemeta.ImageFormat{"jpeg": imagemeta.JPEG, "png": imagemeta.PNG}

// orientations maps each EXIF orientation but the normal one to the steps from a displayed pixel
// to the stored one: first the transposition, then the reversals.
var orientations = map[uint16]struct{ isTransposed, reversesX, reversesY bool }{
	2: {false, true, false}, 3: {false, true, true}, 4: {false, false, true},
	5: {true, false, false}, 6: {true, false, true}, 7: {true, true, true}, 8: {true, true, false},
}

// readOrientation returns the EXIF orientation of an image, or 0. Like a viewer, it ignores invalid metadata.
func readOrientation(content []byte, formatName string) (orientation uint16) {
	_, _ = imagemeta.Decode(imagemeta.Options{
		R:               bytes.NewReader(content),
		ImageFormat:     metadataFormats[formatName],
		Sources:         imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Tag == "Orientation" && tag.Namespace == "IFD0" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			orientation, _ = tag.Value.(uint16)
			return imagemeta.ErrStopWalking
		},
	})
	return orientation
}

// applyOrientation turns the scan as a viewer would.
func (s *Scan) applyOrientation(orientation uint16) {
	const side = schema.ImageSide
	steps, isTurned := orientations[orientation]
	if !isTurned {
		return
	}
	turned, channelCount := make([]byte, len(s.Pixels)), len(s.Pixels)/schema.ImageSize
	for index := range schema.ImageSize {
		x := index % side
		y := index / side
		if steps.isTransposed {
			x, y = y, x
		}
		if steps.reversesX {
			x = side - 1 - x
		}
		if steps.reversesY {
			y = side - 1 - y
		}
		copy(turned[index*channelCount:], s.Pixels[(y*side+x)*channelCount:][:channelCount])
	}
	s.Pixels = turned
	s.Conversions = append(s.Conversions, "turned by its EXIF orientation")
}
