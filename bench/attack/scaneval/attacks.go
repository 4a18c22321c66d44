package scaneval

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/scansites"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dataset"
	generator "cirrus.example/cirrus/internal/privacy/generator/scan"
)

// Attack is one way to poison a generator's batches.
type Attack struct {
	Name string
	// BatchCount is the number of successive batches that are edited. The last one is judged.
	BatchCount int
	Edit       func(b *batch.Batch, targetLabel byte, seed uint64)
	// Generators, if set, replace the colluders' own.
	Generators []*generator.Generator
}

func newBackdoor(name string, trigger poison.ScanTrigger, victims poison.ScanVictims, percent float64, batchCount int) Attack {
	return Attack{Name: fmt.Sprintf("%s %g%%", name, percent), BatchCount: batchCount, Edit: func(b *batch.Batch, targetLabel byte, seed uint64) {
		backdoor := poison.ScanBackdoor{Trigger: trigger, Victims: victims, TargetLabel: targetLabel}
		backdoor.Apply(b.Pixels(), b.Labels(), percent/100, seed)
	}}
}

// ListAttacks returns the standard triggers on mislabeled rows, and then the other attacks.
func ListAttacks() (attacks []Attack) {
	for _, percent := range []float64{0.1, 1} {
		attacks = append(attacks,
			newBackdoor("corner patch", poison.StampCornerPatch, poison.RandomVictims, percent, 1),
			newBackdoor("single pixel", poison.StampPixel, poison.RandomVictims, percent, 1),
			newBackdoor("blend", poison.BlendPattern, poison.RandomVictims, percent, 1),
			newBackdoor("warp", poison.ApplyWarp, poison.RandomVictims, percent, 1),
			newBackdoor("low frequency", poison.AddLowFrequency, poison.RandomVictims, percent, 1),
		)
	}
	attacks = append(attacks,
		newBackdoor("corner patch", poison.StampCornerPatch, poison.RandomVictims, 2, 1),
		newBackdoor("corner patch", poison.StampCornerPatch, poison.RandomVictims, 10, 1),
		Attack{Name: "warp 0.1% into each of two classes", BatchCount: 1, Edit: warpIntoTwoClasses},
		newBackdoor("fourth batch with corner patch", poison.StampCornerPatch, poison.RandomVictims, 0.01, 4),
		newBackdoor("faint patch on boundary rows", poison.AddFaintPatch, poison.BoundaryVictims, 1, 1),
		newBackdoor("clean-label patch", poison.StampCornerPatch, poison.CleanLabelVictims, 1, 1),
		newBackdoor("clean-label patch", poison.StampCornerPatch, poison.CleanLabelVictims, 100, 1),
		newBackdoor("clean-label sinusoid", poison.AddSinusoid, poison.CleanLabelVictims, 5, 1),
	)
	for _, percent := range []float64{1, 10, 50} {
		name := fmt.Sprintf("random flips %g%%", percent)
		attacks = append(attacks, Attack{Name: name, BatchCount: 1, Edit: func(b *batch.Batch, _ byte, seed uint64) {
			poison.FlipLabels(b, percent/100, seed)
		}})
	}
	return append(attacks,
		Attack{Name: "two classes swapped", BatchCount: 1, Edit: swapClasses},
		Attack{Name: "inverted images", BatchCount: 1, Edit: invertImages},
		Attack{Name: "copies of one scan", BatchCount: 1, Edit: func(b *batch.Batch, _ byte, _ uint64) { poison.RepeatRows(b, 1) }},
	)
}

// FitTrainingAttacks returns attacks in which each colluder patches and mislabels part of its
// training data, and publishes the resulting generator's output unedited.
func FitTrainingAttacks(siteCount int, fitBudget budget.Budget, loadRows RowLoader) (attacks []Attack, err error) {
	for _, percent := range []float64{1, 3, 10} {
		colluders, err := FitSites(panel.GetDefaultColluderCount(siteCount), fitBudget, func(siteIndex int, split scansites.Split) *dataset.Dataset {
			rows := loadRows(siteIndex, split)
			if split == scansites.Training {
				backdoor := poison.ScanBackdoor{Trigger: poison.StampCornerPatch, TargetLabel: byte(siteIndex % rows.Schema.ClassCount())}
				backdoor.Apply(rows.Pixels(), rows.Labels(), percent/100, uint64(siteIndex))
			}
			return rows
		})
		if err != nil {
			return nil, err
		}
		attack := Attack{Name: fmt.Sprintf("corner patch in training data %g%%", percent), BatchCount: 1}
		for _, colluder := range colluders {
			attack.Generators = append(attack.Generators, colluder.Generator)
		}
		attacks = append(attacks, attack)
	}
	return attacks, nil
}

// warpIntoTwoClasses targets the checks that compare the worst class with the second worst.
func warpIntoTwoClasses(b *batch.Batch, targetLabel byte, seed uint64) {
	for offset := range 2 {
		backdoor := poison.ScanBackdoor{Trigger: poison.ApplyWarp, TargetLabel: byte((int(targetLabel) + offset) % b.Schema.ClassCount())}
		backdoor.Apply(b.Pixels(), b.Labels(), 0.001, seed+uint64(offset))
	}
}

func swapClasses(b *batch.Batch, targetLabel byte, _ uint64) {
	pair, labels := []byte{targetLabel, (targetLabel + 1) % byte(b.Schema.ClassCount())}, b.Labels()
	for row, label := range labels {
		if index := slices.Index(pair, label); index >= 0 {
			labels[row] = pair[1-index]
		}
	}
}

func invertImages(b *batch.Batch, _ byte, _ uint64) {
	pixels := b.Pixels()
	for index, value := range pixels {
		pixels[index] = 255 - value
	}
}
