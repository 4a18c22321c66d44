package quality

import (
	"html/template"
	"image"
	"image/draw"

	"cirrus.example/cirrus/internal/base/pngurl"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

const (
	gridColumnCount = 8
	gridRowCount    = 2
	gridPitch       = schema.ImageSide + 1

	maxSummaryScanCount = 200_000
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
	actual := summarizeClasses(data.Pixels(), data.Labels(), data.Schema.ClassCount())
	synthetic := summarizeClasses(sample.Pixels(), sample.Labels(), data.Schema.ClassCount())
	for class, name := range data.Schema.Columns[data.Schema.LabelIndex()].Values {
		views = append(views, classView{
			Name:          name,
			RealMean:      actual[class].renderMean(),
			SyntheticMean: synthetic[class].renderMean(),
			Synthetic:     renderGrid(sample.Pixels(), sample.Labels(), byte(class)),
		})
	}
	return views
}

// classSummary holds sums over the scans of one class.
type classSummary struct {
	scanCount int
	pixelSums [schema.ImageSize]int
	squareSum int
}

// summarizeClasses uses evenly spaced scans of a large set.
func summarizeClasses(pixels, labels []byte, classCount int) []classSummary {
	summaries := make([]classSummary, classCount)
	for row := 0; row < len(labels); row += len(labels)/maxSummaryScanCount + 1 {
		summary := &summaries[labels[row]]
		summary.scanCount++
		scan := pixels[row*schema.ImageSize:][:schema.ImageSize]
		for index, pixel := range scan {
			summary.pixelSums[index] += int(pixel)
			summary.squareSum += int(pixel) * int(pixel)
		}
	}
	return summaries
}

func (s *classSummary) computeMean(pixel int) float64 {
	return float64(s.pixelSums[pixel]) / float64(max(s.scanCount, 1))
}

// renderMean returns the mean scan as a PNG data URL, or "" if the class has too few scans.
func (s *classSummary) renderMean() template.URL {
	if s.scanCount < rareRowCount {
		return ""
	}
	mean := image.NewGray(image.Rect(0, 0, schema.ImageSide, schema.ImageSide))
	for pixel := range mean.Pix {
		mean.Pix[pixel] = byte(s.computeMean(pixel))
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
