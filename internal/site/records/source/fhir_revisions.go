package source

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/format/digest"
)

// revision orders the copies of one Observation.
type revision struct {
	version, updateTime int64
	status              Status
	codes               []string
	// content identifies the rows.
	content digest.Digest
	origin
}

// origin holds the elements that tell two results apart if a template gives both one id. Each may be empty.
// effective is in UTC if it has a time zone, and day is as written.
type origin struct{ patient, entryID, encounter, effective, day string }

// hasOtherDay is false for one instant in two time zones.
func (o origin) hasOtherDay(other origin) bool {
	return areDifferent(o.day, other.day) && o.effective != other.effective
}

func areDifferent(first, second string) bool { return first != "" && second != "" && first != second }

func (r revision) hasOtherVersion(other revision) bool {
	return r.version != 0 && other.version != 0 && r.version != other.version
}

// isOtherResult reports whether two Observations with one id are no copies. A correction may change any element,
// and each Bundle may give a copy a new URN, so one difference never suffices.
func (r revision) isOtherResult(other revision) bool {
	hasOtherURN, hasOtherEncounter := areDifferent(r.entryID, other.entryID), areDifferent(r.encounter, other.encounter)
	hasOtherTime, hasOtherDay := areDifferent(r.effective, other.effective), r.hasOtherDay(other.origin)
	if r.compare(other) != 0 {
		return !r.hasOtherVersion(other) && hasOtherURN && hasOtherEncounter && hasOtherDay
	}
	return hasOtherDay || (hasOtherURN && hasOtherEncounter) || (hasOtherTime && (hasOtherURN || hasOtherEncounter))
}

// mayBeOtherResult reports whether copies that a time or a status orders could also be two results.
func (r revision) mayBeOtherResult(other revision) bool {
	hasOtherDay := r.hasOtherDay(other.origin)
	hasOtherTest := len(r.codes) > 0 && len(other.codes) > 0 && !r.hasSameTest(other)
	hasOtherVisit := (areDifferent(r.encounter, other.encounter) && areDifferent(r.effective, other.effective)) ||
		(hasOtherDay && r.encounter == "" && other.encounter == "")
	return !r.hasOtherVersion(other) &&
		(hasOtherVisit || (areDifferent(r.entryID, other.entryID) && (hasOtherDay || hasOtherTest)))
}

// hasSameTest accepts any common code, because a correction may add or remove a coding.
func (r revision) hasSameTest(other revision) bool {
	return len(r.codes)+len(other.codes) == 0 ||
		slices.ContainsFunc(r.codes, func(code string) bool { return slices.Contains(other.codes, code) })
}

// compare uses only the elements that both copies have.
func (r revision) compare(other revision) int {
	compareKnown := func(first, second int64) int {
		if first == 0 || second == 0 {
			return 0
		}
		return cmp.Compare(first, second)
	}
	return cmp.Or(compareKnown(r.version, other.version), compareKnown(r.updateTime, other.updateTime),
		cmp.Compare(r.status, other.status))
}

// revisionKey has the patient, so that no record can supersede one of another patient.
// The first result with an id has no day. Further ones have theirs, so that few are compared.
type revisionKey struct{ patient, id, day string }

// maxOwnerCount is the number of patients that an Observation's id has after a move. With more, it is a template's.
const maxOwnerCount = 2

// Revisions holds the latest revision of each Observation whose id is repeated. Incremental bulk exports repeat an
// Observation whenever it changes.
type Revisions struct {
	latest map[revisionKey][]revision
	// latestByID and ownersByID ignore the subject, so they may only be reported.
	latestByID       map[string]revision
	ownersByID       map[string][]string
	normalizePatient func(id string) string
}

func (r *resource) getRevision() (revisionKey, revision) {
	current := revision{status: ParseStatus(r.Status)}
	current.version, _ = strconv.ParseInt(fmt.Sprint(r.Meta.VersionID), 10, 64) // An opaque version has no order.
	if updateTime, err := time.Parse(time.RFC3339, cmp.Or(r.Meta.LastUpdated, r.Issued)); err == nil {
		current.updateTime = updateTime.UnixMicro()
	}
	return revisionKey{patient: r.patientID, id: r.ID}, current
}

// describeRevision is getRevision with the canonical patient ID, the origin, the codes and the digest.
func (r *resource) describeRevision(normalizePatient func(id string) string) (revisionKey, revision) {
	key, current := r.getRevision()
	key.patient = normalizePatient(key.patient)
	effective := cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start)
	day, _, _ := strings.Cut(effective, "T")
	if instant, err := time.Parse(time.RFC3339, effective); err == nil {
		effective = instant.UTC().Format(time.RFC3339Nano)
	}
	encounter := getReferencedID(r.Encounter.Reference)
	if r.encounterKey != "" {
		encounter += "\x00" + r.encounterKey
	}
	current.origin = origin{key.patient, r.entryID, encounter, effective, day}
	for _, coding := range r.Code.Coding {
		current.codes = append(current.codes, coding.Code)
	}
	current.content = digest.Sum(fmt.Append(nil, r.flattenObservation()))
	return key, current
}

