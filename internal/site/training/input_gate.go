package training

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/records"
)

// The limits of the input check. One in log odds is that many times the gate's scale in patients, which
// is about 71/epsilon. See journal/input-gate.md.
const (
	maxMisreadPercent = 5
	// cleanLogOdds is the margin beyond maxMisreadPercent.
	cleanLogOdds = 15
	// noiseLogOdds is the number of patients below which a fit's noise exceeds its signal.
	noiseLogOdds = 7
	// joinLogOdds is the margin by which a join's unmatched patients may exceed its matched ones.
	joinLogOdds = 4
	// anonymousJoinLogOdds is the number of patients that a joined file without patient IDs must match.
	anonymousJoinLogOdds = 5
	// A dry run fails if half of the records are dropped, and baseDropLimit more.
	baseDropLimit = 100
	// mentionedLogOdds is the margin within which a cohort is reported as small: a refusal has a chance of 1%.
	mentionedLogOdds = 4.6
)

// ErrInputRefused is the refusal of CheckInput. It does not say which limit applies, so it is safe to log.
var ErrInputRefused = errors.New("the input does not fit the schema, or has too few patients for this epsilon")

// Finding is a reason why a fit could waste its budget. It is exact, and must not leave the site.
type Finding struct {
	Message string `json:"message"`
	// RefusalProbability is the chance that CheckInput refuses the input for this reason alone.
	RefusalProbability float64 `json:"refusal_probability"`
	// IsFailure marks a finding that is more likely refused than not, or that leaves nothing to learn.
	IsFailure bool `json:"is_failure"`
	// IsAboutSize marks a finding that any small sample of a correct export has.
	IsAboutSize bool `json:"-"`
	// unreadKind is the issue of a finding that CheckUnreadFiles decides.
	unreadKind records.IssueKind
}

// limit compares one count with its bound.
type limit struct {
	// score is positive beyond the bound. One patient changes it by at most 1.
	score int
	// isExceeded is the comparison without the margin for noise, and isCertain needs no margin.
	isExceeded, isCertain, isAboutSize bool
	message                            string
}

// CheckInput refuses records on which a fit would waste its budget, as after a wrong unit, date
// format or join key, or with too few patients. It also keeps a schema that only one patient fits
// from revealing that patient through the site's charge. The next Train pays for what the outcome
// reveals; see RecordAttempt. No input is refused for certain, not even one without a record.
func CheckInput(input *records.Report, options Options, acceptsIssues bool) error {
	gate := options.newGate()
	if !acceptsIssues && gate.DrawRefusal(scoreLosses(input.Losses, gate.Scale)) {
		return ErrInputRefused
	}
	return nil
}

// CheckUnreadFiles refuses an input whose directories have files that may be parts. Their names decide, and no record.
// If tableSchema has an image column, every unreadable path is accepted, because it may be one patient's image.
func CheckUnreadFiles(input *records.Report, tableSchema *schema.Schema) error {
	if slices.ContainsFunc(
		input.Issues,
		func(issue records.Issue) bool { return issue.Kind == records.IssueUnreadFile },
	) {
		return errors.New("an input directory has Parquet files that may be parts or copies; " +
			"nothing was charged, and 'cirrus site check' with the same flags names them")
	}
	if tableSchema.ImageIndex() < 0 && input.MayOmitParts {
		return errors.New("the input has unreadable files, directories or links that may hold records; " +
			"nothing was charged, and 'cirrus site check' with the same flags names them")
	}
	return nil
}

// MarkCertainRefusals sets the RefusalProbability of each finding for which CheckUnreadFiles refuses input to 1.
func MarkCertainRefusals(findings []Finding, input *records.Report, tableSchema *schema.Schema) {
	for index, finding := range findings {
		report := records.Report{
			Issues:       []records.Issue{{Kind: finding.unreadKind}},
			MayOmitParts: input.MayOmitParts && finding.unreadKind == records.IssueUnreadablePath,
		}
		if CheckUnreadFiles(&report, tableSchema) != nil {
			findings[index].RefusalProbability = 1
		}
	}
}

// ListFindings explains what CheckInput would decide, without noise.
func ListFindings(input *records.Report, options Options) (findings []Finding) {
	scale := options.newGate().Scale
	for _, limit := range listLimits(input.Losses, scale) {
		if limit.isExceeded {
			probability := 1 / (1 + math.Exp(-float64(limit.score)/float64(scale)))
			findings = append(findings, Finding{
				Message: limit.message, RefusalProbability: probability,
				IsFailure: limit.score > 0 || limit.isCertain, IsAboutSize: limit.isAboutSize,
			})
		}
	}
	return append(findings, listLocalFindings(input)...)
}

