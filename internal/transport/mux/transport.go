package mux

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/transport/link"
)

// ErrUnsupported means that the server speaks only HTTP/1.1. The request is untouched.
var ErrUnsupported = errors.New("the server does not multiplex calls")

// unsupportedPeriod is the time until a server is offered the protocol again, since it may have been upgraded.
const unsupportedPeriod = 30 * time.Second

// A lane is a class of calls with its own connections, because TCP delivers no byte before the earlier ones.
type lane struct {
	window int
	// sharedCallCount is the number of calls on each connection at which another one is dialed.
	sharedCallCount int
	// maxConnectionCount includes the dials in progress.
	maxConnectionCount int
	// cancelTimeout is the time for which a canceled call may stay in a write. It then closes the connection.
	cancelTimeout time.Duration
}

var (
	controlLane = &lane{
		window:             controlWindow,
		sharedCallCount:    4096,
		maxConnectionCount: 4,
		cancelTimeout:      suspicionDelay,
	}
	// writeLane takes each PUT of up to maxWriteLaneSize. A congested link must not make one cancellation fail them all.
	writeLane = &lane{window: bulkWindow, sharedCallCount: 4096, maxConnectionCount: 4, cancelTimeout: 5 * time.Second}
	// A site on a slow link has at most 8 uploads, so none of them waits behind another.
	bulkLane = &lane{window: bulkWindow, sharedCallCount: 1, maxConnectionCount: 8, cancelTimeout: suspicionDelay}
	// backgroundLane spreads many calls over its connections, because each moves one send buffer in a round trip.
	backgroundLane = &lane{
		window:             bulkWindow,
		sharedCallCount:    16,
		maxConnectionCount: 4,
		cancelTimeout:      5 * time.Second,
	}
)

type backgroundKey struct{}

