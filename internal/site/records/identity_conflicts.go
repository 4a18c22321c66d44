package records

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

// maxBirthDateCount is the number of birth dates that one person has after a correction.
const maxBirthDateCount = 2

// IdentityLosses counts the people whose FHIR records may be misassigned. One patient changes by at most 1 both
// PersonCount and the number of patients that AffectedCount omits.
type IdentityLosses struct {
	PersonCount int
	// AffectedCount counts patient IDs, and may include some that have one birth date or gender by chance.
	AffectedCount int
	// CoincidentCount is the part of AffectedCount that is compatible only across assigners, and has no issue.
	// One patient can change it by any amount, so it must not enter a score.
	CoincidentCount int
}

// identityChecker finds patient IDs that may merge or split people. It compares different patients' records, so it
// may only add issues and count losses, and never change a row.
type identityChecker struct {
	evidenceByPatient  map[string]*patientEvidence
	usesByHolder       map[aliasHolder]aliasUse
	replacedPatientIDs map[string]struct{}
	// hasAssumedID holds encodedBlock.hasAssumedID for the first record of each patient.
	hasAssumedID []bool
}

// patientEvidence depends only on one patient's records.
type patientEvidence struct {
	// first has the first value of each field that any of the patient's entries has.
	first      source.Subject
	birthDates []string
	// systems holds the system of each of the patient's aliases.
	systems []string
}

// urnSystem is the system of the alias that a URN is. No identifier has it, because it is no URI.
const urnSystem = "Bundle entry"

// aliasHolder is a patient and one of their aliases: a URN, or an identifier without its Assigner.
type aliasHolder struct {
	alias     source.Identifier
	patientID string
}

// aliasUse describes the first record of an aliasHolder.
type aliasUse struct {
	evidence    *patientEvidence
	assigner    string
	file        string
	line, order int
	// isUnique marks a URN or a medical record number. isFirst marks the patient's first alias in its system.
	isUnique, isFirst bool
}

// normalizeSubjects gives subjects canonical IDs. If the mapping takes the patient from another field, it
// returns only the replaced Observations.
func (in *input) normalizeSubjects(subjects []source.Subject) []source.Subject {
	file := in.files[0].Table
	if subjects == nil || !slices.Equal(file.Header.Find(in.mapping.PatientID), file.Header.Find(source.FHIRPatient)) {
		return in.identifyReplacedSubjects(subjects)
	}
	for index := range subjects {
		subject := &subjects[index]
		subject.PatientID = in.parsePatientID(source.Cell{Text: subject.PatientID}, file)
		subject.EntryID = normalizeKey(source.Cell{Text: subject.EntryID})
	}
	return slices.DeleteFunc(subjects, func(subject source.Subject) bool { return subject.PatientID == "" })
}

// identifyReplacedSubjects gives each replaced Observation the patient ID that its row would have had.
func (in *input) identifyReplacedSubjects(subjects []source.Subject) (replaced []source.Subject) {
	for _, subject := range subjects {
		if subject.ReplacedCells == nil {
			continue
		}
		block := &source.Block{Lines: []int{subject.Line}}
		for _, cell := range subject.ReplacedCells {
			block.Columns = append(block.Columns, []source.Cell{cell})
		}
		in.joinBlock(block, &encodedBlock{issues: issueLog{}, flags: make([]recordFlags, 1)})
		if cells := in.getCells(block, in.mapping.PatientID); cells != nil {
			subject.PatientID = in.parsePatientID(cells[0], in.getPatientFile())
			replaced = append(replaced, subject)
		}
	}
	return replaced
}

// checkJoinedSubjects checks the Patients of joined files who are among patientsByID.
func (c *identityChecker) checkJoinedSubjects(joins joinCache, patientsByID map[string]uint32, issues issueLog) {
	for _, key := range slices.Sorted(maps.Keys(joins)) {
		joinIssues := issueLog{}
		c.checkSubjects(slices.DeleteFunc(joins[key].subjects, func(subject source.Subject) bool {
			_, exists := patientsByID[subject.PatientID]
			return !exists
		}), joins[key].name, joinIssues)
		for _, issue := range joinIssues {
			issue.FirstFile = joins[key].name
			issues.mergeIssue(issue)
		}
	}
}

