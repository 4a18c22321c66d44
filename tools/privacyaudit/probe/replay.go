//go:build privacyaudit

package main

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/dp"
)

type replayResult struct {
	Violations   []string
	ReleaseCount int
	// BudgetFraction is the largest zCDP loss of a planted patient, over the fit's budget.
	BudgetFraction float64
}

type release struct {
	input  []int64
	output dp.Noisy
}

// replay records the releases of one fit, then forces a fit on a neighbor to repeat their outputs.
type replay struct {
	mutex         sync.Mutex
	releases      map[string]release
	replayedCount int
	rho           float64
	violations    []string
}

// auditByReplay checks the premises of the privacy proof on real fits. Given equal outputs so far,
// a fit on a neighboring dataset must make the same release, with an input within the declared
// sensitivity, and must end with the same bytes: any other difference has bypassed the noise.
func auditByReplay(t target) (result replayResult) {
	// The large epsilon reaches the code paths of large datasets; the large bound, class priorities.
	for _, setting := range []struct {
		epsilon  float64
		rowBound int
	}{{declaredEpsilon, 4}, {declaredEpsilon, 1}, {30, 4}, {10, 40}} {
		data, r := simulateBackground(t.schema, 3000, setting.rowBound), &replay{releases: map[string]release{}}
		dp.Intercept = r.recordRelease
		expected := t.fitArtifact(data, newAccountant(setting.epsilon)).Marshal()
		dp.Intercept = r.replayRelease
		for _, buildCells := range []cellSource{buildOutlierCells, buildZeroCells, buildTypicalCells} {
			r.replayedCount, r.rho = 0, 0
			accountant := newAccountant(setting.epsilon)
			actual := t.fitArtifact(plantPatient(data, buildCells), accountant).Marshal()
			r.check(bytes.Equal(expected, actual), "equal releases gave different artifacts")
			r.check(r.replayedCount == len(r.releases), "replayed %d of %d releases", r.replayedCount, len(r.releases))
			r.check(r.rho <= accountant.Rho(), "planted patient loses rho %g; the budget is %g", r.rho, accountant.Rho())
			result.ReleaseCount += r.replayedCount
			result.BudgetFraction = max(result.BudgetFraction, r.rho/accountant.Rho())
			if result.Violations = r.violations; len(r.violations) > 0 {
				return result
			}
		}
	}
	return result
}

func (r *replay) check(isSatisfied bool, format string, arguments ...any) bool {
	if !isSatisfied {
		r.violations = append(r.violations, fmt.Sprintf(format, arguments...))
	}
	return isSatisfied
}

func (r *replay) recordRelease(key string, _ dp.Mechanism, input []int64, _ int64, output dp.Noisy) dp.Noisy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releases[key] = release{slices.Clone(input), output.Divide(1)}
	return output
}

func (r *replay) replayRelease(key string, mechanism dp.Mechanism, input []int64, sensitivity int64, output dp.Noisy) dp.Noisy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.releases[key]
	if !r.check(len(input) == len(recorded.input) && output.Sigma == recorded.output.Sigma,
		"the presence, size or noise of release %s depends on the planted patient", key) {
		return output
	}
	squaredDistance := 0.0
	for index, value := range input {
		square := math.Pow(float64(value-recorded.input[index]), 2)
		if mechanism == dp.MechanismExponential {
			squaredDistance = max(squaredDistance, square)
		} else {
			squaredDistance += square
		}
	}
	distance := math.Sqrt(squaredDistance)
	r.check(distance <= float64(sensitivity), "release %s moved by %g; its declared sensitivity is %d", key, distance, sensitivity)
	r.replayedCount++
	r.rho += squaredDistance / (2 * output.Sigma * output.Sigma)
	return recorded.output.Divide(1)
}
