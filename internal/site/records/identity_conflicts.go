package records

import (
	"cmp"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

// maxBirthDateCount is the number of birth dates that one person has after a correction.
const maxBirthDateCount = 2

// maxCoincidentCount bounds how many facilities' patients have one record number, birth date and gender by chance.
const maxCoincidentCount = 4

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
	// A patient is in onlyEntriesByPatient, which needs less memory, until they have two different entries.
	onlyEntriesByPatient map[string]*packedEntry
	historiesByPatient   map[string]*entryHistory
	// laterSubjects holds the subjects of all histories except each one's first, with line 0.
	laterSubjects      map[packedSubject]struct{}
	aliasCount         int
	replacedPatientIDs map[string]struct{}
	// hasAssumedID holds encodedBlock.hasAssumedID for the first record of each patient.
	hasAssumedID []bool
}

// packedEntry has the order of its first alias.
type packedEntry struct {
	subject packedSubject
	file    string
	order   int
}

// entryHistory holds a patient's distinct entries in file order.
type entryHistory struct {
	entries []*packedEntry
	// first and birthDates are those of the entries' patientEvidence, so that a new entry takes constant time.
	first      packedSubject
	birthDates []string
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

// aliasHolder is a patient and one of their aliases: a URN, or an identifier without its assigner.
type aliasHolder struct {
	alias     source.Identifier
	patientID string
}

// aliasUse describes the first record of an aliasHolder.
type aliasUse struct {
	evidence    *patientEvidence
	assigner    assignerKey
	file        string
	line, order int
	// isUnique marks a URN or a medical record number. isFirst marks the patient's first alias in its system.
	isUnique, isFirst bool
}

type aliasUses map[aliasHolder]aliasUse

// assignerKey holds the Assigner and the AssignerReference of a source.Identifier.
type assignerKey struct{ name, reference string }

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
		encoded := newEncodedBlock(block)
		in.joinBlock(block, encoded)
		if cells := in.getCells(block, in.mapping.PatientID); cells != nil {
			subject.PatientID = in.parsePatientID(cells[0], in.getPatientFile(encoded, 0))
			replaced = append(replaced, subject)
		}
	}
	return replaced
}

// checkJoinedSubjects checks the Patients of joined files who are among patientsByID.
func (c *identityChecker) checkJoinedSubjects(joins joinCache, patientsByID map[string]uint32, issues issueLog) {
	for _, key := range slices.Sorted(maps.Keys(joins)) {
		joinIssues := issueLog{}
		for _, packed := range joins[key].subjects {
			if _, exists := patientsByID[packed.unpackSubject().PatientID]; exists {
				c.checkSubject(packed, joins[key].name, joinIssues)
			}
		}
		for _, issue := range joinIssues {
			issue.FirstFile = joins[key].name
			issues.mergeIssue(issue)
		}
	}
}

func (c *identityChecker) checkSubject(packed packedSubject, file string, issues issueLog) {
	subject := packed.unpackSubject()
	if subject.ReplacedID != "" {
		c.replacedPatientIDs[subject.PatientID] = struct{}{}
		issues.addIssue(IssueAmbiguousRevision, "", subject.Line, subject.ReplacedID)
		return
	}
	order := c.aliasCount
	c.aliasCount += 1 + len(subject.Identifiers)
	history := c.historiesByPatient[subject.PatientID]
	if history == nil {
		first := c.onlyEntriesByPatient[subject.PatientID]
		if first == nil {
			c.onlyEntriesByPatient[subject.PatientID] = &packedEntry{packed, file, order}
		}
		if first == nil || packed.isCopyOf(first.subject) {
			return
		}
		history = c.startHistory(first)
	}
	evidence := history.updateEvidence(subject)
	if len(evidence.birthDates) > maxBirthDateCount || isOtherPerson(evidence.first, subject) {
		issues.addIssue(IssueConflictingIdentity, "", subject.Line, "several people are patient "+subject.PatientID)
	}
	c.appendDistinctEntry(history, &packedEntry{packed, file, order})
}

// startHistory moves the patient of first from onlyEntriesByPatient to historiesByPatient.
func (c *identityChecker) startHistory(first *packedEntry) *entryHistory {
	subject := first.subject.unpackSubject()
	history := &entryHistory{[]*packedEntry{first}, first.subject, addBirthDate(nil, subject.BirthDate)}
	delete(c.onlyEntriesByPatient, subject.PatientID)
	c.historiesByPatient[subject.PatientID] = history
	return history
}

