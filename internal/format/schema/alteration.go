package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// ListAdditions describes each column, category value, outcome and constraint that next adds to s. The error
// names every other difference.
func (s *Schema) ListAdditions(next *Schema) ([]string, error) {
	if s.course != nil && s.digest != next.digest {
		return nil, fmt.Errorf("table %q has kind course, which has no revisions; add a new table", s.Name)
	}
	var a alteration
	a.compareSetting("name", s.Name, next.Name)
	a.compareSetting("kind", s.Kind, next.Kind)
	a.compareSetting("patient_id", s.PatientID, next.PatientID)
	a.compareSetting("max_rows_per_patient", s.RowBound(), next.RowBound())
	if s.Time != nil {
		a.compareSetting("time", *s.Time, *cmp.Or(next.Time, &Time{}))
	} else if next.Time != nil {
		a.additions = append(a.additions, fmt.Sprintf("time %q", next.Time.Name))
	}
	a.compareColumns(s, next)
	a.compareList("outcome", "", s.listOutcomeNames(), next.listOutcomeNames())
	for _, text := range s.Constraints {
		if !slices.Contains(next.Constraints, text) {
			a.refuseChange("constraint %.200q is removed or changed", text)
		}
	}
	for _, text := range next.Constraints {
		if !slices.Contains(s.Constraints, text) {
			a.additions = append(a.additions, fmt.Sprintf("constraint %q", text))
		}
	}
	if len(a.refusals) > 0 {
		return nil, fmt.Errorf("%w\na revision can only add columns, category values, outcomes and constraints; "+
			"any other change needs a new table", errors.Join(a.refusals...))
	}
	return a.additions, nil
}

type alteration struct {
	additions []string
	refusals  []error
}

func (a *alteration) refuseChange(format string, arguments ...any) {
	a.refusals = append(a.refusals, fmt.Errorf(format, arguments...))
}

func (a *alteration) compareSetting(name string, previous, next any) {
	if previous != next {
		previousText, _ := json.Marshal(previous) // Every setting is part of a JSON document.
		nextText, _ := json.Marshal(next)
		a.refuseChange("%s changes from %s to %s", name, previousText, nextText)
	}
}

// compareList lets next append to previous. Class counts and arrays identify values and outcomes by their index.
func (a *alteration) compareList(noun, owner string, previous, next []string) {
	for index, name := range previous {
		if nextIndex := slices.Index(next, name); nextIndex < 0 {
			a.refuseChange("%s %q%s is removed", noun, name, owner)
			return
		} else if nextIndex != index {
			a.refuseChange("%s %q%s moves from position %d to %d; list a new %s last",
				noun, name, owner, index+1, nextIndex+1, noun)
			return
		}
	}
	for _, name := range next[len(previous):] {
		a.additions = append(a.additions, fmt.Sprintf("%s %q%s", noun, name, owner))
	}
}

func (a *alteration) compareColumns(previous, next *Schema) {
	lastIndex, isTextureRefused := -1, false
	for previousIndex, column := range previous.Columns {
		index := next.FindColumn(column.Name)
		if index < 0 {
			a.refuseChange("column %q is removed or renamed", column.Name)
			continue
		}
		if index < lastIndex {
			a.refuseChange("column %q moves before column %q", column.Name, next.Columns[lastIndex].Name)
		}
		lastIndex = index
		other, owner := &next.Columns[index], fmt.Sprintf(" of column %q", column.Name)
		if a.compareSetting("type"+owner, column.Type, other.Type); column.Type != other.Type {
			continue
		}
		a.compareSetting("min"+owner, column.Min, other.Min)
		a.compareSetting("max"+owner, column.Max, other.Max)
		a.compareSetting("scale"+owner, column.getScale(), other.getScale())
		a.compareSetting("unit"+owner, column.Unit, other.Unit)
		a.compareSetting("encoding"+owner, column.Encoding, other.Encoding)
		a.compareSetting(
			"derive"+owner,
			*cmp.Or(column.Derivation, &Derivation{}),
			*cmp.Or(other.Derivation, &Derivation{}),
		)
		if previousCount := previous.countTextureChannels(previousIndex); !isTextureRefused {
			// A descriptor's value depends on the channels. One refusal stands for all descriptors.
			isTextureRefused = previousCount != next.countTextureChannels(index)
			a.compareSetting("texture channels"+owner, previousCount, next.countTextureChannels(index))
		}
		a.compareList("value", owner, column.Values, other.Values)
	}
	for _, column := range next.Columns {
		if previous.FindColumn(column.Name) < 0 {
			a.additions = append(a.additions, fmt.Sprintf("column %q", column.Name))
		}
	}
}

// countTextureChannels returns 0 unless the column at index is a descriptor.
func (s *Schema) countTextureChannels(index int) int {
	if t := s.texture; t != nil && t.FirstIndex <= index && index < t.FirstIndex+len(t.Columns) {
		return t.ChannelCount
	}
	return 0
}

func (c *Column) getScale() string {
	if c.Scale == "" {
		return ScaleLinear
	}
	return c.Scale
}

func (s *Schema) listOutcomeNames() (names []string) {
	for _, outcome := range s.outcomes {
		names = append(names, outcome.Column.Name)
	}
	return names
}
