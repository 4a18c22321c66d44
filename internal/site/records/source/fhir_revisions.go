package source

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Status is the state of a result. Of two results at one time, the one with the higher Status counts.
type Status int

// The statuses. The zero value applies to a result that names none.
const (
	StatusPreliminary Status = iota - 1
	StatusFinal
	StatusCorrected
	StatusRetracted
)

// ParseStatus reads a status of FHIR, or its letter in HL7 v2 (table 0085).
func ParseStatus(text string) Status {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "preliminary", "registered", "partial", "pending", "p", "i", "r", "s":
		return StatusPreliminary
	case "corrected", "amended", "appended", "c", "a":
		return StatusCorrected
	case "entered-in-error", "cancelled", "canceled", "deleted", "x", "d", "w":
		return StatusRetracted
	}
	return StatusFinal
}

// revision orders the copies of one Observation.
type revision struct {
	version, updateTime int64
	status              Status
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

// Revisions holds the latest revision of each Observation that may have an earlier one. Incremental
// bulk exports repeat an Observation whenever it changes.
type Revisions map[revisionKey]revision

func (r *resource) getRevision() (revisionKey, revision) {
	current := revision{status: ParseStatus(r.Status)}
	current.version, _ = strconv.ParseInt(fmt.Sprint(r.Meta.VersionID), 10, 64) // An opaque version has no order.
	if updateTime, err := time.Parse(time.RFC3339, cmp.Or(r.Meta.LastUpdated, r.Issued)); err == nil {
		current.updateTime = updateTime.UnixMicro()
	}
	return revisionKey{r.patientID, r.ID}, current
}

func (r Revisions) isSuperseded(observation *resource) bool {
	key, current := observation.getRevision()
	latest, exists := r[key]
	return exists && latest.compare(current) > 0
}

// IndexRevisions reads the FHIR files at paths once, before their records are read.
func IndexRevisions(paths []string) (Revisions, error) {
	revisions := Revisions{}
	for _, path := range paths {
		if err := revisions.indexFile(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return revisions, nil
}

func (r Revisions) indexFile(path string) error {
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
			r.addObservations(observations)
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

// maySupersede keeps first versions, which are most of an export, out of memory.
func (r *resource) maySupersede() bool {
	_, current := r.getRevision()
	isFirst := current.version == 1 || (current.version == 0 && current.updateTime == 0)
	return r.hasType("Observation") && r.ID != "" && !r.hasOtherSubject && (!isFirst || current.status > StatusFinal)
}

func (r Revisions) addObservations(observations []*resource) {
	for _, observation := range observations {
		key, current := observation.getRevision()
		if latest, exists := r[key]; !exists || current.compare(latest) > 0 {
			r[key] = current
		}
	}
}
