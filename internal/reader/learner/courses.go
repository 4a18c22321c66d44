package learner

import (
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// flattenCourses returns a table with the same rows and column indexes, in which a step shows its history: every
// measurement but the target has its last known value. The ID becomes an indicator of the first step.
func flattenCourses(data *dataset.Dataset, synthetic []Examples, targetIndex int) (*dataset.Dataset, []Examples) {
	courseSchema := data.Schema
	flattenColumns := func(columns [][]byte) [][]byte {
		flat := slices.Clone(columns)
		for _, index := range courseSchema.Course().MeasurementIndexes {
			codes, missingCode := slices.Clone(columns[index]), courseSchema.Columns[index].MissingCode()
			for row := 1; row < len(codes) && index != targetIndex; row++ {
				if codes[row] == missingCode && columns[schema.CourseIDIndex][row] != schema.FirstStepCode {
					codes[row] = codes[row-1]
				}
			}
			flat[index] = codes
		}
		if targetIndex == courseSchema.Course().EventIndex {
			restrictToOnset(courseSchema, flat)
		}
		if courseSchema.Course().IsSurvival() && targetIndex != schema.CourseTimeIndex {
			// That time is known only once the event has occurred.
			flat[schema.CourseTimeIndex] = make([]byte, len(columns[schema.CourseTimeIndex]))
		}
		return flat
	}
	definitions := slices.Clone(courseSchema.Columns)
	definitions[schema.CourseIDIndex] = schema.Column{
		Name: "first step of " + courseSchema.PatientID, Type: schema.TypeInteger, Max: schema.FirstStepCode,
	}
	flat := *data
	flat.Schema = courseSchema.DeriveTableSchema(definitions, courseSchema.Event, courseSchema.RowBound())
	flat.Columns, synthetic = flattenColumns(data.Columns), slices.Clone(synthetic)
	for index := range synthetic {
		synthetic[index].Columns = flattenColumns(synthetic[index].Columns)
	}
	return &flat, synthetic
}

// restrictToOnset gives flattened courses the task of the view's event probability: the event is missing after its step,
// and a step shows only earlier measurements, because its own may already be effects of the event. It modifies the
// measurements in place.
func restrictToOnset(courseSchema *schema.Schema, flat [][]byte) {
	course := courseSchema.Course()
	events := slices.Clone(flat[course.EventIndex])
	for row, marker := range slices.Backward(flat[schema.CourseIDIndex]) {
		isFirst := row == 0 || marker == schema.FirstStepCode
		if !isFirst && events[row-1] == schema.EventCode {
			events[row] = courseSchema.Columns[course.EventIndex].MissingCode()
		}
		for _, index := range course.MeasurementIndexes {
			if flat[index][row] = courseSchema.Columns[index].MissingCode(); !isFirst {
				flat[index][row] = flat[index][row-1]
			}
		}
	}
	flat[course.EventIndex] = events
}
