// Package quota divides a resource between named callers, so that none of them can exhaust it. No operation depends on
// the number of callers or waiters. See journal/member-quotas.md.
package quota

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Pool is a resource of which an account may hold as much as is still free, as in a shared-buffer switch. That alone
// would let n accounts, filled in turn, leave 1/2^n of it. So an account may always hold an equal share of half the
// capacity too. Six greedy accounts then hold at most 1.23 times the capacity, and 100 hold 2.6 times. It is safe for
// concurrent use.
type Pool struct {
	capacity, minShare int64
	usage              atomic.Int64
	// busyCount counts the accounts above minShare.
	busyCount atomic.Int64
	// accounts maps a name to its *Account. Names must come from a bounded set.
	accounts sync.Map
}

// NewPool returns a pool in which each account may hold minShare, or a single amount of any size, even beyond capacity.
func NewPool(capacity, minShare int64) *Pool { return &Pool{capacity: capacity, minShare: minShare} }

// NewFixedPool returns a pool in which each account may hold share, whatever the others hold.
func NewFixedPool(share int64) *Pool { return NewPool(0, share) }

// GetAccount returns the same account for each use of name.
func (p *Pool) GetAccount(name string) *Account {
	account, isFound := p.accounts.Load(name)
	if !isFound {
		account, _ = p.accounts.LoadOrStore(name, &Account{pool: p})
	}
	return account.(*Account)
}

// Account is one caller's part of a Pool. A nil account has no limit.
type Account struct {
	pool *Pool

	mutex sync.Mutex
	usage int64
	// waiters holds each *waiter in order of arrival. It is empty while usage is zero, so a Release always follows.
	waiters list.List
}

type waiter struct {
	amount    int64
	isGranted bool
	granted   chan struct{}
}

func (a *Account) isBusy() bool { return a.usage > a.pool.minShare }

func (a *Account) getLimit() int64 {
	p, shareCount := a.pool, a.pool.busyCount.Load()
	if !a.isBusy() {
		shareCount++
	}
	return max(p.minShare, p.capacity-p.usage.Load(), p.capacity/2/shareCount)
}

func (a *Account) hasRoom(amount int64) bool { return a.usage == 0 || a.usage+amount <= a.getLimit() }

func (a *Account) addUsage(amount int64) {
	wasBusy := a.isBusy()
	a.usage += amount
	a.pool.usage.Add(amount)
	if a.isBusy() && !wasBusy {
		a.pool.busyCount.Add(1)
	} else if wasBusy && !a.isBusy() {
		a.pool.busyCount.Add(-1)
	}
}

func (a *Account) addUsageIfFree(amount int64) (isAcquired bool) {
	if isAcquired = a.waiters.Len() == 0 && a.hasRoom(amount); isAcquired {
		a.addUsage(amount)
	}
	return isAcquired
}

// TryAcquire takes amount unless that would have to wait.
func (a *Account) TryAcquire(amount int64) (isAcquired bool) {
	if a == nil {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.addUsageIfFree(amount)
}

// ForceAcquire always takes amount, for work that was admitted earlier. That work must end if the account then holds
// more than twice its limit.
func (a *Account) ForceAcquire(amount int64) (isOverdrawn bool) {
	if a == nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addUsage(amount)
	return a.usage > 2*a.getLimit()
}

// Acquire waits for amount behind the account's earlier calls. It fails only if ctx ends first.
func (a *Account) Acquire(ctx context.Context, amount int64) error {
	return a.AcquireWithProgress(ctx, amount, 0, nil)
}

// AcquireWithProgress is Acquire, and calls reportProgress in each interval of the wait, unless interval is zero.
func (a *Account) AcquireWithProgress(
	ctx context.Context, amount int64, interval time.Duration, reportProgress func(),
) error {
	if a == nil {
		return nil
	}
	a.mutex.Lock()
	if a.addUsageIfFree(amount) {
		a.mutex.Unlock()
		return nil
	}
	queued := &waiter{amount: amount, granted: make(chan struct{})}
	element := a.waiters.PushBack(queued)
	a.mutex.Unlock()
	for ticks := time.Tick(interval); ; {
		select {
		case <-queued.granted:
			return nil
		case <-ticks:
			reportProgress()
		case <-ctx.Done():
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if queued.isGranted {
				a.addUsage(-amount)
			}
			a.waiters.Remove(element)
			a.grantWaiters()
			return ctx.Err()
		}
	}
}

// Release returns an amount that was acquired.
func (a *Account) Release(amount int64) {
	if a == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addUsage(-amount)
	a.grantWaiters()
}

func (a *Account) grantWaiters() {
	for a.waiters.Len() > 0 && a.hasRoom(a.waiters.Front().Value.(*waiter).amount) {
		first := a.waiters.Remove(a.waiters.Front()).(*waiter)
		a.addUsage(first.amount)
		first.isGranted = true
		close(first.granted)
	}
}
