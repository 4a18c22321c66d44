package records

import "cirrus.example/cirrus/internal/site/records/source"

// IssueKind names a reason why a cell or row was not used as written.
type IssueKind string

// The kinds of issue.
const (
	IssueUnreadableNumber      IssueKind = "unreadable_number"
	IssueAmbiguousNumber       IssueKind = "ambiguous_number"
	IssueLocaleDamage          IssueKind = "locale_damage"
	IssueUnexpectedUnit        IssueKind = "unexpected_unit"
	IssueAmbiguousUnit         IssueKind = "ambiguous_unit"
	IssueAmbiguousQualifier    IssueKind = "ambiguous_qualifier"
	IssueMixedUnits            IssueKind = "mixed_units"
	IssueMixedSystems          IssueKind = "mixed_systems"
	IssueAmbiguousCode         IssueKind = "ambiguous_code"
	IssueUnknownComparator     IssueKind = "unknown_comparator"
	IssueUnknownStatus         IssueKind = "unknown_status"
	IssueUnreadableDate        IssueKind = "unreadable_date"
	IssueDateOrder             IssueKind = "date_order"
	IssueUnknownTime           IssueKind = "unknown_time"
	IssueRepeatedTime          IssueKind = "repeated_time"
	IssueNoStepTime            IssueKind = "no_step_time"
	IssueMergedStep            IssueKind = "merged_step"
	IssueOverlappingStays      IssueKind = "overlapping_stays"
	IssueLaterStay             IssueKind = "later_stay"
	IssueOutsideStay           IssueKind = "outside_stay"
	IssueStaticOnly            IssueKind = "static_only"
	IssueVariedStatic          IssueKind = "varied_static"
	IssueRepeatedSurvivalRow   IssueKind = "repeated_survival_row"
	IssueEventAtStart          IssueKind = "event_at_start"
	IssueDateWithoutTime       IssueKind = "date_without_time"
	IssueBrokenConstraint      IssueKind = "broken_constraint"
	IssueEarlyStep             IssueKind = "early_step"
	IssueLateStep              IssueKind = "late_step"
	IssueLatePatient           IssueKind = "late_patient"
	IssueMixedTimeZones        IssueKind = "mixed_time_zones"
	IssueInvalidEncoding       IssueKind = "invalid_encoding"
	IssueUncalculatedFormula   IssueKind = "uncalculated_formula"
	IssueConflictingKey        IssueKind = "conflicting_key"
	IssueAbsentField           IssueKind = "absent_field"
	IssueBlankEvent            IssueKind = "blank_event"
	IssueObsoleteResult        IssueKind = "obsolete_result"
	IssueUnorderedRevision     IssueKind = "unordered_revision"
	IssueAmbiguousWithdrawal   IssueKind = "ambiguous_withdrawal"
	IssueUnknownCategory       IssueKind = "unknown_category"
	IssueOutOfRange            IssueKind = "out_of_range"
	IssueUnreadableImage       IssueKind = "unreadable_image"
	IssueNoLabel               IssueKind = "no_label"
	IssueRepeatedPatient       IssueKind = "repeated_patient"
	IssueUnreadableKey         IssueKind = "unreadable_key"
	IssueUnknownVisit          IssueKind = "unknown_visit"
	IssueSharedKey             IssueKind = "shared_key"
	IssueConflictingIdentity   IssueKind = "conflicting_identity"
	IssueSharedImage           IssueKind = "shared_image"
	IssueMalformedRecord       IssueKind = "malformed_record"
	IssueTrailingSeparator     IssueKind = "trailing_separator"
	IssueQuotedRecords         IssueKind = "quoted_records"
	IssueNoPatientID           IssueKind = "no_patient_id"
	IssueUnattributedJoinedRow IssueKind = "unattributed_joined_row"
	IssueUnitRow               IssueKind = "unit_row"
	IssueEmptyFile             IssueKind = "empty_file"
	IssueTotalsRow             IssueKind = "totals_row"
	IssueCensored              IssueKind = "censored"
	IssueLimitOffGrid          IssueKind = "limit_off_grid"
	IssueRoundedToZero         IssueKind = "rounded_to_zero"
	IssueConvertedImage        IssueKind = "converted_image"
	IssueUnmappedCode          IssueKind = "unmapped_code"
	IssueUnmatchedKey          IssueKind = "unmatched_key"
	IssueEmptyColumn           IssueKind = "empty_column"
	IssueBlankGroupKey         IssueKind = "blank_group_key"
	IssueUnusedJoin            IssueKind = "unused_join"
	IssueIgnoredResource       IssueKind = "ignored_resource"
	IssueWithdrawnResult       IssueKind = "withdrawn_result"
	IssueRepeatedImage         IssueKind = "repeated_image"
	IssueRepeatedFile          IssueKind = "repeated_file"
	IssueUnconvertedUnit       IssueKind = "unconverted_unit"
)

