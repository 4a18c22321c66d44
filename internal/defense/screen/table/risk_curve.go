package table

import "math"

// riskCurve is a logistic function of the risk bucket.
type riskCurve struct{ intercept, slope float64 }

// fitCounts continues Fisher scoring for labels of which flippedShare are flipped, and returns the log-likelihood.
func (c *riskCurve) fitCounts(counts *bucketCounts, flippedShare float64) (likelihood float64) {
	const ridge, minStep, maxIterationCount = 0.1, 1e-3, 30
	// Only the last iteration needs logarithms.
	var probabilities [bucketCount]float64
	for range maxIterationCount {
		system := newNewtonSystem(ridge)
		for bucket := range bucketCount {
			hits, misses, x := float64(counts[1][bucket]), float64(counts[0][bucket]), getBucketPosition(bucket)
			if hits+misses == 0 {
				continue
			}
			const minProbability = 1e-9
			risk := min(max(1/(1+math.Exp(-c.intercept-c.slope*x)), minProbability), 1-minProbability)
			probability := flippedShare + (1-2*flippedShare)*risk
			derivative := (1 - 2*flippedShare) * risk * (1 - risk)
			probabilities[bucket] = probability
			system.addBucket(x, (hits/probability-misses/(1-probability))*derivative,
				(hits+misses)*derivative*derivative/(probability*(1-probability)))
		}
		if !c.takeStep(&system, minStep) {
			break
		}
	}
	for bucket, probability := range probabilities {
		if hits, misses := float64(counts[1][bucket]), float64(counts[0][bucket]); hits+misses > 0 {
			likelihood += hits*math.Log(probability) + misses*math.Log(1-probability)
		}
	}
	return likelihood
}

// fitProbabilities regresses the label on the risk bucket. The free intercept and slope absorb
// honest differences in prevalence, and the overconfidence of naive Bayes.
func fitProbabilities(counts *bucketCounts) (probabilities [bucketCount]float64) {
	const ridge, minStep, maxIterationCount = 0.1, 1e-4, 12
	var c riskCurve
	for range maxIterationCount {
		system := newNewtonSystem(ridge)
		system.interceptGradient, system.slopeGradient = -ridge*c.intercept, -ridge*c.slope
		// Each bucket has missOddsRatio times the odds of a miss of the one before.
		missOdds := math.Exp(2*c.slope - c.intercept)
		missOddsRatio := math.Exp(-4 * c.slope / bucketCount)
		for bucket := range probabilities {
			probability := 1 / (1 + missOdds)
			missOdds *= missOddsRatio
			probabilities[bucket] = probability
			rowCount := float64(counts[0][bucket] + counts[1][bucket])
			system.addBucket(getBucketPosition(bucket), float64(counts[1][bucket])-rowCount*probability,
				rowCount*probability*(1-probability))
		}
		if !c.takeStep(&system, minStep) {
			break
		}
	}
	return probabilities
}

func getBucketPosition(bucket int) float64 { return 4 * (float64(bucket)/bucketCount - 0.5) }

// newtonSystem holds the derivatives of a riskCurve's log-likelihood.
type newtonSystem struct {
	interceptGradient, slopeGradient                   float64
	interceptCurvature, crossCurvature, slopeCurvature float64
}

func newNewtonSystem(ridge float64) newtonSystem {
	return newtonSystem{interceptCurvature: ridge, slopeCurvature: ridge}
}

func (s *newtonSystem) addBucket(x, gradient, curvature float64) {
	s.interceptGradient += gradient
	s.slopeGradient += gradient * x
	s.interceptCurvature += curvature
	s.crossCurvature += curvature * x
	s.slopeCurvature += curvature * x * x
}

// takeStep moves c by a damped Newton step, unless that is shorter than minStep.
func (c *riskCurve) takeStep(s *newtonSystem, minStep float64) (hasMoved bool) {
	const maxStep = 1.5
	determinant := s.interceptCurvature*s.slopeCurvature - s.crossCurvature*s.crossCurvature
	interceptStep := (s.slopeCurvature*s.interceptGradient - s.crossCurvature*s.slopeGradient) / determinant
	slopeStep := (s.interceptCurvature*s.slopeGradient - s.crossCurvature*s.interceptGradient) / determinant
	step := math.Hypot(interceptStep, slopeStep)
	if step < minStep {
		return false
	}
	damping := maxStep / max(maxStep, step)
	c.intercept += damping * interceptStep
	c.slope += damping * slopeStep
	return true
}
