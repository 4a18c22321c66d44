package records

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// The examples of an unreadable image are the files to repair, so the report keeps more of them.
const (
	maxExampleCount      = 3
	maxImageExampleCount = 100
)

// Issue counts one kind of problem in one column.
type Issue struct {
	Kind IssueKind `json:"kind"`
	// Column is a schema column, an input field, a joined file or a constraint. It is empty for a whole record.
	Column string `json:"column,omitempty"`
	Count  int    `json:"count"`
	// FirstLine is 0 for an issue of a whole column or join.
	FirstLine int `json:"first_line"`
	// FirstFile is the file of FirstLine, if the input has several.
	FirstFile string `json:"first_file,omitempty"`
	// Examples holds the first distinct cells, which may be patient data.
	Examples []string `json:"examples,omitempty"`
	// Advice states the consequence and the fix.
	Advice string `json:"advice"`
	Effect Effect `json:"-"`
}

// FormatLocation describes where the issue first occurs.
func (i Issue) FormatLocation() string {
	if i.FirstLine == 0 {
		return "every line"
	}
	if i.FirstFile == "" {
		return fmt.Sprintf("line %d", i.FirstLine)
	}
	return fmt.Sprintf("line %d of %s", i.FirstLine, i.FirstFile)
}

// Report describes a read. It is exact, not differentially private, and must not leave the site.
type Report struct {
	Format       source.Format `json:"format"`
	RowCount     int           `json:"row_count"`
	PatientCount int           `json:"patient_count"`
	// The following counts summarize Issues.
	DroppedRowCount     int `json:"dropped_row_count"`
	UnreadableCellCount int `json:"unreadable_cell_count"`
	UnknownCellCount    int `json:"unknown_cell_count"`
	ClampedCellCount    int `json:"clamped_cell_count"`
	// UnattributedRecordCount is the part of DroppedRowCount that names no patient. It must never enter a noisy
	// score, which one patient could then move by any amount.
	UnattributedRecordCount int     `json:"unattributed_record_count"`
	Issues                  []Issue `json:"issues"`
	Losses                  Losses  `json:"-"`
}

type issueKey struct {
	kind   IssueKind
	column string
}

// issueLog accumulates issues on one goroutine.
type issueLog map[issueKey]*Issue

func (l issueLog) addIssue(kind IssueKind, column string, line int, example string) {
	l.mergeIssue(&Issue{Kind: kind, Column: column, Count: 1, FirstLine: line, Examples: []string{example}})
}

// addSkippedRecords takes the name of the block's joined file, or "".
func (l issueLog) addSkippedRecords(block *source.Block, joinName string) {
	for _, record := range block.Malformed {
		l.addIssue(IssueMalformedRecord, joinName, record.Line, record.Cause)
	}
	for _, record := range block.Quoted {
		l.addIssue(IssueQuotedRecords, joinName, record.Line, record.Cause)
	}
}

func (l issueLog) mergeIssue(added *Issue) {
	key := issueKey{added.Kind, added.Column}
	issue := l[key]
	if issue == nil {
		issue = &Issue{Kind: key.kind, Column: key.column, FirstLine: added.FirstLine, FirstFile: added.FirstFile}
		l[key] = issue
	}
	issue.Count += added.Count
	exampleLimit := maxExampleCount
	if issue.Kind == IssueUnreadableImage {
		exampleLimit = maxImageExampleCount
	}
	for _, example := range added.Examples {
		if example == "" || len(issue.Examples) == exampleLimit || slices.Contains(issue.Examples, example) {
			continue
		}
		example = fmt.Sprintf("%.300s", strings.ToValidUTF8(example, "\ufffd"))
		if !slices.Contains(issue.Examples, example) {
			issue.Examples = append(issue.Examples, example)
		}
	}
}

// buildReport admits one row of totals for each file.
func (l issueLog) buildReport(fileCount int) *Report {
	for key, issue := range l {
		if key.kind == IssueTotalsRow && issue.Count > fileCount {
			issue.Kind = IssueNoPatientID
			delete(l, key)
			l.mergeIssue(issue)
		}
	}
	report, countsByEffect := &Report{Issues: []Issue{}}, map[Effect]int{}
	for _, issue := range l {
		issue.Effect, issue.Advice = descriptionsByKind[issue.Kind].effect, descriptionsByKind[issue.Kind].advice
		report.Issues = append(report.Issues, *issue)
		countsByEffect[issue.Effect] += issue.Count
	}
	report.UnreadableCellCount, report.UnknownCellCount = countsByEffect[EffectCell], countsByEffect[EffectUnknown]
	report.ClampedCellCount, report.UnattributedRecordCount = countsByEffect[EffectClamped], countsByEffect[EffectUnattributed]
	report.DroppedRowCount = countsByEffect[EffectDropped] + countsByEffect[EffectOmitted] + report.UnattributedRecordCount
	slices.SortFunc(report.Issues, func(a, b Issue) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Column, b.Column))
	})
	return report
}
