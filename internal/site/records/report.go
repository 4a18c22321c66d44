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

// IssueKind names a reason why a cell or row was not used as written.
type IssueKind string

// The kinds of issue.
const (
	IssueUnreadableNumber IssueKind = "unreadable_number"
	IssueAmbiguousNumber  IssueKind = "ambiguous_number"
	IssueLocaleDamage     IssueKind = "locale_damage"
	IssueUnexpectedUnit   IssueKind = "unexpected_unit"
	IssueUnreadableDate   IssueKind = "unreadable_date"
	IssueDateOrder        IssueKind = "date_order"
	IssueUnknownCategory  IssueKind = "unknown_category"
	IssueOutOfRange       IssueKind = "out_of_range"
	IssueCensored         IssueKind = "censored"
	IssueLimitOffGrid     IssueKind = "limit_off_grid"
	IssueUnmappedCode     IssueKind = "unmapped_code"
	IssueUnmatchedKey     IssueKind = "unmatched_key"
	IssueConflictingKey   IssueKind = "conflicting_key"
	IssueMalformedRecord  IssueKind = "malformed_record"
	IssueQuotedRecords    IssueKind = "quoted_records"
	IssueNoPatientID      IssueKind = "no_patient_id"
	IssueNoLabel          IssueKind = "no_label"
	IssueRepeatedPatient  IssueKind = "repeated_patient"
	IssueUnreadableImage  IssueKind = "unreadable_image"
	IssueConvertedImage   IssueKind = "converted_image"
	IssueInvalidEncoding  IssueKind = "invalid_encoding"
	IssueRoundedToZero    IssueKind = "rounded_to_zero"
	IssueUnknownTimeZone  IssueKind = "unknown_time_zone"
	IssueEmptyColumn      IssueKind = "empty_column"
	IssueBlankGroupKey    IssueKind = "blank_group_key"
	IssueSkippedFile      IssueKind = "skipped_file"
	IssueUnusedJoin       IssueKind = "unused_join"
	IssueIgnoredResource  IssueKind = "ignored_resource"

	IssueUnitRow             IssueKind = "unit_row"
	IssueAssumedDecimal      IssueKind = "assumed_decimal"
	IssueUnknownComparator   IssueKind = "unknown_comparator"
	IssueUnknownStatus       IssueKind = "unknown_status"
	IssueUncalculatedFormula IssueKind = "uncalculated_formula"
	IssueUnorderedRevision   IssueKind = "unordered_revision"
	IssueObsoleteResult      IssueKind = "obsolete_result"
	IssueWithdrawnResult     IssueKind = "withdrawn_result"
	IssueAmbiguousWithdrawal IssueKind = "ambiguous_withdrawal"

	IssueOverriddenUnit IssueKind = "overridden_unit"
	IssueAmbiguousUnit  IssueKind = "ambiguous_unit"
	IssueUndeclaredUnit IssueKind = "undeclared_unit"
	IssueMixedUnits     IssueKind = "mixed_units"
	IssueUnreadFile     IssueKind = "unread_file"
	IssueUnreadablePath IssueKind = "unreadable_path"
	IssueSkippedName    IssueKind = "skipped_name"

	IssueIgnoredUnit         IssueKind = "ignored_unit"
	IssueConflictingUnit     IssueKind = "conflicting_unit"
	IssueStaffInitials       IssueKind = "staff_initials"
	IssueAmbiguousComparator IssueKind = "ambiguous_comparator"
	IssueConflictingIdentity IssueKind = "conflicting_identity"
	IssueSharedIdentifier    IssueKind = "shared_identifier"
	IssueAmbiguousRevision   IssueKind = "ambiguous_revision"
	IssueAmbiguousPatientID  IssueKind = "ambiguous_patient_id"
	IssueSharedKey           IssueKind = "shared_key"
	IssueRoundedKey          IssueKind = "rounded_key"
	IssueSplitEncounter      IssueKind = "split_encounter"
	IssueMergedEncounters    IssueKind = "merged_encounters"
	IssueAmbiguousBinaryID   IssueKind = "ambiguous_binary_id"
	IssueAmbiguousCode       IssueKind = "ambiguous_code"
	IssueConflictingCode     IssueKind = "conflicting_code"
	IssueAmbiguousBoolean    IssueKind = "ambiguous_boolean"
	IssueAmbiguousClassIndex IssueKind = "ambiguous_class_index"
	IssueAmbiguousSource     IssueKind = "ambiguous_source"
	IssueBlankJoinedID       IssueKind = "blank_joined_id"
	IssueSharedImage         IssueKind = "shared_image"
	IssueRepeatedImage       IssueKind = "repeated_image"
)

