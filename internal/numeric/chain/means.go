package chain

import (
	"math"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// A table of means has a row for each location from -8 to 8, and a column for each base-2 log scale from
	// -5.25 to 0.75. Their spacings are 2^locationStepBits and 2^scaleStepBits, in units of an output.
	locationStepBits, locationCount, firstLocation = outputBits - 3, 129, -8 * outputUnit
	scaleStepBits, scaleCount, firstScale          = outputBits - 2, 25, -21 * outputUnit / 4
	// meanUnit is the integer value of a column's highest level, where its lowest is 0.
	meanUnit = 1 << 24
)

// MeanTable gives a number's expected value for each location and scale of its step.
type MeanTable struct {
	Column int     `json:"column"`
	Values []int32 `json:"values"`
}

// TabulateMeans returns the table of a column that the sampler draws as a number.
func (s *Sampler) TabulateMeans(tableSchema *schema.Schema, column int) MeanTable {
	table := MeanTable{Column: column}
	levels, cutPoints := tableSchema.Columns[column].Levels(), s.findStep(column).CutPoints
	for index := range locationCount * scaleCount {
		location := float64(firstLocation + index/scaleCount<<locationStepBits)
		scale := math.Exp2(float64(firstScale+index%scaleCount<<scaleStepBits)/outputUnit) * outputUnit
		mean := 0.0
		for level, cutPoint := range cutPoints {
			mean += (levels[level+1] - levels[level]) / (1 + math.Exp((float64(cutPoint)-location)/scale))
		}
		table.Values = append(table.Values, int32(mean/(levels[len(levels)-1]-levels[0])*meanUnit))
	}
	return table
}

func (s *Sampler) findStep(column int) *Step {
	for index := range s.Steps {
		if s.Steps[index].Column == column {
			return &s.Steps[index]
		}
	}
	return nil
}

// IsValid reports whether the table is complete, and belongs to a column that s draws as a number.
func (t *MeanTable) IsValid(s *Sampler) bool {
	step := s.findStep(t.Column)
	return step != nil && len(step.Levels) == 0 && len(t.Values) == locationCount*scaleCount
}

// interpolateMean is bilinear, and in integers.
func (t *MeanTable) interpolateMean(location, logScale int16) int64 {
	const locationStep, scaleStep = 1 << locationStepBits, 1 << scaleStepBits
	row := min(max(int64(location)-firstLocation, 0), (locationCount-1)*locationStep-1)
	column := int64(min(max(logScale, minScaleOutput), maxScaleOutput) - firstScale)
	interpolateRow := func(row int64) int64 {
		values := t.Values[row*scaleCount+column/scaleStep:]
		return int64(values[0])*(scaleStep-column%scaleStep) + int64(values[1])*(column%scaleStep)
	}
	sum := interpolateRow(row/locationStep)*(locationStep-row%locationStep) +
		interpolateRow(row/locationStep+1)*(row%locationStep)
	return sum / (locationStep * scaleStep)
}

// SampleWithMeans is Sample, and also returns each row's expected value for each of tables, given the cells
// that were drawn before it. The means too are equal on every processor.
func (s *Sampler) SampleWithMeans(
	seed [32]byte, columns [][]byte, tableSchema *schema.Schema, tables []MeanTable,
) [][]float32 {
	means := make([][]float32, len(tables))
	s.drawRows(seed, columns, func(column int, group *rowGroup, rowCount int) {
		for index := range tables {
			if tables[index].Column != column {
				continue
			}
			levels := tableSchema.Columns[column].Levels()
			for row := range rowCount {
				fraction := float64(
					tables[index].interpolateMean(group.outputs[locationNode][row], group.outputs[scaleNode][row]),
				) / meanUnit
				// The conversion keeps the compiler from fusing the product with the sum.
				means[index] = append(
					means[index],
					float32(levels[0]+float64(fraction*(levels[len(levels)-1]-levels[0]))),
				)
			}
		}
	})
	return means
}
