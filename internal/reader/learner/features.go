package learner

import (
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// pixelScale gives images roughly the norm of a standardized table row.
const pixelScale = 1.0 / 256

// encoder turns cells into network inputs.
type encoder struct {
	featureCount int
	columns      []columnEncoder
}

type columnEncoder struct {
	*schema.Column
	index, firstFeature int
	// values holds the standardized value of each code of a numeric column, or the mean image.
	values []float32
}

func newEncoder(tableSchema *schema.Schema, sets []Examples) *encoder {
	e := new(encoder)
	for index := range tableSchema.Columns {
		column := columnEncoder{Column: &tableSchema.Columns[index], index: index, firstFeature: e.featureCount}
		switch {
		case index == tableSchema.LabelIndex():
			continue
		case column.Type == schema.TypeImage:
			column.values = computeMeanImage(sets, index)
			e.featureCount += schema.ImageSize
		case column.IsNumeric():
			column.values = standardizeCodes(sets, index, column.LevelCount())
			e.featureCount += 2 // The value, and whether it is missing.
		default:
			e.featureCount += column.LevelCount() + 1
		}
		e.columns = append(e.columns, column)
	}
	return e
}

func computeMeanImage(sets []Examples, columnIndex int) []float32 {
	mean := make([]float32, schema.ImageSize)
	pixels := make([]float32, schema.ImageSize)
	var imageCount float32
	for _, set := range sets {
		for _, row := range set.Rows {
			imageCount++
			linalg.ConvertBytes(pixels, set.Columns[columnIndex][int(row)*schema.ImageSize:][:schema.ImageSize])
			linalg.Combine(mean, 1-1/imageCount, pixels, 1/imageCount)
		}
	}
	return mean
}

func standardizeCodes(sets []Examples, columnIndex, levelCount int) []float32 {
	codes := make([]float64, levelCount)
	counts := make([]float64, levelCount+1)
	for code := range codes {
		codes[code] = float64(code)
		counts[code] = 1 // The pseudocounts keep the deviation positive.
	}
	for _, set := range sets {
		for _, row := range set.Rows {
			counts[set.Columns[columnIndex][row]]++
		}
	}
	mean, deviation := stat.MeanStdDev(codes, counts[:levelCount])
	values := make([]float32, levelCount)
	for code := range values {
		values[code] = float32((codes[code] - mean) / deviation)
	}
	return values
}

func (e *encoder) encodeRow(features []float32, columns [][]byte, row int) {
	clear(features)
	for _, column := range e.columns {
		output := features[column.firstFeature:]
		cells := columns[column.index]
		switch {
		case column.Type == schema.TypeImage:
			linalg.ConvertBytes(output, cells[row*schema.ImageSize:][:schema.ImageSize])
			linalg.Combine(output[:schema.ImageSize], pixelScale, column.values, -pixelScale)
		case !column.IsNumeric():
			output[cells[row]] = 1
		case cells[row] == column.MissingCode():
			output[1] = 1
		default:
			output[0] = column.values[cells[row]]
		}
	}
}