// updateEvidence adds subject to h.first and h.birthDates, and returns them unpacked.
func (h *entryHistory) updateEvidence(subject source.Subject) patientEvidence {
	evidence := patientEvidence{first: h.first.unpackSubject(), birthDates: h.birthDates}
	evidence.addEntry(subject)
	h.birthDates = evidence.birthDates
	if first := packSubject(evidence.first); first != h.first { // Otherwise it keeps sharing the first entry's strings.
		h.first = first
	}
	return evidence
}

// appendDistinctEntry skips a copy of an earlier entry of history, because a copy adds no alias and no evidence.
func (c *identityChecker) appendDistinctEntry(history *entryHistory, entry *packedEntry) {
	if fields := history.entries[len(history.entries)-1].subject.fields; fields == entry.subject.fields {
		entry.subject.fields = fields // Entries that differ only in their URN share one allocation.
	}
	key := entry.subject
	key.line = 0
	if _, exists := c.laterSubjects[key]; !exists && !key.isCopyOf(history.entries[0].subject) {
		c.laterSubjects[key] = struct{}{}
		history.entries = append(history.entries, entry)
	}
}

// addEntries adds the aliases of one patient's entries. Their evidence has only the birth date and the gender,
// because a group needs no more.
func (u aliasUses) addEntries(entries []*packedEntry) {
	evidence := &patientEvidence{}
	for _, entry := range entries {
		subject := entry.subject.unpackSubject()
		evidence.addEntry(subject)
		u.addAliases(subject, aliasUse{evidence: evidence, file: entry.file, order: entry.order})
	}
	*evidence = patientEvidence{
		first: source.Subject{BirthDate: evidence.first.BirthDate, Gender: evidence.first.Gender},
	}
}

// addAliases numbers the aliases of subject from use.order.
func (u aliasUses) addAliases(subject source.Subject, use aliasUse) {
	use.line, use.isUnique = subject.Line, true
	u.addAlias(aliasHolder{source.Identifier{System: urnSystem, Value: subject.EntryID}, subject.PatientID}, use)
	use.isUnique = subject.HasRecordNumber
	for _, identifier := range subject.Identifiers {
		alias := source.Identifier{System: identifier.System, Value: identifier.Value}
		if subject.HasOnlySubscriberNumber { // Each member of the family gets their own alias.
			alias.Value += " " + subject.BirthDate + " " + subject.Gender
		}
		use.order++
		use.assigner = assignerKey{identifier.Assigner, identifier.AssignerReference}
		u.addAlias(aliasHolder{alias, subject.PatientID}, use)
	}
}

