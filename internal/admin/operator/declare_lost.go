package operator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	declarationInterval = 100 * time.Millisecond
	// declarationTimeout includes a handshake over a slow link.
	declarationTimeout = 3 * protocol.PollTimeout
	// refusalTimeout lets nodes that have just started answer, and another coordinator accept.
	refusalTimeout = 5 * time.Second
)

// DeclareLost lets a waiting epoch change continue without the named voters, and returns once the exchange
// acknowledges commands again. It changes nothing in an exchange that runs.
func DeclareLost(ctx context.Context, operator *rpc.Client, names []string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel(nil)
	var isAccepted atomic.Bool
	startTime := time.Now()
	declareAt := func(address string) {
		for request := (protocol.Declaration{Names: names}); ctx.Err() == nil; _ = rpc.Sleep(ctx, declarationInterval) {
			response, err := rpc.CallWithIdleTimeout(
				ctx,
				operator,
				address,
				protocol.DeclareLost,
				request,
				declarationTimeout,
			)
			if err == nil {
				isAccepted.Store(true)
				request.WaitID = response.WaitID
			} else if !protocol.IsTransient(err) && time.Since(startTime) > refusalTimeout && !isAccepted.Load() {
				cancel(err)
			}
		}
	}
	addresses := operator.GetCoordinators()
	for _, address := range addresses {
		calls.Go(func() { declareAt(address) })
	}
	// The profile may be outdated, but a silent storage node must not delay the first calls.
	calls.Go(func() {
		for _, address := range slices.Compact(slices.Sorted(slices.Values(operator.FindCoordinators(ctx)))) {
			if !slices.Contains(addresses, address) {
				calls.Go(func() { declareAt(address) })
			}
		}
	})
	// Only a leader with a majority of the archives answers this.
	_, err := rpc.CallLeader(ctx, operator, protocol.GetKeyStatus, protocol.Empty{})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
