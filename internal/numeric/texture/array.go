package texture

import (
	"cmp"
	"fmt"
	"image/color"
	"regexp"
	"strconv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// MaxArraySide bounds the height and width of a Shape.
const MaxArraySide = 2048

// Shape describes an image whose bytes are row-major, with interleaved channels.
type Shape struct{ Height, Width, ChannelCount int }

var shapePattern = regexp.MustCompile(`^(\d{1,6}),(\d{1,6})(?:,(\d{1,6}))?$`)

// ParseShape parses and validates the axes after the first of an array of images, such as "64,64,3".
func ParseShape(axes string, channelCount int) (shape Shape, _ error) {
	parts := shapePattern.FindStringSubmatch(axes)
	if parts == nil {
		return Shape{}, fmt.Errorf("has shape (N,%s); expected (N,height,width) or (N,height,width,3)", axes)
	}
	for index, length := range []*int{&shape.Height, &shape.Width, &shape.ChannelCount} {
		*length, _ = strconv.Atoi(cmp.Or(parts[1+index], "1")) // The pattern admits only short runs of digits.
	}
	if err := shape.Validate(channelCount); err != nil {
		return Shape{}, fmt.Errorf("has shape (N,%s): %w", axes, err)
	}
	return shape, nil
}

// Size returns the number of bytes of one image.
func (s Shape) Size() int { return s.Height * s.Width * s.ChannelCount }

// Validate refuses a shape that ConvertImage cannot convert to channelCount channels.
func (s Shape) Validate(channelCount int) error {
	switch {
	case min(s.Height, s.Width) < imaging.Side || max(s.Height, s.Width) > MaxArraySide:
		return fmt.Errorf("images are %d by %d; expected sides from %d to %d",
			s.Height, s.Width, imaging.Side, MaxArraySide)
	case s.ChannelCount != channelCount && s.ChannelCount != schema.ColorChannelCount:
		return fmt.Errorf("the images' last axis has %d channels; the texture has %d", s.ChannelCount, channelCount)
	}
	return nil
}

// ConvertImage returns the input of Describe for an image of a valid shape, as decoding its PNG file would.
func (s Shape) ConvertImage(pixels []byte, channelCount int) []byte {
	switch {
	case channelCount == schema.ColorChannelCount:
		return imaging.ResizeColor(s.Width, s.Height, func(index, channel int) float64 {
			return float64(pixels[channelCount*index+channel])
		})
	case s.ChannelCount == schema.GrayChannelCount:
		return imaging.Resize(s.Width, s.Height, func(index int) float64 { return float64(pixels[index]) })
	}
	return imaging.Resize(s.Width, s.Height, func(index int) float64 {
		rgb := pixels[s.ChannelCount*index:]
		return float64(color.GrayModel.Convert(color.RGBA{R: rgb[0], G: rgb[1], B: rgb[2], A: 255}).(color.Gray).Y)
	})
}
