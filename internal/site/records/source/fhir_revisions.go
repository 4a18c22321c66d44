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
	// effective is as written, and instant is in UTC if that has a time zone.
	effective, instant string
	// content identifies the values.
	content       digest.Digest
	isConflicting bool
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

// hasSameTest accepts any common code, because a correction may add or remove a coding.
func (r revision) hasSameTest(other revision) bool {
	return len(r.codes) == 0 || len(other.codes) == 0 ||
		slices.ContainsFunc(r.codes, func(code string) bool { return slices.Contains(other.codes, code) })
}

// revisionKey has the visit, or else the day, because a template may give all results of a patient one id.
type revisionKey struct{ patient, id, visit string }

// highestVersion is the latest copy that has a versionId.
type highestVersion struct {
	version int64
	patient string
}

// Revisions holds the latest revision of each Observation whose id is repeated. Incremental bulk exports repeat an
// Observation whenever it changes.
type Revisions struct {
	keys             FHIRKeys
	normalizePatient func(id string) string
	isRepeated       map[uint64]bool
	seed             maphash.Seed
	// latest holds one revision for each test.
	latest      map[revisionKey][]revision
	highestByID map[string]highestVersion
	isDeleted   map[string]bool
}

func (r *Revisions) describeRevision(observation *resource) (revisionKey, revision) {
	effective := observation.getEffective()
	current := revision{status: ParseStatus(observation.Status), effective: effective, instant: effective}
	current.version, _ = strconv.ParseInt(fmt.Sprint(observation.Meta.VersionID), 10, 64) // An opaque one has no order.
	updateText := cmp.Or(observation.Meta.LastUpdated, observation.Issued)
	if updateTime, err := time.Parse(time.RFC3339, updateText); err == nil {
		current.updateTime = updateTime.UnixMicro()
	}
	if instant, err := time.Parse(time.RFC3339, effective); err == nil {
		current.instant = instant.UTC().Format(time.RFC3339Nano)
	}
	for _, coding := range observation.Code.Coding[:min(len(observation.Code.Coding), maxComparedCodings)] {
		current.codes = append(current.codes, coding.Code)
	}
	var content []byte
	for _, measured := range append(observation.Component, observation.result) {
		quantity := measured.getQuantity()
		content = fmt.Appendln(content, measured.getValue(), quantity.Comparator, cmp.Or(quantity.Code, quantity.Unit))
	}
	current.content = digest.Sum(content)
	day, _, _ := strings.Cut(current.instant, "T")
	patient := r.normalizePatient(r.keys.getSubjectID(observation))
	return revisionKey{patient, observation.ID, cmp.Or(r.keys.getVisit(observation, day).Text, day)}, current
}

// checkObservation reports whether a later copy of the same patient replaces observation. Otherwise it returns the
// doubt about its values, if any.
func (r *Revisions) checkObservation(observation *resource) (_ Doubt, isSuperseded bool) {
	if r == nil || !r.isRepeated[maphash.String(r.seed, observation.ID)] {
		return 0, false
	}
	key, current := r.describeRevision(observation)
	highest := r.highestByID[key.id]
	isOutdated := current.version != 0 && current.version < highest.version
	index := slices.IndexFunc(r.latest[key], current.hasSameTest)
	if index < 0 { // Its id has only the hash of a repeated one.
		return 0, false
	}
	switch latest := r.latest[key][index]; {
	case latest.compare(current) > 0 || (isOutdated && highest.patient == key.patient):
		return 0, true
	case isOutdated || r.isDeleted[key.id]:
		return DoubtObsolete, false
	case latest.instant != current.instant || latest.compare(current) < 0:
		return 0, false // Nothing orders the two, so each is a result of its own.
	case latest.isConflicting:
		return DoubtRevision, false
	default:
		return 0, latest.effective != current.effective // One instant in two time zones is one result.
	}
}

// IndexRevisions reads the FHIR files at paths before their records are read. The first pass keeps only a hash
// of each id. A collision adds an Observation to the index, which changes no row.
// normalizePatient returns the same text for all spellings of one patient's ID.
func IndexRevisions(paths []string, keys FHIRKeys, normalizePatient func(id string) string) (*Revisions, error) {
	r := &Revisions{
		keys: keys, normalizePatient: normalizePatient, isRepeated: map[uint64]bool{}, seed: maphash.MakeSeed(),
		latest: map[revisionKey][]revision{}, highestByID: map[string]highestVersion{}, isDeleted: map[string]bool{},
	}
	var hashes []uint64
	err := visitObservations(paths, func(observation *resource) {
		hashes = append(hashes, maphash.String(r.seed, observation.ID))
	})
	slices.Sort(hashes)
	for index := 1; index < len(hashes); index++ {
		if hashes[index] == hashes[index-1] {
			r.isRepeated[hashes[index]] = true
		}
	}
	if err != nil || len(r.isRepeated) == 0 {
		return r, err
	}
	return r, visitObservations(paths, r.addObservation)
}

func (r *Revisions) addObservation(observation *resource) {
	if !r.isRepeated[maphash.String(r.seed, observation.ID)] {
		return
	}
	if observation.ResourceType == deletedObservation {
		r.isDeleted[observation.ID] = true
		return
	}
	key, current := r.describeRevision(observation)
	if current.version > r.highestByID[key.id].version {
		r.highestByID[key.id] = highestVersion{current.version, key.patient}
	}
	index := slices.IndexFunc(r.latest[key], current.hasSameTest)
	if index < 0 {
		r.latest[key] = append(r.latest[key], current)
		return
	}
	latest := &r.latest[key][index]
	codes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(latest.codes, current.codes))))
	if order := current.compare(*latest); order > 0 {
		*latest = current
	} else if order == 0 && current.instant == latest.instant && current.content != latest.content {
		latest.isConflicting = true
	}
	latest.codes = codes[:min(len(codes), 2*maxComparedCodings)]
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
		for _, parsed := range parseResources([]byte(record.text), 0) {
			isResult := parsed.hasType("Observation") && !parsed.hasOtherSubject()
			if parsed.ID != "" && (isResult || parsed.ResourceType == deletedObservation) {
				observations = append(observations, parsed)
			}
		}
	}
	return observations
}
