package check

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// MaxEffectCount bounds the effects of one calibration batch.
	MaxEffectCount = 256
	// MissingCode stands for a missing cell in an Association, because the code of one changes when a category
	// gains a value.
	MissingCode = -1
	// StrengthUnit is the log odds ratio of an Effect.Strength of 1.
	StrengthUnit = 0.25
	// MaxStrength bounds Effect.Strength.
	MaxStrength = 64
)

// Association names some values of a column, and a class of an outcome. Its indexes stay valid when columns or
// values are appended to the schema.
type Association struct {
	// Outcome and Column are indexes of columns.
	Outcome int `json:"outcome" cbor:"1,keyasint,omitempty"`
	Class   int `json:"class" cbor:"2,keyasint,omitempty"`
	Column  int `json:"column" cbor:"3,keyasint,omitempty"`
	// The values are the codes from FirstCode to LastCode, both included.
	FirstCode int `json:"first_code" cbor:"4,keyasint,omitempty"`
	LastCode  int `json:"last_code" cbor:"5,keyasint,omitempty"`
	// IsDeficit is set if the values make the class rarer.
	IsDeficit bool `json:"is_deficit,omitempty" cbor:"6,keyasint,omitempty"`
}

// Effect is an Association that one or more batches show.
type Effect struct {
	Association
	// Strength is the absolute log ratio of the class's odds at the values to its odds in the batch, in StrengthUnit.
	Strength int `json:"strength" cbor:"7,keyasint"`
}

func compareAssociations(a, b Association) int {
	convertDeficit := func(a Association) int {
		if a.IsDeficit {
			return 1
		}
		return 0
	}
	return cmp.Or(a.Outcome-b.Outcome, a.Class-b.Class, a.Column-b.Column, a.FirstCode-b.FirstCode,
		a.LastCode-b.LastCode, convertDeficit(a)-convertDeficit(b))
}

// SelectStrongestEffects returns at most MaxEffectCount of effects, which it reorders.
func SelectStrongestEffects(effects []Effect) []Effect {
	slices.SortFunc(effects, func(a, b Effect) int {
		return cmp.Or(b.Strength-a.Strength, compareAssociations(a.Association, b.Association))
	})
	return effects[:min(len(effects), MaxEffectCount)]
}

// ValidateEffects checks the effects of one batch. A repeated association would count as a further site.
func ValidateEffects(effects []Effect) error {
	const maxIndex = 1 << 16
	if len(effects) > MaxEffectCount {
		return fmt.Errorf("got %d effects; the limit is %d", len(effects), MaxEffectCount)
	}
	isListed := make(map[Association]bool, len(effects))
	for _, e := range effects {
		if min(e.Outcome, e.Class, e.Column, e.FirstCode-MissingCode, e.LastCode-e.FirstCode, e.Strength-1) < 0 ||
			max(e.Outcome, e.Class, e.Column, e.FirstCode, e.LastCode) > maxIndex || e.Strength > MaxStrength ||
			isListed[e.Association] {
			return fmt.Errorf("effect %+v is out of range or repeated", e)
		}
		isListed[e.Association] = true
	}
	return nil
}

// FindSharedEffects returns each association that 2*colluderCount + 2 sites show, with the strength that all of
// them reach. So 2*colluderCount + 1 sites other than any publisher show it, and most of those are honest. Ledgers
// and audits repeat this rule, so a change needs a cluster version. See journal/table-screen-exemptions.md.
func FindSharedEffects(sites [][]Effect, colluderCount int) []Effect {
	var set EffectSet
	for _, effects := range sites {
		set.AddEffects(effects)
	}
	return set.FindShared(colluderCount)
}

// EffectSet holds the effects of several sites. The zero value is empty.
type EffectSet struct {
	strengths map[Association]SortedValues[int]
}

// AddEffects adds those of one site.
func (s *EffectSet) AddEffects(effects []Effect) {
	if s.strengths == nil {
		s.strengths = map[Association]SortedValues[int]{}
	}
	for _, effect := range effects {
		values := s.strengths[effect.Association]
		values.InsertValue(effect.Strength)
		s.strengths[effect.Association] = values
	}
}

// RemoveEffects undoes an AddEffects of equal effects.
func (s *EffectSet) RemoveEffects(effects []Effect) {
	for _, effect := range effects {
		values := s.strengths[effect.Association]
		if values.RemoveValue(effect.Strength); len(values) == 0 {
			delete(s.strengths, effect.Association)
		} else {
			s.strengths[effect.Association] = values
		}
	}
}

// FindShared is FindSharedEffects.
func (s *EffectSet) FindShared(colluderCount int) (shared []Effect) {
	siteCount := 2*colluderCount + 2
	for association, values := range s.strengths {
		if len(values) >= siteCount {
			shared = append(shared, Effect{association, values[len(values)-siteCount]})
		}
	}
	slices.SortFunc(shared, func(a, b Effect) int { return compareAssociations(a.Association, b.Association) })
	return shared
}
