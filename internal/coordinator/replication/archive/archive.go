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
	// After a failed snapshot, a node waits snapshotBackoffFactor times as long as it took, so that
	// a disk which is too small does not keep the leader sending snapshots.
	snapshotBackoffFactor = 4
	maxSnapshotBackoff    = 10 * time.Minute
	// reservedSpace is twice the free space below which a node refuses shards.
	reservedSpace = 512 << 20
	// minCommandBytes is the size that the commands must reach, and the snapshot's size too, before
	// a new snapshot replaces both. Snapshots thus cost at most as many bytes as the commands.
	minCommandBytes = 1 << 30
)

// Archive follows the ledger. It is safe for concurrent use.
type Archive struct {
	client             *rpc.Client
	getCatalogPosition func() (protocol.CatalogPosition, error)
	// These belong to the goroutine of Run.
	file             file
	nextSnapshotTime time.Time
	snapshotError    error
	// published is nil while the file is being verified.
	published atomic.Pointer[extent]
	isFailing atomic.Bool
}

// New returns the archive in directory, which it owns. The caller must then call Run.
func New(directory string, client *rpc.Client, getCatalogPosition func() (protocol.CatalogPosition, error)) *Archive {
	path := filepath.Join(directory, "ledger")
	return &Archive{
		client: client, getCatalogPosition: getCatalogPosition, file: file{path: path, reserve: reservedSpace},
	}
}

// IsFailing reports that the last attempt to read or write the file failed.
func (a *Archive) IsFailing() bool { return a.isFailing.Load() }

// Run follows the ledger until ctx ends.
func (a *Archive) Run(ctx context.Context) {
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
		a.published.Store(nil)
		if err := a.file.load(); err != nil {
			return retryInterval, err
		}
		a.published.Store(new(a.file.extent))
	}
	catalogPosition, err := a.getCatalogPosition()
	if err != nil {
		return retryInterval, err
	}
	pollContext, cancel := context.WithTimeout(ctx, 2*protocol.PollTimeout)
	defer cancel()
	request := protocol.ArchiveRequest{Archive: a.file.end, Catalog: catalogPosition}
	response, err := rpc.CallLeader(pollContext, a.client, protocol.PollArchive, request)
	if err != nil {
		return retryInterval, a.file.appendFrame(nil)
	}
	defer func() { a.published.Store(new(a.file.extent)) }()
	if !response.NeedsSnapshot {
		if err := a.file.appendFrame(response.Frame); err != nil {
			return retryInterval, err
		}
		if a.file.size-a.file.snapshotSize < max(minCommandBytes, a.file.snapshotSize) {
			return pollInterval, nil
		}
	}
	if time.Now().Before(a.nextSnapshotTime) {
		if response.NeedsSnapshot {
			return retryInterval, a.snapshotError
		}
		return pollInterval, nil
	}
	startTime := time.Now()
	err = a.client.ReadStream(ctx, response.Address, protocol.ArchiveSnapshotRoute, a.file.replace)
	if err != nil {
		backoff := min(maxSnapshotBackoff, retryInterval+snapshotBackoffFactor*time.Since(startTime))
		a.nextSnapshotTime = time.Now().Add(backoff)
	}
	a.snapshotError = err
	return pollInterval, err
}

// RegisterRoutes serves the archive to coordinators. It checks their certificates only: the
// directory may be unavailable during a restore, and a coordinator can issue any certificate.
func (a *Archive) RegisterRoutes(router *rpc.Router) {
	routes := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(routes, protocol.GetArchivePosition, a.getPosition)
	routes.HandleRoute(http.MethodGet, protocol.ArchiveRoute, a.serveFile)
	router.Handle(protocol.GetArchivePosition.Path, routes)
	router.Handle(protocol.ArchiveRoute.Path, routes)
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
