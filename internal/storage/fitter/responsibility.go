package fitter

import (
	"context"
	"errors"
	"time"

	"cirrus.example/cirrus/internal/transport/rpc"
)

// handoverDelay outlasts an election and a missed heartbeat, which must not stop the only fit. It also lets a
// stand-in finish combining a large pool's votes when the responsible node returns.
const handoverDelay = 20 * time.Second

var errNotResponsible = errors.New("another storage node is responsible for this table")

// watchResponsibility returns a context that ends with errNotResponsible once isResponsible has been
// false for handoverDelay. Under load, several nodes in turn stand in for a lagging one for a moment,
// and each would otherwise spend minutes on the same fit.
func watchResponsibility(ctx context.Context, isResponsible func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		lastResponsibleTime := time.Now()
		for rpc.Sleep(ctx, checkInterval) == nil {
			if isResponsible() {
				lastResponsibleTime = time.Now()
			} else if time.Since(lastResponsibleTime) > handoverDelay {
				cancel(errNotResponsible)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
