// Package history records what the clients of a run sent and received. The checker and the
// report are computed from this record alone.
package history

import (
	"strconv"
	"time"

	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// FormatVersion is the version of the history file.
const FormatVersion = 1

// History holds the events of one run.
type History struct {
	Runs          []Run          `event:"run"`
	Hosts         []Host         `event:"host"`
	Sites         []Site         `event:"site"`
	Publishes     []Publish      `event:"publish"`
	Statuses      []Status       `event:"status"`
	Charges       []Charge       `event:"charge"`
	Accounts      []Account      `event:"account"`
	LatestReads   []LatestRead   `event:"latest"`
	Entries       []Entry        `event:"entry"`
	Reads         []Read         `event:"read"`
	Faults        []Fault        `event:"fault"`
	Repairs       []Repair       `event:"repair"`
	Crashes       []Crash        `event:"crash"`
	Usages        []Usage        `event:"usage"`
	MachineUsages []MachineUsage `event:"machine"`
	Traces        []Trace        `event:"trace"`
	Listings      []Listing      `event:"listing"`
	Policies      []Policy       `event:"policy"`
	Panels        []Panel        `event:"panel"`
	Fetches       []Fetch        `event:"fetch"`
	Verifications []Verification `event:"verification"`
}

// Interval is the duration of a call, as offsets from Run.StartTime on one runner's clock.
type Interval struct {
	Runner int           `json:"runner,omitempty"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
}

// Outcome is the error of a call. It is zero on success.
type Outcome struct {
	Code    protocol.Code `json:"code,omitempty"`
	Message string        `json:"message,omitempty"`
}

// CodeUnverifiable marks an answer whose signature or Merkle proof is wrong.
const CodeUnverifiable protocol.Code = "unverifiable"

// NewOutcome converts the error of a call.
func NewOutcome(err error) Outcome {
	if err == nil {
		return Outcome{}
	}
	return Outcome{protocol.GetCode(err), err.Error()}
}

// Run is the first event of each runner's history.
type Run struct {
	FormatVersion int                `json:"format_version"`
	Workload      *workload.Workload `json:"workload"`
	Runner        int                `json:"runner"`
	RunnerCount   int                `json:"runner_count"`
	StartTime     time.Time          `json:"start_time"`
	// IsExternal reports that the runner did not start the nodes, and could not inject their faults.
	IsExternal bool `json:"is_external,omitempty"`
	// FirstVersion and FirstEventIndex are the lengths of the pool log and the audit trail before the run.
	FirstVersion    int64  `json:"first_version"`
	FirstEventIndex uint64 `json:"first_event_index"`
	// Directory holds the signing keys and the colluder count before the run.
	Directory *protocol.Directory `json:"directory"`
}

// Host is the first event of the history of a node's own machine, which holds its faults, usage and trace.
type Host struct {
	Node      string    `json:"node"`
	StartTime time.Time `json:"start_time"`
}

// FormatRunnerName returns the name of a runner's machine. A node's own machine has the node's name.
func FormatRunnerName(runnerIndex int) string { return "runner-" + strconv.Itoa(runnerIndex) }

// FormatReleaseID returns the release ID of the publish at index of the schedule.
func (r *Run) FormatReleaseID(index int) string {
	return strconv.FormatInt(r.StartTime.UnixMilli(), 36) + "-" + strconv.Itoa(index)
}

// Site describes a site before the run.
type Site struct {
	Name    string           `json:"name"`
	Index   int              `json:"index"`
	Account protocol.Account `json:"account"`
	// PublishedGeneratorIDs lists the generators whose first batch the runner published before the run.
	PublishedGeneratorIDs []digest.Digest `json:"published_generator_ids,omitempty"`
}

// ReleaseKey identifies a release.
type ReleaseKey struct {
	Site      string `json:"site"`
	ReleaseID string `json:"release_id"`
}

func (k ReleaseKey) String() string { return k.Site + "/" + k.ReleaseID }

// Publish is one attempt to publish a release. It also charges Generator if necessary.
type Publish struct {
	Interval
	ReleaseKey
	Generator protocol.Charge `json:"generator"`
	// IsConflict marks the second of the two contents that are sent under one release ID.
	IsConflict bool `json:"is_conflict,omitempty"`
	Outcome
	Release *protocol.Release `json:"release,omitempty"`
}

// Status is a read of a release. Release is nil if the ledger answered that it does not exist.
type Status struct {
	Interval
	ReleaseKey
	Release *protocol.Release `json:"release,omitempty"`
}

// Charge is an explicit charge of a generator.
type Charge struct {
	Interval
	Site      string          `json:"site"`
	Generator protocol.Charge `json:"generator"`
	Outcome
	Balance protocol.Balance `json:"balance,omitzero"`
}

// Account is a successful read of a site's account.
type Account struct {
	Interval
	Site    string           `json:"site"`
	Account protocol.Account `json:"account"`
}

// LatestRead is a successful read of the latest version.
type LatestRead struct {
	Interval
	Version int64 `json:"version"`
}

// Entry is the first time that any client of a runner read a log entry with this exact content.
type Entry struct {
	Runner int            `json:"runner,omitempty"`
	Time   time.Duration  `json:"time_ns"`
	Entry  protocol.Entry `json:"entry"`
}

// Read summarizes consecutive batch downloads of one reader. An error ends the sequence.
type Read struct {
	Interval
	Reader     int   `json:"reader"`
	Version    int64 `json:"version"`
	BatchCount int   `json:"batch_count"`
	ByteCount  int64 `json:"byte_count"`
	// FirstBatch is the time from opening a version to holding its first batch, if one was opened.
	FirstBatch time.Duration `json:"first_batch_ns,omitempty"`
	Outcome
}

// Fault is the interval in which a process was under a fault.
type Fault struct {
	Interval
	Action string        `json:"action"`
	Victim protocol.Peer `json:"victim"`
}

// Repair is the interval from the return of storage nodes to full redundancy.
type Repair struct {
	Interval
	Action     string `json:"action"`
	Node       string `json:"node"`
	IsComplete bool   `json:"is_complete"`
}

// Crash is an exit of a process that no fault caused.
type Crash struct {
	Time    time.Duration `json:"time_ns"`
	Message string        `json:"message"`
}

// The Usage.Role of the runner itself, which hosts the colluders, and of its readers.
const (
	RoleRunner = "runner"
	RoleReader = "reader"
)

// The counters of a machine, in seconds or bytes. The first six are means over its processors, and sum to the
// elapsed time. A pressure is the time in which some thread waited for a processor, or for a disk.
const (
	CounterUser          = "user"
	CounterKernel        = "kernel"
	CounterInterrupt     = "interrupt"
	CounterStolen        = "stolen"
	CounterDiskWait      = "disk_wait"
	CounterIdle          = "idle"
	CounterCPUPressure   = "cpu_pressure"
	CounterIOPressure    = "io_pressure"
	CounterSentBytes     = "sent_bytes"
	CounterReceivedBytes = "received_bytes"
)

// MachineUsage is the increase of a machine's counters in a sampling interval.
type MachineUsage struct {
	Interval
	Machine   string             `json:"machine"`
	Increases map[string]float64 `json:"increases"`
}

// Trace lists the stages that releases reached in one process, in order.
type Trace struct {
	Process protocol.Peer `json:"process"`
	Marks   []Mark        `json:"marks"`
}

// Mark is the time, on its machine's clock, at which the release or panel with Key reached Stage.
type Mark struct {
	Time  time.Duration `json:"time_ns"`
	Stage trace.Stage   `json:"stage"`
	Key   string        `json:"key"`
}

// Usage is the resource use of one node, or of a machine's processes of another role, in a sampling interval.
type Usage struct {
	Interval
	Machine string `json:"machine,omitempty"`
	Role    string `json:"role"`
	Node    string `json:"node,omitempty"`
	// CPU includes KernelCPU. PeakRSSBytes is the maximum over the processes, and the others are sums.
	CPU          time.Duration `json:"cpu_ns"`
	KernelCPU    time.Duration `json:"kernel_cpu_ns,omitempty"`
	WrittenBytes uint64        `json:"written_bytes,omitempty"`
	PeakRSSBytes uint64        `json:"peak_rss_bytes"`
}

// Listing is a read of a version from one node after the load. Its entries are Entry events.
type Listing struct {
	Node    string `json:"node"`
	Version int64  `json:"version"`
	// Root is the signed root hash, against which the entries were verified.
	Root string `json:"root,omitempty"`
	Outcome
}

// Policy is an event of the audit trail to which submissions refer by Index.
type Policy struct {
	Index  uint64          `json:"index"`
	Policy protocol.Policy `json:"policy"`
}

// Panel collects the events of the audit trail that concern one release.
type Panel struct {
	Submission   protocol.Submission    `json:"submission"`
	InvitedCount int                    `json:"invited_count"`
	Scores       []protocol.ScoreRecord `json:"scores"`
	Verdicts     []protocol.Verdict     `json:"verdicts"`
}

// Fetch is a download of an acknowledged batch after the load.
type Fetch struct {
	ReleaseKey
	// Digest is computed from the bytes received.
	Digest digest.Digest `json:"digest,omitzero"`
	Outcome
}

// Verification ends the reads that follow the load.
type Verification struct {
	Runner int `json:"runner,omitempty"`
	// StoppedNodes lists the storage nodes that did not answer during the fetches.
	StoppedNodes []string `json:"stopped_nodes"`
	StorageSize
	Outcome
}

// StorageSize compares the disk space of all storage nodes with the files that they hold.
// It is zero if unknown.
type StorageSize struct {
	StoredBytes int64 `json:"stored_bytes,omitempty"`
	FileBytes   int64 `json:"file_bytes,omitempty"`
	FileCount   int64 `json:"file_count,omitempty"`
}
