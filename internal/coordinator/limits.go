package coordinator

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxMemberRequestSize applies to every caller but nodes and operators.
	maxMemberRequestSize = rpc.MaxUntrustedRequestSize
	// A member's commands and ledger scans occupy at most maxMemberWorkCount cores and log entries at
	// a time, so they cannot fill a queue that the operator needs.
	maxMemberWorkCount   = 4
	maxMemberQueueLength = 4096
	memberRetryAfter     = time.Second
	memberWarningPeriod  = time.Minute
)

var (
	memberWorkSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cirrus_member_work_seconds_total", Help: "Time that a member's commands and ledger scans have taken.",
	}, []string{"member"})
	memberCommandBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cirrus_member_command_bytes_total",
		Help: "Bytes that a member's commands have added to the replicated log.",
	}, []string{"member"})
)

// isLimited is false for the roles that run the exchange.
func isLimited(role protocol.Role) bool {
	return role != protocol.RoleOperator && !slices.Contains(protocol.NodeRoles, role)
}

// limitRequestSize refuses a large request before it is read.
func limitRequestSize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLimited(pki.GetPeer(request.TLS).Role) {
			if request.ContentLength > maxMemberRequestSize {
				rpc.WriteError(
					writer,
					protocol.NewError(protocol.CodeTooLarge, "the request has %d bytes; the limit is %d",
						request.ContentLength, maxMemberRequestSize),
				)
				return
			}
			request.Body = http.MaxBytesReader(writer, request.Body, maxMemberRequestSize)
		}
		next.ServeHTTP(writer, request)
	})
}

// memberLimits maps the name of a member to its *memberQueue. Anonymous callers share one.
type memberLimits struct{ queues sync.Map }

type memberQueue struct {
	slots   *semaphore.Weighted
	length  atomic.Int64
	warning rate.Sometimes
}

// startWork waits for one of the peer's slots. After a success, the caller must call finish.
func (l *memberLimits) startWork(ctx context.Context, peer protocol.Peer) (finish func(), err error) {
	if !isLimited(peer.Role) {
		return func() {}, nil
	}
	stored, exists := l.queues.Load(peer.Name)
	if !exists {
		stored, _ = l.queues.LoadOrStore(peer.Name, &memberQueue{
			slots: semaphore.NewWeighted(maxMemberWorkCount), warning: rate.Sometimes{Interval: memberWarningPeriod},
		})
	}
	queue := stored.(*memberQueue)
	defer queue.length.Add(-1)
	if queue.length.Add(1) > maxMemberQueueLength {
		queue.warning.Do(func() { slog.Warn("a member sends more requests than its limit", "member", peer.Name) })
		return nil, protocol.NewOverloadError(
			memberRetryAfter,
			"%s has %d queued requests",
			peer.Name,
			maxMemberQueueLength,
		)
	}
	if err := queue.slots.Acquire(ctx, 1); err != nil {
		return nil, protocol.NewError(
			protocol.CodeUnavailable,
			"the request was canceled in the queue of %s",
			peer.Name,
		)
	}
	start := time.Now()
	return func() {
		queue.slots.Release(1)
		memberWorkSeconds.WithLabelValues(peer.Name).Add(time.Since(start).Seconds())
	}, nil
}

// handleLimited is rpc.Handle for a call that scans the ledger and is no long poll.
func handleLimited[Request, Response any](
	s *Server, endpoint protocol.Endpoint[Request, Response],
	handler func(context.Context, protocol.Peer, Request) (Response, error),
) {
	rpc.Handle(
		s.router,
		endpoint,
		func(ctx context.Context, peer protocol.Peer, request Request) (response Response, err error) {
			finish, err := s.limits.startWork(ctx, peer)
			if err != nil {
				return response, err
			}
			defer finish()
			return handler(ctx, peer, request)
		},
	)
}