// WithBackgroundLane returns a context whose calls share no connection with other calls, and so never precede them.
func WithBackgroundLane(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// HasBackgroundLane reports whether ctx derives from a result of WithBackgroundLane.
func HasBackgroundLane(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

const (
	maxWriteLaneSize = 1 << 20
	// minDialLimit lets a dial overtake one that is in TCP's backoff.
	minDialLimit = 2
)

// Transport is an http.RoundTripper for requests whose length is known. It keeps one connection to each server for
// small calls, one for PUTs, up to 8 for large bodies, and up to 4 for background work. It is
// safe for concurrent use.
type Transport struct {
	// Dial offers protocols by ALPN, and has its own timeout.
	Dial func(ctx context.Context, address string, protocols ...string) (*tls.Conn, error)
	// IsTrusted is Caller.IsTrusted.
	IsTrusted bool

	// servers maps an address to its *server.
	servers    sync.Map
	bulkBudget connectionBudget
}

type server struct {
	control, write, bulk, background pool
	// largePaths is the set of the paths whose last response exceeded controlWindow.
	largePaths sync.Map
}

func (t *Transport) getServer(address string) *server {
	stored, isFound := t.servers.Load(address)
	if !isFound {
		stored, _ = t.servers.LoadOrStore(address, &server{
			control:    pool{transport: t, address: address, lane: controlLane},
			write:      pool{transport: t, address: address, lane: writeLane},
			bulk:       pool{transport: t, address: address, lane: bulkLane},
			background: pool{transport: t, address: address, lane: backgroundLane},
		})
	}
	return stored.(*server)
}

// RoundTrip implements http.RoundTripper. With request.Close, the connection takes no further call.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	target := t.getServer(request.URL.Host)
	selected := &target.control
	_, wasLarge := target.largePaths.Load(request.URL.Path)
	if HasBackgroundLane(request.Context()) {
		selected = &target.background
	} else if request.Method == http.MethodPut && request.ContentLength <= maxWriteLaneSize {
		selected = &target.write
	} else if wasLarge || request.ContentLength > controlWindow || expectsContinue(request) {
		selected = &target.bulk
	}
	s, c, err := selected.openCall(request.Context())
	if request.Body != nil && !errors.Is(err, ErrUnsupported) {
		defer func() { _ = request.Body.Close() }() // The call no longer depends on it.
	}
	if err != nil {
		return nil, err
	}
	if request.Close {
		s.retire()
	}
	window := untrustedWindow
	if t.IsTrusted {
		window = selected.lane.window
	}
	response, err := s.roundTrip(c, request, window)
	if err == nil && response.ContentLength > controlWindow && selected.lane != backgroundLane {
		target.largePaths.Store(request.URL.Path, nil)
	} else if err == nil && wasLarge {
		target.largePaths.Delete(request.URL.Path)
	}
	return response, err
}

// Close closes each connection after its calls, and ends the dials that no call waits for. A later call dials again.
func (t *Transport) Close() {
	for _, target := range t.servers.Range {
		target.(*server).control.retireSessions()
		target.(*server).write.retireSessions()
		target.(*server).bulk.retireSessions()
		target.(*server).background.retireSessions()
	}
}

// pool holds the connections of one lane to one server. Its mutex precedes that of a session.
type pool struct {
	transport *Transport
	address   string
	lane      *lane
	// changed is broadcast when a dial or a call ends.
	changed coalesce.Signal

	mutex    sync.Mutex
	sessions []*clientSession
	// dials is ordered by start.
	dials            []*dial
	waiterCount      int
	unsupportedUntil time.Time
}

// dial outlives the call that started it, so that a retry over a slow link finds a connection.
type dial struct {
	startTime time.Time
	cancel    context.CancelFunc
	isDone    bool
	session   *clientSession
	err       error
}

// getError includes a refusal of the client's certificate, which in TLS 1.3 follows the client's handshake.
func (d *dial) getError() error {
	if d.session == nil {
		return d.err
	}
	d.session.mutex.Lock()
	defer d.session.mutex.Unlock()
	if d.session.frameCount > 0 || errors.Is(d.session.err, errClosed) {
		return nil
	}
	return d.session.err
}

func (p *pool) openCall(ctx context.Context) (*clientSession, *call, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiterCount++
	defer func() { p.waiterCount-- }()
	var awaited *dial
	var changed <-chan struct{}
	for {
		if err := context.Cause(ctx); err != nil {
			return nil, nil, err
		}
		if s := p.selectSession(); s != nil {
			if c := s.openCall(false); c != nil {
				return s, c, nil
			}
			continue
		}
		switch {
		case time.Now().Before(p.unsupportedUntil):
			return nil, nil, ErrUnsupported
		case awaited != nil && awaited.getError() != nil:
			return nil, nil, awaited.getError()
		case changed == nil:
			// Only a call that may wait subscribes, and it then looks again.
			changed = p.changed.Subscribe()
			continue
		case awaited == nil || awaited.isDone:
			if awaited = p.selectDial(); awaited == nil {
				if s, c := p.openSharedCall(); c != nil {
					return s, c, nil
				}
				continue
			}
		}
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		changed = nil
		p.mutex.Lock()
	}
}

func (p *pool) getMaxConnectionCount() int {
	if p.lane != bulkLane {
		return p.lane.maxConnectionCount
	}
	return min(p.lane.maxConnectionCount, p.transport.bulkBudget.getServerShare())
}

// selectSession returns nil if the call should wait for a dial.
func (p *pool) selectSession() *clientSession {
	var leastUsed *clientSession
	minCallCount, usableCount, maxCount := 0, 0, p.getMaxConnectionCount()
	for _, s := range p.sessions {
		callCount := s.countCalls(false)
		if callCount < 0 || usableCount == maxCount {
			continue
		}
		// Taking the first lets the others time out.
		if callCount < p.lane.sharedCallCount {
			return s
		}
		if usableCount++; leastUsed == nil || callCount < minCallCount {
			leastUsed, minCallCount = s, callCount
		}
	}
	if usableCount+len(p.dials) < maxCount || (len(p.dials) > 0 && p.waiterCount <= len(p.dials)) {
		return nil
	}
	return leastUsed
}

// findLeastUsed includes the suspect sessions, and returns nil if none takes a call.
func (p *pool) findLeastUsed() (leastUsed *clientSession) {
	minCallCount := math.MaxInt
	for _, s := range p.sessions {
		if callCount := s.countCalls(true); callCount >= 0 && callCount < minCallCount {
			leastUsed, minCallCount = s, callCount
		}
	}
	return leastUsed
}

// openSharedCall takes the place of a dial that the budget has refused. The call is nil if the session has just ended.
func (p *pool) openSharedCall() (*clientSession, *call) {
	if s := p.findLeastUsed(); s != nil {
		return s, s.openCall(true)
	}
	return nil, nil
}

// selectDial joins the newest dial if there are enough, unless it is so old that it may be in TCP's backoff. It returns
// nil if the budget has no room, and an open session must take the call.
func (p *pool) selectDial() *dial {
	var newest *dial
	if len(p.dials) > 0 {
		newest = p.dials[len(p.dials)-1]
		// A server that has answered no handshake would answer further ones no sooner.
		isEnough := len(p.dials)*p.lane.sharedCallCount >= p.waiterCount || (p.isBudgeted() && len(p.sessions) == 0)
		if (isEnough && time.Since(newest.startTime) < suspicionDelay) ||
			len(p.dials) >= max(minDialLimit, p.getMaxConnectionCount()) {
			return newest
		}
	}
	if !p.reserveConnection() {
		return newest
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &dial{startTime: time.Now(), cancel: cancel}
	p.dials = append(p.dials, started)
	go func() {
		defer cancel()
		defer p.releaseConnection()
		p.retireSurplus()
		connection, err := p.transport.Dial(ctx, p.address, Protocol, "http/1.1")
		if s := p.finishDial(ctx, started, connection, err); s != nil {
			s.run(clientIdleTimeout)
			p.removeSession(s)
		}
	}()
	return started
}

func (p *pool) finishDial(ctx context.Context, finished *dial, connection *tls.Conn, err error) *clientSession {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.changed.Broadcast()
	p.dials = slices.DeleteFunc(p.dials, func(other *dial) bool { return other == finished })
	finished.isDone, finished.err = true, err
	switch {
	case err != nil:
		return nil
	case ctx.Err() != nil:
		link.Abort(connection)
		return nil
	case connection.ConnectionState().NegotiatedProtocol != Protocol:
		p.unsupportedUntil = time.Now().Add(unsupportedPeriod)
		link.Abort(connection)
		return nil
	}
	s := &clientSession{pool: p}
	s.initialize(context.Background(), connection, s)
	finished.session = s
	p.sessions = append(p.sessions, s)
	return s
}

func (p *pool) removeSession(s *clientSession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions = slices.DeleteFunc(p.sessions, func(other *clientSession) bool { return other == s })
}

func (p *pool) retireSessions() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.sessions {
		s.retire()
	}
	if p.waiterCount == 0 {
		for _, started := range p.dials {
			started.cancel()
		}
	}
}