// findLatest returns the latest revision of the result of which current is a copy, or nil.
func (r Revisions) findLatest(key revisionKey, current revision) *revision {
	for _, key.day = range []string{current.day, ""} {
		results := r.latest[key]
		for index := range results {
			if !results[index].isOtherResult(current) {
				return &results[index]
			}
		}
	}
	return nil
}

// checkRevision reports whether observation gives rows, and adds to block what the site must know about it.
func (r Revisions) checkRevision(observation *resource, block *Block, line int, fields []int) (isUsed bool) {
	latestOfAll, isRepeated := r.latestByID[observation.ID]
	if !isRepeated || !observation.hasType("Observation") {
		return true
	}
	key, current := observation.describeRevision(r.normalizePatient)
	record := SkippedRecord{line, "Observation/" + observation.ID}
	switch latest := cmp.Or(r.findLatest(key, current), &current); {
	case latest.compare(current) > 0:
		if latest.mayBeOtherResult(current) {
			subject := &Subject{PatientID: observation.patientID, ReplacedID: record.Cause}
			if rows := observation.flattenObservation(); rows != nil {
				for _, field := range fields {
					subject.ReplacedCells = append(subject.ReplacedCells, rows[0][field])
				}
			}
			block.addSubject(subject, line)
		}
		return false
	case latest.compare(current) == 0 && latest.hasSameTest(current) && latest.content != current.content:
		block.Unordered = append(block.Unordered, record)
		return false
	case latestOfAll.patient == key.patient || latestOfAll.isOtherResult(current):
	case latestOfAll.patient != "" && len(r.ownersByID[key.id]) > maxOwnerCount:
	case latestOfAll.compare(current) > 0 && current.status != StatusRetracted &&
		(latestOfAll.hasSameTest(current) || latestOfAll.status == StatusRetracted):
		block.Obsolete = append(block.Obsolete, record)
	}
	return true
}

// IndexRevisions reads the FHIR files at paths before their records are read. The first pass keeps only a hash
// of each id. A collision adds an Observation to the index, which changes no row.
// normalizePatient returns the same text for all spellings of one patient's ID.
func IndexRevisions(paths []string, normalizePatient func(id string) string) (Revisions, error) {
	seed := maphash.MakeSeed()
	var hashes []uint64
	err := visitObservations(paths, func(observation *resource) {
		hashes = append(hashes, maphash.String(seed, observation.ID))
	})
	slices.Sort(hashes)
	isRepeated := map[uint64]bool{}
	for index := 1; index < len(hashes); index++ {
		if hashes[index] == hashes[index-1] {
			isRepeated[hashes[index]] = true
		}
	}
	if err != nil || len(isRepeated) == 0 {
		return Revisions{}, err
	}
	revisions := Revisions{map[revisionKey][]revision{}, map[string]revision{}, map[string][]string{}, normalizePatient}
	return revisions, visitObservations(paths, func(observation *resource) {
		if isRepeated[maphash.String(seed, observation.ID)] {
			revisions.addObservation(observation)
		}
	})
}

// visitObservations passes visit, in file order, the Observations that have an id and the deletions of such.
func visitObservations(paths []string, visit func(*resource)) error {
	for _, path := range paths {
		if err := visitFile(path, visit); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func visitFile(path string, visit func(*resource)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	lines, err := newResourceReader(file)
	if err != nil {
		return err
	}
	// revision.compare is not transitive, so blocks are added in file order. Otherwise, the block
	// boundaries, which depend on other patients, could select a revision.
	previousDone := make(chan struct{})
	close(previousDone)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	err = lines.groupRecords(lines.readLine, func(records []line) error {
		turn := previousDone
		done := make(chan struct{})
		previousDone = done
		group.Go(func() error {
			defer close(done)
			observations := parseSuperseding(records)
			<-turn
			for _, observation := range observations {
				visit(observation)
			}
			return nil
		})
		return nil
	})
	return cmp.Or(group.Wait(), err)
}

func parseSuperseding(records []line) (observations []*resource) {
	for _, record := range records {
		resources, _ := parseResources([]byte(record.text), 0)
		resources = slices.DeleteFunc(resources, func(parsed *resource) bool { return !parsed.maySupersede() })
		observations = append(observations, resources...)
	}
	return observations
}

func (r *resource) maySupersede() bool {
	return r.ID != "" && (r.ResourceType == deletedObservation || (r.hasType("Observation") && !r.hasOtherSubject))
}

func (r Revisions) addObservation(observation *resource) {
	key, current := observation.describeRevision(r.normalizePatient)
	switch latest := r.findLatest(key, current); {
	case latest == nil:
		if r.latest[key] != nil {
			key.day = current.day
		}
		r.latest[key] = append(r.latest[key], current)
	case current.compare(*latest) > 0:
		*latest = current
	case current.compare(*latest) == 0 && current.hasSameTest(*latest):
		latest.codes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(latest.codes, current.codes))))
		latest.content, latest.origin = current.content, current.origin
	}
	if owners := r.ownersByID[key.id]; key.patient != "" && len(owners) <= maxOwnerCount &&
		!slices.Contains(owners, key.patient) {
		r.ownersByID[key.id] = append(owners, key.patient)
	}
	if latest, exists := r.latestByID[key.id]; !exists || current.compare(latest) > 0 {
		r.latestByID[key.id] = current
	}
}