var adviceByKind = map[IssueKind]string{
	IssueUnreadableNumber: "Not a number; read as missing. " +
		"Translate such text with the column's values or missing setting.",
	IssueAmbiguousNumber: `The mark may be a decimal or a thousands separator; read as missing. Set the mapping's decimal to "." or ",".`,
	IssueLocaleDamage: "Several periods in one number; read as missing. " +
		"A spreadsheet with another locale probably removed the decimal marks, " +
		`so OTHER VALUES IN THIS FILE MAY BE WRONG TOO: export it again. If periods do group thousands here, set decimal: ",".`,
	IssueUnexpectedUnit: "The unit has no known conversion to the schema's; read as missing. " +
		"Add it to the column's factors.",
	IssueUnreadableDate: "Not a date, or its day and month could be swapped; read as missing. " +
		"Set the mapping's date_format, as in DD/MM/YYYY.",
	IssueDateOrder: "The date is before its start date; read as missing.",
	IssueUnknownCategory: "Not one of the schema's values; read as missing. Leading and trailing zeros count. " +
		"Translate it with the column's values setting.",
	IssueOutOfRange: "Outside the schema's range; clamped, or missing with out_of_range: missing. " +
		"Check the unit, and list placeholders under missing.",
	IssueCensored: "A detection limit; read as the adjacent level beyond the limit. No action is needed.",
	IssueLimitOffGrid: "A detection limit at the end of the schema's grid; read as the limit itself. " +
		"A wider range or a log scale would keep it distinct.",
	IssueUnmappedCode: "No column lists this test code; the record is ignored.",
	IssueUnmatchedKey: "The joined file has no row with this key and, if it has the patient ID's field, this patient; " +
		"its fields are blank.",
	IssueConflictingKey: "The joined file repeats a key with other values; the first row is used.",
	IssueMalformedRecord: "The record is dropped. With too many fields, quote the cells that hold the separator, " +
		"or set the mapping's row_names: true if each record starts with R's row names.",
	IssueQuotedRecords: "Lines of a quoted field have as many fields as a record; they are read as the field's text. " +
		"If they are records, remove the stray quote.",
	IssueNoPatientID: "The patient ID is blank or listed under missing, is not UTF-8, was rounded by a spreadsheet (1.2E+11) or a floating-point type, " +
		"or needs the mapping's decimal (12.000); the record is dropped. If only a patient's first row has it, set fill_down.",
	IssueNoLabel: "The label is missing or unknown; the row is dropped. Set the label's values or default.",
	IssueRepeatedPatient: "The schema allows one row per patient; the later rows are dropped. To merge them, " +
		"set group_by to the patient ID.",
	IssueUnreadableImage: "The image could not be decoded; the row is dropped.",
	IssueConvertedImage:  "The image is used after this conversion. Check that it is a scan of the expected kind.",
	IssueInvalidEncoding: "The text is not UTF-8; read as missing. Set the mapping's encoding, such as windows-1252.",
	IssueRoundedToZero: "Nearer to 0 than to the next level of the schema's grid; read as 0. Check the unit. " +
		"If it is right, the schema needs a narrower range or a log scale.",
	IssueUnknownTimeZone: "The timestamp has no time zone, so its calendar day is that in UTC. " +
		"Set the mapping's time_zone, as in America/Chicago.",
	IssueEmptyColumn: "No row has a value in this column. Check its source, codes, dates and joins, " +
		"or set absent: true if this site does not record it.",
	IssueBlankGroupKey: "The group_by field is blank; " +
		"the record merges only with those of the same day in order_by, or else of the same other keys.",
	IssueSkippedFile: "The file is empty, or its header does not fit the mapping; none of its records is read.",
	IssueUnusedJoin: "Every field of the joined file that the mapping names is taken from an earlier file; " +
		"the join has no effect. Rename the field, and set source.",
	IssueIgnoredResource: "Only Observations with a coded test and a Patient as their subject are read from the input, " +
		"and Patients from a joined file; the resource is ignored.",
	IssueUnitRow: "The cell holds only a unit, as in a second header row, and THE COLUMN IS NOT READ IN THAT UNIT. " +
		"Set the column's unit. If the unit does not apply to the other rows, list it under missing.",
	IssueAssumedDecimal: "The mark may be a decimal or a thousands separator; the reading in the schema's range is used. " +
		`Set the mapping's decimal to "." or ",".`,
	IssueUnknownComparator: "Not a known comparator; the value is read as missing. Export <, <=, >, >= or =, " +
		"or list the words that mark a measurement under the mapping's missing. Rename a field that holds no comparators.",
	IssueUnknownStatus: "Not a known status; the result is read as missing. Export final, preliminary, corrected or cancelled, " +
		"or list the words that mean final under the mapping's missing.",
	IssueUncalculatedFormula: "The workbook stores no result for this formula, or only a placeholder; the cell is unreadable. " +
		"Recalculate the workbook in a spreadsheet and save it, or export values.",
	IssueUnorderedRevision: "Copies of this Observation differ, and no version, time or status orders them; " +
		"the last in the input is used. Export meta.versionId, or name the files from oldest to newest.",
	IssueObsoleteResult: "A DELETE entry, or a later copy that lacks this subject, replaces the Observation, but IT IS STILL USED, " +
		"because only a patient's own records may change their rows. Remove it, or make a full export.",
	IssueWithdrawnResult: "This record withdraws an earlier result with the same patient, test and time, which is not used. " +
		"If it withdraws only a duplicate, remove it from the export.",
	IssueAmbiguousWithdrawal: "This record may withdraw a result, but it precedes that result, lacks a time of day or has an " +
		"unreadable value, so THAT RESULT IS STILL USED. " +
		"Set order_by and export the records from oldest to newest, or remove the withdrawn results.",
	IssueIgnoredUnit: "The header or a nearby field may name another unit, which is not applied. " +
		"If it is the unit of these values, set the column's unit_source to that field, or correct its unit and factors.",
	IssueOverriddenUnit: "The value's unit field disagrees with the column's unit setting; the field is used. " +
		"If it is the unit of these values, name it in unit_source or long.unit. Otherwise rename it.",
	IssueAmbiguousUnit: "A unit field that may belong to another value disagrees with the header, the unit setting or " +
		"another unit field; read as missing. Name the right field in unit_source or long.unit, or rename the wrong one.",
	IssueUndeclaredUnit: "A field that may belong to another value names this unit, which IS NOT APPLIED. If it is the unit " +
		"of these values, set unit_source to the field. Otherwise set the column's unit, or rename the field if a unit is declared.",
	IssueMixedUnits: "The values have different units, and ARE NOT CONVERTED, because the schema's column has no unit. " +
		"List each unit in the column's factors, as in {months: 0.08333, years: 1}.",
	IssueUnreadFile: "The directory has a Parquet file whose name is unlike those of its parts, so it may be a copy; " +
		"it is not read. If it is a part, give it the extension .parquet. Otherwise move it out of the directory.",
	IssueUnreadablePath: "The file or directory cannot be read, or the link has no target; ANY RECORDS IN IT ARE " +
		"NOT READ. Restore its permissions, content or target, or move it out of the input directory.",
	IssueSkippedName: "The name starts with an underscore, so ITS RECORDS ARE NOT READ. To read them, rename it, or name it " +
		"in its own --input or join. Otherwise move it out of the input, or start its name with a period.",
	IssueConflictingUnit: "The header and the column's unit setting disagree; the setting is used. If the header is right, " +
		"remove the setting. Otherwise correct the header, or replace the setting by a factor for the header's unit.",
	IssueStaffInitials: "The operator field holds letters that are no comparator; they are read as initials, " +
		"and the value as a measurement. If they mark a detection limit, export <, <=, > or >=.",
	IssueAmbiguousComparator: "The operator field also holds initials, but THESE ARE READ AS COMPARATORS. " +
		"Rename the field if it names staff.",
	IssueConflictingIdentity: "Patient entries with different birth dates, genders or identifiers are read as ONE PATIENT, " +
		"or one URN or medical record number is read as SEVERAL PATIENTS. " +
		"Give each person one unique Patient id and their own URNs, and each Bundle its Patient entry. " +
		"If two facilities use one record number, give each identifier its system.",
	IssueSharedIdentifier: "Patient entries with this identifier, and no different birth date or gender, are read as " +
		"SEVERAL PATIENTS. If they are one person, give them one Patient id. " +
		"Otherwise omit the identifier, or give it the system of its assigner.",
	IssueAmbiguousRevision: "An Observation with the same id, but of another visit, day or test, is read as a later " +
		"copy, so THIS ONE IS NOT USED. Give each result its own id, and copies a meta.versionId.",
	IssueAmbiguousPatientID: "Patient IDs such as 1.001 and 1001 both occur, and are read as ONE PATIENT. " +
		`Set the mapping's decimal to "." if they are different people, or else to ",".`,
	IssueSharedKey: "Several patients have this key in the joined file that supplies the patient ID, so ALL RECORDS WITH " +
		"THE KEY ARE DROPPED. Make each key unique to a patient, or add the patient ID to the input.",
	IssueRoundedKey: "The join key is too large for its floating-point type, so digits may be lost and THE RECORD IS " +
		"DROPPED. Export the key from its source as an integer or as text.",
	IssueSplitEncounter: "Encounters of one patient share an id or identifier, but nothing shows whether they are one " +
		"visit; they are read as SEVERAL ROWS. If they are one, refer to each visit as Encounter/id, with its own id.",
	IssueMergedEncounters: "Encounters of one patient share a local id or URN, but have different starts or only the " +
		"patient's identifier; they are read as ONE ROW. If they are several visits, give each its own id and URN.",
	IssueAmbiguousBinaryID: "Binary IDs that are also valid text are read without case and padding, so DIFFERENT IDS ARE " +
		"READ AS ONE, or a UUID's text and bytes as TWO PATIENTS. Export the IDs as integers, hexadecimal text or UUIDs.",
	IssueAmbiguousCode: "The test code occurs in several cases or FHIR systems, and ALL ARE READ AS ONE TEST. " +
		"If they are different tests, give them different codes in the export, or omit the other test.",
	IssueConflictingCode: "Different columns list test codes that differ only in case, and EACH COLUMN GETS THE RESULTS " +
		"OF BOTH. Give the tests different codes in the export. If they are one test, spell it alike in the mapping.",
	IssueAmbiguousBoolean: "t and f may be PostgreSQL's booleans, but one that the missing for all columns lists is read " +
		"as missing. Translate that letter with the column's values if it is a boolean. Otherwise list it under the " +
		"column's own missing.",
	IssueAmbiguousClassIndex: "This number is both a class and the index of another, and THE .npz " +
		"LABELS ARE READ AS INDEXES. To state what they are, " + classIndexAdvice + ".",
	IssueAmbiguousSource: "No field has this name, so THE ARRAY images OR labels IS READ, although a joined file has " +
		"an unmapped field. Set source to the name of the array or of that field.",
	IssueBlankJoinedID: "This row of a joined file has no patient ID, so IT MATCHES NO RECORD. For merged cells, list " +
		"the patient ID under fill_down. Otherwise add the ID, or delete the row.",
	IssueSharedImage: "Several patients have this image, so ITS PATIENT IS NOT PROTECTED, and a batch may reproduce it. " +
		"Check the paths and join keys, list a placeholder under missing, and give each person one ID.",
	IssueRepeatedImage: "Several rows have this image, and without patient IDs each counts as ANOTHER PATIENT, which " +
		"weakens its protection. Remove the repeated lines, or list a placeholder under missing.",
}

