package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// initialStallTimeout ends an attempt that makes no progress. It doubles each time that one
	// transfer stalls at the same node, so that slow nodes cannot cause a loop of abandoned attempts.
	initialStallTimeout = time.Second
	// minTransferStallTimeout applies once a node has answered. It outlasts TCP retransmissions,
	// because another node would have to assemble the file and send it from the start.
	minTransferStallTimeout = 4 * time.Second
	maxStallTimeout         = 16 * time.Second
	// reportedFailureCount spares a transfer the backoffs of a whole round of many nodes.
	reportedFailureCount = 3
	// maxQueuedAttemptCount is the number of nodes at which an upload waits for a permit. The first permit wins.
	maxQueuedAttemptCount = 3
)

var (
	errStalled    = errors.New("the storage node made no progress")
	errSuperseded = errors.New("another storage node answered first")
)

// attempt is one request to one server.
type attempt struct {
	race         *race
	client       *rpc.Client
	address      string
	stallTimeout time.Duration
	stallTimer   *time.Timer
	ctx          context.Context
	cancel       context.CancelCauseFunc
	// chunkCount counts the chunks of a download's body, including the one that it waits for.
	chunkCount atomic.Int64

	// The mutex of the race guards the following.
	progressTime time.Time
	isStarted    bool
	// busyUntil is the end of the validity of the server's last report that it is busy.
	busyUntil time.Time
}

// reportProgress postpones the stall timeout.
func (a *attempt) reportProgress() { a.stallTimer.Reset(max(a.stallTimeout, minTransferStallTimeout)) }

// postponeHedge notes that bytes are moving, so that a slow link is not given a second copy.
func (a *attempt) postponeHedge() {
	a.race.mutex.Lock()
	defer a.race.mutex.Unlock()
	a.progressTime = time.Now()
}

// recordBusyReport suspends hedging, because the attempt waits at a working server. Before the start, a few other
// servers are asked at once, which costs only a header.
func (a *attempt) recordBusyReport() {
	a.race.mutex.Lock()
	defer a.race.mutex.Unlock()
	a.busyUntil = time.Now().Add(protocol.UploadProgressValidity)
	if !a.isStarted {
		a.reportProgress()
		select {
		case a.race.busyReports <- struct{}{}:
		default:
		}
	}
}

// start is called once the server is ready for the bulk of the transfer. It cancels the attempts
// that have not come that far, and fails if another attempt has done so to this one.
func (a *attempt) start() error {
	r := a.race
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if a.isStarted || a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	a.recordStartLatency()
	a.isStarted = true
	a.progressTime = time.Now()
	r.supersedeAttempts(a, false)
	if r.route.chunkLatencies != nil {
		a.chunkCount.Store(0)
		r.startTrial(a)
	}
	return nil
}

// recordStartLatency leaves out the retry of a stalled attempt, as TCP's round-trip estimate does. It has waited
// for the end of an outage, which would keep a quiet site from hedging long after that. So would a wait in a queue.
func (a *attempt) recordStartLatency() {
	if a.stallTimeout == initialStallTimeout && a.busyUntil.IsZero() {
		a.race.route.startLatencies.addSample(time.Since(a.progressTime))
		a.client.RecordResponseTime(a.address, time.Since(a.progressTime))
	}
}

// race is one transfer. It adds an attempt at the next server whenever those in progress have been
// silent for longer than is usual, and takes the first success.
type race struct {
	nodes *Nodes
	route routing
	// remaining holds the servers that this round has yet to try.
	remaining     []string
	stallTimeouts map[string]time.Duration
	// isCongested makes runRace return its next failure without a retry.
	isCongested atomic.Bool
	busyReports chan struct{}

	mutex sync.Mutex
	// launchCount is that of the attempts since active was last empty.
	launchCount int
	// active is ordered by launch.
	active []*attempt
	// hasTrialPermit is set while this race holds Nodes.isTrialPermitTaken.
	hasTrialPermit bool
	nextTrialTime  time.Time
}

// runWithFailover tries the servers in order, and repeats that until one gives a final answer.
// Unless route has no latency windows, calls of send overlap. All have returned when it does.
func runWithFailover[Result any](
	ctx context.Context, nodes *Nodes, route routing, send func(context.Context, *attempt) (Result, error),
) (Result, error) {
	return runRace(ctx, newRace(nodes, route), send)
}

func newRace(nodes *Nodes, route routing) *race {
	return &race{
		nodes:         nodes,
		route:         route,
		stallTimeouts: map[string]time.Duration{},
		busyReports:   make(chan struct{}, 1),
	}
}

// runRace is runWithFailover. Another call with the same r continues at the next server, with a new retry timeout.
func runRace[Result any](
	ctx context.Context, r *race, send func(context.Context, *attempt) (Result, error),
) (Result, error) {
	nodes, route := r.nodes, r.route
	ctx, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	failureCount := 0
	return rpc.RetryTransient(ctx, func(ctx context.Context) (Result, error) {
		if len(r.remaining) == 0 {
			r.remaining = nodes.rankAddresses(route)
		}
		if len(r.remaining) == 0 {
			var empty Result
			return empty, protocol.NewError(protocol.CodeUnavailable, "no coordinator has listed the storage nodes yet")
		}
		result, err := runAttempts(ctx, r, send)
		failureCount++
		isReported := len(r.remaining) == 0 || failureCount >= reportedFailureCount
		if isReported && protocol.IsTransient(err) && ctx.Err() == nil {
			nodes.OnFailures()
		}
		if r.isCongested.Load() {
			stopRetries()
		}
		return result, err
	})
}

type outcome[Result any] struct {
	attempt *attempt
	result  Result
	err     error
}

