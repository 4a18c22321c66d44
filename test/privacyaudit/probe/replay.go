//go:build privacyaudit

package main

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

type replayResult struct {
	Violations   []string
	ReleaseCount int
	// BudgetFraction is the largest zCDP loss of a planted patient, over the fit's budget.
	BudgetFraction float64
	// GradientFractions holds, for each setting that fitted a label model, the largest movement of a
	// gradient over its declared sensitivity.
	GradientFractions []float64
	// ChainFractions holds the same for a chain's gradients, for every setting.
	ChainFractions []float64
	// CourseFractions holds the same for the gradients of a course's event and steps: the smaller of the two.
	CourseFractions []float64
	// CountFraction is the largest such movement of the patient counts in any setting.
	CountFraction float64
	// ErrorCountFraction is the same for the count of a label model's errors.
	ErrorCountFraction float64
	// TailFraction is the same for its residuals in the tails of numbers.
	TailFraction float64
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
	// gradientFraction is zero until a label gradient is replayed.
	gradientFraction            float64
	chainFraction               float64
	countFraction               float64
	errorFraction               float64
	tailFraction                float64
	eventFraction, stepFraction float64
}

type replaySetting struct {
	epsilon  float64
	rowBound int
	// changeTable may be nil.
	changeTable func(data *dataset.Dataset)
}

// listReplaySettings has large epsilons to reach the code paths of large datasets, such as a label
// model with pairs, and large row bounds to reach class priorities.
func (t target) listReplaySettings() []replaySetting {
	if t.schema.Course() != nil {
		return []replaySetting{
			{30, 0, nil}, {30, 0, removeSteps}, {30, 0, delayStarts}, {declaredEpsilon, 0, removeMeasurements},
		}
	}
	settings := []replaySetting{
		{declaredEpsilon, 4, nil},
		{declaredEpsilon, 1, nil},
		{30, 4, nil},
		{10, 40, nil},
	}
	if t.isTraining {
		// The patient of typical cells then has more classes than the patient counts allow.
		settings = append(settings, replaySetting{declaredEpsilon, 4, addClasses(3)})
	}
	if t.isGenerator && t.schema.Kind == schema.KindTable {
		settings = append(
			settings,
			replaySetting{300, 1, nil},
			replaySetting{300, 40, nil},
			replaySetting{300, 4, addClasses(1)},
			replaySetting{30, 4, makeLabelThreshold},
		)
	}
	if !t.isLabelModel && t.schema.Kind == schema.KindTable {
		settings = append(settings, replaySetting{declaredEpsilon, 1, addOutcomes}, replaySetting{300, 40, addOutcomes})
	}
	return settings
}

func (t target) listPlantedPatients() []cellSource {
	if t.schema.Course() != nil {
		return []cellSource{fillTimes(buildOutlierCells), fillTimes(buildAlternatingCells)}
	}
	patients := []cellSource{buildOutlierCells, buildZeroCells, buildTypicalCells}
	if t.isLabelModel || (t.isGenerator && t.schema.Kind == schema.KindTable) {
		return append(
			patients,
			swapLabel(buildOutlierCells, buildZeroCells),
			swapLabel(buildZeroCells, buildOutlierCells),
		)
	}
	return patients
}

// auditByReplay checks the premises of the privacy proof on real fits. Given equal outputs so far,
// a fit on a neighboring dataset must make the same release, with an input within the declared
// sensitivity, and must end with the same bytes: any other difference has bypassed the noise.
func auditByReplay(t target) (result replayResult) {
	for _, setting := range t.listReplaySettings() {
		data := simulateBackground(t.schema, 3000, setting.rowBound)
		r := &replay{releases: map[string]release{}}
		if setting.changeTable != nil {
			setting.changeTable(data)
		}
		dp.Intercept = r.recordRelease
		expected := t.fitArtifact(data, setting.epsilon).Marshal()
		dp.Intercept = r.replayRelease
		budgetRho := t.computeRho(setting.epsilon)
		for _, buildCells := range t.listPlantedPatients() {
			r.replayedCount = 0
			r.rho = 0
			actual := t.fitArtifact(plantPatient(data, buildCells), setting.epsilon).Marshal()
			r.check(bytes.Equal(expected, actual), "equal releases gave different artifacts")
			r.check(r.replayedCount == len(r.releases), "replayed %d of %d releases", r.replayedCount, len(r.releases))
			r.check(r.rho <= budgetRho, "planted patient loses rho %g; the budget is %g", r.rho, budgetRho)
			result.ReleaseCount += r.replayedCount
			result.BudgetFraction = max(result.BudgetFraction, r.rho/budgetRho)
			result.Violations = r.violations
			if len(r.violations) > 0 {
				return result
			}
		}
		result.ChainFractions = append(result.ChainFractions, r.chainFraction)
		result.CourseFractions = append(result.CourseFractions, min(r.eventFraction, r.stepFraction))
		result.CountFraction = max(result.CountFraction, r.countFraction)
		result.ErrorCountFraction = max(result.ErrorCountFraction, r.errorFraction)
		result.TailFraction = max(result.TailFraction, r.tailFraction)
		if r.gradientFraction > 0 {
			result.GradientFractions = append(result.GradientFractions, r.gradientFraction)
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

func (r *replay) recordRelease(key string, input []int64, _ int64, output dp.Noisy) dp.Noisy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releases[key] = release{slices.Clone(input), output.Divide(1)}
	return output
}

func (r *replay) replayRelease(
	key string,
	input []int64,
	sensitivity int64,
	output dp.Noisy,
) dp.Noisy {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.releases[key]
	if !r.check(len(input) == len(recorded.input) && output.Sigma == recorded.output.Sigma,
		"the presence, size or noise of release %s depends on the planted patient", key) {
		return output
	}
	squaredDistance := 0.0
	for index, value := range input {
		squaredDistance += math.Pow(float64(value-recorded.input[index]), 2)
	}
	distance := math.Sqrt(squaredDistance)
	r.check(
		distance <= float64(sensitivity),
		"release %s moved by %g; its declared sensitivity is %d",
		key,
		distance,
		sensitivity,
	)
	if strings.HasSuffix(key, "chain gradient") {
		r.chainFraction = max(r.chainFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "event gradient") {
		r.eventFraction = max(r.eventFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "step gradient") {
		r.stepFraction = max(r.stepFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "label gradient") {
		r.gradientFraction = max(r.gradientFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "patient counts") {
		r.countFraction = max(r.countFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "label errors") {
		r.errorFraction = max(r.errorFraction, distance/float64(sensitivity))
	}
	if strings.HasSuffix(key, "tail residuals") {
		r.tailFraction = max(r.tailFraction, distance/float64(sensitivity))
	}
	r.replayedCount++
	r.rho += squaredDistance / (2 * output.Sigma * output.Sigma)
	return recorded.output.Divide(1)
}
