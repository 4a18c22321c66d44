package texture

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func newTexture(t *testing.T, channelCount int) *schema.Texture {
	described, err := schema.NewTexture("image", channelCount)
	require.NoError(t, err)
	return described
}

// drawStripes returns a color image of noisy stripes, whose red rises as its blue falls.
func drawStripes(getPhase func(x, y int) int) (pixels []byte) {
	random := rand.NewPCG(1, 2)
	for index := range size {
		level := 30 * math.Sin(0.7*float64(getPhase(index%side, index/side)))
		for _, value := range []float64{150 + 1.5*level, 110 + level, 130 + level/2} {
			pixels = append(pixels, byte(value)+byte(random.Uint64()%24))
		}
	}
	return pixels
}

// Sites and readers of different releases must agree. An independent NumPy implementation gave these values.
func TestDescriptorsKeepTheirValues(t *testing.T) {
	expected := []float64{
		0.4549, 5.5194, 0.0634, -1.6490, -0.1281, 0.4796, -0.0197, 5.5968, 0.0562, -1.6000, -0.0514,
		0.0872, 0.0076, 0.9401, 0.0607, 0.2443, -0.0438, 0.1353, -0.0059, 1.6359, 1.9884, -0.9197,
		0.8776, 1.4849, 2.6988, -0.0290, 2.0552, 1.9470,
	}
	actual := Describe(newTexture(t, 3), drawStripes(func(x, y int) int { return x + y/2 }))
	require.InDeltaSlice(t, expected, actual[0], 1e-3)
}

func TestAnisotropyIgnoresTheDirectionOfStripes(t *testing.T) {
	color := newTexture(t, 3)
	index := slices.IndexFunc(color.Columns, func(c schema.Column) bool { return c.Name == "image_fine_anisotropy" })
	rows := Describe(color, slices.Concat(drawStripes(func(x, _ int) int { return x }),
		drawStripes(func(_, y int) int { return y }), drawStripes(func(_, _ int) int { return 0 })))
	require.InDelta(t, rows[0][index], rows[1][index], 0.05)
	require.Greater(t, rows[0][index], rows[2][index]+0.5)
}

// A value that is not finite would be missing, and one that depended on another image would break the privacy bound.
func TestExtremeImagesStayInRangeAndAffectNoOtherRow(t *testing.T) {
	for _, channelCount := range []int{1, 3} {
		described := newTexture(t, channelCount)
		var images [][]byte
		for _, pattern := range []string{"\x00", "\xff", "\x00\xff", "\x00\x00\x00\xff\xff\xff", "\xff\x00\x00"} {
			images = append(images, bytes.Repeat([]byte(pattern), 3*size)[:channelCount*size])
		}
		for row, values := range Describe(described, slices.Concat(images...)) {
			require.Equal(t, Describe(described, images[row])[0], values)
			require.Len(t, values, len(described.Columns))
			for index, column := range described.Columns {
				value := values[index]
				require.True(t, column.Min <= value && value <= column.Max, "%s is %g", column.Name, value)
			}
		}
	}
}