// failingIssueKinds lists the issues of which one occurrence fails a dry run.
var failingIssueKinds = []records.IssueKind{
	records.IssueUnitRow, records.IssueObsoleteResult, records.IssueConflictingUnit, records.IssueAmbiguousComparator,
	records.IssueConflictingIdentity, records.IssueAmbiguousPatientID, records.IssueSharedKey,
	records.IssueUncalculatedFormula, records.IssueAmbiguousUnit, records.IssueUndeclaredUnit, records.IssueRoundedKey,
	records.IssueMixedUnits, records.IssueAmbiguousBinaryID, records.IssueConflictingCode,
	records.IssueAmbiguousBoolean, records.IssueAmbiguousClassIndex, records.IssueAmbiguousSource,
	records.IssueBlankJoinedID,
}

// listLocalFindings returns the faults that one patient can cause alone, which CheckInput must ignore.
func listLocalFindings(input *records.Report) (findings []Finding) {
	if losses := input.Losses; 2*losses.UnidentifiedRecordCount > losses.RecordCount {
		findings = append(findings, Finding{
			Message: fmt.Sprintf("%d of %d records are malformed or have no patient ID", losses.UnidentifiedRecordCount,
				losses.RecordCount),
			IsFailure: 2*(losses.UnidentifiedRecordCount-baseDropLimit) > losses.RecordCount,
		})
	}
	for _, issue := range input.Issues {
		if issue.Kind == records.IssueSkippedFile {
			message := fmt.Sprintf("%d of the input files cannot be read, first %s", issue.Count, issue.Examples[0])
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
		if issue.Kind == records.IssueUnreadFile {
			message := fmt.Sprintf("%d Parquet files may be parts or copies, and are not read, first %s", issue.Count,
				issue.Examples[0])
			findings = append(findings, Finding{Message: message, IsFailure: true, unreadKind: issue.Kind})
		}
		if issue.Kind == records.IssueUnreadablePath {
			message := fmt.Sprintf("%d files, directories or links are unreadable and may hold records, first %s",
				issue.Count, issue.Examples[0])
			findings = append(findings, Finding{Message: message, IsFailure: true, unreadKind: issue.Kind})
		}
		if issue.Kind == records.IssueSkippedName {
			message := fmt.Sprintf("%d files or directories are not read because their names start with _, first %s",
				issue.Count, issue.Examples[0])
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
		if issue.Kind == records.IssueQuotedRecords &&
			issue.Count > min(baseDropLimit, input.Losses.RecordCount*maxMisreadPercent/100) {
			message := fmt.Sprintf("%d lines that look like records are inside quoted fields, first at %s", issue.Count,
				issue.FormatLocation())
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
		if issue.Kind == records.IssueSharedImage {
			message := fmt.Sprintf("%d rows have the image of another patient, first at %s; see the issue %s",
				issue.Count, issue.FormatLocation(), issue.Kind)
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
		if issue.Kind == records.IssueRepeatedImage {
			message := fmt.Sprintf("%d rows repeat the image of an earlier row, first at %s; without patient IDs, "+
				"each row counts as another patient, so remove the repeated lines", issue.Count, issue.FormatLocation())
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
		if issue.Kind == records.IssueAmbiguousCode {
			// A correct export can have the same records, so this is no failure.
			message := fmt.Sprintf("column %q may hold the results of several tests, first at %s; see the issue %s",
				issue.Column, issue.FormatLocation(), issue.Kind)
			findings = append(findings, Finding{Message: message})
		}
		if issue.Kind == records.IssueSplitEncounter || issue.Kind == records.IssueMergedEncounters {
			// A correct export can have the same records, so this is no failure.
			message := fmt.Sprintf("%d rows may not be one FHIR visit each, first at %s; see the issue %s", issue.Count,
				issue.FormatLocation(), issue.Kind)
			findings = append(findings, Finding{Message: message})
		}
		if slices.Contains(failingIssueKinds, issue.Kind) {
			message := fmt.Sprintf(
				"%s has the issue %s, so the export may be misread",
				issue.FormatLocation(),
				issue.Kind,
			)
			findings = append(findings, Finding{Message: message, IsFailure: true})
		}
	}
	return findings
}

// getGatedCost returns the cost of the first fit, which pays for CheckInput.
func (o Options) getGatedCost() budget.Budget { return cmp.Or(o.GeneratorCost, o.ReferenceCost) }

func (o Options) newGate() dp.Gate { return dp.NewGate(o.getGatedCost()) }

// scoreLosses takes a maximum, which is no more sensitive than its terms.
func scoreLosses(losses records.Losses, scale int) int {
	return slices.MaxFunc(
		listLimits(losses, scale),
		func(a, b limit) int { return cmp.Compare(a.score, b.score) },
	).score
}

func listLimits(losses records.Losses, scale int) []limit {
	droppedCount := losses.UnusablePatientCount
	limits := []limit{
		newCohortLimit(losses, scale),
		{
			score: 2*droppedCount - losses.PatientCount, isExceeded: 2*droppedCount > losses.PatientCount,
			message: fmt.Sprintf("%d of %d patients have no usable row", droppedCount, losses.PatientCount),
		},
		{
			score: losses.SkippedPatientCount - cleanLogOdds*scale, isExceeded: losses.SkippedPatientCount > 0,
			message: fmt.Sprintf("the skipped files hold %d patients", losses.SkippedPatientCount),
		},
		newSharedImageLimit(losses, scale),
	}
	for _, column := range losses.Columns {
		limits = append(limits, newMisreadLimit(column, losses.PatientCount, scale), newErasureLimit(column, scale))
	}
	for _, join := range losses.Joins {
		limits = append(limits, newJoinLimit(join, scale))
	}
	return append(limits, listIdentityLimits(losses, scale)...)
}

// scoreScarcity is positive if the good patients are within the noise, or few beside the bad ones.
func scoreScarcity(goodCount, badCount, scale int) int {
	return noiseLogOdds*scale - goodCount + badCount*maxMisreadPercent/100
}

func newCohortLimit(losses records.Losses, scale int) limit {
	count := losses.InformativePatientCount
	cohort := limit{score: scoreScarcity(count, losses.PatientCount-count, scale), isCertain: count == 0}
	cohort.isExceeded = float64(cohort.score) > -mentionedLogOdds*float64(scale)
	cohort.isAboutSize = 2*count >= losses.PatientCount && count > 0
	cohort.message = fmt.Sprintf("only %d of %d patients have a label and another value", count, losses.PatientCount)
	if cohort.isAboutSize {
		cohort.message = fmt.Sprintf("too few patients: %d, where a fit at this epsilon is mostly noise below %d; "+
			"export at least %d, or raise --epsilon", count, noiseLogOdds*scale, 2*noiseLogOdds*scale)
	}
	return cohort
}

// newSharedImageLimit also covers an export that is smaller than the margin. listLocalFindings reports lower counts.
func newSharedImageLimit(losses records.Losses, scale int) limit {
	count := losses.SharedImagePatientCount
	score := max(count-cleanLogOdds*scale, 2*count-losses.PatientCount)
	return limit{
		score: score, isExceeded: count > 0 && float64(score) > -mentionedLogOdds*float64(scale),
		message: fmt.Sprintf("at least %d of %d patients have the image of another, which a batch could reproduce",
			count, losses.PatientCount),
	}
}

// newMisreadLimit also covers a rarely ordered test, which is under maxMisreadPercent even if it is misread for all.
func newMisreadLimit(column records.ColumnLosses, patientCount, scale int) limit {
	firstRowExcess := column.FirstRowMisreadCount - patientCount*maxMisreadPercent/100
	excess := column.MisreadCount - column.ReadCount - column.ErasedCount
	return limit{
		score:      max(firstRowExcess-cleanLogOdds*scale, excess-noiseLogOdds*scale),
		isExceeded: max(firstRowExcess, excess) > 0,
		message: fmt.Sprintf("column %q is unreadable, unknown or out of range for %d of the %d patients who have it",
			column.Name, column.MisreadCount, column.MisreadCount+column.ReadCount+column.ErasedCount),
	}
}

func newErasureLimit(column records.ColumnLosses, scale int) limit {
	return limit{
		score: min(column.ErasedCount-column.ReadCount-noiseLogOdds*scale,
			scoreScarcity(column.ReadCount, column.ErasedCount, scale)),
		isExceeded: column.ErasedCount > column.ReadCount,
		message: fmt.Sprintf("column %q rounds to 0 for %d of the %d patients who have it, as after a wrong unit",
			column.Name, column.ErasedCount, column.MisreadCount+column.ReadCount+column.ErasedCount),
	}
}

// newJoinLimit accepts a file that lists only the positive cases, or many more patients than the export.
func newJoinLimit(join records.JoinLosses, scale int) limit {
	if !join.HasPatientIDs {
		return newAnonymousJoinLimit(join, scale)
	}
	excess := join.UnmatchedPatientCount - join.MatchedPatientCount
	shortfall := noiseLogOdds*scale - join.MatchedPatientCount
	return limit{
		score: min(excess-joinLogOdds*scale, shortfall), isCertain: join.MatchedPatientCount == 0,
		isExceeded: join.MatchedPatientCount == 0 || min(excess, shortfall) > 0,
		message: fmt.Sprintf("the joined file %s matches %d patients, and %d of its patients match no record; "+
			"its fields are blank or default for the others, so check that both files spell the key alike",
			join.Name, join.MatchedPatientCount, join.UnmatchedPatientCount),
	}
}

// newAnonymousJoinLimit ignores the unmatched keys, because all of them may belong to one patient.
func newAnonymousJoinLimit(join records.JoinLosses, scale int) limit {
	score := anonymousJoinLogOdds*scale - join.MatchedPatientCount
	return limit{
		score:       score,
		isExceeded:  float64(score) > -mentionedLogOdds*float64(scale),
		isAboutSize: join.MatchedPatientCount > 0,
		message: fmt.Sprintf(
			"the joined file %s matches %d patients, and one without patient IDs must match about %d; "+
				"check that both files spell the key alike, and if they do, add the patient ID to the joined file",
			join.Name,
			join.MatchedPatientCount,
			2*anonymousJoinLogOdds*scale,
		),
	}
}
