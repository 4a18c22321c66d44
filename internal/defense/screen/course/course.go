// Package course screens courses with the checks of package table, on a table with one row for each course.
//
// That row holds the last known values at the step of the event, or else at the last step, and its label is the event.
// The checks assume independent rows, so a row for each step would fail them: a course repeats its own values.
package course

import (
	"bytes"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// projection converts each course to one row.
type projection struct {
	course *schema.Course
	schema *schema.Schema
}

// newProjection omits the time, which may honestly decide the event, because the event ends the time at risk.
func newProjection(courseSchema *schema.Schema) projection {
	columns := courseSchema.Columns[schema.CourseTimeIndex+1:]
	return projection{courseSchema.Course(), courseSchema.DeriveTableSchema(columns, courseSchema.Event, 1)}
}

// projectColumns takes the columns of valid courses.
func (p projection) projectColumns(columns [][]byte) [][]byte {
	bounds := batch.ListCourseBounds(columns[schema.CourseIDIndex])
	projected := make([][]byte, len(p.schema.Columns))
	for course, end := range bounds[1:] {
		start := bounds[course]
		if onset := bytes.IndexByte(columns[p.course.EventIndex][start:end], schema.EventCode); onset >= 0 {
			end = start + onset + 1
		}
		for index, codes := range columns[schema.CourseTimeIndex+1:] {
			row, missingCode := end-1, p.schema.Columns[index].MissingCode()
			for row > start && codes[row] == missingCode {
				row--
			}
			projected[index] = append(projected[index], codes[row])
		}
	}
	return projected
}

func (p projection) projectBatch(b *batch.Batch) *batch.Batch {
	columns := p.projectColumns(b.Columns)
	projected := batch.New(p.schema, len(columns[0]))
	for index, codes := range columns {
		copy(projected.Columns[index], codes)
	}
	return projected
}

// ListReferenceChecks describes the statistics of Reference.Measure. A batch has only hundreds of courses, and the two
// checks for lost signal are no confidence bounds, so they need room for the sampling error of a few dozen events.
func ListReferenceChecks(courseSchema *schema.Schema) []check.Check {
	checks, limits := table.ListReferenceChecks(), map[string]float64{"label_signal": 1, "label_noise": 3}
	for index := range checks {
		if limit, isRaised := limits[checks[index].Name]; isRaised && !courseSchema.Course().IsSurvival() {
			checks[index].Floor, checks[index].Ceiling = limit, limit
		}
	}
	return checks
}

// Reference implements screen.Reference.
type Reference struct {
	screen.Reference

	projection projection
}

// FitReference spends the accountant's whole budget on a reference. The privacy unit is the patient.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) *Reference {
	p := newProjection(data.Schema)
	data = data.ArrangeCourses(data.Schema)
	rows := &dataset.Dataset{Schema: p.schema, Columns: p.projectColumns(data.Columns), PatientCount: data.PatientCount}
	for patient := range uint32(data.PatientCount) {
		rows.Patients = append(rows.Patients, patient)
	}
	return &Reference{table.FitReference(rows, accountant), p}
}

// LoadReference decodes a reference that was fitted for courseSchema.
func LoadReference(courseSchema *schema.Schema, encoded []byte) (*Reference, error) {
	p := newProjection(courseSchema)
	reference, err := table.LoadReference(p.schema, encoded)
	return &Reference{reference, p}, err
}

// Measure returns the statistics of table.ListReferenceChecks.
func (r *Reference) Measure(b *batch.Batch) check.Statistics {
	return r.Reference.Measure(r.projection.projectBatch(b))
}

// SelectVersion5Rules implements screen.VersionedReference.
func (r *Reference) SelectVersion5Rules() screen.Reference {
	return &Reference{screen.SelectRules(r.Reference, true), r.projection}
}

// Summarize returns the input of Reference.MeasureSummary. The publisher must not know seed.
func Summarize(b *batch.Batch, seed [32]byte) []byte {
	return table.Summarize(newProjection(b.Schema).projectBatch(b), seed)
}

// Inspector implements screen.Inspector and screen.WindowReader.
type Inspector struct {
	projection projection
	rows       *table.Inspector
}

// NewInspector returns an Inspector with an empty window.
func NewInspector(courseSchema *schema.Schema) *Inspector {
	p := newProjection(courseSchema)
	return &Inspector{p, table.NewInspector(p.schema)}
}

// Inspect returns the statistics of table.ListInspectionChecks.
func (i *Inspector) Inspect(b *batch.Batch) check.Statistics {
	return i.rows.Inspect(i.projection.projectBatch(b))
}

// ReadWindow implements screen.WindowReader.
func (i *Inspector) ReadWindow(statistics check.Statistics) { i.rows.ReadWindow(statistics) }

// Commit implements screen.Inspector.
func (i *Inspector) Commit(b *batch.Batch, statistics check.Statistics, thresholds []float64) {
	i.rows.Commit(i.projection.projectBatch(b), statistics, thresholds)
}

// SetVersion5Rules implements screen.VersionedInspector.
func (i *Inspector) SetVersion5Rules(hasVersion5Rules bool) {
	i.rows.SetVersion5Rules(hasVersion5Rules)
}
