// Package archive keeps a copy of the ledger on a storage node, as one file: a snapshot, and every
// command that was committed since. A restored coordinator replays it, so that a restore undoes
// nothing that is newer than the backup. The node stores the frames without interpreting them.
package archive

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// pollInterval lets one poll collect many commands under load.
	pollInterval  = 25 * time.Millisecond
	retryInterval = 200 * time.Millisecond
	// idleTimeout ends a request for a frame whose response does not begin, or stalls.
	idleTimeout = 2 * protocol.PollTimeout
	// After a failed snapshot, a node waits snapshotBackoffFactor times as long as it took, so that
	// a disk which is too small does not keep the leader sending snapshots.
	snapshotBackoffFactor = 4
	maxSnapshotBackoff    = 10 * time.Minute
	// reservedSpace is twice the free space below which a node refuses shards.
	reservedSpace = 512 << 20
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
	// These belong to the goroutine of Run.
	file               file
	nextSnapshotTime   time.Time
	snapshotError      error
	nextScrubTime      time.Time
	nextCompactionTime time.Time
	minCommandBytes    int64
	// task is nil unless a scrub or a compaction runs.
	task *maintenanceTask
	// published is nil while the file is being verified.
	published atomic.Pointer[extent]
	isFailing atomic.Bool
	// currentTime is nil unless the last poll reached the end of the leader's log.
	currentTime atomic.Pointer[time.Time]
	// leaderAddress answered the last successful poll.
	leaderAddress atomic.Pointer[string]
}

// New returns the archive in directory, which it owns. The caller must then call Run.
func New(directory string, client *rpc.Client, getCatalogPosition func() (protocol.CatalogPosition, error)) *Archive {
	path := filepath.Join(directory, "ledger")
	return &Archive{
		client: client, getCatalogPosition: getCatalogPosition, file: file{path: path, reserve: reservedSpace},
		minCommandBytes: minCommandBytes,
	}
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
	if a.published.Load() == nil || a.file.isChanged() {
		a.cancelTask()
		a.published.Store(nil)
		a.currentTime.Store(nil)
		if err := a.file.load(); err != nil {
			return retryInterval, err
		}
		a.published.Store(new(a.file.extent))
		a.nextScrubTime = time.Now().Add(scrubInterval)
	}
	defer func() { a.published.Store(new(a.file.extent)) }()
	catalogPosition, err := a.getCatalogPosition()
	if err != nil {
		return retryInterval, err
	}
	startTime := time.Now()
	// The leader's wait for this node runs from the start of a poll, so a long poll leaves no time for more.
	isMaintenanceDue := a.isMaintenanceDue()
	request := protocol.ArchiveRequest{
		Archive: a.file.end, Catalog: catalogPosition, IsImmediate: !a.IsCurrent() || isMaintenanceDue,
		Address: a.client.Identity.Address,
	}
	if !a.isFailing.Load() && !a.file.isSyncFailing {
		request.SyncedIndex = a.file.synced.end.Index
	}
	response, err := rpc.CallLeaderWithIdleTimeout(ctx, a.client, protocol.PollArchive, request, idleTimeout)
	if err != nil {
		return retryInterval, a.file.appendFrame(nil)
	}
	a.leaderAddress.Store(&response.Address)
	// The log may have grown during a slow transfer.
	if response.NeedsSnapshot || response.HasMore || time.Since(startTime) > idleTimeout {
		a.currentTime.Store(nil)
	} else {
		a.currentTime.Store(new(time.Now()))
	}
	delay := pollInterval
	if response.NeedsSync {
		a.file.lastSyncTime, delay = time.Time{}, 0
	}
	if response.NeedsSnapshot {
		return a.replaceFile(ctx, response.Address)
	}
	if err := a.file.appendFrame(response.Frame); err != nil {
		return retryInterval, err
	}
	if isMaintenanceDue {
		a.advanceMaintenance(ctx, response.Address)
	}
	return delay, nil
}

// replaceFile downloads a snapshot for an archive that the leader's log does not continue.
func (a *Archive) replaceFile(ctx context.Context, leaderAddress string) (time.Duration, error) {
	a.cancelTask()
	if time.Now().Before(a.nextSnapshotTime) {
		return retryInterval, a.snapshotError
	}
	startTime := time.Now()
	err := a.client.ReadStream(ctx, leaderAddress, protocol.ArchiveSnapshotRoute, a.file.replace)
	if err != nil {
		a.nextSnapshotTime = getSnapshotRetryTime(startTime)
	}
	a.snapshotError = err
	return pollInterval, err
}

func getSnapshotRetryTime(startTime time.Time) time.Time {
	return time.Now().Add(min(maxSnapshotBackoff, retryInterval+snapshotBackoffFactor*time.Since(startTime)))
}

// RegisterRoutes serves the archive to coordinators. It checks their certificates only: the
// directory may be unavailable during a restore, and a coordinator can issue any certificate.
func (a *Archive) RegisterRoutes(router *rpc.Router) {
	routes := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(routes, protocol.GetArchivePosition, a.getPosition)
	rpc.Handle(routes, protocol.FindArchiveLeader, a.findLeader)
	routes.HandleRoute(http.MethodGet, protocol.ArchiveRoute, a.serveFile)
	router.Handle(protocol.GetArchivePosition.Path, routes)
	router.Handle(protocol.FindArchiveLeader.Path, routes)
	router.Handle(protocol.ArchiveRoute.Path, routes)
}

// findLeader lets a restore see a leader from which only its own host is cut off.
func (a *Archive) findLeader(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (leader protocol.Leader, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if address := a.leaderAddress.Load(); address != nil {
		if _, err := rpc.Call(ctx, a.client, *address, protocol.GetDirectory, protocol.DirectoryRequest{}); err == nil {
			leader.Address = *address
		}
	}
	return leader, nil
}

func (a *Archive) getExtent() (*extent, error) {
	if current := a.published.Load(); current != nil {
		return current, nil
	}
	return nil, protocol.NewError(protocol.CodeUnavailable, "the ledger archive is still being verified")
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
	if _, err := io.CopyN(rpc.NewStreamWriter(writer), input, current.size); err != nil {
		// A prefix is a valid archive, so the receiver must not see an orderly end.
		panic(http.ErrAbortHandler)
	}
	return nil
}
