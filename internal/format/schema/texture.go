package schema

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// TypeTexture declares an image that is published as float descriptors. Parse replaces such a column with those, so a
// registered schema is an ordinary table, and only a site's input reader treats it differently.
const TypeTexture Type = "texture"

// The numbers of channels of a texture, and of its descriptors.
const (
	GrayChannelCount, ColorChannelCount       = 1, 3
	grayDescriptorCount, colorDescriptorCount = 22, 28
)

// descriptors has the order of package texture's results. A registered texture is recognized by these names and
// ranges, so neither they nor that package's arithmetic may change. The ranges come from crops of photographs.
var descriptors = [colorDescriptorCount]struct {
	suffix        string
	center, scale float64
}{
	{"median", 0, 1.5},
	{"pixel_gap_1", 6.5, 1.5}, {"pixel_gap_2", 0, 1}, {"pixel_gap_3", -0.5, 0.6},
	{"pixel_gap_4", 0, 0.4}, {"pixel_gap_5", 0, 0.3}, {"pixel_gap_6", 0, 0.3},
	{"band_gap_1", 7, 2}, {"band_gap_2", 0, 0.3}, {"band_gap_3", 0.8, 0.6}, {"band_gap_4", 0, 0.2},
	{"band_gap_5", 0.5, 0.6}, {"band_gap_6", 0, 0.2}, {"band_gap_7", 0.3, 0.25}, {"band_gap_8", 0, 0.15},
	{"band_gap_9", 0.2, 0.15}, {"band_gap_10", 0, 0.1}, {"band_gap_11", 0, 0.15}, {"band_gap_12", 0, 0.1},
	{"fine_anisotropy", 1, 0.3}, {"coarse_anisotropy", 1, 0.3}, {"low_pass_spread", 0, 0.5},
	{"chroma_mean_1", 0, 1.5}, {"chroma_mean_2", 0, 1},
	{"chroma_slope_1", 0, 1}, {"chroma_slope_2", 0, 0.6},
	{"chroma_spread_1", 1.5, 0.7}, {"chroma_spread_2", 1.5, 0.7},
}

// Texture describes the adjacent columns that hold the descriptors of one image.
type Texture struct {
	// Name is that of the image in a site's input.
	Name         string
	ChannelCount int
	// FirstIndex is the schema's index of Columns[0].
	FirstIndex int
	Columns    []Column
}

// NewTexture returns the texture whose columns are named NAME_SUFFIX.
func NewTexture(name string, channelCount int) (*Texture, error) {
	const rangeScales = 4
	count := map[int]int{GrayChannelCount: grayDescriptorCount, ColorChannelCount: colorDescriptorCount}[channelCount]
	if count == 0 {
		return nil, fmt.Errorf("channels is %d; expected 1 for gray or 3 for color", channelCount)
	}
	t := &Texture{Name: name, ChannelCount: channelCount}
	for _, d := range descriptors[:count] {
		t.Columns = append(t.Columns, Column{
			Name: name + "_" + d.suffix, Type: TypeFloat,
			Min: math.Round(100*(d.center-rangeScales*d.scale)) / 100,
			Max: math.Round(100*(d.center+rangeScales*d.scale)) / 100,
		})
	}
	return t, nil
}

// Texture returns the table's texture, or nil.
func (s *Schema) Texture() *Texture { return s.texture }

// initializeTexture expands a column of TypeTexture, and finds the descriptors of an expanded one.
func (s *Schema) initializeTexture() error {
	isTexture := func(c Column) bool { return c.Type == TypeTexture }
	if index := slices.IndexFunc(s.Columns, isTexture); index >= 0 {
		declared := s.Columns[index]
		expanded, err := NewTexture(declared.Name, declared.ChannelCount)
		switch {
		case err != nil:
			return fmt.Errorf("column %q: %w", declared.Name, err)
		case slices.ContainsFunc(s.Columns[index+1:], isTexture):
			return errors.New("a table may have only one column of type texture")
		case declared.Min != 0 || declared.Max != 0 || declared.Height != 0 || declared.Width != 0 ||
			declared.Values != nil || declared.Derivation != nil ||
			declared.Scale+declared.Unit+string(declared.Encoding) != "":
			return fmt.Errorf("column %q: type texture has no setting but channels", declared.Name)
		}
		s.Columns = slices.Replace(s.Columns, index, index+1, expanded.Columns...)
		if s.texture = s.findTexture(); s.texture == nil || s.texture.FirstIndex != index {
			return fmt.Errorf("texture %q needs kind table, and a name that is not empty, another column's or the "+
				"patient_id; its descriptors cannot be outcomes", declared.Name)
		}
		return nil
	}
	s.texture = s.findTexture()
	return nil
}

func (s *Schema) findTexture() *Texture {
	isDescriptor := func(actual, expected Column) bool {
		return actual.Name == expected.Name && actual.Type == expected.Type && actual.Min == expected.Min &&
			actual.Max == expected.Max && actual.Scale == "" && actual.Name != s.Label &&
			!slices.Contains(s.OutcomeNames, actual.Name)
	}
	for index, column := range s.Columns {
		name, isFirst := strings.CutSuffix(column.Name, "_"+descriptors[0].suffix)
		if !isFirst || s.Kind != KindTable || name == "" || name == s.PatientID || s.FindColumn(name) >= 0 {
			continue
		}
		for _, channelCount := range []int{ColorChannelCount, GrayChannelCount} {
			t, _ := NewTexture(name, channelCount) // Both counts are valid.
			if slices.EqualFunc(s.Columns[index:min(index+len(t.Columns), len(s.Columns))], t.Columns, isDescriptor) {
				t.FirstIndex = index
				return t
			}
		}
	}
	return nil
}

// DeriveInputSchema returns the schema of a site's records, in which one image column replaces the descriptors of the
// table's Texture. It serves only for reading those: it has no constraints, document or digest.
func (s *Schema) DeriveInputSchema() *Schema {
	t := s.texture
	image := Column{Name: t.Name, Type: TypeImage, Height: ImageSide, Width: ImageSide, ChannelCount: t.ChannelCount}
	input := &Schema{
		Name: s.Name, Kind: s.Kind, PatientID: s.PatientID, OneRowPerPatient: s.OneRowPerPatient,
		MaxRowsPerPatient: s.MaxRowsPerPatient, Label: s.Label, OutcomeNames: s.OutcomeNames,
		Columns: slices.Replace(slices.Clone(s.Columns), t.FirstIndex, t.FirstIndex+len(t.Columns), image),
	}
	if err := input.initializeOutcomes(); err != nil {
		panic(err) // No descriptor is an outcome.
	}
	return input
}
