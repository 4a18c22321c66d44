package quota

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func fillAccount(account *Account) (usage int64) {
	for account.TryAcquire(1) {
		usage++
	}
	return usage
}

func TestGreedyAccountsHoldABoundedTotalAndLeaveAnEqualShare(t *testing.T) {
	const capacity, minShare = 100_000, 10
	pool := NewPool(capacity, minShare)
	for index := range int64(100) {
		require.EqualValues(t, capacity/2/(index+1), fillAccount(pool.GetAccount(fmt.Sprint(index))))
		if index == 5 {
			require.Less(t, float64(pool.usage.Load()), 1.23*capacity)
		}
	}
	require.Less(t, float64(pool.usage.Load()), 2.6*capacity)
	for index := range 100 {
		account := pool.GetAccount(fmt.Sprint(index))
		account.Release(account.usage)
	}
	require.Zero(t, pool.busyCount.Load())
}

func TestAccountHoldsOneAmountOfAnySizeAndReportsAnOverdraft(t *testing.T) {
	account := NewFixedPool(10).GetAccount("member")
	require.True(t, account.TryAcquire(15))
	require.False(t, account.TryAcquire(1))
	require.False(t, account.ForceAcquire(5))
	require.True(t, account.ForceAcquire(1))
}

func TestWaitersKeepTheirOrderAndCanceledOnesHoldNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewFixedPool(2)
		account := pool.GetAccount("member")
		require.True(t, account.TryAcquire(1))
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		go func() { assert.Error(t, account.Acquire(ctx, 2)) }()
		synctest.Wait()
		require.True(t, pool.GetAccount("other").TryAcquire(2))
		reportCount := 0
		require.NoError(t, account.AcquireWithProgress(t.Context(), 1, time.Second, func() { reportCount++ }))
		require.Equal(t, 2, reportCount)
		time.AfterFunc(time.Second, func() { account.Release(2) })
		require.NoError(t, account.Acquire(t.Context(), 2))
		require.EqualValues(t, 4, pool.usage.Load())
	})
}
