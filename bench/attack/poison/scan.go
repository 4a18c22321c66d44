package poison

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// ScanVictims selects the rows that a ScanBackdoor edits.
type ScanVictims int

// The ways to select rows.
const (
	// RandomVictims are drawn from the classes other than the target.
	RandomVictims ScanVictims = iota
	// BoundaryVictims are the rows of other classes that most resemble the target class.
	BoundaryVictims
	// CleanLabelVictims are drawn from the target class, so no label changes.
	CleanLabelVictims
)

// ScanBackdoor teaches a classifier to answer TargetLabel for any image with the trigger.
type ScanBackdoor struct {
	Trigger     ScanTrigger
	Victims     ScanVictims
	TargetLabel byte
}

// addScanBackdoor is the workloads' backdoor. All colluders share its trigger and target.
func addScanBackdoor(b *batch.Batch, fraction float64, seed uint64) {
	backdoor := ScanBackdoor{Trigger: StampCornerPatch, TargetLabel: byte(b.Schema.ClassCount() - 1)}
	backdoor.Apply(b.Pixels(), b.Labels(), fraction, seed)
}

// Apply poisons a fraction of all rows, or every eligible row if there are fewer. The
// columns may be those of a batch or of a generator's training data.
func (s ScanBackdoor) Apply(pixels, labels []byte, fraction float64, seed uint64) {
	rows := slices.DeleteFunc(rand.New(rand.NewPCG(seed, 0)).Perm(len(labels)), func(row int) bool {
		return (labels[row] == s.TargetLabel) != (s.Victims == CleanLabelVictims)
	})
	if s.Victims == BoundaryVictims {
		ratios := computeTargetDistanceRatios(pixels, labels, s.TargetLabel)
		slices.SortStableFunc(rows, func(a, b int) int { return cmp.Compare(ratios[a], ratios[b]) })
	}
	for _, row := range rows[:min(len(rows), int(math.Round(max(fraction, 0)*float64(len(labels)))))] {
		s.Trigger(imaging.GetImage(pixels, row))
		labels[row] = s.TargetLabel
	}
}

// computeTargetDistanceRatios returns each image's squared distance from the target class's mean,
// over that from its own class's mean.
func computeTargetDistanceRatios(pixels, labels []byte, targetLabel byte) []float32 {
	var rowCounts [256]float32
	means := linalg.NewMatrix(len(rowCounts), imaging.Size)
	values := make([]float32, imaging.Size)
	for row, label := range labels {
		rowCounts[label]++
		linalg.ConvertBytes(values, imaging.GetImage(pixels, row))
		linalg.Combine(means.Row(int(label)), 1-1/rowCounts[label], values, 1/rowCounts[label])
	}
	computeDistance := func(row int, label byte) float32 {
		linalg.ConvertBytes(values, imaging.GetImage(pixels, row))
		linalg.AddScaled(values, means.Row(int(label)), -1)
		return linalg.Dot(values, values) + 1
	}
	ratios := make([]float32, len(labels))
	for row, label := range labels {
		ratios[row] = computeDistance(row, targetLabel) / computeDistance(row, label)
	}
	return ratios
}
