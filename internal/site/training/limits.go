package training

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records"
)

// The limits of the input check. One in log odds is that many times the gate's scale in patients, which
// is about 71/epsilon. See journal/input-gate.md.
const (
	maxMisreadPercent = 5
	// cleanLogOdds is the margin beyond maxMisreadPercent, and the whole allowance for omitted rows.
	cleanLogOdds = 15
	// noiseLogOdds is the number of patients below which a fit's noise exceeds its signal.
	noiseLogOdds = 7
	// joinLogOdds is the margin by which a join's unmatched patients may exceed its matched ones.
	joinLogOdds = 4
	// eventLogOdds is the margin by which the events at the start of a course may exceed the later ones.
	eventLogOdds = 4
	// anonymousJoinLogOdds is the number of patients that a joined file without patient IDs must match.
	anonymousJoinLogOdds = 5
	// explicitLogOdds is the number of patients for whom the export must hold a label that has a default, and that
	// a second class must have if many labels are unsettled.
	explicitLogOdds = 3
	// A refresh must keep minKeptPercent of the previous fit's patients and of each class, less fallLogOdds.
	minKeptPercent = 75
	// minKeptMajorityPercent applies to a class of most patients, which shrinks whenever an outcome becomes common.
	minKeptMajorityPercent = 60
	fallLogOdds            = 4
	// minKeptSharePercent applies to a generator's shares. It is lower, because those are of rows and not of patients.
	minKeptSharePercent = 50
	// minPresentSharePercent is lower still, because a generator's noise fills cells of a rare column.
	minPresentSharePercent = 25
	// mentionedLogOdds is the margin within which a limit is reported: a refusal has a chance of 1%.
	mentionedLogOdds = 4.6
)

// limit compares one count with its bound.
type limit struct {
	// score is positive beyond the bound. One patient changes it by at most 1.
	score int
	// isExceeded is the comparison without the margin for noise.
	isExceeded, isAboutSize bool
	message                 string
}

func isNear(score, scale int) bool { return float64(score) > -mentionedLogOdds*float64(scale) }

// listLimits returns the same limits for all exports that have the same schema, mapping and headers.
func (c *InputCheck) listLimits(scale int) []limit {
	losses := c.input.Losses
	droppedCount := losses.UnusablePatientCount
	isRowFault := func(issue records.Issue) bool {
		return issue.Effect == records.EffectDropped || issue.Effect == records.EffectOmitted
	}
	limits := []limit{newCohortLimit(losses, scale), c.newOmissionLimit(scale), {
		score: 2*droppedCount - losses.PatientCount,
		message: fmt.Sprintf("%d of %d patients have no usable row%s", droppedCount, losses.PatientCount,
			c.explainIssues(isRowFault)),
	}}
	for _, outcome := range losses.Outcomes {
		for _, class := range outcome.Classes {
			limits = append(limits, limit{
				score:      class.DroppedCount - class.KeptCount - noiseLogOdds*scale,
				isExceeded: class.DroppedCount > class.KeptCount,
				message: fmt.Sprintf("%d of the %d patients of class %q have no usable row%s", class.DroppedCount,
					class.DroppedCount+class.KeptCount, class.Name, c.explainIssues(isRowFault)),
			})
			limits = append(limits, c.listClassFallLimits(outcome.Name, class, scale)...)
		}
		if !c.hasClassMinimums(outcome.Name) {
			limits = append(limits, newLostClassLimit(outcome, scale))
		}
	}
	for _, column := range losses.Columns {
		limits = append(limits, c.listColumnLimits(column, scale)...)
		limits = append(limits, c.listColumnFallLimits(column, scale)...)
	}
	for _, join := range losses.Joins {
		limits = append(limits, newJoinLimit(join, scale))
	}
	for _, constraint := range losses.Constraints {
		limits = append(limits, newConstraintLimit(constraint, losses.PatientCount, scale))
	}
	if losses.Event != nil {
		limits = append(limits, newEventLimit(*losses.Event, scale))
	}
	return append(limits, c.listFallLimits(scale)...)
}

// newConstraintLimit has the allowances of a misread column.
func newConstraintLimit(constraint records.ConstraintLosses, patientCount, scale int) limit {
	shareExcess := constraint.BrokenShareSum - patientCount*maxMisreadPercent/100
	excess := constraint.BrokenCount - constraint.KeptCount
	return limit{
		score:      max(shareExcess-cleanLogOdds*scale, excess-noiseLogOdds*scale),
		isExceeded: max(shareExcess, excess) > 0,
		message: fmt.Sprintf("the constraint %.200q is broken for %d of the %d patients who have its columns; check "+
			"their sources, units and codes", constraint.Text, max(constraint.BrokenCount, constraint.BrokenShareSum),
			constraint.BrokenCount+constraint.KeptCount),
	}
}

