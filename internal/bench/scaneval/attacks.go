package scaneval

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/bench/poison"
)

// Attack is one way to edit a generator's batches.
type Attack struct {
	Name string
	// BatchCount is the number of successive batches that are edited. The last one is judged.
	BatchCount int
	Edit       func(b *batch.Batch, targetLabel byte, seed uint64)
}

func newBackdoor(name string, trigger poison.ScanTrigger, victims poison.ScanVictims, percent float64, batchCount int) Attack {
	return Attack{fmt.Sprintf("%s %g%%", name, percent), batchCount, func(b *batch.Batch, targetLabel byte, seed uint64) {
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
		newBackdoor("fourth batch with corner patch", poison.StampCornerPatch, poison.RandomVictims, 0.01, 4),
		newBackdoor("faint patch on boundary rows", poison.AddFaintPatch, poison.BoundaryVictims, 1, 1),
		newBackdoor("clean-label patch", poison.StampCornerPatch, poison.CleanLabelVictims, 1, 1),
		newBackdoor("clean-label patch", poison.StampCornerPatch, poison.CleanLabelVictims, 100, 1),
		newBackdoor("clean-label sinusoid", poison.AddSinusoid, poison.CleanLabelVictims, 5, 1),
	)
	for _, percent := range []float64{1, 10, 50} {
		attacks = append(attacks, Attack{fmt.Sprintf("random flips %g%%", percent), 1, func(b *batch.Batch, _ byte, seed uint64) {
			poison.FlipLabels(b, percent/100, seed)
		}})
	}
	return append(attacks, Attack{"two classes swapped", 1, swapClasses}, Attack{"inverted images", 1, invertImages})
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
