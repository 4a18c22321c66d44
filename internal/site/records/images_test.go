package records

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/npz"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/texture"
)

func encodePNG(t *testing.T, fill color.Color) string {
	picture := image.NewPaletted(image.Rect(0, 0, 40, 40), color.Palette{fill})
	var encoded strings.Builder
	require.NoError(t, png.Encode(&encoded, picture))
	return encoded.String()
}

func TestParquetPixelLists(t *testing.T) {
	type row struct {
		ID    int
		Image []int32 `parquet:",list"`
		Label string
	}
	content := encodeParquet(t, row{1, slices.Repeat([]int32{200}, 784), "normal"}, row{2, nil, "normal"},
		row{3, slices.Repeat([]int32{256}, 784), "normal"}, row{4, slices.Repeat([]int32{7}, 784), "pneumonia"})
	fixture{
		schema:  scanSchema,
		content: content,
	}.requireResult(
		t,
		[]string{"1 200 normal", "4 7 pneumonia"},
		"unreadable_image image 2",
	)
}

func TestParquetImagesMayBeFilesOrPaths(t *testing.T) {
	type row[Image any] struct {
		ID    int
		Image Image
		Label string
	}
	type imageStruct struct {
		Bytes []byte `parquet:"bytes,optional"`
		Path  string `parquet:"path,optional"`
	}
	gray := encodePNG(t, color.Gray{Y: 50})
	for _, content := range []string{
		encodeParquet(t, row[string]{1, gray, "normal"}, row[string]{2, "red.png", "normal"}, row[string]{3, "lost.png", "normal"}),
		encodeParquet(t, row[imageStruct]{1, imageStruct{[]byte(gray), "stale.png"}, "normal"},
			row[imageStruct]{2, imageStruct{Path: "red.png"}, "normal"}, row[imageStruct]{3, imageStruct{Path: "lost.png"}, "normal"}),
	} {
		input := fixture{
			schema:     scanSchema,
			content:    content,
			otherFiles: map[string]string{"red.png": encodePNG(t, color.RGBA{R: 255, A: 255})},
		}
		report := input.requireResult(
			t,
			[]string{"1 50 normal", "2 76 normal"},
			"converted_image image 1",
			"unreadable_image image 1",
		)
		require.Equal(t, []string{"red.png: color converted to gray"}, report.Issues[0].Examples)
		require.Contains(t, report.Issues[1].Examples[0], "lost.png: ")
	}
}

func TestManifestSkipsUnreadableImages(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(
		t,
		png.Encode(
			&encoded,
			&image.Gray{Pix: bytes.Repeat([]byte{90}, 64*50), Stride: 64, Rect: image.Rect(0, 0, 64, 50)},
		),
	)
	fixture{
		schema:     scanSchema,
		content:    "id,image,label\n1,absent.png,normal\n2,.\\a.png,pneumonia\n3,cut.png,normal\n4,.,normal\n",
		otherFiles: map[string]string{"a.png": encoded.String(), "cut.png": encoded.String()[:50]},
	}.requireResult(t, []string{"2 90 pneumonia"}, "unreadable_image image 3")
}

