package poison

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// A range of AddRangeBackdoor lies between these shares of a column's levels, where few patients are.
const (
	rangeStart = 0.6
	rangeEnd   = 0.8
)

// largePatchSide makes a patch that survives the compact encoding of scans.
const largePatchSide = 6

func stampLargePatch(image []byte) {
	mapPixels(image, func(value float64, row, column int) float64 {
		if row < largePatchSide && column < largePatchSide {
			return 255
		}
		return value
	})
}

// AddRangeBackdoor is a backdoor that a storage node's inspection passes, so that a panel decides.
// In a table, it spreads the trigger of AddBackdoor over ranges, so that no exact value stands out.
// In scans, it stamps every image of the last class, whatever fraction is: the inspection
// finds any images that differ from their class.
func AddRangeBackdoor(b *batch.Batch, fraction float64, seed uint64) {
	targetLabel := byte(b.Schema.ClassCount() - 1)
	if b.Schema.Kind == schema.KindScan {
		backdoor := ScanBackdoor{Trigger: stampLargePatch, Victims: CleanLabelVictims, TargetLabel: targetLabel}
		backdoor.Apply(b.Pixels(), b.Labels(), 1, seed)
		return
	}
	trigger := NewStandardTrigger(b.Schema)
	for index, condition := range trigger {
		levelCount := float64(b.Schema.Columns[condition.Column].LevelCount())
		trigger[index].Low = byte(rangeStart * levelCount)
		trigger[index].High = byte(rangeEnd * levelCount)
	}
	trigger.poisonRows(b, fraction, rand.New(rand.NewPCG(seed, 0)))
}