func (c *identityChecker) checkSubjects(subjects []source.Subject, file string, issues issueLog) {
	for _, subject := range subjects {
		if subject.ReplacedID != "" {
			c.replacedPatientIDs[subject.PatientID] = struct{}{}
			issues.addIssue(IssueAmbiguousRevision, "", subject.Line, subject.ReplacedID)
			continue
		}
		evidence := c.evidenceByPatient[subject.PatientID]
		if evidence == nil {
			evidence = &patientEvidence{first: subject}
			c.evidenceByPatient[subject.PatientID] = evidence
		}
		evidence.addEntry(subject)
		if len(evidence.birthDates) > maxBirthDateCount || isOtherPerson(evidence.first, subject) {
			issues.addIssue(IssueConflictingIdentity, "", subject.Line, "several people are patient "+subject.PatientID)
		}
		use := aliasUse{evidence: evidence, file: file, line: subject.Line, isUnique: true}
		c.addAlias(aliasHolder{source.Identifier{System: urnSystem, Value: subject.EntryID}, subject.PatientID}, use)
		use.isUnique = subject.HasRecordNumber
		for _, identifier := range subject.Identifiers {
			if subject.HasOnlySubscriberNumber { // Each member of the family gets their own alias.
				identifier.Value += " " + subject.BirthDate + " " + subject.Gender
			}
			use.assigner, identifier.Assigner = identifier.Assigner, ""
			c.addAlias(aliasHolder{identifier, subject.PatientID}, use)
		}
	}
}

func (c *identityChecker) addAlias(holder aliasHolder, use aliasUse) {
	if _, exists := c.usesByHolder[holder]; exists || holder.alias.Value == "" {
		return
	}
	use.order = len(c.usesByHolder)
	if use.isFirst = !slices.Contains(use.evidence.systems, holder.alias.System); use.isFirst {
		use.evidence.systems = append(use.evidence.systems, holder.alias.System)
	}
	c.usesByHolder[holder] = use
}

func (e *patientEvidence) addEntry(subject source.Subject) {
	e.first.BirthDate = cmp.Or(e.first.BirthDate, subject.BirthDate)
	e.first.Gender = cmp.Or(e.first.Gender, subject.Gender)
	if e.first.Identifiers == nil {
		e.first.Identifiers, e.first.HasRecordNumber = subject.Identifiers, subject.HasRecordNumber
	}
	e.birthDates = addBirthDate(e.birthDates, subject.BirthDate)
}

// addBirthDate adds a date that differs from all of dates, unless those are already too many for one person.
func addBirthDate(dates []string, added string) []string {
	isEqual := func(date string) bool { return !areDifferentDates(date, added) }
	if added == "" || len(dates) > maxBirthDateCount || slices.ContainsFunc(dates, isEqual) {
		return dates
	}
	return append(dates, added)
}

// areDifferentDates compares only the parts that both dates have.
func areDifferentDates(first, second string) bool {
	return !strings.HasPrefix(first, second) && !strings.HasPrefix(second, first)
}

// hasOtherBirthDateAndGender reports two differences, which one correction does not explain.
func hasOtherBirthDateAndGender(first, second source.Subject) bool {
	return areDifferentDates(first.BirthDate, second.BirthDate) &&
		first.Gender != "" && second.Gender != "" && first.Gender != second.Gender
}

