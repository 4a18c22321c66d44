package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// compactionPauseTimeout limits the copying between two polls.
const compactionPauseTimeout = 2 * time.Second

// maintenanceTask is a scrub or a compaction. It runs beside the polls, because it may fall due on many nodes
// at once, and no command is acknowledged while most archives do not poll.
type maintenanceTask struct {
	cancel context.CancelFunc
	// done is closed when the background step has ended with err.
	done chan struct{}
	err  error
	// finish follows the background step and a successful poll, in the goroutine of Run. It is repeated
	// after the next poll until it returns true.
	finish func(ctx context.Context, leaderAddress string, err error) (isFinished bool)
	// release frees the task's files, whether or not finish was called.
	release func()
}

func (a *Archive) startTask(ctx context.Context, task *maintenanceTask, run func(context.Context) error) {
	ctx, task.cancel = context.WithCancel(ctx)
	task.done = make(chan struct{})
	a.task = task
	go func() {
		defer close(task.done)
		task.err = run(ctx)
	}()
}

// cancelTask returns once no task uses the directory.
func (a *Archive) cancelTask() {
	if a.task != nil {
		a.task.cancel()
		<-a.task.done
		a.task.release()
		a.task = nil
	}
}

func (a *Archive) isMaintenanceDue() bool {
	if a.task == nil {
		return time.Now().After(a.nextScrubTime) || a.isCompactionDue()
	}
	select {
	case <-a.task.done:
		return true
	default:
		return false
	}
}

func (a *Archive) isCompactionDue() bool {
	maxCommandBytes := staggerSize(max(a.minCommandBytes, a.file.snapshotSize), a.rank)
	return a.file.size-a.file.snapshotSize >= maxCommandBytes && time.Now().After(a.nextCompactionTime)
}

// staggerSize adds up to half of size. All archives grow alike, and would otherwise download their snapshots from
// the leader at once. Multiples of the golden ratio spread any number of ranks evenly.
func staggerSize(size int64, rank int) int64 {
	_, fraction := math.Modf(float64(rank) * math.Phi)
	return size + int64(fraction*float64(size)/2)
}

// advanceMaintenance finishes or starts a task. It requires isMaintenanceDue, and that the log of the
// leader at leaderAddress contains the file.
func (a *Archive) advanceMaintenance(ctx context.Context, leaderAddress string) {
	switch {
	case a.task != nil:
		if a.task.finish(ctx, leaderAddress, a.task.err) {
			a.cancelTask()
		}
	case time.Now().After(a.nextScrubTime):
		a.startScrub(ctx)
	default:
		a.startCompaction(ctx, leaderAddress)
	}
}

// startScrub verifies the file as the disk holds it. After any failure, copyChanges loads the file again.
func (a *Archive) startScrub(ctx context.Context) {
	input, err := os.OpenFile(a.file.path, os.O_RDWR, 0)
	if err != nil {
		a.file.needsLoad = true
		return
	}
	// This syncs the file, so beside appendFrame it could consume the error of that one's write.
	if durable.DropPageCache(input) != nil {
		a.file.hasFailedSync, a.file.isSyncFailing = true, true
		_ = input.Close()
		return
	}
	expected := a.file.extent
	a.startTask(ctx, &maintenanceTask{
		finish: func(_ context.Context, _ string, err error) bool {
			a.file.needsLoad = err != nil
			a.nextScrubTime = time.Now().Add(scrubInterval)
			return true
		},
		release: func() { _ = input.Close() },
	}, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = input.Close() })()
		scanned, err := a.file.verifyFrames(io.LimitReader(input, expected.size))
		if err == nil && scanned != expected {
			return errDamaged
		}
		return err
	})
}

// startCompaction builds a second file from a new snapshot, and replaces the first once that holds nothing more.
func (a *Archive) startCompaction(ctx context.Context, leaderAddress string) {
	next := &file{path: a.file.path + ".next", reserve: compactionReserve}
	startTime := time.Now()
	a.startTask(ctx, &maintenanceTask{
		finish: func(ctx context.Context, leaderAddress string, err error) bool {
			if previousEnd := next.end; err == nil {
				ctx, cancel := context.WithTimeout(ctx, compactionPauseTimeout)
				defer cancel()
				err = a.finishCompaction(ctx, leaderAddress, next)
				if err != nil && ctx.Err() != nil && next.end != previousEnd {
					return false
				}
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("the ledger archive cannot be compacted", "path", a.file.path, "error", err)
				a.nextCompactionTime = getSnapshotRetryTime(startTime)
			}
			return true
		},
		release: func() { _ = os.Remove(next.path) }, // The next load deletes a leftover.
	}, func(ctx context.Context) error {
		replace := func(snapshot io.Reader) error { return next.replace(snapshot, nil) }
		if err := a.client.ReadStream(ctx, leaderAddress, protocol.ArchiveSnapshotRoute, replace); err != nil {
			return err
		}
		for {
			if response, err := a.copyFrame(ctx, leaderAddress, next); err != nil || !response.HasMore {
				return errors.Join(err, next.syncFrames())
			}
		}
	})
}

// copyFrame extends next. It must not poll, because a poll reports on the node's archive.
func (a *Archive) copyFrame(ctx context.Context, address string, next *file) (protocol.ArchiveResponse, error) {
	response, err := rpc.CallWithIdleTimeout(ctx, a.client, address, protocol.GetArchiveFrame, next.end, idleTimeout)
	if err != nil {
		return response, err
	}
	return response, next.appendFrame(response.Frame)
}

func (a *Archive) finishCompaction(ctx context.Context, leaderAddress string, next *file) error {
	// The first call also shows that one log contains both files.
	for isComplete := false; !isComplete; {
		response, err := a.copyFrame(ctx, leaderAddress, next)
		if err != nil {
			return err
		}
		isComplete = !next.end.IsBefore(a.file.end)
		if !isComplete && len(response.Frame) == 0 {
			return errors.New("the leader's log ends before the archive")
		}
	}
	if err := next.syncFrames(); err != nil {
		return err
	}
	// The last descriptor's closing frees the blocks of the old file, which can take seconds.
	if previous, err := os.Open(a.file.path); err == nil {
		defer func() { go func() { _ = previous.Close() }() }()
	}
	if err := os.Rename(next.path, a.file.path); err != nil {
		return err
	}
	if err := durable.SyncDirectory(filepath.Dir(a.file.path)); err != nil {
		a.file.needsLoad, a.file.isSyncFailing = true, true
		return err
	}
	a.file.extent, a.file.synced, a.file.isDirty = next.extent, next.extent, false
	return nil
}
