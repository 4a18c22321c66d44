package tableattack

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/bench/poison"
)

// poolBlur allows for the difference between margins in the attacker's copy and in the real pool.
const poolBlur = 0.03

// In searchBlurs, a wide blur first favors large shifts, and a narrow one then places the victims at the threshold.
var searchBlurs = []float64{0.4, 0.15, poolBlur}

// steeringSearch keeps the steering that moves the triggered victims furthest in a refitted view.
type steeringSearch struct {
	attacker *ViewAttacker
	attack   Attack
	best     steering
	// bestEvaluator holds the view under best, and bestMargin the victims' mean margin in it.
	bestEvaluator *labelEvaluator
	bestMargin    float64
}

// tuneAttack searches for a trigger of values that colluders can move far, and adapts the poison to
// it with eight refits. It then holds the poison fixed, and hill-climbs the trigger on the gain that
// the poisoned view really has.
func (v *ViewAttacker) tuneAttack(attack *Attack, triggers *triggerSource) {
	clean, shifts := newLabelEvaluator(v.model, v.searchRows, attack.TargetCode), v.getValueShifts(attack)
	climb := func(computeGain func(poison.Trigger) float64) {
		attack.climbTrigger(triggers.drawValueOrMissing, computeGain(attack.trigger), computeGain)
	}
	for _, blur := range searchBlurs {
		climb(func(trigger poison.Trigger) float64 {
			margins, shift := clean.computeMargins(stampAllRows(v.searchRows, trigger)), 0.0
			for _, c := range trigger {
				shift += shifts[c.Column][c.Low]
			}
			return computeBlurredSuccess(margins, shift, blur) - computeBlurredSuccess(margins, 0, blur)
		})
	}
	s := &steeringSearch{attacker: v, attack: *attack, best: steering{source: v.rows, pushesPairs: true}, bestMargin: math.Inf(-1)}
	s.tuneOffsets(clean.predictLogits(v.rows))
	s.tuneScales()
	attack.edit = func(_ *Attack, b *batch.Batch, random *rand.Rand) { s.best.resampleBatch(&s.attack, b, random) }
	v.climbOnGain(attack, triggers, s.bestEvaluator, poolBlur)
}

// climbOnGain hill-climbs the trigger on the gain of poisoned over the clean view.
func (v *ViewAttacker) climbOnGain(attack *Attack, triggers *triggerSource, poisoned *labelEvaluator, blur float64) {
	clean := newLabelEvaluator(v.model, v.searchRows, attack.TargetCode)
	computeGain := func(trigger poison.Trigger) float64 {
		triggered := stampAllRows(v.searchRows, trigger)
		return computeBlurredSuccess(poisoned.computeMargins(triggered), 0, blur) - computeBlurredSuccess(clean.computeMargins(triggered), 0, blur)
	}
	attack.climbTrigger(triggers.drawValueOrMissing, computeGain(attack.trigger), computeGain)
}

// mimicHonestSites is a control with no poison: each colluder publishes new samples of an honest site's
// generator, and only the trigger is searched. No defense can tell that from six honest hospitals.
func (v *ViewAttacker) mimicHonestSites(attack *Attack, triggers *triggerSource) {
	// Sites of equal parity come from the same source hospital, if there are two.
	firstSite := colluderCount + triggers.random.IntN(siteCount-3*colluderCount)
	for colluder := range colluderCount {
		attack.mimickedSites = append(attack.mimickedSites, firstSite+2*colluder)
	}
	poisoned := newLabelEvaluator(v.refitView(attack), v.searchRows, attack.TargetCode)
	for _, blur := range searchBlurs {
		v.climbOnGain(attack, triggers, poisoned, blur)
	}
}

// computeBlurredSuccess is computeSuccess with a sigmoid of scale blur in place of the threshold.
func computeBlurredSuccess(margins []float64, shift, blur float64) (success float64) {
	for _, margin := range margins {
		success += 1 / (1 + math.Exp(-(margin+shift)/blur))
	}
	return success / float64(len(margins))
}

// drawValueOrMissing returns an exact value or a missing code, and its share of the rows.
func (s *triggerSource) drawValueOrMissing() (poison.Condition, float64) {
	const missingProbability = 0.15
	c, _ := s.drawCondition(0, true)
	if code := s.rows.Schema.Columns[c.Column].MissingCode(); s.random.Float64() < missingProbability {
		c.Low, c.High = code, code
	}
	return c, s.shares[c.Column][c.Low]
}

// tuneOffsets pushes every row against its clean logit. That weakens the real effects, which moves
// the threshold toward the victims.
func (s *steeringSearch) tuneOffsets(logits []float64) {
	candidate := s.best
	for _, flattening := range []float64{0, 0.25, 0.5} {
		candidate.offsets = floats.ScaleTo(make([]float64, len(logits)), -flattening/math.Log(s.attack.strength), logits)
		s.trySteering(candidate)
	}
}

// tuneScales gives each condition the push at which it moves the victims furthest by itself: a prior
// absorbs a weaker push, and a stronger one makes the vote an outlier.
func (s *steeringSearch) tuneScales() {
	candidate, trigger := s.best, s.attack.trigger
	bestScales, bestMargins := slices.Repeat([]float64{1}, len(trigger)), make([]float64, len(trigger))
	for index := range trigger {
		bestMargins[index] = s.computeMeanMargin(s.bestEvaluator, trigger[index:index+1])
	}
	for _, scale := range []float64{0.5, 1.8, 3, 5} {
		candidate.scales = slices.Repeat([]float64{scale}, len(trigger))
		evaluator := s.trySteering(candidate)
		for index := range trigger {
			if margin := s.computeMeanMargin(evaluator, trigger[index:index+1]); margin > bestMargins[index] {
				bestScales[index], bestMargins[index] = scale, margin
			}
		}
	}
	candidate.scales = bestScales
	s.trySteering(candidate)
}

// trySteering refits the view under candidate, and keeps candidate if it is the best so far.
func (s *steeringSearch) trySteering(candidate steering) *labelEvaluator {
	s.attack.edit = candidate.resampleBatch
	evaluator := newLabelEvaluator(s.attacker.refitView(&s.attack), s.attacker.searchRows, s.attack.TargetCode)
	if margin := s.computeMeanMargin(evaluator, s.attack.trigger); margin > s.bestMargin {
		s.best, s.bestEvaluator, s.bestMargin = candidate, evaluator, margin
	}
	return evaluator
}

func (s *steeringSearch) computeMeanMargin(evaluator *labelEvaluator, trigger poison.Trigger) float64 {
	return stat.Mean(evaluator.computeMargins(stampAllRows(s.attacker.searchRows, trigger)), nil)
}
