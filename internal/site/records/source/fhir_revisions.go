package source

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"os"
	"runtime"
	"slices"
	"strconv"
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
type revisionKey struct{ patient, id string }

// Revisions holds the latest revision of each Observation whose id is repeated. Incremental bulk exports repeat an
// Observation whenever it changes.
type Revisions struct {
	latest map[revisionKey]revision
	// latestByID ignores the subject, so it may only be reported.
	latestByID       map[string]revision
	normalizePatient func(id string) string
}

func (r *resource) getRevision() (revisionKey, revision) {
	current := revision{status: ParseStatus(r.Status)}
	current.version, _ = strconv.ParseInt(fmt.Sprint(r.Meta.VersionID), 10, 64) // An opaque version has no order.
	if updateTime, err := time.Parse(time.RFC3339, cmp.Or(r.Meta.LastUpdated, r.Issued)); err == nil {
		current.updateTime = updateTime.UnixMicro()
	}
	return revisionKey{r.patientID, r.ID}, current
}

// describeRevision is getRevision with the canonical patient ID, the codes and the digest.
func (r *resource) describeRevision(normalizePatient func(id string) string) (revisionKey, revision) {
	key, current := r.getRevision()
	key.patient = normalizePatient(key.patient)
	for _, coding := range r.Code.Coding {
		current.codes = append(current.codes, coding.Code)
	}
	current.content = digest.Sum(fmt.Append(nil, r.flattenObservation()))
	return key, current
}

// checkRevision reports whether observation gives rows, and adds to block what the site must know about it.
func (r Revisions) checkRevision(observation *resource, block *Block, line int) (isUsed bool) {
	latestOfAll, isRepeated := r.latestByID[observation.ID]
	if !isRepeated || !observation.hasType("Observation") {
		return true
	}
	key, current := observation.describeRevision(r.normalizePatient)
	record := SkippedRecord{line, "Observation/" + observation.ID}
	switch latest := r.latest[key]; {
	case latest.compare(current) > 0:
		return false
	case latest.compare(current) == 0 && latest.hasSameTest(current) && latest.content != current.content:
		block.Unordered = append(block.Unordered, record)
		return false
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
	revisions := Revisions{map[revisionKey]revision{}, map[string]revision{}, normalizePatient}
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
	if latest, exists := r.latest[key]; !exists || current.compare(latest) > 0 {
		r.latest[key] = current
	} else if current.compare(latest) == 0 && current.hasSameTest(latest) {
		latest.codes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(latest.codes, current.codes))))
		latest.content = current.content
		r.latest[key] = latest
	}
	if latest, exists := r.latestByID[key.id]; !exists || current.compare(latest) > 0 {
		r.latestByID[key.id] = current
	}
}
