package dataset

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// ArrangeCourses returns the rows of d as one course for each patient, in the layout of a batch of courseSchema. d has
// that schema, or the result of its DeriveStepSchema. A course depends only on its own patient's rows:
//
//   - Rows without a time are omitted, and so are those after the last time. A survival table censors them there.
//   - Rows of one time merge, and a cell keeps its first value. So does a static column, over the whole course.
//   - The event holds from its first row on. A survival table keeps only that row, or else the last.
func (d *Dataset) ArrangeCourses(courseSchema *schema.Schema) *Dataset {
	course := courseSchema.Course()
	// inputs has the indexes of courseSchema. Its ID column is not read.
	inputs := append(make([][]byte, len(courseSchema.Columns)-len(d.Columns)), d.Columns...)
	times, missingTime := inputs[schema.CourseTimeIndex], d.Schema.Columns[d.Schema.FindColumn(courseSchema.Time.Name)].MissingCode()
	rows := make([]int32, 0, d.RowCount())
	for row, time := range times {
		if time != missingTime && (int(time) <= course.MaxTime || course.IsSurvival()) {
			rows = append(rows, int32(row))
		}
	}
	slices.SortFunc(rows, func(a, b int32) int {
		return cmp.Or(cmp.Compare(d.Patients[a], d.Patients[b]), cmp.Compare(times[a], times[b]), cmp.Compare(a, b))
	})
	arranged := &Dataset{Schema: courseSchema, Columns: make([][]byte, len(inputs))}
	for len(rows) > 0 {
		patient, count := d.Patients[rows[0]], 1
		for count < len(rows) && d.Patients[rows[count]] == patient {
			count++
		}
		arranged.appendCourse(inputs, rows[:count])
		if d.PatientIDs != nil {
			arranged.PatientIDs = append(arranged.PatientIDs, d.PatientIDs[patient])
		}
		rows = rows[count:]
	}
	return arranged
}

// appendCourse takes one patient's rows of inputs, in the order of their times.
func (d *Dataset) appendCourse(inputs [][]byte, rows []int32) {
	course, start := d.Schema.Course(), d.RowCount()
	times, events := inputs[schema.CourseTimeIndex], inputs[course.EventIndex]
	findFirstValue := func(index int, rows []int32) (code byte) {
		missingCode := d.Schema.Columns[index].MissingCode()
		for _, row := range rows {
			if code = inputs[index][row]; code != missingCode {
				break
			}
		}
		return code
	}
	eventTime := course.MaxTime + 1
	if position := slices.IndexFunc(
		rows,
		func(row int32) bool { return events[row] == schema.EventCode },
	); position >= 0 {
		eventTime = int(times[rows[position]])
	}
	appendStep := func(time int, rows []int32) {
		event := byte(0)
		if time >= eventTime {
			event = schema.EventCode
		}
		d.Patients = append(d.Patients, uint32(d.PatientCount))
		d.Columns[schema.CourseIDIndex] = append(d.Columns[schema.CourseIDIndex], 0)
		d.Columns[schema.CourseTimeIndex] = append(d.Columns[schema.CourseTimeIndex], byte(time))
		d.Columns[course.EventIndex] = append(d.Columns[course.EventIndex], event)
		for _, index := range course.MeasurementIndexes {
			d.Columns[index] = append(d.Columns[index], findFirstValue(index, rows))
		}
	}
	if course.IsSurvival() {
		appendStep(min(int(times[rows[len(rows)-1]]), eventTime, course.MaxTime), nil)
	} else {
		for first, end := 0, 1; first < len(rows); end++ {
			if end == len(rows) || times[rows[end]] != times[rows[first]] {
				appendStep(int(times[rows[first]]), rows[first:end])
				first = end
			}
		}
	}
	d.Columns[schema.CourseIDIndex][start] = schema.FirstStepCode
	for _, index := range course.StaticIndexes {
		d.Columns[index] = append(
			d.Columns[index],
			slices.Repeat([]byte{findFirstValue(index, rows)}, d.RowCount()-start)...)
	}
	d.PatientCount++
}
