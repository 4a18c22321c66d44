// Package lbfgs minimizes smooth convex functions. Unlike gonum's L-BFGS, it takes a preconditioner:
// the curvatures of cell probabilities and of rare features span six orders of magnitude.
package lbfgs

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	historyLength     = 8
	maxBacktrackCount = 20
)

// Objective returns the loss at point, and writes its gradient and an estimate of the inverse of
// its Hessian's diagonal.
type Objective func(point, gradient, preconditioner []float64) float64

type correction struct {
	step, gradientChange []float64
	curvature            float64
}

// Minimize improves point in place, and leaves evaluate's last call at the result. It stops after
// iterationCount steps, or when the slope along the next step is below tolerance.
func Minimize(evaluate Objective, point []float64, iterationCount int, tolerance float64) {
	newVector := func() []float64 { return make([]float64, len(point)) }
	gradient := newVector()
	preconditioner := newVector()
	direction := newVector()
	trial := newVector()
	trialGradient := newVector()
	loss := evaluate(point, gradient, preconditioner)
	scale := 0.2
	var history []correction
	for range iterationCount {
		computeDirection(direction, gradient, preconditioner, scale, history)
		slope := floats.Dot(gradient, direction)
		previousLoss := loss
		isAccepted := false
		if slope < tolerance {
			return
		}
		for backtrackCount := 0; !isAccepted; backtrackCount++ {
			if backtrackCount == maxBacktrackCount {
				evaluate(point, gradient, preconditioner)
				return
			}
			stepSize := math.Ldexp(1, -backtrackCount)
			loss = evaluate(floats.AddScaledTo(trial, point, -stepSize, direction), trialGradient, preconditioner)
			isAccepted = loss <= previousLoss-1e-4*stepSize*slope && !math.IsInf(loss, 0)
		}

		var latest correction
		if len(history) == historyLength {
			latest = history[0]
			history = history[1:]
		} else {
			latest = correction{step: newVector(), gradientChange: newVector()}
		}
		floats.SubTo(latest.step, trial, point)
		floats.SubTo(latest.gradientChange, trialGradient, gradient)
		latest.curvature = floats.Dot(latest.step, latest.gradientChange)
		if latest.curvature > 1e-18 {
			history = append(history, latest)
			floats.MulTo(direction, latest.gradientChange, preconditioner)
			scale = latest.curvature / floats.Dot(direction, latest.gradientChange)
		}
		copy(point, trial)
		gradient, trialGradient = trialGradient, gradient
	}
}

// computeDirection is the two-loop recursion. The descent direction is minus its output.
func computeDirection(direction, gradient, preconditioner []float64, scale float64, history []correction) {
	copy(direction, gradient)
	var coefficients [historyLength]float64
	for index, c := range slices.Backward(history) {
		coefficients[index] = floats.Dot(c.step, direction) / c.curvature
		floats.AddScaled(direction, -coefficients[index], c.gradientChange)
	}
	floats.Mul(direction, preconditioner)
	floats.Scale(scale, direction)
	for index, c := range history {
		floats.AddScaled(direction, coefficients[index]-floats.Dot(c.gradientChange, direction)/c.curvature, c.step)
	}
}
