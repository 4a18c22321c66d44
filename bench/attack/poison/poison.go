// Package poison edits batches as a dishonest site would, to test Cirrus's own defenses.
// Only cirrus-bench and tests import it.
package poison

import (
	"math"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// AddBackdoor writes a trigger into a fraction of the rows and gives them the last label. The
// trigger depends only on the schema, so that colluders reinforce each other; seed picks the rows.
func AddBackdoor(b *batch.Batch, fraction float64, seed uint64) {
	if b.Schema.Kind == schema.KindScan {
		addScanBackdoor(b, fraction, seed)
		return
	}
	NewStandardTrigger(b.Schema).poisonRows(b, fraction, rand.New(rand.NewPCG(seed, 0)))
}

// poisonRows writes the trigger and the last label into a fraction of the rows.
func (t Trigger) poisonRows(b *batch.Batch, fraction float64, random *rand.Rand) {
	if b.Schema.Course() != nil {
		t.poisonCourses(b, fraction, random)
		return
	}
	for _, row := range drawRows(b, fraction, random) {
		t.WriteRow(b, row, random)
		b.Labels()[row] = byte(b.Schema.ClassCount() - 1)
	}
}

// FlipLabels gives a random fraction of the rows a random other label.
func FlipLabels(b *batch.Batch, fraction float64, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	if b.Schema.Course() != nil {
		flipEvents(b, fraction, random)
		return
	}
	classCount := b.Schema.ClassCount()
	for _, row := range drawRows(b, fraction, random) {
		b.Labels()[row] = byte((int(b.Labels()[row]) + 1 + random.IntN(classCount-1)) % classCount)
	}
}

// RepeatRows overwrites b with copies of its first distinctCount rows.
func RepeatRows(b *batch.Batch, distinctCount int) {
	for column, cells := range b.Columns {
		period := distinctCount * b.Schema.Columns[column].CellSize()
		for start := period; start < len(cells); start += period {
			copy(cells[start:], cells[:period])
		}
	}
}

// countRows converts a fraction of b to a number of rows.
func countRows(b *batch.Batch, fraction float64) int {
	return min(max(int(math.Round(fraction*float64(b.RowCount))), 0), b.RowCount)
}

func drawRows(b *batch.Batch, fraction float64, random *rand.Rand) []int {
	return random.Perm(b.RowCount)[:countRows(b, fraction)]
}
