package client

import (
	"cmp"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/texture"
	"cirrus.example/cirrus/internal/protocol"
)

// ImageShape describes an image whose bytes are row-major, with interleaved channels.
type ImageShape = texture.Shape

// DescribeTextures computes what a site would for the column {name: name, type: texture, channels: channelCount}, so
// that a model of its table applies to real images. pixels holds concatenated images of one shape. It returns the
// names of the table's descriptor columns, and their values for each image.
func DescribeTextures(name string, channelCount int, shape ImageShape, pixels []byte) ([]string, [][]float64, error) {
	t, err := schema.NewTexture(name, channelCount)
	if err = cmp.Or(err, shape.Validate(channelCount)); err == nil && len(pixels)%shape.Size() != 0 {
		err = fmt.Errorf("pixels has %d bytes; expected a multiple of %d", len(pixels), shape.Size())
	}
	if err != nil {
		return nil, nil, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	var converted []byte
	for image := range slices.Chunk(pixels, shape.Size()) {
		converted = append(converted, shape.ConvertImage(image, channelCount)...)
	}
	var names []string
	for _, column := range t.Columns {
		names = append(names, column.Name)
	}
	return names, texture.Describe(t, converted), nil
}