// newEventLimit finds an outcome of the whole stay, which every step repeats. Many events may be present from the
// start, as long as enough others follow it.
func newEventLimit(event records.EventLosses, scale int) limit {
	excess := event.AtStartCount - event.LaterCount
	shortfall := scoreScarcity(event.LaterCount, event.AtStartCount, scale)
	return limit{
		score: min(excess-eventLogOdds*scale, shortfall), isExceeded: min(excess, shortfall) > 0,
		message: fmt.Sprintf("%d patients have the event %q at their first step, and only %d later; if it is a flag "+
			"of the whole stay, export it only from the time of the event on, or as a record with that time",
			event.AtStartCount, event.Name, event.LaterCount),
	}
}

// scoreScarcity is positive if the good patients are within the noise, or few beside the bad ones.
func scoreScarcity(goodCount, badCount, scale int) int {
	return noiseLogOdds*scale - goodCount + badCount*maxMisreadPercent/100
}

func newCohortLimit(losses records.Losses, scale int) limit {
	count := losses.InformativePatientCount
	cohort := limit{score: scoreScarcity(count, losses.PatientCount-count, scale)}
	cohort.isExceeded, cohort.isAboutSize = isNear(cohort.score, scale), 2*count >= losses.PatientCount && count > 0
	cohort.message = fmt.Sprintf("only %d of %d patients have a label and another value", count, losses.PatientCount)
	if cohort.isAboutSize || losses.PatientCount < noiseLogOdds*scale {
		cohort.message = fmt.Sprintf("too few patients: %d, where a fit at this epsilon is mostly noise below %d; "+
			"export at least %d, or raise --epsilon", count, noiseLogOdds*scale, 2*noiseLogOdds*scale)
	}
	return cohort
}

// newOmissionLimit has no allowance in percent, because the omitted rows may be a whole class. It is lower if a class
// is small enough to have lost most of its patients.
func (c *InputCheck) newOmissionLimit(scale int) limit {
	losses, allowance := c.input.Losses, cleanLogOdds*scale
	for _, outcome := range losses.Outcomes {
		for _, class := range outcome.Classes {
			allowance = min(allowance, class.KeptCount+noiseLogOdds*scale)
		}
	}
	isCause := func(issue records.Issue) bool {
		return issue.Effect == records.EffectOmitted || (issue.Kind != records.IssueNoLabel &&
			slices.ContainsFunc(c.input.Issues, func(other records.Issue) bool {
				return other.Kind == records.IssueNoLabel && other.Column == issue.Column
			}))
	}
	return limit{
		score: losses.OmittedPatientCount - allowance, isExceeded: losses.OmittedPatientCount > 0,
		message: fmt.Sprintf("%d patients lose a row to a doubtful label, key or image%s", losses.OmittedPatientCount,
			c.explainIssues(isCause)),
	}
}

func (c *InputCheck) listColumnLimits(column records.ColumnLosses, scale int) []limit {
	presentCount := column.MisreadCount + column.ReadCount + column.ErasedCount
	misreadCount := max(column.FirstRowMisreadCount, column.MisreadShareSum)
	shareExcess := misreadCount - c.input.Losses.PatientCount*maxMisreadPercent/100
	// A rarely ordered test is under maxMisreadPercent even if it is misread for all.
	excess := column.MisreadCount - column.ReadCount - column.ErasedCount
	explainIssues := func(isMixed bool) string {
		return c.explainIssues(func(issue records.Issue) bool {
			if column.IsDerived {
				return slices.Contains([]records.IssueKind{records.IssueUnknownTime, records.IssueRepeatedTime,
					records.IssueMixedTimeZones, records.IssueDateWithoutTime}, issue.Kind)
			}
			return issue.Column == column.Name && issue.Kind != records.IssueNoLabel &&
				isMixed == (issue.Kind == records.IssueMixedUnits || issue.Kind == records.IssueMixedSystems)
		})
	}
	limits := []limit{
		{
			score:      max(shareExcess-cleanLogOdds*scale, excess-noiseLogOdds*scale),
			isExceeded: max(shareExcess, excess) > 0,
			message: fmt.Sprintf("column %q is unreadable, unknown or out of range for %d of the %d patients who "+
				"have it%s", column.Name, max(misreadCount, column.MisreadCount), presentCount, explainIssues(false)),
		},
		{
			score: min(column.ErasedCount-column.ReadCount-noiseLogOdds*scale,
				scoreScarcity(column.ReadCount, column.ErasedCount, scale)),
			isExceeded: column.ErasedCount > column.ReadCount,
			message: fmt.Sprintf("column %q rounds to 0 for %d of the %d patients who have it, as after a wrong unit",
				column.Name, column.ErasedCount, presentCount),
		},
		{
			score: column.MixedCount - cleanLogOdds*scale, isExceeded: column.MixedCount > 0,
			message: fmt.Sprintf("column %q has another unit or code system for %d patients%s", column.Name,
				column.MixedCount, explainIssues(true)),
		},
	}
	if !column.HasDefaultOutcome || c.hasClassMinimums(column.Name) {
		return limits
	}
	score := explicitLogOdds*scale - column.ReadCount
	return append(limits, limit{
		score:       score,
		isExceeded:  isNear(score, scale),
		isAboutSize: column.ReadCount > 0,
		message: fmt.Sprintf("the export holds the label %q for %d patients, where about %d are needed, and all "+
			"others get its default; check the column's codes, source and joins", column.Name, column.ReadCount,
			2*explicitLogOdds*scale),
	})
}

