package fitter

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFitStopsOnlyAfterALastingLossOfResponsibility(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isResponsible atomic.Bool
		ctx, stop := watchResponsibility(t.Context(), isResponsible.Load)
		defer stop()
		for range 3 {
			time.Sleep(handoverDelay / 2)
			isResponsible.Store(true)
			time.Sleep(time.Second)
			isResponsible.Store(false)
		}
		require.NoError(t, ctx.Err())
		time.Sleep(handoverDelay + time.Second)
		require.ErrorIs(t, context.Cause(ctx), errNotResponsible)
	})
}
