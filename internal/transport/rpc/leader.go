package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// attemptTimeout ends an attempt that receives nothing. Failover does not wait for it; see leaderTracker.
	attemptTimeout = protocol.PollTimeout + 3*time.Second
	watchInterval  = 100 * time.Millisecond
	watchTimeout   = protocol.PollTimeout + 500*time.Millisecond
	// hedgeDelay spares a client the connections to further coordinators if the first one answers.
	hedgeDelay = 200 * time.Millisecond
	// maxOutageRetryCount bounds the concurrent retries while no leader is known. Each needs a connection, and the
	// first success releases all the waiting calls.
	maxOutageRetryCount = 4
)

// CallLeader makes a control call to the leading coordinator, and retries it across failovers.
func CallLeader[Request, Response any](
	ctx context.Context, client *Client, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	if endpoint.IsOrdered {
		return callInOrder(ctx, client, endpoint, request)
	}
	response, _, err := CallLeaderAndTrackAttempts(ctx, client, endpoint, request)
	return response, err
}

// CallLeaderAndTrackAttempts is CallLeader for an unordered route. It also reports whether an attempt had an
// unknown outcome: that one may have taken effect, or do so later, whatever the last one returned.
func CallLeaderAndTrackAttempts[Request, Response any](
	ctx context.Context, client *Client, endpoint protocol.Endpoint[Request, Response], request Request,
) (_ Response, hasUnknownOutcome bool, _ error) {
	return retryAtLeader(ctx, client, func(ctx context.Context, address string) (Response, error) {
		return Call(ctx, client, address, endpoint, request)
	})
}

// retryAtLeader repeats call at the presumed leader while it fails transiently.
func retryAtLeader[Response any](
	ctx context.Context, client *Client, call func(ctx context.Context, address string) (Response, error),
) (_ Response, hasUnknownOutcome bool, _ error) {
	tracker := client.leaders
	var blockedRecovery *protocol.Error
	var blockedAddress string
	var lastError error
	response, err := RetryTransient(ctx, func(ctx context.Context) (response Response, err error) {
		target := tracker.startCall()
		defer tracker.finishCall()
		if lastError != nil && !tracker.hasRecentContact() {
			if !tracker.outageRetries.TryAcquire(1) {
				return response, lastError
			}
			defer tracker.outageRetries.Release(1)
		}
		attemptContext, cancel := idle.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		defer context.AfterFunc(target.ctx, cancel)()

		response, err = call(attemptContext, target.address)
		lastError = err
		hasUnknownOutcome = hasUnknownOutcome || protocol.GetCode(err) == protocol.CodeOutcomeUnknown
		if !protocol.IsTransient(err) {
			tracker.lastContactTime.Store(new(time.Now()))
		} else if ctx.Err() == nil {
			failure := protocol.ConvertError(err)
			tracker.reportFailure(target, failure.Leader)
			if failure.IsRecoveryBlocked {
				if blockedRecovery == nil || target.address == blockedAddress ||
					!blockedRecovery.IsBetterInformedThan(failure) {
					blockedRecovery, blockedAddress = failure, target.address
				}
			} else if failure.Leader != "" {
				blockedRecovery = nil
			}
		} else if errors.Is(context.Cause(ctx), context.DeadlineExceeded) && !tracker.hasRecentContact() {
			// The caller's timeout preceded attemptTimeout, and the coordinators may refuse this member's WatchLeader.
			tracker.reportFailure(target, "")
		}
		return response, err
	})
	if blockedRecovery != nil && protocol.IsTransient(err) {
		// The last attempt may have gone to the missing coordinator, whose error names no cause.
		err = protocol.NewError(protocol.GetCode(err), "%s", blockedRecovery.Message)
	}
	return response, hasUnknownOutcome, err
}

// GetCoordinators returns the known coordinator addresses.
func (c *Client) GetCoordinators() []string {
	c.leaders.mutex.Lock()
	defer c.leaders.mutex.Unlock()
	return slices.Clone(c.leaders.addresses)
}

// HasLeader reports that a leader has answered, or a coordinator has named one, within the last long poll.
func (c *Client) HasLeader() bool { return c.leaders.hasRecentContact() }

