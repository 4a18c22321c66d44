package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/screen"
	"cirrus.example/cirrus/internal/screen/check"
	"cirrus.example/cirrus/internal/site/exchange"
)

const (
	maxAssignmentCount = 64
	// failureDelay separates the attempts at a failed poll or assignment.
	failureDelay = time.Second
)

// validator scores other sites' batches from this site's private references alone.
type validator struct {
	exchange   *exchange.Client
	references *modelCache[screen.Reference]
	memory     *semaphore.Weighted
	cores      *coreQueue

	mutex           sync.Mutex
	activeSequences map[uint64]struct{}
}

func (v *validator) getReference(table string) (*chargedModel[screen.Reference], error) {
	return v.references.getModel(table, v.references.getActiveID(table))
}

func (v *validator) serveAssignments(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	slots := semaphore.NewWeighted(maxAssignmentCount)
	for slots.Acquire(ctx, 1) == nil {
		slots.Release(1)
		v.mutex.Lock()
		active := slices.Collect(maps.Keys(v.activeSequences))
		v.mutex.Unlock()
		request := protocol.PollRequest{ActiveSequences: active, MaxCount: maxAssignmentCount - len(active)}
		assignments, err := v.exchange.PollAssignments(ctx, request)
		if err != nil && rpc.Sleep(ctx, failureDelay) == nil {
			slog.Warn("polling for assignments failed", "error", err)
		}
		for _, assignment := range assignments {
			if slots.Acquire(ctx, 1) != nil {
				return
			}
			v.mutex.Lock()
			v.activeSequences[assignment.Sequence] = struct{}{}
			v.mutex.Unlock()
			workers.Go(func() {
				defer slots.Release(1)
				v.completeAssignment(ctx, assignment)
			})
		}
	}
}

// completeAssignment sends nothing after a failure, because an error is not evidence about a batch.
func (v *validator) completeAssignment(ctx context.Context, assignment protocol.Assignment) {
	statistics, err := v.measureAssignment(ctx, assignment)
	if err == nil {
		err = v.exchange.SubmitScore(ctx, assignment, statistics)
	}
	assignmentCounter.WithLabelValues(rpc.GetResultLabel(err)).Inc()
	if err != nil && rpc.Sleep(ctx, failureDelay) == nil {
		slog.Warn("scoring failed", "sequence", assignment.Sequence, "table", assignment.Table, "error", err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.activeSequences, assignment.Sequence)
}

func (v *validator) measureAssignment(ctx context.Context, assignment protocol.Assignment) (check.Statistics, error) {
	priority := time.Now().Add(time.Duration(assignment.DeferralMs) * time.Millisecond)
	reference, err := v.getReference(assignment.Table)
	if err != nil {
		return nil, err
	}
	weight := min(max(minBatchWeight, assignment.FileSize), memoryLimit)
	if err := v.memory.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer v.memory.Release(weight)
	file, err := v.exchange.DownloadAssignment(ctx, assignment, bufferpool.Get(int(min(assignment.FileSize, weight))))
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(file)

	v.cores.acquireCore(priority)
	defer v.cores.releaseCore()
	rows, err := batchfile.Decode(reference.schema, file)
	if err != nil {
		return nil, fmt.Errorf("decode file %s: %w", assignment.FileDigest, err)
	}
	defer bufferpool.Put(rows.Bytes())
	return reference.model.Measure(rows), nil
}