// Issue counts one kind of problem in one column.
type Issue struct {
	Kind IssueKind `json:"kind"`
	// Column is a schema column, an input field or a joined file. It is empty for a whole record.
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
	DroppedRowCount     int     `json:"dropped_row_count"`
	UnreadableCellCount int     `json:"unreadable_cell_count"`
	UnknownCellCount    int     `json:"unknown_cell_count"`
	ClampedCellCount    int     `json:"clamped_cell_count"`
	Issues              []Issue `json:"issues"`
	Losses              Losses  `json:"-"`
	// MayOmitParts reports that a path of IssueUnreadablePath may be a part or a directory of parts.
	MayOmitParts bool `json:"-"`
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

func (l issueLog) mergeIssue(added *Issue) {
	key := issueKey{added.Kind, added.Column}
	issue := l[key]
	if issue == nil {
		issue = &Issue{Kind: key.kind, Column: key.column, FirstLine: added.FirstLine, FirstFile: added.FirstFile,
			Advice: adviceByKind[key.kind]}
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
		example = strings.ToValidUTF8(example, "\ufffd")
		if issue.Kind != IssueSkippedFile { // Its example is an error, which ends with the fix.
			example = fmt.Sprintf("%.300s", example)
		}
		if !slices.Contains(issue.Examples,
			example) {
			issue.Examples = append(issue.Examples, example)
		}
	}
}

func (l issueLog) buildReport() *Report {
	report := &Report{Issues: []Issue{}}
	for _, issue := range l {
		// LT is in doubt only beside other initials.
		if issue.Kind == IssueAmbiguousComparator && l[issueKey{IssueStaffInitials, issue.Column}] == nil {
			continue
		}
		report.Issues = append(report.Issues, *issue)
		switch issue.Kind {
		case IssueUnreadableNumber, IssueAmbiguousNumber, IssueLocaleDamage, IssueUnexpectedUnit, IssueUnreadableDate,
			IssueDateOrder, IssueUnitRow, IssueUnknownComparator, IssueUnknownStatus,
			IssueInvalidEncoding, IssueAmbiguousUnit, IssueAmbiguousBoolean:
			report.UnreadableCellCount += issue.Count
		case IssueUnknownCategory:
			report.UnknownCellCount += issue.Count
		case IssueOutOfRange:
			report.ClampedCellCount += issue.Count
		case IssueMalformedRecord, IssueNoPatientID, IssueNoLabel, IssueRepeatedPatient, IssueUnreadableImage,
			IssueRoundedKey:
			report.DroppedRowCount += issue.Count
		}
	}
	slices.SortFunc(
		report.Issues,
		func(a, b Issue) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Column, b.Column)) },
	)
	return report
}
