package panels

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// submitInterval is half the leader's tick, so an item rarely misses a block.
	submitInterval   = 10 * time.Millisecond
	submitBurstCount = 2
	maxSubmitSize    = 128 << 10
	maxSubmitCount   = 8
)

// submission is an item on its way to the ledger.
type submission struct {
	item protocol.BlockItem
	// The other fields belong to a registration.
	summary     []byte
	isAbandoned func() bool
	outcome     chan registrationOutcome
}

type registrationOutcome struct {
	release  protocol.Release
	isRepeat bool
	err      error
}

func (r *Runner) newBatcher() *batcher.Batcher[*submission] {
	return batcher.New(batcher.Config[*submission]{
		Interval: submitInterval, MaxSize: maxSubmitSize, MaxFlushCount: maxSubmitCount, Flush: r.submitBlock,
		BurstCount: submitBurstCount,
	})
}

// RegisterRelease registers a durable upload, and starts its panel even if ctx ends meanwhile. With a
// nil summary, the validators score the file.
func (r *Runner) RegisterRelease(
	ctx context.Context,
	registration protocol.ReleaseRegistration,
	summary []byte,
) (release protocol.Release, isRepeat bool, _ error) {
	queued := &submission{
		item: protocol.BlockItem{Registration: &registration}, summary: summary,
		isAbandoned: func() bool { return ctx.Err() != nil }, outcome: make(chan registrationOutcome, 1),
	}
	r.submissions.Add(queued, queued.item.EstimateSize())
	select {
	case outcome := <-queued.outcome:
		return outcome.release, outcome.isRepeat, outcome.err
	case <-ctx.Done():
		return release, false, protocol.NewError(
			protocol.CodeOutcomeUnknown,
			"wait for the registration: %v",
			ctx.Err(),
		)
	}
}

// submitScores is called by the scheduler, with the mutex held.
func (r *Runner) submitScores(scores protocol.ScoreSet) {
	trace.RecordPanel(trace.Scored, scores.Sequence)
	item := protocol.BlockItem{Scores: &scores}
	r.submissions.Add(&submission{item: item}, item.EstimateSize())
}

func (r *Runner) submitBlock(ctx context.Context, submissions []*submission) {
	submissions = slices.DeleteFunc(
		submissions,
		func(queued *submission) bool { return queued.isAbandoned != nil && queued.isAbandoned() },
	)
	if len(submissions) == 0 {
		return
	}
	items := make([]protocol.BlockItem, len(submissions))
	for index, queued := range submissions {
		items[index] = queued.item
	}
	outcomes, hasUnknownOutcome, err := rpc.CallLeaderAndTrackAttempts(ctx, r.client, protocol.SubmitBlock, items)
	for index, queued := range submissions {
		if err != nil {
			r.failSubmission(queued, err, hasUnknownOutcome)
		} else if refusal := outcomes[index].Refusal; refusal != nil {
			r.failSubmission(queued, refusal, hasUnknownOutcome)
		} else {
			r.finishSubmission(ctx, queued, &outcomes[index])
		}
	}
}

func (r *Runner) failSubmission(failed *submission, err error, hasUnknownOutcome bool) {
	if failed.item.Scores != nil {
		r.abandonPanel(failed.item.Scores.Sequence, err)
		return
	}
	if hasUnknownOutcome {
		err = protocol.ConvertRetryRefusal(err)
	}
	failed.outcome <- registrationOutcome{err: err}
}

func (r *Runner) finishSubmission(ctx context.Context, finished *submission, outcome *protocol.BlockOutcome) {
	if finished.item.Registration != nil {
		finished.outcome <- registrationOutcome{release: *outcome.Release, isRepeat: outcome.IsRepeat}
		if outcome.Panel != nil {
			r.updatePanel(ctx, outcome.Panel, finished.summary)
		}
		return
	}
	sequence := finished.item.Scores.Sequence
	if outcome.Panel == nil {
		trace.RecordPanel(trace.Decided, sequence)
	}
	r.mutex.Lock()
	isOpen := r.scheduler.HasPanel(sequence)
	r.mutex.Unlock()
	// The outcome of a later block may have arrived first, and closed the panel.
	if outcome.Panel != nil && isOpen {
		r.updatePanel(ctx, outcome.Panel, nil)
	} else {
		r.closePanel(sequence)
	}
}
