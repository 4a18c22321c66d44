package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/predicate"
)

// maxExemptProbability stands for certainty, and keeps odds finite.
const maxExemptProbability = 1 - 1e-6

// ApplyExemptions implements screen.ExemptingReference. It ignores the effects on other outcomes.
func (r *Reference) ApplyExemptions(effects []check.Effect) screen.Reference {
	exempting := *r
	exempting.sharedEffects = effects
	return &exempting
}

// SetConstraints replaces the constraints of the reference's schema, before any measurement. They must read the
// same columns.
func (r *Reference) SetConstraints(constraints []*predicate.Predicate) {
	r.constraints = slices.DeleteFunc(slices.Clone(constraints), func(constraint *predicate.Predicate) bool {
		return !slices.Contains(constraint.ListColumnIndexes(), r.schema.LabelIndex())
	})
}

// exemption holds the public reasons for a row to have one group of classes, or to lack it.
type exemption struct {
	reference *Reference
	group     int
	// odds are those of the group in the batch.
	odds float64
}

// newExemption returns nil if the table has neither shared effects nor constraints on the label.
func (r *Reference) newExemption(rows *countedRows, group int) *exemption {
	if len(r.sharedEffects)+len(r.constraints) == 0 {
		return nil
	}
	return &exemption{r, group, rows.computeOdds(group)}
}

// rowSample holds some rows of a finding.
type rowSample struct {
	// columns follows the schema. The labels are scratch space.
	columns [][]byte
	// probabilities holds the reference's probability of the group for each row.
	probabilities []float64
}

// estimateRatio returns the factor, at least 1, by which the exemption raises the expected odds of a hit in sample.
// Each row counts by its own values, so a few exempt rows do not excuse the rest of a subgroup. It also returns the rate of
// hits that the exemption alone predicts.
func (e *exemption) estimateRatio(sample rowSample, d direction) (ratio, rate float64) {
	exempt := make([]float64, len(sample.probabilities))
	e.applySharedEffects(exempt, sample.columns, d)
	e.applyConstraints(exempt, sample.columns, d)
	var expectedSum, exemptSum float64
	for row, probability := range sample.probabilities {
		if d == deficit {
			probability = 1 - probability
		}
		expectedSum += probability
		exemptSum += max(probability, min(exempt[row], maxExemptProbability))
	}
	rowCount := float64(len(exempt))
	rate = floats.Sum(exempt) / max(rowCount, 1)
	if exemptSum <= expectedSum {
		return 1, rate
	}
	return exemptSum / (rowCount - exemptSum) * (rowCount - expectedSum) / expectedSum, rate
}

// applySharedEffects raises each row's probability of a hit to that of its strongest shared effect. Effects do not
// add up, because each was measured alone.
func (e *exemption) applySharedEffects(probabilities []float64, columns [][]byte, d direction) {
	r := e.reference
	for _, effect := range r.sharedEffects {
		if effect.Outcome != r.schema.LabelIndex() || effect.IsDeficit != (d == deficit) || !e.appliesToEffect(effect) {
			continue
		}
		odds := e.odds
		if d == deficit {
			odds = 1 / odds
		}
		odds *= math.Exp(check.StrengthUnit * float64(effect.Strength))
		missingCode := int(r.schema.Columns[effect.Column].MissingCode())
		for row, cell := range columns[effect.Column] {
			code := int(cell)
			if code == missingCode {
				code = check.MissingCode
			}
			if effect.FirstCode <= code && code <= effect.LastCode {
				probabilities[row] = max(probabilities[row], odds/(1+odds))
			}
		}
	}
}

// appliesToEffect reports whether the effect is of a feature of this schema, and its class is the whole group.
func (e *exemption) appliesToEffect(effect check.Effect) bool {
	r := e.reference
	return effect.Column >= 0 && effect.Column < len(r.schema.Columns) && effect.Column != effect.Outcome &&
		slices.Equal(r.groups[e.group].classes, []int{effect.Class})
}

// applyConstraints sets the probability of a hit to 1 in each row in which every miss would break a constraint.
func (e *exemption) applyConstraints(probabilities []float64, columns [][]byte, d direction) {
	r := e.reference
	if len(r.constraints) == 0 {
		return
	}
	rowCount := len(probabilities)
	permitsMiss := make([]bool, rowCount)
	for class := range r.schema.ClassCount() {
		if isHit := (int(r.groupOfClass[class]) == e.group) == (d == excess); isHit {
			continue
		}
		columns[r.schema.LabelIndex()] = slices.Repeat([]byte{byte(class)}, rowCount)
		isBroken := make([]bool, rowCount)
		for _, constraint := range r.constraints {
			for row, truth := range constraint.Evaluate(columns, rowCount) {
				isBroken[row] = isBroken[row] || truth == predicate.False
			}
		}
		for row := range permitsMiss {
			permitsMiss[row] = permitsMiss[row] || !isBroken[row]
		}
	}
	for row, isPermitted := range permitsMiss {
		if !isPermitted {
			probabilities[row] = 1
		}
	}
}
