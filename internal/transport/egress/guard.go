package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const (
	// ModePollInterval is the time between a process's reads of the saved mode.
	ModePollInterval = 250 * time.Millisecond
	// NotifiedPollInterval replaces it in a process that the commands tell of each change. They still wait for its
	// guard if they cannot reach it.
	NotifiedPollInterval = time.Second
	lockRetryInterval    = 10 * time.Millisecond
)

// Guard closes a process's connections when the site enters a mode that forbids them. Until then it
// holds a shared lock for each such mode, so that WaitForGuards needs no connection to the process.
type Guard struct {
	directory      string
	forbiddenModes []Mode
	ctx            context.Context
	cancel         context.CancelCauseFunc
	isNotified     atomic.Bool

	mutex       sync.Mutex
	locks       []*flock.Flock
	connections map[*guardedConnection]struct{}
}

// StartGuard fails if the site is already in one of forbiddenModes. The caller must call Close.
func StartGuard(directory string, forbiddenModes ...Mode) (*Guard, error) {
	return startGuard(directory, forbiddenModes, forbiddenModes)
}

func startGuard(directory string, forbiddenModes, lockedModes []Mode) (*Guard, error) {
	guard := &Guard{
		directory: directory, forbiddenModes: forbiddenModes, connections: map[*guardedConnection]struct{}{},
	}
	guard.ctx, guard.cancel = context.WithCancelCause(context.Background())
	// The locks precede the read of the mode, so that no concurrent change is missed.
	err := guard.acquireLocks(lockedModes)
	if err == nil {
		err = guard.checkMode()
	}
	if err != nil {
		guard.Close()
		return nil, err
	}
	go guard.watchMode()
	return guard, nil
}

func newModeLock(directory string, mode Mode) *flock.Flock {
	return flock.New(filepath.Join(directory, string(mode)+".lock"))
}

// createModeLock creates a missing lock file so that every user of the profile can open it.
func createModeLock(directory string, mode Mode) *flock.Flock {
	lock := newModeLock(directory, mode)
	// Locking reports a file that is still missing.
	_ = durable.CreateSharedFile(lock.Path(), profilestore.GetKeyPath(directory))
	return lock
}

func (g *Guard) acquireLocks(modes []Mode) error {
	for _, mode := range modes {
		lock := createModeLock(g.directory, mode)
		if err := lock.RLock(); err != nil {
			return fmt.Errorf("lock site directory: %w", err)
		}
		g.mutex.Lock()
		g.locks = append(g.locks, lock)
		g.mutex.Unlock()
	}
	return nil
}

// checkMode also fails if a restore has replaced a lock file, whose old lock WaitForGuards cannot see.
func (g *Guard) checkMode() error {
	mode, err := LoadMode(g.directory)
	if err != nil {
		return err
	}
	if slices.Contains(g.forbiddenModes, mode) {
		return mode.NewRefusal()
	}
	// LoadMode returns ModeActive for a directory that was moved or removed.
	if _, err := os.Stat(g.directory); err != nil {
		return fmt.Errorf("read the site's mode: %w", err)
	}
	for _, lock := range g.locks {
		locked, lockedError := lock.Stat()
		current, currentError := os.Stat(lock.Path())
		if errors.Join(lockedError, currentError) != nil || !os.SameFile(locked, current) {
			return fmt.Errorf("%s was replaced or removed while it was locked", lock.Path())
		}
	}
	return nil
}

// ExpectNotifications selects NotifiedPollInterval.
func (g *Guard) ExpectNotifications() { g.isNotified.Store(true) }

func (g *Guard) watchMode() {
	for {
		interval := ModePollInterval
		if g.isNotified.Load() {
			interval = NotifiedPollInterval
		}
		select {
		case <-g.ctx.Done():
			return
		case <-tick.After(interval):
		}
		if err := g.checkMode(); err != nil {
			g.cancel(err)
			g.Close()
		}
	}
}

// Close closes every connection, refuses new ones, and then releases the locks.
func (g *Guard) Close() {
	g.cancel(net.ErrClosed)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for connection := range g.connections {
		_ = connection.Conn.Close() // Its user gets the error.
	}
	for _, lock := range g.locks {
		_ = lock.Unlock() // The lock also ends with the process.
	}
}

// BindContext returns a context that is also canceled when the guard closes, with the reason as its cause.
func (g *Guard) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(g.ctx, func() { cancel(context.Cause(g.ctx)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// WrapDialer returns a dialer whose connections end when the guard closes.
func (g *Guard) WrapDialer(dial Dialer) Dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return g.dialConnection(ctx, dial, network, address)
	}
}

func (g *Guard) dialConnection(ctx context.Context, dial Dialer, network, address string) (net.Conn, error) {
	if err := context.Cause(g.ctx); err != nil {
		return nil, err
	}
	ctx, cancel := g.BindContext(ctx)
	defer cancel()
	opened, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// After a graceful close, the kernel still sends its buffer, which can hold a whole batch. This is
	// set here because a canceled request or the process's exit may close the socket before the guard does.
	if err := opened.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := context.Cause(g.ctx); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	connection := &guardedConnection{Conn: opened, guard: g}
	g.connections[connection] = struct{}{}
	return connection, nil
}

type guardedConnection struct {
	net.Conn
	guard *Guard
}

// Unwrap lets package link read and write the socket itself.
func (c *guardedConnection) Unwrap() net.Conn { return c.Conn }

func (c *guardedConnection) Close() error {
	err := c.Conn.Close()
	c.guard.mutex.Lock()
	defer c.guard.mutex.Unlock()
	delete(c.guard.connections, c)
	return err
}

// WaitForGuards returns once no process has a connection that the saved mode forbids.
func WaitForGuards(ctx context.Context, directory string, mode Mode) error {
	lock := createModeLock(directory, mode)
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return lock.Unlock()
}