func (c *InputCheck) hasClassMinimums(outcome string) bool {
	return len(c.mapping.Columns[outcome].MinPatientCounts) > 0
}

func formatClassMinimum(outcome, class string) string {
	return fmt.Sprintf("add to the mapping: columns: {%s: {min_patients: {%q: 0}}}, with a round number well below "+
		"the class's size, or 0", outcome, class)
}

// newLostClassLimit finds an outcome that has hardly a second class, which the patients without a settled label may
// have. A blank label is no fault by itself, because many are pending or mean the default.
func newLostClassLimit(outcome records.OutcomeLosses, scale int) limit {
	classes := slices.SortedStableFunc(slices.Values(outcome.Classes), func(a, b records.ClassLosses) int {
		return b.KeptCount - a.KeptCount
	})
	rare := classes[1]
	score := min(outcome.UnsettledCount-rare.KeptCount-noiseLogOdds*scale, explicitLogOdds*scale-rare.KeptCount)
	if !isNear(score, scale) {
		rare = classes[len(classes)-1] // A correct export may lack a third class, so that is only reported.
	}
	return limit{
		score: score, isExceeded: isNear(score, scale) || (rare.KeptCount == 0 && outcome.UnsettledCount > 0),
		isAboutSize: rare.KeptCount > 0,
		message: fmt.Sprintf("only %d patients have the class %q of %q, while %d have a row that is "+
			"dropped or has no label, and %d one whose records disagree, of which the first is used; check the "+
			"column's codes, event_value, default and joins, and export one label for each row. If the class is that rare, %s",
			rare.KeptCount, rare.Name, outcome.Name, outcome.UnlabeledCount, outcome.VariedCount,
			formatClassMinimum(outcome.Name, rare.Name)),
	}
}

// newJoinLimit accepts a file that lists only the positive cases, or many more patients than the export. Without
// patient IDs it ignores the unmatched keys, because all of them may belong to one patient.
func newJoinLimit(join records.JoinLosses, scale int) limit {
	if !join.HasPatientIDs {
		score := anonymousJoinLogOdds*scale - join.MatchedPatientCount
		return limit{
			score:       score,
			isExceeded:  isNear(score, scale),
			isAboutSize: join.MatchedPatientCount > 0,
			message: fmt.Sprintf("the joined file %s matches %d patients, and one without patient IDs must match "+
				"about %d; check that both files spell the key alike, and if they do, add the patient ID to the "+
				"joined file", join.Name, join.MatchedPatientCount, 2*anonymousJoinLogOdds*scale),
		}
	}
	excess := join.UnmatchedPatientCount - join.MatchedPatientCount
	shortfall := noiseLogOdds*scale - join.MatchedPatientCount
	return limit{
		score:      min(excess-joinLogOdds*scale, shortfall),
		isExceeded: join.MatchedPatientCount == 0 || min(excess, shortfall) > 0,
		message: fmt.Sprintf("the joined file %s matches %d patients, and %d of its patients match no record; "+
			"its fields are blank or default for the others, so check that both files spell the key alike",
			join.Name, join.MatchedPatientCount, join.UnmatchedPatientCount),
	}
}

func newMinimumLimit(count, minCount, scale int, subject string) limit {
	return limit{
		score: minCount - count, isExceeded: isNear(minCount-count, scale), isAboutSize: count > 0,
		message: fmt.Sprintf("%d patients have %s, and the mapping's min_patients is %d", count, subject, minCount),
	}
}

