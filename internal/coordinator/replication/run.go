package replication

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// transferTimeout limits how long a stopping leader waits for its successor.
	transferTimeout = time.Second
	restartDelay    = 200 * time.Millisecond

	scrubBytesPerSecond = 5 << 20
	scrubInterval       = 24 * time.Hour
)

// Run takes part in the group until ctx ends. A leader then transfers its leadership, so the
// routes must be served until Run returns.
func (r *Replica) Run(ctx context.Context) error {
	background, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { r.watchForStalls(background) })
	group.Go(func() { r.syncStore(background) })
	group.Go(func() { r.scrubStore(background) })
	group.Go(func() { r.writeStartedMarker(background) })
	defer func() {
		r.node.Close()
		r.publishStatus()
		close(r.stopped)
		cancel()
		group.Wait()
	}()

	if r.node.HasUnfinishedRestore() {
		return errors.New("this coordinator holds an unfinished restore; run 'cirrus alliance restore' on it again")
	}
	if err := r.driveNode(ctx, func() bool { return false }); err != nil || !r.node.TransferLeadership() {
		return err
	}
	transferContext, cancelTransfer := context.WithTimeout(background, transferTimeout)
	defer cancelTransfer()
	r.node.Flush()
	return r.driveNode(transferContext, func() bool {
		leader := r.node.GetStatus().Leader
		return leader.Name != "" && leader != r.self
	})
}

// driveNode feeds the node until ctx ends or isDone. Everything that was written during one
// sync shares the next, which is the group commit.
func (r *Replica) driveNode(ctx context.Context, isDone func() bool) error {
	clock := newTickClock()
	defer clock.Stop()
	unfinished := make(chan struct{}, 1)
	for !isDone() {
		var proposals []core.Proposal
		select {
		case <-ctx.Done():
			return nil
		case <-clock.C:
			for range clock.takeTicks(r.published.Load().status.Leader.Name != "") {
				r.node.Tick()
			}
		case <-unfinished:
		case <-r.syncResults:
			clock.recordWork()
			r.node.FinishSync()
		case event := <-r.events:
			clock.hasEvent = true
			event()
		case proposal := <-r.proposals:
			clock.recordWork()
			proposals = append(proposals, proposal)
		}
		for range len(r.events) {
			(<-r.events)()
		}
		if err := r.node.GetDivergence(); err != nil {
			return err
		}
		for range len(r.proposals) {
			proposals = append(proposals, <-r.proposals)
		}
		r.node.Propose(proposals...)
		if r.node.FlushPart() && len(unfinished) == 0 {
			unfinished <- struct{}{}
		}
		if index := r.node.GetAppliedIndex(); index != r.applied.get() {
			r.applied.set(index)
		}
		r.iterationCount.Add(1)
		r.publishStatus()
	}
	return nil
}

func (r *Replica) syncStore(ctx context.Context) {
	for {
		select {
		case <-r.syncRequests:
			r.store.Sync()
			r.syncResults <- struct{}{}
		case <-ctx.Done():
			return
		}
	}
}

// writeStartedMarker records the first recovery, so that an empty data directory is never again
// taken for a new alliance.
func (r *Replica) writeStartedMarker(ctx context.Context) {
	status, changed := r.GetStatus()
	for ; !status.IsRecovered && ctx.Err() == nil; status, changed = r.GetStatus() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	if _, err := os.Stat(r.markerPath); err == nil || !status.IsRecovered {
		return
	}
	if err := durable.WriteFile(r.markerPath, nil); err != nil {
		slog.Warn("the marker of the first start was not written", "path", r.markerPath, "error", err)
	}
}

// scrubStore verifies the database periodically, so that corruption of cold data is found while the
// other replicas still have a good copy.
func (r *Replica) scrubStore(ctx context.Context) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, chunkSize)
	for ; ctx.Err() == nil; _ = rpc.Sleep(ctx, scrubInterval) {
		r.store.VerifyTables(ctx, limiter)
	}
}

// RestartProcess is a Config.OnFatal that executes the program again under the same process ID.
// The restart discards all that was derived from the failed database, and recovery does the rest.
func RestartProcess(cause error) {
	slog.Error("restarting after a disk failure", "error", cause.Error())
	time.Sleep(restartDelay)
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	slog.Error("the restart failed; start the node again", "error", err)
	os.Exit(1)
}