// Effect classifies the consequence of an issue.
type Effect int

// The effects.
const (
	EffectNone Effect = iota
	// EffectCell, EffectUnknown and EffectClamped lose or alter one cell.
	EffectCell
	EffectUnknown
	EffectClamped
	// EffectDropped drops a row that lacks what a fit needs, and EffectOmitted one whose owner or visit is doubtful.
	EffectDropped
	EffectOmitted
	// EffectUnattributed drops a record that names no patient. One patient can have any number of those.
	EffectUnattributed
)

var issuesByDoubt = [...]IssueKind{
	source.DoubtFormula: IssueUncalculatedFormula, source.DoubtVisit: IssueUnknownVisit,
	source.DoubtObsolete: IssueObsoleteResult, source.DoubtRevision: IssueUnorderedRevision,
	source.DoubtConflict: IssueConflictingKey, source.DoubtAbsent: IssueAbsentField,
}

// descriptionsByKind holds the effect of each issue, and advice that states it and the fix.
var descriptionsByKind = map[IssueKind]struct {
	effect Effect
	advice string
}{
	IssueUnknownTime: {EffectCell,
		"The record has no usable time or time_per, so derived columns omit its results, and a row without any time " +
			"has none. Name a field of numbers in the mapping's time_source or, if the schema's time has a unit, " +
			"one of dates in order_by. A workbook's fractions need time_source, and a duration needs a time with a unit."},
	IssueRepeatedTime: {EffectCell,
		"Two rows of the patient have the same time, so the patient's derived columns are missing. If the time " +
			"restarts at each stay, name the stay's field in the mapping's time_per; else merge the rows with group_by."},
	IssueNoStepTime: {EffectOmitted,
		"The step has no usable time or time_per; the row is omitted. The time is a number of units since the course " +
			"began; for dates, use time_since."},
	IssueOverlappingStays: {
		EffectOmitted,
		"The patient's time restarts: two stays overlap, the start date or a static value changes, or times recur with " +
			"other values. The patient's rows are omitted. Name the stay's field in the mapping's time_per. If the " +
			"time does not restart, name the patient ID there.",
	},
	IssueLaterStay: {EffectDropped,
		"A course is the patient's first stay; the rows of other stays are dropped."},
	IssueOutsideStay: {EffectDropped,
		"The time_per field is blank, so the record belongs to no stay; it is dropped."},
	IssueEarlyStep: {EffectDropped,
		"The time is before the start of the course; the record is dropped, except for static values that the course " +
			"lacks. If it should count, move the origin."},
	IssueStaticOnly: {EffectDropped,
		"The record has no time, and the patient has no usable step; it is dropped."},
	IssueVariedStatic: {EffectNone,
		"The patient has several values in this static column; the first is used. If they are of different stays, " +
			"name the stay's field in the mapping's time_per."},
	IssueRepeatedSurvivalRow: {EffectNone,
		"The patient has several rows; the first event counts, or else the last time. If they are of different " +
			"stays, name the stay's field in the mapping's time_per."},
	IssueEventAtStart: {EffectNone,
		"The event is at the first step of a longer course. If the field is a flag of the whole stay, export it only " +
			"from the time of the event on, or as a record with that time."},
	IssueDateWithoutTime: {EffectCell,
		"A date without a time of day, where hours or minutes count. An event is put at the end of that day, and a " +
			"start at midnight; other steps are omitted, and derived columns are missing. Export the time, as in " +
			"2024-03-02 00:00."},
	IssueBrokenConstraint: {EffectNone,
		"The row breaks this constraint of the schema, so no such row can be published. Check the sources, units and " +
			"codes of its columns."},
	IssueLateStep: {EffectNone,
		"The time is after the schema's last, so the course ends before this step; a survival table censors it there."},
	IssueLatePatient: {EffectDropped,
		"All of the patient's steps are after the schema's last time; the rows are dropped. Check the time's unit " +
			"and origin."},
	IssueMixedTimeZones: {EffectCell,
		"Only some of the patient's times have an offset from UTC, so durations and derived columns are missing. " +
			"Add the zone of the others to the mapping, as in time_zone: America/Chicago."},
	IssueMergedStep: {
		EffectNone,
		"Two rows of the patient round to the same time; they merge, and each column keeps its earliest value. If the " +
			"time restarts at each stay, name the stay's field in the mapping's time_per.",
	},
	IssueUnreadableNumber: {EffectCell,
		"Not a number; read as missing. Translate such text with the column's values or missing setting."},
	IssueAmbiguousNumber: {EffectCell,
		"The mark may be a decimal or a thousands separator; read as missing. Add to the mapping: " +
			`decimal: "." or decimal: ",".`},
	IssueLocaleDamage: {EffectCell,
		"Several periods in one number; read as missing. A spreadsheet with another locale probably " +
			"removed the decimal marks, so OTHER VALUES IN THIS FILE MAY BE WRONG TOO: export it again. If " +
			`periods do group thousands here, set decimal: ",".`},
	IssueUnexpectedUnit: {EffectCell,
		"The unit has no known conversion to the column's; read as missing. Add it to the column's factors."},
	IssueAmbiguousUnit: {EffectCell,
		"A unit field that the mapping does not name disagrees with the header or the unit setting; read " +
			"as missing. Name the field in the column's unit_source, or list it under ignore."},
	IssueAmbiguousQualifier: {EffectCell,
		"Another field may hold this value's unit or comparator, which would change it; read as missing. Add one of " +
			"the example's two lines to the mapping."},
	IssueMixedUnits: {EffectCell,
		"The results have different units, and ARE NOT CONVERTED, because the schema's column has none. " +
			"Set the column's unit to the one that the alliance expects, or list each in its factors. If the " +
			"field names wards, list it under the mapping's ignore."},
	IssueMixedSystems: {EffectCell,
		"The code occurs in several FHIR systems, and ALL ARE READ AS ONE TEST. List it in the column's " +
			"codes as SYSTEM|CODE for each system that means this test."},
	IssueAmbiguousCode: {EffectCell,
		"The test code differs from a listed one only in case, number format or FHIR system; read as " +
			"missing. Add it to the column's codes, or to its other_codes if it is another test."},
	IssueUnknownComparator: {EffectCell,
		"Not a known comparator, or possibly initials; the value is read as missing. Name the field in " +
			"the column's comparator_source to accept letters such as LT, or list it under ignore. List the " +
			"words that mark a measurement under the mapping's missing."},
	IssueUnknownStatus: {EffectCell,
		"Not a known status; the result is read as missing. Export final, preliminary, corrected or " +
			"cancelled, or list the words that mean final under the mapping's missing."},
	IssueUnreadableDate: {EffectCell,
		"Not a date, or its day and month could be swapped; read as missing. Set the mapping's " +
			"date_format, as in DD/MM/YYYY, and for a zone's name, such as EST, its time_zone. Export a Unix time, a year " +
			"of two digits or any other form as in 2024-03-02 14:30:00."},
	IssueDateOrder: {EffectCell,
		"The date is before its start date; read as missing."},
	IssueInvalidEncoding: {EffectCell,
		"The text is not UTF-8; read as missing. Set the mapping's encoding, such as windows-1252."},
	IssueUncalculatedFormula: {EffectCell,
		"The workbook stores no result for this formula, or a 0 that may be a placeholder; read as " +
			"missing. Recalculate the workbook in a spreadsheet and save it. If the zeros were calculated, " +
			"add to the mapping: formulas: stored."},
	IssueConflictingKey: {EffectCell,
		"The joined file repeats a key with different values; read as missing. Join by a finer key, or " +
			"add keep: first or keep: last to the join."},
	IssueAbsentField: {EffectCell,
		"This file lacks the field that other input files have; read as missing. Export it, or set the " +
			"column's optional: true."},
	IssueBlankEvent: {EffectCell,
		"The label's code occurs without a value, so the default would hide the event; the row is " +
			"dropped. Set the column's event_value to the class that such a record means."},
	IssueObsoleteResult: {EffectCell,
		"A DELETE entry, or a later version with another subject, replaces the Observation; read as " +
			"missing. Make a full export, in which each Observation has its own id."},
	IssueUnorderedRevision: {EffectCell,
		"Copies of this Observation differ, and no version, time or status orders them; read as missing. " +
			"Export meta.versionId."},
	IssueAmbiguousWithdrawal: {EffectCell,
		"A withdrawal follows no result of its test and time, or the withdrawn record disagrees with " +
			"another in this field; read as missing. Set order_by and export the records from oldest to " +
			"newest, or remove the withdrawn results."},
	IssueUnknownCategory: {EffectUnknown,
		"Not one of the schema's values; read as missing. Leading and trailing zeros count. Translate it " +
			"with the column's values setting."},
	IssueOutOfRange: {EffectClamped,
		"Outside the schema's range; clamped, or missing with out_of_range: missing. Check the unit, and " +
			"list placeholders under missing."},
	IssueUnreadableImage: {EffectDropped,
		"The image could not be decoded; the row is dropped."},
	IssueNoLabel: {EffectDropped,
		"The label is missing or has a fault; the row is dropped. Set the label's values, or its default " +
			"for blank cells."},
	IssueRepeatedPatient: {EffectDropped,
		"The schema allows one row per patient; the later rows are dropped. To merge them, set group_by " +
			"to the patient ID."},
	IssueUnreadableKey: {EffectOmitted,
		"The join or group_by key is a formula without a result, is not UTF-8, or may have lost digits to" +
			" a floating-point type; the record is dropped. Export it as an integer or as text."},
	IssueUnknownVisit: {EffectOmitted,
		"The reference does not identify its Encounter outside its own Bundle or Observation; the record " +
			"is dropped. Add to the mapping: visit_key: id, urn, day or an identifier system."},
	IssueSharedKey: {EffectOmitted,
		"Several patients have this key; their records with it are dropped. Give both files the patient " +
			"ID. If the joined rows belong to no patient, add lookup: true to the join."},
	IssueConflictingIdentity: {EffectOmitted,
		"Several patient IDs have this medical record number, or differ only by a period; their rows are dropped. " +
			`If each is one person, set the mapping's patient_key to its system, or decimal: ",". If not, decimal: ".".`},
	IssueSharedImage: {EffectOmitted,
		"Several patients have this image, which a batch could reproduce; their rows are dropped. Check " +
			"the paths and join keys, remove repeated lines, and give each person one ID."},
	IssueMalformedRecord: {EffectUnattributed,
		"The record is dropped. With too many fields, quote the cells that hold the separator, or set the" +
			" mapping's row_names: true if each record starts with R's row names. If it is part of a quoted " +
			"field that spans lines, set multiline_fields: true."},
	IssueTrailingSeparator: {EffectNone,
		"The record ends with a separator that the header lacks, which is ignored. If only some records do, they " +
			"have an unquoted separator instead, and THEIR LATER FIELDS ARE SHIFTED: quote it."},
	IssueQuotedRecords: {EffectUnattributed,
		"These lines are records, unless two quotes make them the text of one field, as which they are " +
			"read. Remove stray quotes or, if no field spans lines, add to the mapping: multiline_fields: false."},
	IssueNoPatientID: {EffectUnattributed,
		"The patient ID is blank, listed under missing, not UTF-8, rounded (1.2E+11), or needs the " +
			"mapping's decimal (12.000) or, in FHIR, patient_key: id, urn or an identifier system; the record " +
			"is dropped. If only a patient's first row has it, set fill_down."},
	IssueUnattributedJoinedRow: {EffectUnattributed,
		"This row of a joined file has no usable key or patient ID, so it matches no record. Export both " +
			"in every row, as integers or text."},
	IssueUnitRow: {EffectUnattributed,
		"This line holds units, which ARE NOT APPLIED to the other lines. If they should be, add the example to the " +
			"mapping, or each unit to its column's factors."},
	IssueEmptyFile: {EffectUnattributed,
		"The file has no header and no record. Export it again, or list it under exclude."},
	IssueTotalsRow: {EffectNone,
		"The record has neither a patient ID nor a label, like a row of totals; it is ignored."},
	IssueCensored: {EffectNone,
		"A detection limit; read as the adjacent level beyond the limit. No action is needed."},
	IssueLimitOffGrid: {EffectNone,
		"A detection limit at the end of the schema's grid; read as the limit itself. A wider range or a " +
			"log scale would keep it distinct."},
	IssueRoundedToZero: {EffectNone,
		"Nearer to 0 than to the next level of the schema's grid; read as 0. Check the unit. If it is " +
			"right, the schema needs a narrower range or a log scale."},
	IssueConvertedImage: {EffectNone,
		"The image is used after this conversion. Check that it is a scan of the expected kind."},
	IssueUnmappedCode: {EffectNone,
		"No column lists this test code; the record is ignored."},
	IssueUnmatchedKey: {EffectNone,
		"The joined file has no row with this key and, if it has the patient ID's field, this patient; " +
			"its fields are blank."},
	IssueEmptyColumn: {EffectNone,
		"No row has a value in this column. Check its source, codes, dates and joins, or set absent: true" +
			" if this site does not record it."},
	IssueBlankGroupKey: {EffectNone,
		"The group_by field is blank; the record merges only with those of the same day in order_by, or " +
			"else of the same other keys."},
	IssueUnusedJoin: {EffectNone,
		"Every field of the joined file that the mapping names is taken from an earlier file; the join " +
			"has no effect. Rename the field, and set source."},
	IssueIgnoredResource: {EffectNone,
		"A footer, a note, or a FHIR resource that is neither an Observation with a coded test and a Patient as " +
			"its subject, nor a Patient in a joined file; it is ignored."},
	IssueWithdrawnResult: {EffectNone,
		"This record withdraws the earlier results of its row, test and time, which are not used."},
	IssueRepeatedImage: {EffectNone,
		"Two patients have this image. If they are one person, that person has HALF THE PROTECTION: give them one ID."},
	IssueRepeatedFile: {EffectNone,
		"The file has the same rows as an earlier one; list it under exclude. Without patient IDs it is read once, " +
			"and with them each patient has these rows twice."},
	IssueUnconvertedUnit: {EffectNone,
		"The schema's column has no unit, so the values are not converted. If the alliance expects another, set the " +
			"column's factors."},
}
