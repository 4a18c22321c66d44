// Package replication replicates a deterministic state machine with Raft, and stays safe when
// replicas restart with an old, empty or corrupt disk.
//
// It is the real-time driver of package core: it supplies the clock, the network and the disk.
package replication

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// MaxCommandSize limits one command.
	MaxCommandSize = protocol.MaxCommandSize

	// The retained log covers an outage of about 4 hours at the alliance's peak rate, and of a minute
	// at 100,000 releases a minute. A longer one ends with a copy of the whole state.
	defaultRetainedEntryCount = 1_000_000
	retainedSize              = 256 << 20
	chunkSize                 = 1 << 20
	queueLength               = 8192
	queueRetryAfter           = 100 * time.Millisecond

	// announcementTimeout lets each running storage node call protocol.AnnounceStorageNode.
	announcementTimeout = 2 * time.Second

	// startedMarker is a file in the profile directory, which outlives the data directory.
	startedMarker = "replica-started"
)

type (
	// StateMachine is the replicated application.
	StateMachine = core.StateMachine
	// Status is a replica's view of the group.
	Status = core.Status
)

// Config configures a Replica.
type Config struct {
	// Directory holds the replica's database.
	Directory string
	// Client calls the peers. Its identity supplies this replica's name, address and genesis.
	Client  *rpc.Client
	Machine StateMachine
	// CheckState, if set, can refuse the stored state before the replica changes it or sends a message.
	CheckState func(state kv.Reader) error
	// OnApplied, if set, receives the results of commands on every replica, in log order, after
	// View shows their writes and before Propose returns. The result of a membership change is nil.
	// It must not block.
	OnApplied func(results []any)
	// OnSnapshot, if set, is called on the goroutine of Machine after the state was replaced.
	OnSnapshot func()
	// OnFatal ends the process after a disk failure; see RestartProcess. The default panics.
	OnFatal func(error)
	// RetainedEntryCount, if not zero, overrides the length to which the log is compacted.
	RetainedEntryCount uint64
}

// Replica is one member of the group. It is safe for concurrent use.
type Replica struct {
	self       protocol.Node
	markerPath string
	store      *pebblestore.Store
	transport  *transport

	// node belongs to the goroutine of Run, which takes work from the two queues.
	node      *core.Node
	events    chan func()
	proposals chan core.Proposal
	stopped   chan struct{}
	// The node has at most one sync in progress.
	syncRequests, syncResults chan struct{}
	// iterationCount lets the watchdog see that Run is blocked.
	iterationCount                atomic.Uint64
	published                     atomic.Pointer[publication]
	applied, agreed, acknowledged sharedIndex
	// snapshotCount counts the replacements of the state, after which an index may name another entry.
	snapshotCount atomic.Uint64
	// openReads is the group that a new read joins, or nil.
	openReads *readGroup
	readMutex sync.Mutex

	retained     retainedViews
	recentFrames frameCache
	frameMutex   sync.Mutex
	// directBytes counts what the leader would send to the archives. Beyond its rate, the leader is busy until
	// busyEndMs.
	directBytes *rate.Limiter
	busyEndMs   atomic.Int64
	// promiseCalls is the set of the promiseCall values in progress.
	promiseCalls sync.Map
}

