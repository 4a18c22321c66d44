package records

import (
	"cmp"
	"maps"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// readCourses reads the steps as a table whose first column is the time, and arranges each patient's as one course.
func readCourses(courseSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	columns := map[string]ColumnMapping{}
	maps.Copy(columns, options.Mapping.Columns)
	// A stay that outlasts the schema's last time is no fault.
	rule := columns[courseSchema.Time.Name]
	rule.OutOfRange = cmp.Or(rule.OutOfRange, "clamp")
	columns[courseSchema.Time.Name] = rule
	options.Mapping.Columns, options.course = columns, courseSchema.Course()
	data, report, err := ReadFiles(courseSchema.DeriveStepSchema(), paths, options)
	if err != nil {
		return nil, nil, err
	}
	return data.ArrangeCourses(courseSchema), report, nil
}

// checkStepTimes omits the rows without a time, and reports those that will merge with an earlier row.
func (c *collector) checkStepTimes(course *schema.Course) {
	time, hasTime := &c.data.Schema.Columns[0], make([][256 / 64]uint64, c.data.PatientCount)
	for row, code := range c.data.Columns[0] {
		word, bit := &hasTime[c.data.Patients[row]][code/64], uint64(1)<<(code%64)
		switch {
		case c.isOmitted[row]:
		case code == time.MissingCode():
			c.isOmitted[row] = true
			c.addRowIssue(IssueNoStepTime, time.Name, row, "")
		case *word&bit != 0 && int(code) <= course.MaxTime:
			c.addRowIssue(IssueMergedStep, time.Name, row, "")
		}
		*word |= bit
	}
}
