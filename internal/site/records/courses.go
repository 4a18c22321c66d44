package records

import (
	"maps"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// readCourses reads the steps as a table whose first column is the time, and arranges each patient's as one course.
func readCourses(courseSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	columns := map[string]ColumnMapping{}
	maps.Copy(columns, options.Mapping.Columns)
	rule := columns[courseSchema.Time.Name]
	rule.stepTime = courseSchema.Time
	columns[courseSchema.Time.Name] = rule
	options.Mapping.Columns, options.course = columns, courseSchema.Course()
	data, report, err := ReadFiles(courseSchema.DeriveStepSchema(), paths, options)
	if err != nil {
		return nil, nil, err
	}
	return data.ArrangeCourses(courseSchema), report, nil
}

// findUsableSteps is findUsableRows for a course.
func (c *collector) findUsableSteps(course *schema.Course) []bool {
	isLater := c.findLaterStays()
	c.checkStepTimes(course, isLater)
	isKept := c.findUsableRows()
	for row := range isKept {
		isKept[row] = isKept[row] && !isLater[row]
	}
	c.dropLatePatients(course, isKept)
	return isKept
}

// checkStepTimes omits the rows without a time, and reports those that will merge with an earlier row.
func (c *collector) checkStepTimes(course *schema.Course, isLater []bool) {
	time, hasTime := &c.data.Schema.Columns[0], make([][256 / 64]uint64, c.data.PatientCount)
	for row, code := range c.data.Columns[0] {
		word, bit := &hasTime[c.data.Patients[row]][code/64], uint64(1)<<(code%64)
		switch {
		case c.isOmitted[row] || isLater[row]:
			continue
		case code == time.MissingCode():
			c.isOmitted[row] = true
			c.addRowIssue(IssueNoStepTime, time.Name, row, "")
		case *word&bit != 0 && int(code) <= course.MaxTime:
			c.addRowIssue(IssueMergedStep, time.Name, row, "")
		}
		*word |= bit
	}
}

// dropLatePatients clears isKept for the patients whose usable rows are all after the last time. They have no course,
// so the refusal's counts must not include them.
func (c *collector) dropLatePatients(course *schema.Course, isKept []bool) {
	hasStep := make([]bool, c.data.PatientCount)
	for row, time := range c.data.Columns[0] {
		if isKept[row] && (int(time) <= course.MaxTime || course.IsSurvival()) {
			hasStep[c.data.Patients[row]] = true
		}
	}
	for row, patient := range c.data.Patients {
		if isKept[row] && !hasStep[patient] {
			isKept[row] = false
			c.addRowIssue(IssueLatePatient, c.data.Schema.Columns[0].Name, row, "")
		}
	}
}