// Open opens the replica's database. The replica takes part in the group while Run executes.
func Open(config Config) (*Replica, error) {
	config.setDefaults()
	store, err := pebblestore.Open(config.Directory, config.OnFatal)
	if err != nil {
		return nil, err
	}
	if config.CheckState != nil {
		if err := config.CheckState(core.NewStateReader(store)); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	identity := config.Client.Identity
	replica := &Replica{
		self:         protocol.Node{Name: identity.Name, Address: identity.Address},
		markerPath:   filepath.Join(identity.Directory, startedMarker),
		store:        store,
		transport:    newTransport(config.Client),
		events:       make(chan func(), queueLength),
		proposals:    make(chan core.Proposal, queueLength),
		stopped:      make(chan struct{}),
		directBytes:  rate.NewLimiter(directBytesPerSecond, directBurstSize),
		syncRequests: make(chan struct{}, 1),
		syncResults:  make(chan struct{}, 1),
	}
	storageAddresses, _ := profilestore.LoadStorageAddresses(
		identity.Directory,
	) // Without the file, the log names the nodes.
	_, markerError := os.Stat(replica.markerPath)
	nodeConfig := core.Config{
		Self:                 replica.self,
		SeedAddresses:        identity.Coordinators,
		HasRunBefore:         markerError == nil,
		VoterRecord:          loadVoterRecord(identity.Directory),
		SaveVoterRecord:      func(record core.VoterRecord) { saveVoterRecord(identity.Directory, record) },
		RetainedEntryCount:   config.RetainedEntryCount,
		RetainedSize:         retainedSize,
		SeedStorageAddresses: storageAddresses,
		AnnouncementTimeout:  announcementTimeout,
		OnAgreed:             replica.agreed.set,
		OnAcknowledged:       replica.acknowledged.raise,
		ChunkSize:            chunkSize,
		Machine:              config.Machine,
		SendPromise:          replica.sendPromise,
		FetchArchive:         replica.fetchArchive,
		SaveDiscardedLog: func(end protocol.ArchivePosition, chunks iter.Seq[*core.ArchiveChunk]) error {
			return saveDiscardedLog(config.Directory, end, chunks)
		},
		Store:     store,
		StartSync: func() { replica.syncRequests <- struct{}{} },
		Random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:    slog.With("replica", identity.Name),
		Send:      replica.transport.sendMessage,
		GetTimeMs: func() int64 { return time.Now().UnixMilli() },
		OnApplied: func(results []any) {
			replica.retainView(replica.node.GetStatus(), replica.node.GetAppliedPosition())
			config.OnApplied(results)
		},
		OnSnapshot: func() {
			replica.releaseAllViews()
			replica.snapshotCount.Add(1)
			replica.acknowledged.set(0)
			config.OnSnapshot()
		},
	}
	if identity.Genesis != nil {
		nodeConfig.Genesis = identity.Genesis.Coordinators
	}
	if replica.node, err = core.NewNode(nodeConfig); err != nil {
		_ = replica.Close() // The first error is the cause.
		return nil, err
	}
	replica.published.Store(&publication{status: replica.node.GetStatus(), changed: make(chan struct{})})
	return replica, nil
}

func (c *Config) setDefaults() {
	if c.OnApplied == nil {
		c.OnApplied = func([]any) {}
	}
	if c.OnSnapshot == nil {
		c.OnSnapshot = func() {}
	}
	if c.OnFatal == nil {
		c.OnFatal = func(err error) {
			go panic(err) // On this goroutine, an HTTP server could recover it.
			select {}
		}
	}
	if c.RetainedEntryCount == 0 {
		c.RetainedEntryCount = defaultRetainedEntryCount
	}
}

// Close closes the database. Run and every View must have returned.
func (r *Replica) Close() error {
	r.transport.close()
	r.releaseAllViews()
	return r.store.Close()
}

// View calls read with a consistent snapshot of the applied state. The state may be old or empty,
// unless WaitForReadIndex or Propose has just succeeded.
func (r *Replica) View(read func(kv.Reader)) {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	read(core.NewStateReader(snapshot))
}

// NewPrefetchReader returns a reader of the state that spares later commands their lookups. Its reads are not of one
// state. It must not be used after Close.
func (r *Replica) NewPrefetchReader() kv.Reader {
	return core.NewStateReader(r.store.NewPrefetchReader())
}

type response struct {
	result any
	err    error
	// index is that of the applied state which result shows.
	index uint64
}

// Propose replicates command and returns the result of applying it, once that is acknowledged. Only an
// error with protocol.CodeOutcomeUnknown leaves it open whether the command is applied.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	if len(command) > MaxCommandSize {
		return nil, protocol.NewError(
			protocol.CodeTooLarge,
			"the command has %d bytes; the limit is %d",
			len(command),
			MaxCommandSize,
		)
	}
	r.recordCommandSize(len(command))
	done := make(chan response, 1)
	proposal := core.Proposal{Command: command, Finish: func(result any, err error) {
		done <- response{result, err, r.node.GetAppliedIndex()}
	}}
	return submitRequest(ctx, r, r.proposals, proposal, done)
}