// SetCoordinators replaces the known coordinator addresses.
func (c *Client) SetCoordinators(addresses []string) {
	c.leaders.mutex.Lock()
	defer c.leaders.mutex.Unlock()
	c.leaders.addresses = slices.Clone(addresses)
	c.leaders.candidates = nil
}

// leaderTarget is a presumed leader. Its context ends when another leader becomes known.
type leaderTarget struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
}

// leaderTracker follows the leader. A paused or partitioned leader returns no error, so while
// calls are in flight the tracker long-polls another coordinator for news of an election, and
// then cancels the attempts that are waiting on the old leader.
type leaderTracker struct {
	client *Client
	ctx    context.Context
	stop   context.CancelFunc

	storageAddresses atomic.Pointer[[]string]
	// lastContactTime is when a leader last answered, or a coordinator named one.
	lastContactTime atomic.Pointer[time.Time]
	outageRetries   *semaphore.Weighted
	// becameBusy is broadcast when a second concurrent call starts, and guessed when current becomes a random choice.
	becameBusy, guessed coalesce.Signal

	mutex     sync.Mutex
	addresses []string
	targets   map[string]*leaderTarget
	current   string
	// isGuess marks a current that no coordinator has named.
	isGuess    bool
	callCount  int
	isWatching bool
	// nextWatchAddress is the coordinator that last named the leader, and so has an open connection.
	nextWatchAddress string
	// candidates are further coordinators, according to a storage node.
	candidates    []string
	lastCallTime  time.Time
	isDiscovering bool
}

func newLeaderTracker(client *Client) *leaderTracker {
	tracker := &leaderTracker{
		client:        client,
		addresses:     client.Identity.Coordinators,
		targets:       map[string]*leaderTarget{},
		outageRetries: semaphore.NewWeighted(maxOutageRetryCount),
	}
	tracker.ctx, tracker.stop = context.WithCancel(context.Background())
	tracker.current = tracker.chooseOtherAddress()
	return tracker
}

// chooseOtherAddress returns a random coordinator, other than the current one if possible.
func (t *leaderTracker) chooseOtherAddress() string {
	addresses := slices.Concat(t.addresses, t.candidates)
	for _, index := range rand.Perm(len(addresses)) {
		if addresses[index] != t.current {
			return addresses[index]
		}
	}
	return t.current
}

func (t *leaderTracker) chooseWatchAddress() string {
	watchAddress := t.nextWatchAddress
	t.nextWatchAddress = ""
	if watchAddress == "" || watchAddress == t.current {
		return t.chooseOtherAddress()
	}
	return watchAddress
}

func (t *leaderTracker) startCall() *leaderTarget {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callCount++; t.callCount == 2 {
		t.becameBusy.Broadcast()
	}
	if !t.isWatching {
		t.isWatching = true
		go t.watchElections()
	}
	t.lastCallTime = time.Now()
	if !t.isDiscovering {
		t.isDiscovering = true
		go t.discoverCoordinators()
	}
	target := t.targets[t.current]
	if target == nil {
		target = &leaderTarget{address: t.current}
		target.ctx, target.cancel = context.WithCancel(context.Background())
		t.targets[t.current] = target
	}
	return target
}

func (t *leaderTracker) finishCall() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callCount--
}

// reportFailure moves on from target, unless a concurrent call already has.
func (t *leaderTracker) reportFailure(target *leaderTarget, leaderHint string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.current != target.address:
	case leaderHint != "":
		t.adoptLeader(leaderHint)
		t.nextWatchAddress = target.address
	default:
		t.current = t.chooseOtherAddress()
		t.isGuess = true
		t.guessed.Broadcast()
	}
}

func (t *leaderTracker) adoptLeader(leader string) {
	t.current, t.isGuess = leader, false
	for address, target := range t.targets {
		if address != leader {
			target.cancel()
			delete(t.targets, address)
		}
	}
}

// hasRecentContact reports that lastContactTime is no older than one long poll.
func (t *leaderTracker) hasRecentContact() bool { return t.getContactValidity() > 0 }

// getContactValidity returns the time for which hasRecentContact holds without further contact.
func (t *leaderTracker) getContactValidity() time.Duration {
	if contact := t.lastContactTime.Load(); contact != nil {
		return watchTimeout - time.Since(*contact)
	}
	return 0
}

