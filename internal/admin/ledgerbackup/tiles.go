package ledgerbackup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A backup is the ledger's state and a directory of tiles. Tiles are named by their digests and never
// change, so any number of backups share one directory.

const (
	// maxTransferCount is the number of tiles that the leader loads at once.
	maxTransferCount = 4
	// tileRetryTimeout bounds the retries of a download before its last attempt.
	tileRetryTimeout = 5 * time.Second
)

// TileCounts summarizes a transfer between the exchange and a directory of tiles.
type TileCounts struct {
	// TotalCount is the number of tiles in the ledger.
	TotalCount int
	// CopiedCount and CopiedBytes cover the tiles that the destination lacked.
	CopiedCount int
	CopiedBytes int64
	// MissingCount is the number of tiles that the source lacked.
	MissingCount int
}

type transferOutcome int

const (
	tileSkipped transferOutcome = iota
	tileCopied
	tileMissing
)

type tileTransfer func(ctx context.Context, descriptor protocol.TileDescriptor, path string) (transferOutcome, error)

// DownloadTiles adds to directory the tiles of which it has no intact copy. Called after DownloadBackup,
// it covers every tile that the backup refers to. An unreadable tile fails it only after the others are saved.
func DownloadTiles(ctx context.Context, operator *rpc.Client, directory string) (TileCounts, error) {
	downloader := &tileDownloader{operator: operator}
	download := func(ctx context.Context, descriptor protocol.TileDescriptor, path string) (transferOutcome, error) {
		// A corrupt copy must be replaced while the storage nodes still have the tile.
		if existing, err := os.ReadFile(path); err == nil && verifyTileFile(descriptor, existing) == nil {
			return tileSkipped, nil
		}
		file, err := downloader.fetchTile(ctx, descriptor)
		if file == nil {
			return tileMissing, err
		}
		err = verifyTileFile(descriptor, file)
		if err == nil {
			err = durable.MakeDirectory(directory)
		}
		if err == nil {
			err = durable.WriteFile(path, file)
		}
		return tileCopied, err
	}
	counts, err := transferTiles(ctx, operator, directory, download)
	if err == nil && counts.MissingCount > 0 {
		err = fmt.Errorf("%d of %d tiles are unreadable, and the others are saved; start every storage node, or see "+
			"'cirrus alliance restore-tiles --help'; the first is %w",
			counts.MissingCount, counts.TotalCount, *downloader.firstFailure.Load())
	}
	return counts, err
}

// tileDownloader stops retrying once a tile has been unreadable, because thousands may be.
type tileDownloader struct {
	operator     *rpc.Client
	firstFailure atomic.Pointer[error]
}

// fetchTile returns no file and no error if the leader answers, but does not supply the tile.
func (d *tileDownloader) fetchTile(ctx context.Context, descriptor protocol.TileDescriptor) ([]byte, error) {
	if d.firstFailure.Load() == nil {
		retryContext, cancel := context.WithTimeout(ctx, tileRetryTimeout)
		defer cancel()
		if file, err := rpc.CallLeader(retryContext, d.operator, protocol.GetTile, descriptor.Digest); err == nil {
			return file, nil
		}
	}
	coordinators, err := rpc.CallLeader(ctx, d.operator, protocol.GetCoordinators, protocol.Empty{})
	if err != nil {
		return nil, err
	}
	callContext, cancel := context.WithTimeout(ctx, rpc.RetryTimeout)
	defer cancel()
	file, err := rpc.Call(callContext, d.operator, coordinators.Leader.Address, protocol.GetTile, descriptor.Digest)
	if err != nil {
		d.firstFailure.CompareAndSwap(nil, new(describeTileFailure(descriptor, err)))
		return nil, ctx.Err()
	}
	return file, nil
}

func describeTileFailure(descriptor protocol.TileDescriptor, cause error) error {
	return fmt.Errorf("the tile of the %s from %d to %d: %w", descriptor.Kind, descriptor.Start, descriptor.End, cause)
}

// RestoreTiles stores again each tile in directory that the storage nodes cannot assemble. A tile that
// neither has fails it, after the others are stored.
func RestoreTiles(ctx context.Context, operator *rpc.Client, directory string) (TileCounts, error) {
	if _, err := os.Stat(directory); err != nil {
		return TileCounts{}, err
	}
	downloader := &tileDownloader{operator: operator}
	restore := func(ctx context.Context, descriptor protocol.TileDescriptor, path string) (transferOutcome, error) {
		file, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || (err == nil && verifyTileFile(descriptor, file) != nil) {
			// The tile may be newer than the backup.
			if stored, err := downloader.fetchTile(ctx, descriptor); stored == nil {
				return tileMissing, err
			}
			return tileSkipped, nil
		}
		if err != nil {
			return tileSkipped, err
		}
		isRestored, err := rpc.CallLeader(ctx, operator, protocol.RestoreTile, file)
		if isRestored {
			return tileCopied, nil
		}
		return tileSkipped, err
	}
	counts, err := transferTiles(ctx, operator, directory, restore)
	if err == nil && counts.MissingCount > 0 {
		err = fmt.Errorf(
			"restored %d of %d tiles; %d are unreadable, and %s has no intact copy of them; the first is %w",
			counts.CopiedCount,
			counts.TotalCount,
			counts.MissingCount,
			directory,
			*downloader.firstFailure.Load(),
		)
	}
	return counts, err
}

func verifyTileFile(descriptor protocol.TileDescriptor, file []byte) error {
	if actual := digest.Sum(file); actual != descriptor.Digest {
		return fmt.Errorf("the file has digest %s; expected %s", actual, descriptor.Digest)
	}
	return nil
}

// transferTiles calls transfer for each tile of the ledger.
func transferTiles(
	ctx context.Context, operator *rpc.Client, directory string, transfer tileTransfer,
) (counts TileCounts, _ error) {
	descriptors, err := ListAllTiles(ctx, operator)
	if err != nil {
		return counts, err
	}
	counts.TotalCount = len(descriptors)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTransferCount)
	for _, descriptor := range descriptors {
		group.Go(func() error {
			outcome, err := transfer(ctx, descriptor, filepath.Join(directory, descriptor.Digest.String()))
			if err != nil {
				return describeTileFailure(descriptor, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch outcome {
			case tileCopied:
				counts.CopiedCount++
				counts.CopiedBytes += descriptor.Size
			case tileMissing:
				counts.MissingCount++
			}
			return nil
		})
	}
	err = group.Wait()
	return counts, err
}

// ListAllTiles returns the tiles of every kind.
func ListAllTiles(ctx context.Context, operator *rpc.Client) (descriptors []protocol.TileDescriptor, _ error) {
	for _, kind := range protocol.TileKinds {
		for request := (protocol.TileRequest{Kind: kind}); ; {
			page, err := rpc.CallLeader(ctx, operator, protocol.ListTiles, request)
			if err != nil {
				return nil, err
			}
			if len(page) == 0 {
				break
			}
			descriptors = append(descriptors, page...)
			request.Start = page[len(page)-1].End
		}
	}
	return descriptors, nil
}