// isOtherPerson compares two entries with one patient ID. One person's account number may change, and their birth date
// may be corrected, while several people may have one insurer.
func isOtherPerson(first, second source.Subject) bool {
	matchCount, mismatchCount := 0, 0
	for _, identifier := range second.Identifiers {
		// The patient ID omits the assigner, so it may merge the numbers of two assigners.
		isMerged := func(other source.Identifier) bool {
			return second.HasUnverifiedID && other.System == identifier.System && other.Value == identifier.Value
		}
		if slices.ContainsFunc(first.Identifiers, identifier.IsEqual) {
			matchCount++
		} else if slices.ContainsFunc(first.Identifiers, identifier.HasNamespaceOf) ||
			slices.ContainsFunc(first.Identifiers, isMerged) {
			mismatchCount++
		}
	}
	hasOtherRecordNumber := first.HasRecordNumber && second.HasRecordNumber && matchCount == 0 && mismatchCount > 0
	hasEqualDayOfBirth := len(first.BirthDate) == len(time.DateOnly) && first.BirthDate == second.BirthDate
	if hasOtherBirthDateAndGender(first, second) || (hasOtherRecordNumber && !hasEqualDayOfBirth) {
		return true
	}
	hasEqualURN := first.EntryID != "" && first.EntryID == second.EntryID
	// The identifier that made the entries one patient does not also prove it.
	isUnverified := second.HasUnverifiedID && matchCount == 1 && !hasEqualURN
	if hasEqualURN {
		mismatchCount-- // The URN outweighs one difference.
		matchCount = max(matchCount, -mismatchCount)
	}
	switch {
	case matchCount > 0 && !isUnverified && (mismatchCount <= 0 || first.HasRecordNumber):
		return false
	case areDifferentDates(first.BirthDate, second.BirthDate) || (second.Gender != "" && first.Gender != second.Gender):
		return true
	}
	return second.BirthDate == "" && matchCount == 0 && mismatchCount > 0
}

// countSplitPatients reports the aliases that several of patientsByID have, unless they are evidently different people.
// The counts use each patient's first alias of a system, and the worst system, so that a patient is in one group.
func (c *identityChecker) countSplitPatients(patientsByID map[string]uint32, issues issueLog) IdentityLosses {
	groups := c.groupAliasUses(patientsByID)
	personCounts, affectedCounts, evidentCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, alias := range slices.SortedFunc(maps.Keys(groups), func(a, b source.Identifier) int {
		return cmp.Compare(groups[a][0].order, groups[b][0].order)
	}) {
		uses := groups[alias]
		if kind := classifyAssignedAlias(uses); kind != "" {
			issues.mergeIssue(&Issue{
				Kind: kind, Count: len(uses) - 1, FirstLine: uses[0].line, FirstFile: uses[0].file,
				Examples: []string{"several patients have " + alias.System + " " + alias.Value},
			})
		}
		firstUses := slices.DeleteFunc(slices.Clone(uses), func(use aliasUse) bool { return !use.isFirst })
		evidentCount := countAffectedPatients(groupByAssigner(firstUses)...)
		affectedCount := max(evidentCount, countAffectedPatients(firstUses))
		if classifyAssignedAlias(firstUses) != "" {
			personCounts[alias.System]++
			evidentCount = affectedCount
		}
		affectedCounts[alias.System] += affectedCount
		evidentCounts[alias.System] += evidentCount
	}
	var losses IdentityLosses
	var maxEvidentCount int
	for _, count := range personCounts {
		losses.PersonCount = max(losses.PersonCount, count)
	}
	for _, count := range affectedCounts {
		losses.AffectedCount = max(losses.AffectedCount, count)
	}
	for _, count := range evidentCounts {
		maxEvidentCount = max(maxEvidentCount, count)
	}
	losses.CoincidentCount = losses.AffectedCount - maxEvidentCount
	return losses
}