// runAttempts launches one attempt and its hedges, and waits for all of them.
func runAttempts[Result any](
	ctx context.Context, r *race, send func(context.Context, *attempt) (Result, error),
) (result Result, failure error) {
	outcomes := make(chan outcome[Result], len(r.remaining))
	activeCount := 0
	launch := func() {
		current := r.addAttempt(ctx)
		activeCount++
		go func() {
			result, err := send(current.ctx, current)
			outcomes <- outcome[Result]{current, result, err}
		}()
	}
	launch()
	hasSucceeded := false
	isDecided := false
	for activeCount > 0 {
		var hedge <-chan time.Time
		if wait, isHedged := r.getHedgeWait(); isHedged && !isDecided && ctx.Err() == nil {
			if wait <= 0 {
				launch()
				continue
			}
			hedge = time.After(wait)
		}
		select {
		case <-hedge:
		case <-r.busyReports:
		case finished := <-outcomes:
			activeCount--
			isSuperseded := r.finishAttempt(ctx, finished.attempt, finished.err)
			if hasSucceeded || isSuperseded {
				continue
			}
			if finished.err == nil || rankFailure(finished.err) > rankFailure(failure) {
				result = finished.result
				failure = finished.err
			}
			hasSucceeded = finished.err == nil
			isDecided = isDecided || hasSucceeded || isFinalRefusal(finished.err)
		}
	}
	return result, failure
}

func isFinalRefusal(err error) bool {
	return err != nil && !protocol.IsTransient(err) && protocol.GetCode(err) != protocol.CodeOverloaded
}

// rankFailure orders the errors of overlapping attempts as their sequential retries would be.
func rankFailure(err error) int {
	switch code := protocol.GetCode(err); {
	case err == nil:
		return 0
	case isFinalRefusal(err):
		return 4
	case code == protocol.CodeOutcomeUnknown:
		return 3
	case code == protocol.CodeOverloaded:
		return 2
	}
	return 1
}

func (r *race) addAttempt(ctx context.Context) *attempt {
	added := &attempt{race: r, client: r.nodes.client, address: r.remaining[0], progressTime: time.Now()}
	r.remaining = r.remaining[1:]
	if added.address == r.nodes.client.Identity.Cache {
		added.client = r.nodes.cacheClient
	}
	added.ctx, added.cancel = context.WithCancelCause(ctx)
	added.stallTimeout = max(initialStallTimeout, r.stallTimeouts[added.address])
	added.stallTimer = time.AfterFunc(added.stallTimeout, func() { added.cancel(errStalled) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.active) == 0 {
		r.launchCount = 0
	}
	r.launchCount++
	r.active = append(r.active, added)
	return added
}

// getHedgeWait returns the time until every active attempt has been silent for its hedge delay.
func (r *race) getHedgeWait() (wait time.Duration, isHedged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range r.active {
		if current.isStarted && r.route.chunkLatencies != nil {
			return r.getBodyHedgeWait()
		}
		latencies := r.route.startLatencies
		if current.isStarted {
			latencies = r.route.finishLatencies
		}
		// A cache that is slow is fetching the file over the link that a hedge would share.
		if latencies == nil || current.client == r.nodes.cacheClient {
			return 0, false
		}
		if !current.isStarted && !current.busyUntil.IsZero() && r.launchCount < maxQueuedAttemptCount {
			continue
		}
		wait = max(wait, latencies.getHedgeDelay()-time.Since(current.progressTime), time.Until(current.busyUntil))
	}
	return wait, len(r.remaining) > 0
}

// finishAttempt records how the server did, and reports whether the race had cancelled the attempt.
func (r *race) finishAttempt(ctx context.Context, finished *attempt, err error) (isSuperseded bool) {
	cause := context.Cause(finished.ctx)
	finished.stallTimer.Stop()
	finished.cancel(nil)
	hasTimedOut := errors.Is(cause, errStalled) || errors.Is(cause, context.DeadlineExceeded)
	if err != nil && hasTimedOut && finished.client == r.nodes.cacheClient {
		r.nodes.demoteNodeFor(r.route.getDemotionKey(finished.address), stalledCacheDemotionPeriod)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseTrialPermit()
	switch {
	case errors.Is(cause, errSuperseded) && err != nil:
		isSuperseded = true
	case err == nil:
		if finished.isStarted {
			duration := time.Since(finished.progressTime)
			r.route.finishLatencies.addSample(duration)
			r.route.chunkLatencies.addSample(duration / time.Duration(max(1, finished.chunkCount.Load())))
		} else {
			finished.recordStartLatency()
		}
		r.supersedeAttempts(finished, true)
	case isFinalRefusal(err):
		// An attempt that has started may still take effect, so its outcome is awaited.
		r.supersedeAttempts(finished, false)
	case protocol.IsTransient(err) && ctx.Err() == nil:
		r.nodes.demoteNode(r.route.getDemotionKey(finished.address))
		if errors.Is(cause, errStalled) {
			r.stallTimeouts[finished.address] = min(2*finished.stallTimeout, maxStallTimeout)
		}
	}
	r.active = slices.DeleteFunc(r.active, func(other *attempt) bool { return other == finished })
	return isSuperseded
}

// supersedeAttempts cancels the rivals of winner, and demotes the silent ones that it has overtaken.
func (r *race) supersedeAttempts(winner *attempt, includesStarted bool) {
	winnerIndex := slices.Index(r.active, winner)
	for index, rival := range r.active {
		if rival == winner || (rival.isStarted && !includesStarted) {
			continue
		}
		rival.cancel(errSuperseded)
		if index < winnerIndex && time.Now().After(rival.busyUntil) {
			r.nodes.demoteNode(rival.address)
		}
	}
}