// AddMember adds a learner, which becomes a voter once it runs and has caught up. It is idempotent.
func (r *Replica) AddMember(ctx context.Context, member protocol.Node, operator string) error {
	return r.callNode(ctx, func(finish func(error)) {
		r.node.AddMember(member, operator, finish)
	})
}

// RemoveMember removes a member for good. It is idempotent. A leader that is asked to remove
// itself transfers its leadership and answers protocol.CodeNotLeader.
func (r *Replica) RemoveMember(ctx context.Context, name, operator string) error {
	return r.callNode(ctx, func(finish func(error)) {
		r.node.RemoveMember(name, operator, finish)
	})
}

// runOnNode is queryNode without a result.
func (r *Replica) runOnNode(ctx context.Context, action func() error) error {
	_, err := queryNode(ctx, r, func() (any, error) { return nil, action() })
	return err
}

// queryNode calls query on the goroutine of Run, leader or not, and publishes the resulting status.
func queryNode[Result any](ctx context.Context, r *Replica, query func() (Result, error)) (empty Result, _ error) {
	var result Result
	done := make(chan error, 1)
	event := func() {
		var err error
		result, err = query()
		r.publishStatus()
		done <- err
	}
	for events := r.events; ; {
		select {
		case events <- event:
			events = nil
		case err := <-done:
			return result, err
		case <-ctx.Done():
			return empty, protocol.NewError(protocol.CodeUnavailable, "%s is blocked: %v", r.self.Name, ctx.Err())
		case <-r.stopped:
			return empty, protocol.NewError(protocol.CodeUnavailable, "%s has stopped", r.self.Name)
		}
	}
}

func (r *Replica) callNode(ctx context.Context, call func(finish func(error))) error {
	done := make(chan response, 1)
	event := func() { call(func(err error) { done <- response{err: err, index: r.node.GetAppliedIndex()} }) }
	_, err := submitRequest(ctx, r, r.events, event, done)
	return err
}

// submitRequest queues a request that only the leader serves, and waits until its effect is acknowledged.
func submitRequest[Request any](
	ctx context.Context,
	r *Replica,
	queue chan<- Request,
	request Request,
	done <-chan response,
) (any, error) {
	if status, _ := r.GetStatus(); !status.IsLeader {
		return nil, core.NewNotLeaderError(r.self, status.Leader)
	}
	snapshotCount, startTime := r.snapshotCount.Load(), time.Now()
	select {
	case queue <- request:
	default:
		return nil, protocol.NewOverloadError(queueRetryAfter, "%s has %d queued requests", r.self.Name, queueLength)
	}
	select {
	case response := <-done:
		if response.err != nil {
			return nil, response.err
		}
		defer RecordStage("acknowledgment", RecordStage("replication", startTime))
		if err := r.waitForAcknowledgment(ctx, response.index, snapshotCount); err != nil {
			unknown := protocol.NewError(protocol.CodeOutcomeUnknown,
				"the command was committed, but %s", protocol.ConvertError(err).Message)
			unknown.IsRecoveryBlocked = protocol.ConvertError(err).IsRecoveryBlocked
			return nil, unknown
		}
		return response.result, nil
	case <-ctx.Done():
		return nil, protocol.NewError(protocol.CodeOutcomeUnknown, "wait for a quorum of coordinators: %v", ctx.Err())
	case <-r.stopped:
		return nil, protocol.NewError(protocol.CodeOutcomeUnknown, "%s has stopped", r.self.Name)
	}
}
