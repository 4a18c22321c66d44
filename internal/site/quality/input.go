package quality

import (
	"slices"

	"cirrus.example/cirrus/internal/site/records"
)

// maxMisreadShare is a share of all patients.
const maxMisreadShare = 0.05

// judgeInput names the columns that were ruined before the fit. The other checks cannot see those,
// because their real rows are clamped or blanked in the same way.
func (v *Verdict) judgeInput(input *records.Report) {
	maxPatientCount := int(maxMisreadShare * float64(input.Losses.PatientCount))
	for _, column := range input.Losses.Columns {
		isMisread := max(column.FirstRowMisreadCount, column.MisreadShareSum) > maxPatientCount ||
			column.MisreadCount > column.ReadCount+column.ErasedCount
		isErased := column.ErasedCount > column.ReadCount && column.ReadCount <= maxPatientCount
		// Losses omits the cells that the mapping's out_of_range handles.
		isOutOfRange := slices.ContainsFunc(input.Issues, func(issue records.Issue) bool {
			return issue.Column == column.Name && issue.Kind == records.IssueOutOfRange &&
				2*issue.Count > input.RowCount
		})
		if isMisread || isErased || isOutOfRange {
			v.addWarning("Column %q was not read as written: many of its cells are out of range, unreadable, unknown "+
				"or rounded to 0, and the generator learned the altered values. "+
				"Fix its unit or mapping with 'cirrus site check', and train again.", column.Name)
		}
	}
}
