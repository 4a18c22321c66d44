package quality

import (
	"html/template"
	"image"
	"image/draw"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/pngurl"
	"cirrus.example/cirrus/internal/schema"
)

const (
	gridColumnCount = 8
	gridRowCount    = 2
	gridPitch       = schema.ImageSide + 1
)

// classView holds the mean real and the mean synthetic scan of one class, and a grid of synthetic ones.
type classView struct {
	Name string
	// RealMean and SyntheticMean are empty for a class of few scans.
	RealMean, SyntheticMean, Synthetic template.URL
}

// compareScans shows no real scan, because the report is stored where the networked process and
// its backups can read it.
func compareScans(data *dataset.Dataset, sample *batch.Batch) (views []classView) {
	for class, name := range data.Schema.Columns[data.Schema.LabelIndex()].Values {
		views = append(views, classView{
			Name:          name,
			RealMean:      renderMean(data.Pixels(), data.Labels(), byte(class)),
			SyntheticMean: renderMean(sample.Pixels(), sample.Labels(), byte(class)),
			Synthetic:     renderGrid(sample.Pixels(), sample.Labels(), byte(class)),
		})
	}
	return views
}

// renderMean returns the mean scan of class as a PNG data URL, or "" if it has too few scans.
func renderMean(pixels, labels []byte, class byte) template.URL {
	sums, scanCount := make([]int, schema.ImageSize), 0
	for row, label := range labels {
		if label == class {
			scanCount++
			for index, pixel := range pixels[row*schema.ImageSize:][:schema.ImageSize] {
				sums[index] += int(pixel)
			}
		}
	}
	if scanCount < rareRowCount {
		return ""
	}
	mean := image.NewGray(image.Rect(0, 0, schema.ImageSide, schema.ImageSide))
	for index, sum := range sums {
		mean.Pix[index] = byte(sum / scanCount)
	}
	return pngurl.Encode(mean)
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
	return pngurl.Encode(grid)
}
