// Package scoring is a validator's end of the panel protocol, which package storage/panels describes.
package scoring

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	addressPollInterval = 250 * time.Millisecond
	minReconnectDelay   = 20 * time.Millisecond
	maxReconnectDelay   = 500 * time.Millisecond
	// outageWarningDelay keeps a restart of a node out of the log.
	outageWarningDelay = 30 * time.Second
	// maxFrameSize holds the largest summary.
	maxFrameSize = 2 << 20
	// retainedScoreCount exceeds the number of releases that the leader lets be pending.
	retainedScoreCount = 4096
)

// Measurement is a validator's result for one assignment.
type Measurement struct {
	Statistics    check.Statistics
	IsFromSummary bool
}

// Config describes a validator.
type Config struct {
	Client     *rpc.Client
	SigningKey ed25519.PrivateKey
	// ListAddresses returns the current addresses of the storage nodes.
	ListAddresses func() []string
	// SubscribeToAddresses, if set, replaces polling. It returns a channel that the next change closes.
	SubscribeToAddresses func() <-chan struct{}
	Scorer
}

// Scorer measures the batches that a validator is assigned.
type Scorer struct {
	// MeasureSummary, if set, is tried first for an assignment with a summary. It must be quick: it runs on
	// the goroutine that reads the stream, because waking another thread costs about as much as the score.
	MeasureSummary func(*protocol.Assignment) (statistics check.Statistics, isMeasured bool)
	// Measure is called concurrently, and its context ends when the score is not needed any more. An
	// error is no evidence about a batch, so it gives no score.
	Measure measureFunction
}

type measureFunction = func(context.Context, *protocol.Assignment) (Measurement, error)

type validator struct {
	Config
	// scores makes a node that resumes a panel get the score that the failed node got.
	scores *lru.Cache[scoreKey, protocol.ScoreRecord]
	pings  pingSchedule
}

// scoreKey includes the content, because a restored ledger can reuse a sequence.
type scoreKey struct {
	sequence      uint64
	contentDigest digest.Digest
}

// ServeAssignments keeps a stream to each storage node and answers its assignments, until ctx ends.
func ServeAssignments(ctx context.Context, config Config) {
	v := &validator{Config: config}
	v.scores, _ = lru.New[scoreKey, protocol.ScoreRecord](retainedScoreCount) // Only a size below 1 fails.
	var streams sync.WaitGroup
	defer streams.Wait()
	stopFunctions := map[string]context.CancelFunc{}
	for {
		var changed <-chan struct{}
		var polled <-chan time.Time
		if v.SubscribeToAddresses != nil {
			changed = v.SubscribeToAddresses()
		} else {
			polled = tick.After(addressPollInterval)
		}
		addresses := v.ListAddresses()
		for address, stop := range stopFunctions {
			if !slices.Contains(addresses, address) {
				stop()
				delete(stopFunctions, address)
			}
		}
		for _, address := range addresses {
			if stopFunctions[address] == nil {
				streamContext, stop := context.WithCancel(ctx)
				stopFunctions[address] = stop
				streams.Go(func() { v.maintainStream(streamContext, address) })
			}
		}
		select {
		case <-changed:
		case <-polled:
		case <-ctx.Done():
			return
		}
	}
}

func (v *validator) maintainStream(ctx context.Context, address string) {
	outageStart := time.Now()
	hasWarned := false
	for ctx.Err() == nil {
		stream, err := v.Client.OpenStream(ctx, address, protocol.ScoreStream)
		if err == nil {
			err = v.serveStream(ctx, stream)
			outageStart = time.Now()
			hasWarned = false
		}
		outage := time.Since(outageStart)
		if outage > outageWarningDelay && !hasWarned && ctx.Err() == nil {
			slog.Warn("a storage node takes no scores", "address", address, "error", err)
			hasWarned = true
		}
		delay := min(max(minReconnectDelay, outage), maxReconnectDelay)
		_ = rpc.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop condition checks ctx.
	}
}

