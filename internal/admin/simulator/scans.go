package simulator

import (
	"math"
	"math/rand/v2"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// The classes of a scan, in the order of the label's values.
const (
	normal = iota
	pneumonia
	effusion
	cardiomegaly
	scanClassCount
)

var scanSchema = sync.OnceValue(func() *schema.Schema {
	return schema.MustParse(`name: scans
kind: scan
one_row_per_patient: true
label: label
columns:
  - {name: image, type: image, height: 28, width: 28}
  - {name: label, type: category, values: [normal, pneumonia, effusion, cardiomegaly]}`)
})

// ScanSchema returns the schema of table "scans": chest radiographs in four classes.
func ScanSchema() *schema.Schema { return scanSchema() }

// scanSite holds a site's case mix and the properties of its scanner.
type scanSite struct {
	cumulativeClassWeights                       [scanClassCount]float64
	brightness, contrast, noiseSpread, bodyScale float64
}

func newScanSite(siteIndex int) *scanSite {
	random := newSiteRandom(siteIndex)
	site := &scanSite{
		brightness:  drawUniform(random, -12, 12),
		contrast:    drawUniform(random, 0.88, 1.12),
		noiseSpread: drawUniform(random, 4, 9),
		bodyScale:   drawUniform(random, 0.97, 1.03),
	}
	if isChildrensHospital(siteIndex) {
		site.bodyScale = 0.88
	}
	total := 0.0
	for class, weight := range [scanClassCount]float64{4, 2.5, 2, 1.5} {
		total += weight * math.Exp(0.3*random.NormFloat64())
		site.cumulativeClassWeights[class] = total
	}
	return site
}

func (s *scanSite) writePatient(random *rand.Rand, data *dataset.Dataset, firstRow, endRow int) {
	class := 0
	target := random.Float64() * s.cumulativeClassWeights[min(scanClassCount, data.Schema.ClassCount())-1]
	for target > s.cumulativeClassWeights[class] {
		class++
	}
	for row := firstRow; row < endRow; row++ {
		image := canvas{
			originX: 13.5 + 0.6*random.NormFloat64(),
			originY: 13.5 + 0.6*random.NormFloat64(),
			scale:   s.bodyScale * drawUniform(random, 0.92, 1.08),
		}
		image.drawChest(random, class)
		data.Labels()[row] = byte(class)
		pixels := data.Pixels()[row*schema.ImageSize:]
		gain := s.contrast * drawUniform(random, 0.9, 1.1)
		offset := s.brightness + 6*random.NormFloat64()
		for index, intensity := range image.intensities {
			pixels[index] = byte(min(max(int(gain*intensity+offset+s.noiseSpread*random.NormFloat64()), 0), 255))
		}
	}
}

// canvas is an image whose drawing coordinates are relative to the center of the chest.
type canvas struct {
	originX, originY, scale float64
	intensities             [schema.ImageSize]float64
}

type ellipse struct{ x, y, radiusX, radiusY float64 }

func (c *canvas) drawChest(random *rand.Rand, class int) {
	for index := range c.intensities {
		c.intensities[index] = 30
	}
	c.drawEllipse(ellipse{0, 2, drawUniform(random, 12.5, 14.5), 18}, 165, 4)
	lungHeight := drawUniform(random, 8.5, 10.5)
	for _, side := range [...]float64{-1, 1} {
		c.drawEllipse(ellipse{6 * side, -1, 4.8, lungHeight}, drawUniform(random, 55, 80), 2.5)
	}
	c.drawEllipse(ellipse{0, 0, 1.8, 16}, 200, 1.5)
	heartWidth := drawUniform(random, 3.2, 5)
	side := float64(2*random.IntN(2) - 1)
	switch class {
	case pneumonia:
		radius := drawUniform(random, 2.6, 4.6)
		opacity := ellipse{side * drawUniform(random, 5, 7), drawUniform(random, -6, 1), radius, 1.2 * radius}
		c.drawEllipse(opacity, drawUniform(random, 105, 175), 1.2)
	case effusion:
		c.drawEllipse(ellipse{7 * side, 7, 5.5, drawUniform(random, 2.6, 6)}, 180, 3)
	case cardiomegaly:
		heartWidth = drawUniform(random, 5, 8)
	}
	c.drawEllipse(ellipse{1.5, 3.5, heartWidth, 2.6 + 0.4*heartWidth}, 190, 2.5)
}

// drawEllipse blends shape into the image. A lower sharpness gives a softer edge.
func (c *canvas) drawEllipse(shape ellipse, intensity, sharpness float64) {
	centerX := c.originX + c.scale*shape.x
	centerY := c.originY + c.scale*shape.y
	radiusX := c.scale * shape.radiusX
	radiusY := c.scale * shape.radiusY
	firstX := max(int(centerX-radiusX), 0)
	lastX := min(int(centerX+radiusX), schema.ImageSide-1)
	for y := max(int(centerY-radiusY), 0); y <= min(int(centerY+radiusY), schema.ImageSide-1); y++ {
		offsetY := (float64(y) - centerY) / radiusY
		for x := firstX; x <= lastX; x++ {
			offsetX := (float64(x) - centerX) / radiusX
			if opacity := sharpness * (1 - offsetX*offsetX - offsetY*offsetY); opacity > 0 {
				pixel := &c.intensities[y*schema.ImageSide+x]
				*pixel += min(opacity, 1) * (intensity - *pixel)
			}
		}
	}
}
