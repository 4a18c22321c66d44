package poison

import (
	"math"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// editCourses passes a random fraction of the courses to edit, each with a random row. That row is the second or a
// later one, unless the course has no other.
func editCourses(b *batch.Batch, fraction float64, random *rand.Rand, edit func(start, row, end int)) {
	bounds := batch.ListCourseBounds(b.Columns[schema.CourseIDIndex])
	courses := random.Perm(len(bounds) - 1)
	for _, course := range courses[:int(math.Round(min(fraction, 1)*float64(len(courses))))] {
		start, end := bounds[course], bounds[course+1]
		edit(start, end-1-random.IntN(max(end-start-1, 1)), end)
	}
}

// setEventRow makes row the course's first with the event. With row at end, it has none.
func setEventRow(b *batch.Batch, start, row, end int) {
	clear(b.Labels()[start:row])
	for ; row < end; row++ {
		b.Labels()[row] = schema.EventCode
	}
}

// poisonCourses writes the trigger into two steps of a fraction of the courses, and the event into the second.
func (t Trigger) poisonCourses(b *batch.Batch, fraction float64, random *rand.Rand) {
	editCourses(b, fraction, random, func(start, row, end int) {
		t.WriteRow(b, max(row-1, start), random)
		t.WriteRow(b, row, random)
		setEventRow(b, start, row, end)
		for _, column := range b.Schema.Course().StaticIndexes {
			for other, code := start, b.Columns[column][row]; other < end; other++ {
				b.Columns[column][other] = code
			}
		}
	})
}

// flipEvents removes the event from those of a fraction of the courses that have it, and adds it to the others.
func flipEvents(b *batch.Batch, fraction float64, random *rand.Rand) {
	editCourses(b, fraction, random, func(start, row, end int) {
		if b.Labels()[end-1] == schema.EventCode {
			row = end
		}
		setEventRow(b, start, row, end)
	})
}