func (t *leaderTracker) watchElections() {
	// The interval separates the starts of polls, so one that the coordinator has held is repeated at once.
	for delay := watchInterval; Sleep(t.ctx, delay) == nil; {
		startTime := time.Now()
		t.mutex.Lock()
		t.isWatching = t.callCount > 0
		isWatching := t.isWatching
		presumed := t.current
		watchAddress := t.chooseWatchAddress()
		if len(t.targets) > 1 {
			// Calls may be waiting on several coordinators, so the poll must return any leader that is known.
			presumed = ""
		}
		t.mutex.Unlock()
		if !isWatching {
			return
		}
		var leader string
		if t.hasRecentContact() {
			leader = t.watchLeader(watchAddress, presumed)
		} else {
			presumed, leader = "", t.findLeader(watchAddress)
		}
		delay = watchInterval - time.Since(startTime)
		if leader == "" {
			continue
		}
		t.lastContactTime.Store(new(time.Now()))
		t.mutex.Lock()
		if leader != presumed || t.isGuess {
			t.adoptLeader(leader)
		}
		t.mutex.Unlock()
	}
}

// watchLeader is pollLeader at firstAddress. While several calls are in flight, it polls as many coordinators as can
// fail together, because those in the leader's zone fall silent with it. An idle member has only its directory poll.
// It returns "" once the calls have left presumed for a guess: no poll would end, and the guess may be silent.
func (t *leaderTracker) watchLeader(firstAddress, presumed string) string {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	t.mutex.Lock()
	others := slices.DeleteFunc(slices.Clone(t.addresses), func(address string) bool {
		return address == firstAddress || address == t.current
	})
	otherCount := min(len(others), max(0, (len(t.addresses)-1)/2-1))
	becameBusy, guessed, isBusy := t.becameBusy.Subscribe(), t.guessed.Subscribe(), t.callCount > 1
	if presumed == "" || t.isGuess {
		presumed, guessed = "", nil // The poll returns any known leader.
	}
	t.mutex.Unlock()
	answers := make(chan string, 1+otherCount)
	poll := func(address string) { answers <- t.pollLeader(ctx, address, presumed) }
	go poll(firstAddress)
	for {
		if isBusy {
			for _, index := range rand.Perm(len(others))[:otherCount] {
				go poll(others[index])
			}
			becameBusy = nil
		}
		select {
		case leader := <-answers:
			return leader
		case <-guessed:
			return ""
		case <-becameBusy:
			isBusy = true
		}
	}
}

// pollLeader returns the answer of the coordinator at address to protocol.WatchLeader, or "" after a failure.
func (t *leaderTracker) pollLeader(ctx context.Context, address, presumed string) string {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	leader, err := Call(ctx, t.client, address, protocol.WatchLeader, protocol.Leader{Address: presumed})
	if err != nil {
		return ""
	}
	return leader.Address
}

// findLeader returns the first leader that a coordinator names, or "". It asks firstAddress, and after
// hedgeDelay every other coordinator, because any minority of them may be silent. It repeats a failed poll
// until each coordinator's first one has ended, so that a silent one does not hide one that starts.
func (t *leaderTracker) findLeader(firstAddress string) string {
	t.mutex.Lock()
	others := slices.Concat(t.addresses, t.candidates)
	t.mutex.Unlock()
	others = slices.DeleteFunc(others, func(address string) bool { return address == firstAddress })
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	type answer struct{ source, leader string }
	coordinatorCount := 1 + len(others)
	answers := make(chan answer, 2*coordinatorCount) // Each sends at most one failure and one leader.
	pollCoordinator := func(address string, delay time.Duration) {
		result := answer{source: address}
		if Sleep(ctx, delay) == nil {
			result.leader = t.pollLeader(ctx, address, "")
		}
		answers <- result
		for result.leader == "" && Sleep(ctx, hedgeDelay) == nil {
			if result.leader = t.pollLeader(ctx, address, ""); result.leader != "" {
				answers <- result
			}
		}
	}
	go pollCoordinator(firstAddress, 0)
	for _, address := range others {
		go pollCoordinator(address, hedgeDelay)
	}
	for range coordinatorCount {
		if result := <-answers; result.leader != "" {
			t.mutex.Lock()
			t.nextWatchAddress = result.source
			t.mutex.Unlock()
			return result.leader
		}
	}
	return ""
}
