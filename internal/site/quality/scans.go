package quality

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/draw"
	"image/png"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/schema"
)

const (
	gridColumnCount = 8
	gridRowCount    = 2
	gridPitch       = schema.ImageSide + 1
)

// classView holds a grid of real and a grid of synthetic scans of one class.
type classView struct {
	Name            string
	Real, Synthetic template.URL
}

func compareScans(data *dataset.Dataset, sample *batch.Batch) (views []classView) {
	for class, name := range data.Schema.Columns[data.Schema.LabelIndex()].Values {
		views = append(views, classView{
			Name:      name,
			Real:      renderGrid(data.Pixels(), data.Labels(), byte(class)),
			Synthetic: renderGrid(sample.Pixels(), sample.Labels(), byte(class)),
		})
	}
	return views
}

// renderGrid returns the first scans of class as a PNG data URL.
func renderGrid(pixels, labels []byte, class byte) template.URL {
	grid := image.NewNRGBA(image.Rect(0, 0, gridColumnCount*gridPitch-1, gridRowCount*gridPitch-1))
	bounds := image.Rect(0, 0, schema.ImageSide, schema.ImageSide)
	for row, scanCount := 0, 0; row < len(labels) && scanCount < gridColumnCount*gridRowCount; row++ {
		if labels[row] == class {
			scan := &image.Gray{Pix: pixels[row*schema.ImageSize:], Stride: schema.ImageSide, Rect: bounds}
			origin := image.Pt(scanCount%gridColumnCount, scanCount/gridColumnCount).Mul(gridPitch)
			draw.Draw(grid, bounds.Add(origin), scan, image.Point{}, draw.Src)
			scanCount++
		}
	}
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, grid) // The image is valid, and a buffer accepts every write.
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes()))
}