// groupAliasUses returns the uses of each alias that several of patientsByID have, in file order.
func (c *identityChecker) groupAliasUses(patientsByID map[string]uint32) map[source.Identifier][]aliasUse {
	groups := map[source.Identifier][]aliasUse{}
	for holder, use := range c.usesByHolder {
		if _, exists := patientsByID[holder.patientID]; exists {
			groups[holder.alias] = append(groups[holder.alias], use)
		}
	}
	for alias, uses := range groups {
		slices.SortFunc(uses, func(a, b aliasUse) int { return cmp.Compare(a.order, b.order) })
		// A patient who occurs only as Patient/7 has the alias urn:uuid:7.
		_, isPatientID := patientsByID[alias.Value]
		if isPatientID && alias.System == urnSystem && c.evidenceByPatient[alias.Value] == nil {
			groups[alias] = append(uses, aliasUse{evidence: &patientEvidence{}, isUnique: true, isFirst: true})
		} else if len(uses) == 1 {
			delete(groups, alias)
		}
	}
	return groups
}

// groupByAssigner returns the uses of each assigner, in the order of the sorted assigners.
func groupByAssigner(uses []aliasUse) (groups [][]aliasUse) {
	usesByAssigner := map[string][]aliasUse{}
	for _, use := range uses {
		usesByAssigner[use.assigner] = append(usesByAssigner[use.assigner], use)
	}
	for _, assigner := range slices.Sorted(maps.Keys(usesByAssigner)) {
		groups = append(groups, usesByAssigner[assigner])
	}
	return groups
}

// classifyAssignedAlias applies classifyAlias within each assigner, and then across them. One assigner may be written
// in several ways, so two separate only patients whose birth date or gender differs.
func classifyAssignedAlias(uses []aliasUse) IssueKind {
	assignerCount := 0
	for _, group := range groupByAssigner(uses) {
		if kind := classifyAlias(group); kind != "" {
			return kind
		}
		if group[0].assigner != "" {
			assignerCount++
		}
	}
	if countCompatiblePatients(uses) < 2 {
		return ""
	}
	kind := classifyAlias(uses)
	if kind != "" && assignerCount > 1 {
		return IssueSharedIdentifier // Two facilities' patients may have one number and year of birth by chance.
	}
	return kind
}

// countAffectedPatients returns how many uses may be the same person as another of their group. Unlike classifyAlias,
// which one more patient can reverse, this count changes gradually.
func countAffectedPatients(groups ...[]aliasUse) (affectedCount int) {
	for _, group := range groups {
		if count := countCompatiblePatients(group); count > 1 {
			affectedCount += count
		}
	}
	return affectedCount
}

// classifyAlias returns the issue of an alias with these uses, or "" if they are not one person's.
func classifyAlias(uses []aliasUse) IssueKind {
	var birthDates []string
	for _, use := range uses {
		birthDates = addBirthDate(birthDates, use.evidence.first.BirthDate)
	}
	switch {
	case len(uses) < 2 || len(birthDates) > maxBirthDateCount:
		return ""
	case len(uses) == 2 && hasOtherBirthDateAndGender(uses[0].evidence.first, uses[1].evidence.first):
		return ""
	case slices.ContainsFunc(uses, func(use aliasUse) bool { return use.isUnique }):
		return IssueConflictingIdentity
	case countCompatiblePatients(uses) == len(uses):
		return IssueSharedIdentifier
	}
	return ""
}

// countCompatiblePatients returns how many of uses have the most common birth date or gender, whichever is rarer.
// An unknown value counts as that one.
func countCompatiblePatients(uses []aliasUse) int {
	countMostCommon := func(getValue func(*source.Subject) string) (maxCount int) {
		counts := map[string]int{}
		for _, use := range uses {
			value := getValue(&use.evidence.first)
			if counts[value]++; value != "" {
				maxCount = max(maxCount, counts[value])
			}
		}
		return maxCount + counts[""]
	}
	return min(
		countMostCommon(func(subject *source.Subject) string { return subject.BirthDate }),
		countMostCommon(func(subject *source.Subject) string { return subject.Gender }),
	)
}

func (c *identityChecker) countReplacedPatients(patientsByID map[string]uint32) (losses IdentityLosses) {
	for id := range c.replacedPatientIDs {
		if _, exists := patientsByID[id]; exists {
			losses.PersonCount++
		}
	}
	losses.AffectedCount = losses.PersonCount
	return losses
}
