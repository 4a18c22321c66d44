// Package archive keeps a copy of the ledger on a storage node, as one file: a snapshot, and every
// command that was committed since. Nothing is acknowledged until a majority of the archives have synced it, so
// they preserve the ledger even if every coordinator loses its disk.
// The node does not interpret the frames.
package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// pollInterval lets one poll collect many commands under load. Each node that need not sync waits that long for
	// every such node, up to maxPollInterval, so the next one to poll can soon replace a slow one.
	pollInterval    = 25 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	retryInterval   = 200 * time.Millisecond
	// idleTimeout ends a request for a frame whose response does not begin, or stalls.
	idleTimeout = 2 * protocol.PollTimeout
	// After its disk has failed a snapshot, a node waits snapshotBackoffFactor times as long as it took, so that
	// a disk which is too small does not keep the leader sending snapshots.
	snapshotBackoffFactor = 4
	maxSnapshotBackoff    = 10 * time.Minute
	// A compaction must leave compactionReserve bytes free. A snapshot that the archive needs may leave snapshotReserve.
	compactionReserve = 512 << 20
	snapshotReserve   = 32 << 20
	// minCommandBytes is the size that the commands must reach, and the snapshot's size too, before
	// a new snapshot replaces both. Snapshots thus cost at most as many bytes as the commands.
	minCommandBytes = 1 << 30
	// scrubInterval is the time between verifications of the whole file on the disk.
	scrubInterval = 24 * time.Hour
	// maxCurrentAge is how long an archive counts as current after the leader last said so.
	maxCurrentAge = 3 * protocol.PollTimeout
)

// Archive follows the ledger. It is safe for concurrent use.
type Archive struct {
	client             *rpc.Client
	getCatalogPosition func() (protocol.CatalogPosition, error)
	acceptor           *recovery.Acceptor
	// These belong to the goroutine of Run.
	hasIncarnation     bool
	file               file
	nextSnapshotTime   time.Time
	snapshotError      error
	nextScrubTime      time.Time
	nextCompactionTime time.Time
	minCommandBytes    int64
	// rank is the last protocol.RelayAdvice.Rank from the leader.
	rank int
	// task is nil unless a scrub or a compaction runs.
	task *maintenanceTask
	// published is nil while the file is being verified.
	published atomic.Pointer[extent]
	isFailing atomic.Bool
	// hasServedDamage asks the goroutine of Run to verify the file.
	hasServedDamage atomic.Bool
	// currentTime is nil unless the last poll reached the end of the leader's log.
	currentTime atomic.Pointer[time.Time]
}

// New returns the archive in directory, which it owns. The caller must then call Run.
func New(directory string, client *rpc.Client, getCatalogPosition func() (protocol.CatalogPosition, error)) *Archive {
	path := filepath.Join(directory, "ledger")
	a := &Archive{
		client: client, getCatalogPosition: getCatalogPosition, file: file{path: path, reserve: snapshotReserve},
		minCommandBytes: minCommandBytes,
	}
	self := protocol.Node{Name: client.Identity.Name, Address: client.Identity.Address}
	a.acceptor = recovery.NewAcceptor(self, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), a.saveState)
	return a
}

// IsFailing reports that the last update of the file failed.
func (a *Archive) IsFailing() bool { return a.isFailing.Load() }

// IsCurrent reports that the file exists and has recently reached the end of the leader's log.
func (a *Archive) IsCurrent() bool {
	current, currentTime := a.published.Load(), a.currentTime.Load()
	if a.isFailing.Load() || current == nil || currentTime == nil || time.Since(*currentTime) > maxCurrentAge {
		return false
	}
	info, err := os.Stat(a.file.path)
	return err == nil && info.Size() >= current.size
}

