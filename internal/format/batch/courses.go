package batch

import (
	"bytes"
	"fmt"

	"cirrus.example/cirrus/internal/format/schema"
)

// ListCourseBounds returns the first row of each course, and then the row count. markers is the ID column of a
// course table. The first row starts a course, whatever its code is.
func ListCourseBounds(markers []byte) []int {
	bounds := make([]int, 0, bytes.Count(markers, []byte{schema.FirstStepCode})+2)
	for row, marker := range markers {
		if marker == schema.FirstStepCode || row == 0 {
			bounds = append(bounds, row)
		}
	}
	return append(bounds, len(markers))
}

// checkCourses requires courses with increasing times, constant static columns and at most one event.
func (b *Batch) checkCourses() error {
	course := b.Schema.Course()
	markers, times, events := b.Columns[schema.CourseIDIndex], b.Columns[schema.CourseTimeIndex], b.Labels()
	for row, marker := range markers {
		problem := ""
		switch {
		case int(times[row]) > course.MaxTime || marker > schema.FirstStepCode:
			problem = "has no time or no course"
		case marker == schema.FirstStepCode:
		case row == 0 || course.IsSurvival():
			problem = "must start a course"
		case times[row] <= times[row-1]:
			problem = "is not later than the previous step of its course"
		case events[row] < events[row-1]:
			problem = "has no event, but the previous step of its course has"
		}
		if problem != "" {
			return fmt.Errorf("row %d %s", row, problem)
		}
	}
	for _, index := range course.StaticIndexes {
		for row, codes := 1, b.Columns[index]; row < b.RowCount; row++ {
			if codes[row] != codes[row-1] && markers[row] != schema.FirstStepCode {
				return fmt.Errorf(
					"static column %q changes within a course, in row %d",
					b.Schema.Columns[index].Name,
					row,
				)
			}
		}
	}
	return nil
}