func (u aliasUses) addAlias(holder aliasHolder, use aliasUse) {
	if _, exists := u[holder]; exists || holder.alias.Value == "" {
		return
	}
	if use.isFirst = !slices.Contains(use.evidence.systems, holder.alias.System); use.isFirst {
		use.evidence.systems = append(use.evidence.systems, holder.alias.System)
	}
	u[holder] = use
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
	hasEqualURN := first.EntryID != "" && first.EntryID == second.EntryID
	for _, identifier := range second.Identifiers {
		// The patient ID omits the assigner, so it may merge the numbers of two assigners.
		isMerged := func(other source.Identifier) bool {
			return second.HasUnverifiedID && other.System == identifier.System && other.Value == identifier.Value
		}
		isMatch := func(other source.Identifier) bool {
			return identifier.IsEqual(other) &&
				(hasEqualURN || !isMerged(other) || !identifier.HasOtherReferenceThan(other))
		}
		if slices.ContainsFunc(first.Identifiers, isMatch) {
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
		evidentCount := countAffectedPatients(groupByAssigner(firstUses, getWholeAssigner)...)
		affectedCount := evidentCount
		for _, getKey := range partialAssignerGetters {
			affectedCount = max(affectedCount, countAffectedPatients(groupByAssigner(firstUses, getKey)...))
		}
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

// iterateAliasUses yields the aliases of patientsByID, in no fixed order.
func (c *identityChecker) iterateAliasUses(patientsByID map[string]uint32) iter.Seq2[source.Identifier, aliasUse] {
	return func(yield func(source.Identifier, aliasUse) bool) {
		yieldUses := func(entries ...*packedEntry) bool {
			uses := aliasUses{}
			uses.addEntries(entries)
			for holder, use := range uses {
				if _, exists := patientsByID[holder.patientID]; exists && !yield(holder.alias, use) {
					return false
				}
			}
			return true
		}
		for _, entry := range c.onlyEntriesByPatient {
			if !yieldUses(entry) {
				return
			}
		}
		for _, history := range c.historiesByPatient {
			if !yieldUses(history.entries...) {
				return
			}
		}
	}
}

// groupAliasUses returns the uses of each alias that several of patientsByID have, in file order.
func (c *identityChecker) groupAliasUses(patientsByID map[string]uint32) map[source.Identifier][]aliasUse {
	// A patient who occurs only as Patient/7 has the alias urn:uuid:7.
	hasImplicitUse := func(alias source.Identifier) bool {
		_, isPatientID := patientsByID[alias.Value]
		return isPatientID && alias.System == urnSystem &&
			c.historiesByPatient[alias.Value] == nil && c.onlyEntriesByPatient[alias.Value] == nil
	}
	// Most aliases have one use, so only a repeated hash gets a group.
	seed := maphash.MakeSeed()
	var hashes []uint64
	for alias := range c.iterateAliasUses(patientsByID) {
		hashes = append(hashes, maphash.Comparable(seed, alias))
	}
	slices.Sort(hashes)
	groups := map[source.Identifier][]aliasUse{}
	for alias, use := range c.iterateAliasUses(patientsByID) {
		index, _ := slices.BinarySearch(hashes, maphash.Comparable(seed, alias))
		if (index+1 < len(hashes) && hashes[index+1] == hashes[index]) || hasImplicitUse(alias) {
			groups[alias] = append(groups[alias], use)
		}
	}
	for alias, uses := range groups {
		slices.SortFunc(uses, func(a, b aliasUse) int { return cmp.Compare(a.order, b.order) })
		if hasImplicitUse(alias) {
			groups[alias] = append(uses, aliasUse{evidence: &patientEvidence{}, isUnique: true, isFirst: true})
		} else if len(uses) == 1 {
			delete(groups, alias)
		}
	}
	return groups
}

func getWholeAssigner(key assignerKey) assignerKey { return key }

// partialAssignerGetters ignore the reference, the name, or both, because each may differ between one person's entries.
var partialAssignerGetters = []func(assignerKey) assignerKey{
	func(key assignerKey) assignerKey { return assignerKey{name: key.name} },
	func(key assignerKey) assignerKey { return assignerKey{reference: key.reference} },
	func(assignerKey) assignerKey { return assignerKey{} },
}

// groupByAssigner returns the uses of each result of getKey, in the order of their first uses.
func groupByAssigner(uses []aliasUse, getKey func(assignerKey) assignerKey) (groups [][]aliasUse) {
	indexesByKey := map[assignerKey]int{}
	for _, use := range uses {
		key := getKey(use.assigner)
		index, exists := indexesByKey[key]
		if !exists {
			index, indexesByKey[key] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], use)
	}
	return groups
}

// classifyAssignedAlias applies classifyAlias within each assigner, and then across them. One assigner may be written
// in several ways, so two separate only patients whose birth date or gender differs.
func classifyAssignedAlias(uses []aliasUse) IssueKind {
	for _, group := range groupByAssigner(uses, getWholeAssigner) {
		if kind := classifyAlias(group); kind != "" {
			return kind
		}
	}
	for _, getKey := range partialAssignerGetters {
		for _, group := range groupByAssigner(uses, getKey) {
			kind := classifyAlias(group)
			if kind == "" || countCompatiblePatients(group) < 2 {
				continue
			}
			if mayBeCoincident(group) {
				return IssueSharedIdentifier
			}
			return kind
		}
	}
	return ""
}

// mayBeCoincident reports whether uses may be several facilities' patients, with one number and year of birth by chance.
func mayBeCoincident(uses []aliasUse) bool {
	names, references := map[string]bool{}, map[string]bool{}
	for _, use := range uses {
		names[use.assigner.name], references[use.assigner.reference] = true, true
	}
	delete(names, "")
	delete(references, "")
	return len(names) > 1 || (len(references) > 1 && countCompatiblePatients(uses) <= maxCoincidentCount)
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