func (v *validator) serveStream(ctx context.Context, stream *rpc.Stream) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pinger := v.pings.addStream(stream)
	defer v.pings.removeStream(pinger)
	tasks.Go(func() { v.pings.sendPings(ctx, pinger) })
	// cancelFunctions maps the sequence of each unanswered assignment to a *context.CancelFunc.
	var cancelFunctions sync.Map
	var lastExemptions []check.Effect
	for {
		var frame protocol.AssignmentFrame
		if err := stream.Receive(&frame, maxFrameSize); err != nil {
			return err
		}
		v.pings.recordFrame(pinger, &frame)
		for _, sequence := range frame.CanceledSequences {
			if cancelAnswer, isUnanswered := cancelFunctions.Load(sequence); isUnanswered {
				(*cancelAnswer.(*context.CancelFunc))()
			}
		}
		assignment := frame.Assignment
		if assignment == nil {
			continue
		}
		if frame.RepeatsExemptions {
			frame.Exemptions = lastExemptions
		} else if len(frame.Exemptions) > 0 {
			lastExemptions = frame.Exemptions
		}
		assignment.Exemptions, assignment.Revision = frame.Exemptions, frame.Revision
		answer := func(ctx context.Context, measure measureFunction) {
			v.answerAssignment(ctx, stream, assignment, measure)
		}
		if measurement, isMeasured := v.trySummary(assignment); isMeasured {
			answer(ctx, func(context.Context, *protocol.Assignment) (Measurement, error) { return measurement, nil })
			continue
		}
		assignment.Summary = slices.Clone(assignment.Summary)
		answerContext, cancelAnswer := context.WithCancel(ctx)
		cancelFunctions.Store(assignment.Sequence, &cancelAnswer)
		tasks.Go(func() {
			defer cancelFunctions.CompareAndDelete(assignment.Sequence, &cancelAnswer)
			defer cancelAnswer()
			answer(answerContext, v.Measure)
		})
	}
}

func (v *validator) trySummary(assignment *protocol.Assignment) (measurement Measurement, isMeasured bool) {
	if assignment.Summary == nil || v.MeasureSummary == nil {
		return measurement, false
	}
	statistics, isMeasured := v.MeasureSummary(assignment)
	return Measurement{Statistics: statistics, IsFromSummary: true}, isMeasured
}

func (v *validator) answerAssignment(
	ctx context.Context,
	stream *rpc.Stream,
	assignment *protocol.Assignment,
	measure measureFunction,
) {
	frame := protocol.ScoreFrame{Sequence: assignment.Sequence}
	score, err := v.computeScore(ctx, assignment, measure)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		slog.Warn("scoring failed", "sequence", assignment.Sequence, "table", assignment.Table, "error", err)
	} else {
		frame.Score = &score
	}
	// A failed stream is opened again, and the node repeats the assignment.
	_ = stream.Send(frame)
}

func (v *validator) computeScore(
	ctx context.Context, assignment *protocol.Assignment, measure measureFunction,
) (protocol.ScoreRecord, error) {
	key := scoreKey{assignment.Sequence, assignment.ContentDigest}
	if retained, isRetained := v.scores.Get(key); isRetained {
		return retained, nil
	}
	measurement, err := measure(ctx, assignment)
	if err != nil {
		return protocol.ScoreRecord{}, err
	}
	if len(measurement.Statistics) < assignment.CheckCount {
		return protocol.ScoreRecord{}, fmt.Errorf(
			"the table has %d reference checks, and this release computes %d; upgrade it",
			assignment.CheckCount,
			len(measurement.Statistics),
		)
	}
	score := protocol.Score{
		Sequence: assignment.Sequence, ContentDigest: assignment.ContentDigest, Validator: v.Client.Identity.Name,
		Statistics: measurement.Statistics[:assignment.CheckCount],
	}
	if measurement.IsFromSummary {
		score.SummaryDigest = digest.Sum(assignment.Summary)
	}
	record := protocol.NewScoreRecord(protocol.Sign(v.SigningKey, score))
	// Two nodes may have asked at once, and both get the first score.
	if retained, isRetained, _ := v.scores.PeekOrAdd(key, record); isRetained {
		return retained, nil
	}
	return record, nil
}
