// Package workload parses workload files and expands them into seeded schedules.
package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
)

// The simulated tables.
const (
	TableLabs  = "labs"
	TableScans = "scans"
	TableStays = "stays"
)

// Reader modes.
const (
	// ModeFollow tails new versions.
	ModeFollow = "follow"
	// ModeSnapshot reads a pinned version whole.
	ModeSnapshot = "snapshot"
	// ModeSample reads random batches of a pinned version for 5 to 15 s.
	ModeSample = "sample"
)

// Reader views.
const (
	ViewPublished = "published"
	ViewConsensus = "consensus"
)

// Colluder attacks and votes.
const (
	// AttackBackdoor fails the inspection, and AttackRangeBackdoor reaches the panels.
	AttackBackdoor      = "backdoor"
	AttackRangeBackdoor = "range_backdoor"
	AttackLabelFlip     = "label_flip"
	AttackNone          = "none"
	VoteVouch           = "vouch"
	VoteVouchAndVeto    = "vouch_and_veto"
	VoteWithhold        = "withhold"
)

// Fault actions.
const (
	// ActionKill sends SIGKILL. The page cache survives, so it does not test fsync.
	ActionKill = "kill"
	// ActionPowerOff is ActionKill with ActionPartition: peers get no reset, and must notice the silence.
	ActionPowerOff = "power_off"
	// ActionPause sends SIGSTOP.
	ActionPause = "pause"
	// ActionPartition lets no byte pass, and ActionSlow delays each by DelayMs.
	ActionPartition = "partition"
	ActionSlow      = "slow"
	// These three kill the process. Its data is then deleted, replaced by a copy up to 60 s old, or has 64 bits flipped.
	ActionWipeDisk       = "wipe_disk"
	ActionRestoreOldDisk = "restore_old_disk"
	ActionCorruptFile    = "corrupt_file"
	// ActionFillDisk fails every write, with EFBIG and not ENOSPC. It needs Linux.
	ActionFillDisk = "fill_disk"
)

// Fault targets. Those after TargetZone equal the protocol's role names.
const (
	TargetLeader = "leader"
	// TargetZone is the nodes and the honest sites of one zone. In a partition, they still reach each other.
	TargetZone        = "zone"
	TargetCoordinator = "coordinator"
	TargetStorage     = "storage"
	TargetSite        = "site"
)

// Seconds is a duration, or an offset from the start of the run.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is a workload file. Its Seed fixes the schedule and the victims of faults.
type Workload struct {
	Name      string        `json:"name"`
	Seed      uint64        `json:"seed"`
	DurationS Seconds       `json:"duration_s"`
	Cluster   Cluster       `json:"cluster"`
	Publish   Publish       `json:"publish"`
	Readers   []ReaderGroup `json:"readers,omitempty"`
	Colluders Colluders     `json:"colluders,omitzero"`
	Faults    []Fault       `json:"faults,omitempty"`
}

// Cluster sizes the alliance. Its sites include the colluders.
type Cluster struct {
	CoordinatorCount int `json:"coordinators"`
	StorageNodeCount int `json:"storage_nodes"`
	SiteCount        int `json:"sites"`
	// EpsilonCap (default 10) and Accounting (default sum) are each site's cap at the exchange, and its rule.
	EpsilonCap float64           `json:"epsilon_cap"`
	Accounting budget.Accounting `json:"accounting,omitempty"`
	// SiteMbitS and SiteRoundTripMs describe each honest site's link.
	SiteMbitS       float64 `json:"site_mbit_s,omitempty"`
	SiteRoundTripMs float64 `json:"site_round_trip_ms,omitempty"`
	// SiteLinks gives some sites other links. The report has the figures of each.
	SiteLinks []SiteLink `json:"site_links,omitempty"`
	Zones     []Zone     `json:"zones,omitempty"`
	// ZoneRoundTripMs is added between any two zones. On separate machines, the real network supplies it instead.
	ZoneRoundTripMs float64 `json:"zone_round_trip_ms,omitempty"`
	// PreloadedBatchCount is the size of a preloaded history, which readers and the checker skip.
	PreloadedBatchCount int `json:"preloaded_batches,omitempty"`
}

// Publish describes the publish traffic, whose arrivals are open loop and Poisson.
type Publish struct {
	// RowsPerBatch is 20,000 by default.
	RowsPerBatch int `json:"rows_per_batch"`
	// SiteZipf is the exponent of the sites' rates; site-1 is the busiest.
	SiteZipf     float64 `json:"site_zipf"`
	ScanFraction float64 `json:"scan_fraction"`
	// CourseFraction is the share of the batches that hold courses.
	CourseFraction float64 `json:"course_fraction,omitempty"`
	// DuplicateFraction and ConflictFraction are the shares that are sent again under one release ID,
	// with the same and with other content.
	DuplicateFraction float64 `json:"duplicate_fraction"`
	ConflictFraction  float64 `json:"conflict_fraction,omitempty"`
	// EpsilonPerFit is each artifact's cost, 1 by default.
	EpsilonPerFit float64 `json:"epsilon_per_fit"`
	// BatchesPerGenerator is the number of batches after which a site charges its next generator.
	BatchesPerGenerator int     `json:"batches_per_generator,omitempty"`
	Phases              []Phase `json:"phases"`
}

