package schema

import (
	"fmt"
	"math"
	"slices"
)

// Type is the data type of a column.
type Type string

// The column types.
const (
	TypeInteger  Type = "integer"
	TypeFloat    Type = "float"
	TypeCategory Type = "category"
	TypeImage    Type = "image"
)

// The scales of a numeric grid.
const (
	ScaleLinear = "linear"
	ScaleLog    = "log"
)

const (
	// MaxLevelCount leaves one of the 256 codes for a missing value.
	MaxLevelCount = 255
	// ImageSide is the height and width of a scan, in pixels.
	ImageSide = 28
	// ImageSize is the size of a scan, in bytes.
	ImageSize = ImageSide * ImageSide
	// maxMagnitude keeps every integer level exact in a float64.
	maxMagnitude = 1e15
)

// Column describes one published column. A cell is a code: a level index below LevelCount,
// or MissingCode. An image cell is ImageSize pixels in row-major order.
type Column struct {
	Name     string   `json:"name" yaml:"name"`
	Type     Type     `json:"type" yaml:"type"`
	Min      float64  `json:"min,omitempty" yaml:"min"`
	Max      float64  `json:"max,omitempty" yaml:"max"`
	Scale    string   `json:"scale,omitempty" yaml:"scale"`
	Unit     string   `json:"unit,omitempty" yaml:"unit"`
	Values   []string `json:"values,omitempty" yaml:"values"`
	Height   int      `json:"height,omitempty" yaml:"height"`
	Width    int      `json:"width,omitempty" yaml:"width"`
	Encoding Encoding `json:"encoding,omitempty" yaml:"encoding"`
	// Derivation is nil if the input supplies the column.
	Derivation *Derivation `json:"derive,omitempty" yaml:"derive"`
	// IsStatic marks a column that is constant within a course.
	IsStatic bool `json:"static,omitempty" yaml:"static"`
	// ChannelCount is set only in a column of TypeTexture, and in the image column of DeriveInputSchema.
	ChannelCount int `json:"-" yaml:"channels"`

	levels []float64
}

func (c *Column) initialize() error {
	if c.Type == TypeCourseID {
		c.levels = []float64{0, FirstStepCode}
		return nil
	}
	if !slices.Contains([]Type{TypeInteger, TypeFloat, TypeCategory, TypeImage}, c.Type) {
		return fmt.Errorf("type is %q; expected integer, float, category, image or texture", c.Type)
	}
	if c.ChannelCount != 0 {
		return fmt.Errorf("channels requires type texture, but type is %q", c.Type)
	}
	if c.Type != TypeCategory && len(c.Values) > 0 {
		return fmt.Errorf("values requires type category, but type is %q", c.Type)
	}
	switch c.Type {
	case TypeCategory:
		if len(c.Values) == 0 || len(c.Values) > MaxLevelCount {
			return fmt.Errorf("values has %d entries; expected 1 to %d", len(c.Values), MaxLevelCount)
		}
		for index, value := range c.Values {
			if value == "" || slices.Index(c.Values, value) != index {
				return fmt.Errorf("value %q is empty or repeated", value)
			}
		}
	case TypeImage:
		if c.Height != ImageSide || c.Width != ImageSide {
			return fmt.Errorf("height and width are %d and %d; expected %d", c.Height, c.Width, ImageSide)
		}
	case TypeInteger, TypeFloat:
		if err := c.validateRange(); err != nil {
			return err
		}
		c.levels = c.buildLevels()
	}
	return nil
}

func (c *Column) validateRange() error {
	isOrdered := -maxMagnitude <= c.Min && c.Min < c.Max && c.Max <= maxMagnitude
	switch {
	case c.Min == 0 && c.Max == 0:
		return fmt.Errorf("type %s requires min and max", c.Type)
	case !isOrdered:
		return fmt.Errorf("min %g must be below max %g, and both within ±%g", c.Min, c.Max, maxMagnitude)
	case c.Type == TypeInteger && (c.Min != math.Trunc(c.Min) || c.Max != math.Trunc(c.Max)):
		return fmt.Errorf("min %g and max %g must be integers", c.Min, c.Max)
	case c.Scale != "" && c.Scale != ScaleLinear && c.Scale != ScaleLog:
		return fmt.Errorf("scale is %q; expected linear or log", c.Scale)
	case c.Scale == ScaleLog && c.Min <= 0:
		return fmt.Errorf("min is %g; scale log requires a positive min", c.Min)
	}
	return nil
}

// IsNumeric reports whether the column's levels are ordered numbers.
func (c *Column) IsNumeric() bool { return c.levels != nil }

// Levels returns the increasing values of a numeric column's codes. The caller must not modify it.
func (c *Column) Levels() []float64 { return c.levels }

// LevelCount returns the number of codes other than MissingCode.
func (c *Column) LevelCount() int { return len(c.levels) + len(c.Values) }

// MissingCode returns the code of a missing cell, which is the column's largest code.
func (c *Column) MissingCode() byte { return byte(c.LevelCount()) }

// CellSize returns the size of one cell, in bytes.
func (c *Column) CellSize() int {
	if c.Type == TypeImage {
		return ImageSize * max(c.ChannelCount, 1)
	}
	return 1
}

// EncodeNumber returns the code of the level nearest to value. NaN is missing.
func (c *Column) EncodeNumber(value float64) byte {
	if math.IsNaN(value) {
		return c.MissingCode()
	}
	index, _ := slices.BinarySearch(c.levels, value)
	if index == len(c.levels) || (index > 0 && value-c.levels[index-1] < c.levels[index]-value) {
		index--
	}
	return byte(index)
}