// Run follows the ledger until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { a.followAcknowledged(ctx) })
	defer a.cancelTask()
	for {
		delay, err := a.copyChanges(ctx)
		wasFailing := a.isFailing.Swap(err != nil)
		if err != nil && !wasFailing && ctx.Err() == nil {
			slog.Warn("the ledger archive cannot be updated", "path", a.file.path, "error", err)
		}
		if rpc.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// copyChanges makes one poll and returns the delay before the next. An absent leader is no error.
func (a *Archive) copyChanges(ctx context.Context) (time.Duration, error) {
	if a.hasServedDamage.Swap(false) || a.published.Load() == nil || a.file.isChanged() {
		if err := a.loadFile(); err != nil {
			return retryInterval, err
		}
	}
	defer func() { a.published.Store(new(a.file.extent)) }()
	request, err := a.makePoll()
	if err != nil {
		return retryInterval, err
	}
	startTime, isMaintenanceDue := time.Now(), a.isMaintenanceDue()
	request.IsImmediate = !a.IsCurrent() || isMaintenanceDue
	// The lane of small calls passes 1.6 MB/s at a round trip of 80 ms, which is less than the ledger writes under load.
	response, err := rpc.CallLeaderWithIdleTimeout(
		rpc.WithBackgroundLane(ctx), a.client, protocol.PollArchive, request, idleTimeout,
	)
	if protocol.GetCode(err) == protocol.CodeConflict {
		return retryInterval, errors.Join(err, a.file.appendFrame(nil))
	} else if err != nil {
		return retryInterval, a.file.appendFrame(nil)
	}
	if isAccepted, err := a.acceptor.AcceptResponse(request, response); !isAccepted {
		return pollInterval, err
	}
	a.rank = response.Relay.Rank
	// The log may have grown during a slow transfer.
	if response.NeedsSnapshot || response.HasMore || time.Since(startTime) > idleTimeout {
		a.currentTime.Store(nil)
	} else {
		a.currentTime.Store(new(time.Now()))
	}
	delay := pollInterval
	if !response.HasMore {
		delay = min(maxPollInterval, pollInterval*time.Duration(max(1, response.SpareCount)))
	}
	if len(response.Frame) == 0 && !request.IsImmediate {
		delay = 0 // The leader has held this poll, and the next command must find another one.
	}
	if response.NeedsSync {
		a.file.lastSyncTime, delay = time.Time{}, 0
	}
	if response.NeedsSnapshot {
		return a.replaceFile(ctx, response)
	}
	if err := a.file.appendFrame(response.Frame); err != nil {
		return retryInterval, err
	}
	if isMaintenanceDue {
		a.advanceMaintenance(ctx, response.Address)
	}
	if len(response.Frame) > 0 {
		a.client.ProbeRelays()
	}
	if relay := a.selectRelay(request, response); relay != "" && !response.HasMore {
		return 0, a.followRelay(ctx, relay)
	}
	return delay, nil
}

// makePoll requires that published shows the file.
func (a *Archive) makePoll() (request protocol.ArchiveRequest, err error) {
	var syncedIndex uint64
	if !a.isFailing.Load() && !a.file.isSyncFailing {
		syncedIndex = a.file.synced.end.Index
	}
	catalogPosition, err := a.getCatalogPosition()
	request = a.acceptor.MakePoll(a.file.end, syncedIndex)
	request.Catalog = catalogPosition
	return request, err
}

// loadFile verifies the file. If that has lost synced entries, the node must recover as after a restart.
func (a *Archive) loadFile() error {
	a.cancelTask()
	a.published.Store(nil)
	a.currentTime.Store(nil)
	syncedEnd := a.file.synced.end
	err := a.file.load()
	if a.file.end.IsBefore(syncedEnd) {
		a.hasIncarnation = false
	}
	if err == nil && !a.hasIncarnation {
		err = a.restartAcceptor()
	}
	if err != nil {
		return err
	}
	a.hasIncarnation = true
	a.published.Store(new(a.file.extent))
	a.nextScrubTime = time.Now().Add(scrubInterval)
	return nil
}

// replaceFile downloads a snapshot for an archive that the leader's log does not continue.
func (a *Archive) replaceFile(ctx context.Context, response protocol.ArchiveResponse) (time.Duration, error) {
	a.cancelTask()
	if time.Now().Before(a.nextSnapshotTime) {
		return retryInterval, a.snapshotError
	}
	startTime := time.Now()
	err := a.client.ReadStream(ctx, response.Address, protocol.ArchiveSnapshotRoute, func(snapshot io.Reader) error {
		return a.file.replace(snapshot, func(end protocol.ArchivePosition) error {
			if !recovery.CanReplace(a.file.end, end) {
				return errors.New("the snapshot is older than the archive")
			}
			// Only the log of that epoch is known to contain what this node knows to be acknowledged.
			if recovery.GetEpoch(end.Term) != response.Epoch {
				return errors.New("the snapshot is from another epoch than the leader's response")
			}
			if response.HasConflict {
				return a.moveAside()
			}
			return nil
		})
	})
	if a.snapshotError = err; err == nil {
		return 0, nil
	}
	// Commands may wait for this node, so a failure of the leader causes no backoff.
	if errors.Is(err, errNoReserve) || errors.As(err, new(*fs.PathError)) {
		a.nextSnapshotTime = getSnapshotRetryTime(startTime)
	}
	return retryInterval, err
}

func getSnapshotRetryTime(startTime time.Time) time.Time {
	return time.Now().Add(min(maxSnapshotBackoff, retryInterval+snapshotBackoffFactor*time.Since(startTime)))
}

// RegisterRoutes serves the archive to coordinators. It checks their certificates only: the
// directory may be unavailable during a recovery, and a coordinator can issue any certificate.
func (a *Archive) RegisterRoutes(router *rpc.Router) {
	routes := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(routes, protocol.GetArchivePosition, a.getPosition)
	rpc.Handle(routes, protocol.Promise, a.answerPromise)
	routes.HandleRoute(http.MethodGet, protocol.ArchiveRoute, a.serveFile)
	router.Handle(protocol.GetArchivePosition.Path, routes)
	router.Handle(protocol.Promise.Path, routes)
	router.Handle(protocol.ArchiveRoute.Path, routes)
}

func (a *Archive) getExtent() (*extent, error) {
	if current := a.published.Load(); current != nil {
		return current, nil
	}
	return new(extent), protocol.NewError(protocol.CodeUnavailable, "the ledger archive is still being verified")
}

func (a *Archive) getPosition(
	ctx context.Context, _ protocol.Peer, _ protocol.Empty,
) (protocol.ArchivePosition, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	current, err := rpc.RetryTransient(ctx, func(context.Context) (*extent, error) { return a.getExtent() })
	if err != nil {
		return protocol.ArchivePosition{}, err
	}
	return current.end, nil
}

func (a *Archive) serveFile(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
	current, err := a.getExtent()
	if err != nil {
		return err
	}
	input, err := os.Open(a.file.path)
	if err != nil {
		return protocol.NewError(protocol.CodeUnavailable, "open the ledger archive: %v", err)
	}
	defer func() { _ = input.Close() }()
	// The scrub needs a leader, and there may be none until this archive stops claiming frames that it cannot serve.
	scanned, err := scanFrames(io.TeeReader(io.LimitReader(input, current.size), rpc.NewStreamWriter(writer)))
	if errors.Is(err, errDamaged) || errors.As(err, new(*fs.PathError)) {
		a.hasServedDamage.Store(true)
	}
	if err != nil || scanned.size != current.size {
		// A prefix is a valid archive, so the receiver must not see an orderly end.
		panic(http.ErrAbortHandler)
	}
	return nil
}