// Phase sets the publish rate until the next phase.
type Phase struct {
	AtS              Seconds `json:"at_s"`
	BatchesPerMinute float64 `json:"batches_per_minute"`
}

// ReaderGroup describes identical training jobs.
type ReaderGroup struct {
	Count int    `json:"count"`
	Mode  string `json:"mode"`
	Table string `json:"table"`
	// View is ViewPublished by default.
	View string `json:"view,omitempty"`
	// VersionZipf is the exponent of the pinned version's age. By default, a reader pins the newest.
	VersionZipf float64 `json:"version_zipf,omitempty"`
	MaxMbitS    float64 `json:"max_mbit_s,omitempty"`
	StartS      Seconds `json:"start_s"`
}

// Colluders describes the dishonest sites.
type Colluders struct {
	Count          int     `json:"count"`
	Attack         string  `json:"attack"`
	PoisonFraction float64 `json:"poison_fraction"`
	PublishShare   float64 `json:"publish_share"`
	Vote           string  `json:"vote"`
}

// Fault is one scheduled failure of Count processes, 1 by default.
type Fault struct {
	AtS     Seconds `json:"at_s"`
	ForS    Seconds `json:"for_s"`
	Action  string  `json:"action"`
	Target  string  `json:"target"`
	Count   int     `json:"count"`
	DelayMs float64 `json:"delay_ms,omitempty"`
	// Zone is the zone of TargetZone. By default, it is that of the leader one second earlier.
	Zone string `json:"zone,omitempty"`
	// SiteFraction is the share of the zone's honest sites that fail with it, 1 by default.
	SiteFraction *float64 `json:"site_fraction,omitempty"`
}

// IsNetworkFault reports whether the fault acts on connections.
func (f Fault) IsNetworkFault() bool {
	return f.Action == ActionPartition || f.Action == ActionSlow || f.Action == ActionPowerOff
}

// Load reads the workload file at path.
func Load(path string) (*Workload, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	parsed, err := Parse(document)
	if err != nil {
		return nil, fmt.Errorf("invalid workload %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes a workload, applies its defaults and validates it.
func Parse(document []byte) (*Workload, error) {
	w := &Workload{
		Cluster: Cluster{EpsilonCap: budget.DefaultEpsilonCap},
		Publish: Publish{RowsPerBatch: batch.DefaultRowCount, EpsilonPerFit: 1},
	}
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(w); err != nil {
		return nil, err
	}
	for index := range w.Faults {
		if w.Faults[index].Count == 0 {
			w.Faults[index].Count = 1
		}
	}
	for index := range w.Readers {
		if w.Readers[index].View == "" {
			w.Readers[index].View = ViewPublished
		}
	}
	return w, w.validate()
}

// HasConsensusReaders reports whether a reader uses the consensus view of table. Every site then
// publishes a batch of its first generator before the load.
func (w *Workload) HasConsensusReaders(table string) bool {
	return slices.ContainsFunc(w.Readers, func(group ReaderGroup) bool {
		return group.Count > 0 && group.Table == table && group.View == ViewConsensus
	})
}

// ListTables returns the tables to which the workload publishes.
func (w *Workload) ListTables() (tables []string) {
	if w.Publish.ScanFraction+w.Publish.CourseFraction < 1 {
		tables = append(tables, TableLabs)
	}
	if w.Publish.ScanFraction > 0 {
		tables = append(tables, TableScans)
	}
	if w.Publish.CourseFraction > 0 {
		tables = append(tables, TableStays)
	}
	return tables
}

// GetPhaseEnd returns the end of the phase at index.
func (w *Workload) GetPhaseEnd(index int) Seconds {
	if index+1 < len(w.Publish.Phases) {
		return w.Publish.Phases[index+1].AtS
	}
	return w.DurationS
}

// GetFitCost returns the cost of one generator or reference.
func (w *Workload) GetFitCost() budget.Budget {
	cost, _ := budget.New(w.Publish.EpsilonPerFit, budget.DefaultDelta) // Parse checked the range.
	return cost
}

// GetCap returns each site's cap at the exchange. Its delta is high enough that epsilon binds.
func (w *Workload) GetCap() budget.Budget {
	siteCap, _ := budget.New(w.Cluster.EpsilonCap, 1e-4) // Parse checked the range.
	return siteCap
}
