package rpc

import (
	"context"
	"net/http"
	"runtime"
	"slices"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/pki"
)

// The pools are in bytes, and are shared by the servers of the process. See journal/member-quotas.md.
var (
	// callMemory covers a call from its head to the end of its handler. One member can have 16,000 small ones.
	callMemory = quota.NewPool(1<<30, 4<<20)
	// responseMemory covers an encoded response above maxUnchargedResponseSize until it is written.
	responseMemory = quota.NewPool(256<<20, 2<<20)
)

// maxUnchargedResponseSize is part of the charge for the call. The response to a member's command is smaller, so
// none is refused after it took effect.
const maxUnchargedResponseSize = 16 << 10

// queryRoutes are the calls that compute their response, which may be large, and wait for no event.
var queryRoutes = []protocol.Route{
	protocol.GetCheckpoint.Route, protocol.GetPage.Route, protocol.GetLogIndex.Route, protocol.GetEntries.Route,
	protocol.FindEntry.Route, protocol.DescribeBatches.Route, protocol.LocateBatches.Route,
	protocol.SummarizeTable.Route, protocol.DescribeModel.Route, protocol.ListEvents.Route,
}

func newQuerySlots() *quota.Pool { return quota.NewFixedPool(int64(max(4, runtime.GOMAXPROCS(0)/4))) }

// SetMaxQueryCount replaces the number of queries of one member that run at a time. It must precede Handle.
func (r *Router) SetMaxQueryCount(count int64) { r.querySlots = quota.NewFixedPool(count) }

// getQuerySlots returns nil unless route is a query.
func (r *Router) getQuerySlots(route protocol.Route) *quota.Pool {
	if slices.ContainsFunc(queryRoutes, func(query protocol.Route) bool { return query.Path == route.Path }) {
		return r.querySlots
	}
	return nil
}

// getCallMemory returns nil for a node, and for a caller without a certificate: a shared account would let anyone
// refuse every join. Package link bounds the connections of those, and each has one call.
func getCallMemory(peer protocol.Peer) *quota.Account {
	if peer.Role == protocol.RoleAnonymous || slices.Contains(protocol.NodeRoles, peer.Role) {
		return nil
	}
	return callMemory.GetAccount(peer.Name)
}

// getMemberAccount also returns nil for a nil pool, and for an operator, whose commands can have large responses.
func getMemberAccount(pool *quota.Pool, peer protocol.Peer) *quota.Account {
	if pool == nil || peer.Role == protocol.RoleOperator || getCallMemory(peer) == nil {
		return nil
	}
	return pool.GetAccount(peer.Name)
}

// limitCalls charges the calls over HTTP/1.1, before they are authorized. Package mux charges its own.
func limitCalls(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if mux.GetConnectionContext(request.Context()) == nil {
			memory := getCallMemory(pki.GetPeer(request.TLS))
			size := mux.EstimateCallMemory(request.RequestURI, request.Header, request.ContentLength)
			if !memory.TryAcquire(size) {
				WriteError(writer, mux.ErrOverloaded)
				return
			}
			defer memory.Release(size)
		}
		handler.ServeHTTP(writer, request)
	}
}

// waitForAccount is Acquire with a timeout, because net/http notices a closed connection only by reading it.
func waitForAccount(ctx context.Context, account *quota.Account, amount int64) error {
	if account.TryAcquire(amount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if account.Acquire(ctx, amount) != nil {
		return mux.ErrOverloaded
	}
	return nil
}

// buildResponse returns the result of encode, and the account that is charged its length. A query holds one of
// the caller's querySlots until that charge fits. Any other call has nothing to bound its wait, and is refused.
func buildResponse(
	ctx context.Context, peer protocol.Peer, querySlots *quota.Pool, encode func() ([]byte, error),
) (body []byte, memory *quota.Account, err error) {
	slots := getMemberAccount(querySlots, peer)
	if err := waitForAccount(ctx, slots, 1); err != nil {
		return nil, nil, err
	}
	defer slots.Release(1)
	if body, err = encode(); err != nil || len(body) <= maxUnchargedResponseSize {
		return body, nil, err
	}
	memory = getMemberAccount(responseMemory, peer)
	if slots != nil {
		err = waitForAccount(ctx, memory, int64(len(body)))
	} else if !memory.TryAcquire(int64(len(body))) {
		err = mux.ErrOverloaded
	}
	return body, memory, err
}
