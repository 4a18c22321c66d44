// Package transport corrects the correlations of sampled rows, and keeps each column's distribution.
//
// A junction tree holds a few strong dependencies, and drops the many weak ones that together predict
// a column. One private scatter matrix measures them all. A Map then moves each number's normal score
// by a small linear function of the row, and converts the score back to a code by its rank. See
// journal/dense-correlations.md.
package transport

import (
	"fmt"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/schema"
)

const (
	// The fixed-point values of 1.
	featureUnit  = 32
	weightUnit   = 1024
	positionUnit = 1024
	// productShift converts a feature times a weight to a position.
	productShift = 5
	// These limits keep every sum of products below 2^24, where float32 is exact.
	maxFeature      = 80
	maxWeight       = 800
	maxFeatureCount = 256
	// maxPosition bounds a shifted position.
	maxPosition = 5 * positionUnit
	// sliceSize rows of features fit in the first-level cache.
	sliceSize = 128
)

// Map holds only integers, so it gives equal rows on every processor. It is part of the generator's
// stored format. A decoded Map must pass Validate before any other use.
type Map struct {
	Features []Feature `json:"features"`
	// Shifts[i] moves the column of Features[i].
	Shifts []Shift `json:"shifts"`

	prepareOnce sync.Once
	tables      *tables
}

// Feature is a function of one column.
type Feature struct {
	Column int `json:"column"`
	// Values has an element for each code.
	Values []int8 `json:"values"`
}

// Shift moves a number to the first level whose threshold exceeds its position plus weights·features,
// or else to the last level. A missing number stays missing.
type Shift struct {
	// Positions has an element for each level, and Thresholds for each but the last.
	Positions  []int16 `json:"positions"`
	Thresholds []int16 `json:"thresholds"`
	Weights    []int16 `json:"weights"`
}

// Validate checks that the map gives valid codes for tableSchema, by exact arithmetic.
func (m *Map) Validate(tableSchema *schema.Schema) error {
	if len(m.Features) > maxFeatureCount || len(m.Shifts) > len(m.Features) {
		return fmt.Errorf("transport has %d features and %d shifts; expected at most %d, and no more shifts than features",
			len(m.Features), len(m.Shifts), maxFeatureCount)
	}
	for index, feature := range m.Features {
		isColumn := feature.Column >= 0 && feature.Column < len(tableSchema.Columns)
		if !isColumn || len(feature.Values) != tableSchema.Columns[feature.Column].LevelCount()+1 || exceedsLimit(feature.Values, maxFeature) {
			return fmt.Errorf("feature %d of the transport does not match column %d, or is beyond ±%d", index, feature.Column, maxFeature)
		}
	}
	for index, shift := range m.Shifts {
		column := &tableSchema.Columns[m.Features[index].Column]
		hasLengths := len(shift.Positions) == column.LevelCount() && len(shift.Thresholds) == column.LevelCount()-1
		if !column.IsNumeric() || !hasLengths || len(shift.Weights) != len(m.Features) || exceedsLimit(shift.Weights, maxWeight) {
			return fmt.Errorf("shift %d of the transport does not match column %q, or has a weight beyond ±%d", index, column.Name, maxWeight)
		}
	}
	return nil
}

func exceedsLimit[Integer int8 | int16](values []Integer, limit Integer) bool {
	return slices.ContainsFunc(values, func(value Integer) bool { return value > limit || value < -limit })
}

// tables is a Map in the form that the kernels read.
type tables struct {
	featureValues [][256]float32
	weights       linalg.Matrix
	// entries holds each code's position times 256, plus the least code that it may become.
	entries [][256]int32
	// levels holds the level of each shifted position from -maxPosition on.
	levels [][2*maxPosition + 1]byte
}

func (m *Map) buildTables() *tables {
	t := &tables{
		featureValues: make([][256]float32, len(m.Features)),
		weights:       linalg.NewMatrix(len(m.Shifts), len(m.Features)),
		entries:       make([][256]int32, len(m.Shifts)),
		levels:        make([][2*maxPosition + 1]byte, len(m.Shifts)),
	}
	for index, feature := range m.Features {
		for code, value := range feature.Values {
			t.featureValues[index][code] = float32(value)
		}
	}
	for index, shift := range m.Shifts {
		for feature, weight := range shift.Weights {
			t.weights.Row(index)[feature] = float32(weight)
		}
		for level, position := range shift.Positions {
			t.entries[index][level] = int32(position) << 8
		}
		missingCode := len(shift.Positions)
		t.entries[index][missingCode] = int32(missingCode)
		level := 0
		for offset := range t.levels[index] {
			for level < len(shift.Thresholds) && int(shift.Thresholds[level]) <= offset-maxPosition {
				level++
			}
			t.levels[index][offset] = byte(level)
		}
	}
	return t
}

// visitProducts passes weights·features to visit, for each shift and slice of rows. The features of a
// slice are read before its first call.
func (m *Map) visitProducts(t *tables, columns [][]byte, visit func(shift int, codes []byte, products []float32)) {
	featureBuffer := linalg.NewMatrix(len(m.Features), sliceSize)
	productBuffer := linalg.NewMatrix(len(m.Shifts), sliceSize)
	for start := 0; start < len(columns[0]); start += sliceSize {
		end := min(start+sliceSize, len(columns[0]))
		features := featureBuffer.SliceColumns(0, end-start)
		products := productBuffer.SliceColumns(0, end-start)
		for index, feature := range m.Features {
			lookUpValues(features.Row(index), columns[feature.Column][start:end], &t.featureValues[index])
		}
		linalg.Multiply(products, t.weights, features)
		for index := range m.Shifts {
			visit(index, columns[m.Features[index].Column][start:end], products.Row(index))
		}
	}
}

func lookUpValues(values []float32, codes []byte, table *[256]float32) {
	for row, code := range codes[:len(values)] {
		values[row] = table[code]
	}
}

// computeOffset returns a shifted position, counted from -maxPosition.
func computeOffset(entry int32, product float32) int32 {
	return min(max(entry>>8+int32(product)>>productShift+maxPosition, 0), 2*maxPosition)
}

// MoveRows changes the numbers of columns in place. It is safe for concurrent use.
func (m *Map) MoveRows(columns [][]byte) {
	m.prepareOnce.Do(func() { m.tables = m.buildTables() })
	m.visitProducts(m.tables, columns, func(shift int, codes []byte, products []float32) {
		entries := &m.tables.entries[shift]
		levels := &m.tables.levels[shift]
		for row, product := range products[:len(codes)] {
			entry := entries[codes[row]]
			codes[row] = byte(max(int32(levels[computeOffset(entry, product)]), entry&0xff))
		}
	})
}