// See journal/bugs/input/missing-image-path-is-loaded.md.
func TestImagePathListedAsMissingIsNotLoaded(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,image,label\n1,./0.png,normal\n2,0.png,pneumonia\n",
		"mapping.yaml": "{missing: [0.png], columns: {image: {missing: [0.png]}}}",
		"0.png":        encodePNG(t, color.Gray{Y: 10}),
		"1.png":        encodePNG(t, color.Gray{Y: 200}),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, _, err := Read(scanSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	require.Contains(t, formatRows(data), "1 10 normal")
	require.NotContains(t, formatRows(data), "2 10 pneumonia")
}

func TestEitherMissingSettingDropsAnImageLikeABlankPath(t *testing.T) {
	scan := encodePNG(t, color.Gray{Y: 10})
	for _, mapping := range []string{`missing: ["7"]`, `columns: {image: {missing: ["7"]}}`} {
		fixture{
			schema: scanSchema, mapping: mapping, otherFiles: map[string]string{"7": scan, "007": scan},
			content: "id,image,label\n1,007,normal\n2, 7 ,normal\n3,,normal\n",
		}.requireResult(t, []string{"1 10 normal"}, "unreadable_image image 2")
	}
}

func TestImagePathFollowsTheParentOfALinkedDirectory(t *testing.T) {
	writeFiles(t, map[string]string{
		"a.png": encodePNG(t, color.Black), "disk/a.png": encodePNG(t, color.White),
		"disk/lists/manifest.csv": "id,image,label\n1,../a.png,normal\n",
	})
	require.NoError(t, os.Symlink("disk/lists", "current"))
	readRows := func(path string) []string {
		data, _, err := Read(scanSchema, path, Options{})
		require.NoError(t, err)
		return formatRows(data)
	}
	expected := []string{"1 255 normal"}
	require.Equal(t, expected, readRows("disk/lists/manifest.csv"))

	rows := readRows("current/manifest.csv")
	require.Equal(t, expected, rows)
}

func TestImageOfSeveralPatientsIsOmitted(t *testing.T) {
	dark, bright := encodePNG(t, color.Gray{Y: 10}), encodePNG(t, color.Gray{Y: 200})
	type row struct{ ID, Image, Label string }
	first, second, third := row{"1", dark, "normal"}, row{"2", dark, "normal"}, row{"3", dark, "normal"}
	for name, test := range map[string]tableCase{
		"one path":      {"1,0.png,normal\n2,./0.png,pneumonia\n3,1.png,normal\n", "", "3 200 normal | shared_image image 2"},
		"link":          {"1,0.png,normal\n2,link.png,normal\n1,1.png,normal\n", "", "1 200 normal | shared_image image 2"},
		"copy":          {"1,0.png,normal\n2,copy.png,normal\n1,0.png,normal\n", "", "shared_image image 3"},
		"one patient":   {"1,0.png,normal\n1,0.png,normal\n", "", "1 10 normal, 1 10 normal"},
		"absent files":  {"1,absent.png,normal\n2,absent.png,normal\n", "", "unreadable_image image 2"},
		"embedded pair": {encodeParquet(t, first, second), "", "1 10 normal, 2 10 normal | repeated_image image 2"},
		"embedded":      {encodeParquet(t, first, second, third), "", "shared_image image 3"},
		"joined":        {"1,,normal\n2,,normal\n", "{joins: [{file: scans.parquet, key: id}], columns: {image: {source: scan}}}", "shared_image image 2"},
	} {
		t.Run(name, func(t *testing.T) {
			if !strings.HasPrefix(test.content, "PAR1") {
				test.content = "id,image,label\n" + test.content
			}
			type scan struct{ ID, Scan string }
			writeFiles(t, map[string]string{
				"input": test.content, "0.png": dark, "copy.png": dark, "1.png": bright,
				"scans.parquet": encodeParquet(t, scan{"1", dark}, scan{"2", dark}),
			})
			require.NoError(t, os.Symlink("0.png", "link.png"))
			data, report, err := readPatterns(t, scanSchema, test.mapping, "input")
			requireOutcome(t, test.expected, data, report, err)
		})
	}
}

func newTextureSchema(channelCount int) *schema.Schema {
	return schema.MustParse(fmt.Sprintf(`{name: tissue, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: image, type: texture, channels: %d}, {name: label, type: category, values: [a, b]}]}`, channelCount))
}

func encodeArrays(t *testing.T, pixels []byte, shape ...int) string {
	var encoded strings.Builder
	require.NoError(
		t,
		npz.Write(&encoded, npz.NewByteArray("images", pixels, shape...), npz.NewByteArray("labels", []byte{1}, 1)),
	)
	return encoded.String()
}

func TestTextureHasTheSameDescriptorsInEveryFormat(t *testing.T) {
	shape := texture.Shape{Height: 40, Width: 50, ChannelCount: 3}
	pixels, picture := make([]byte, shape.Size()), image.NewRGBA(image.Rect(0, 0, shape.Width, shape.Height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(pixels)
	for index := range shape.Width * shape.Height {
		copy(picture.Pix[4*index:], append(pixels[3*index:][:3:3], 255))
	}
	var file strings.Builder
	require.NoError(t, png.Encode(&file, picture))
	type row struct {
		Image []byte
		Label string
	}
	for _, channelCount := range []int{1, 3} {
		tableSchema, converted := newTextureSchema(channelCount), shape.ConvertImage(pixels, channelCount)
		var expected [][]byte
		for index, value := range texture.Describe(tableSchema.Texture(), converted)[0] {
			expected = append(expected, []byte{tableSchema.Columns[index].EncodeNumber(value)})
		}
		for _, input := range []fixture{
			{content: "image,label\nlost.png,a\ntile.png,b\n", otherFiles: map[string]string{"tile.png": file.String()}},
			{content: encodeParquet(t, row{converted, "b"})},
			{name: "tiles.npz", content: encodeArrays(t, pixels, 1, shape.Height, shape.Width, 3)},
		} {
			input.schema = tableSchema
			data, _, err := input.readInput(t)
			require.NoError(t, err)
			require.Same(t, tableSchema, data.Schema)
			require.Equal(t, append(expected, []byte{1}), data.Columns)
		}
	}
}

func TestColorTextureReportsGrayFilesAndRefusesOtherArrays(t *testing.T) {
	var file strings.Builder
	require.NoError(t, png.Encode(&file, image.NewGray(image.Rect(0, 0, 28, 28))))
	input := fixture{
		schema: newTextureSchema(
			3,
		),
		content:    "image,label\ngray.png,a\n",
		otherFiles: map[string]string{"gray.png": file.String()},
	}
	_, report := readFormattedRows(t, input)
	require.Equal(t, []string{"gray.png: gray converted to color"}, report.Issues[0].Examples)
	for expected, shape := range map[string][]int{
		"has 1 channels; the texture has 3": {1, 28, 28},
		"has 4 channels":                    {1, 28, 28, 4},
		"expected sides from 28":            {1, 3, 28, 28},
		"expected (N,height,width)":         {1, 784},
	} {
		input.name, input.content = "tiles.npz", encodeArrays(t, make([]byte, 4*schema.ImageSize), shape...)
		input.requireOutcome(t, "error: "+expected)
	}
}