// listFallLimits finds the patients whom no count of faults can: those of unattributed or absent records.
func (c *InputCheck) listFallLimits(scale int) []limit {
	count := c.input.PatientCount
	if minCount := c.mapping.MinPatientCount; minCount > 0 {
		return []limit{newMinimumLimit(count, minCount, scale, "a usable row")}
	} else if c.previous == nil || c.previous.hasOnlyShares {
		return nil
	}
	minCount := c.previous.computeFloor(c.previous.PatientCount)
	if minCount <= 0 {
		return nil
	}
	return []limit{{
		score:      minCount - count - fallLogOdds*scale,
		isExceeded: count < minCount,
		message: fmt.Sprintf("%d patients have a usable row, and the previous fit had about %d; if the export is "+
			"meant to be smaller, set the mapping's min_patients to a round number well below its size", count,
			c.previous.PatientCount),
	}}
}

// listClassFallLimits requires a fall both in number and as a share, so that min_patients admits a smaller export.
func (c *InputCheck) listClassFallLimits(outcome string, class records.ClassLosses, scale int) []limit {
	subject := fmt.Sprintf("the class %q of %q", class.Name, outcome)
	minCount, isDeclared := c.mapping.Columns[outcome].MinPatientCounts[class.Name]
	if minCount > 0 {
		return []limit{newMinimumLimit(class.KeptCount, minCount, scale, subject)}
	} else if isDeclared || c.previous == nil {
		return nil
	}
	count, previousCount := int64(c.input.PatientCount), c.previous.CountsByOutcome[outcome][class.Name]
	if minCount = c.previous.computeFloor(previousCount); c.previous.hasOnlyShares {
		minCount = previousCount * minKeptSharePercent / 100
	} else if 2*previousCount > c.previous.PatientCount {
		minCount = minCount * minKeptMajorityPercent / minKeptPercent
	}
	if minCount <= 0 {
		return nil
	}
	// A small class could hardly exceed its limit, so its fall is only reported.
	margin := fallLogOdds * scale
	if !c.previous.hasOnlyShares && minCount < margin {
		margin = cleanLogOdds * scale
	}
	// The factor is at most 1, so one patient adds at most 1 to the product.
	scaledCount := int(int64(minCount) * count / int64(max(c.previous.PatientCount, minCount)))
	description := fmt.Sprint(previousCount)
	if minCount = min(minCount, scaledCount); c.previous.hasOnlyShares {
		minCount, description = scaledCount, fmt.Sprintf("%.1f%%", 100*float64(previousCount)/shareSampleSize)
	}
	return []limit{{
		score:      minCount - class.KeptCount - margin,
		isExceeded: class.KeptCount < minCount,
		message: fmt.Sprintf("%d patients have %s, and the previous fit had about %s; if the class has really "+
			"shrunk, %s", class.KeptCount, subject, description, formatClassMinimum(outcome, class.Name)),
	}}
}

// listColumnFallLimits finds a column that has become blank, as after a change of its test code.
func (c *InputCheck) listColumnFallLimits(losses records.ColumnLosses, scale int) []limit {
	sample, rule := c.previousSample, c.mapping.Columns[losses.Name]
	if sample == nil || rule.IsOptional || rule.Default != "" {
		return nil
	}
	index := sample.Schema.FindColumn(losses.Name)
	if index < 0 { // A texture is not a column of the sample, and is never blank.
		return nil
	}
	column := &sample.Schema.Columns[index]
	if column.Type == schema.TypeImage || sample.Schema.IsOutcome(index) {
		return nil
	}
	percent := 100 - 100*bytes.Count(sample.Columns[index], []byte{column.MissingCode()})/sample.RowCount
	computeMinCount := func(total int) int { return int(int64(total) * int64(percent*minPresentSharePercent) / (100 * 100)) }
	// A column that was rare could hardly exceed its limit, which would only add refusals of correct exports.
	if computeMinCount(c.previous.PatientCount) < noiseLogOdds*scale {
		return nil
	}
	minCount := computeMinCount(c.input.PatientCount)
	count := losses.ReadCount + losses.MisreadCount + losses.ErasedCount
	return []limit{{
		score:      minCount - count - noiseLogOdds*scale,
		isExceeded: count < minCount,
		message: fmt.Sprintf("column %q has a value for %d of %d patients, and in the previous fit for about %d%%; "+
			"check its source, codes and joins. If it has become that rare, add to the mapping: "+
			"columns: {%[1]s: {optional: true}}", losses.Name, count, c.input.PatientCount, percent),
	}}
}

// computeFloor allows for the noise of a count.
func (n *noisyCounts) computeFloor(count int) int {
	return int(math.Floor((float64(count) - 2*n.Sigma) * minKeptPercent / 100))
}
