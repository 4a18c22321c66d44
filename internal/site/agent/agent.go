// Package agent is the online half of a hospital, 'cirrus site run'. It publishes samples and
// scores other sites' batches. It holds only differentially private artifacts, never opens
// patient records, and accepts no connection from another machine.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

const lockFile = "run.lock"

// Options configures Run.
type Options struct {
	// ValidatorCoreCount limits the batches that are scored at once. The minimum is 1.
	ValidatorCoreCount int
	Schedules          []Schedule
}

type agent struct {
	ctx     context.Context
	site    *state.Site
	options Options

	mutex sync.Mutex
	mode  exchangeclient.Mode
	// session is nil unless mode is exchangeclient.ModeActive.
	session *session
}

// Run operates the site in directory until ctx ends.
func Run(ctx context.Context, directory string, options Options) (err error) {
	site, err := state.Open(directory)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, lockFile))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("'cirrus site run' is already running in %s", directory)
	}
	running := &agent{ctx: ctx, site: site, options: options}
	defer func() {
		running.mutex.Lock()
		defer running.mutex.Unlock()
		running.stopSession()
		err = errors.Join(err, lock.Unlock())
	}()
	return running.serveControl(ctx)
}

// applyMode starts or stops the session according to the saved mode.
func (a *agent) applyMode() (exchangeclient.Mode, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	mode, err := exchangeclient.LoadMode(a.site.Directory())
	if mode != exchangeclient.ModeActive {
		a.stopSession()
	} else if a.session == nil {
		a.session, err = startSession(a.ctx, a.site, a.options)
	}
	if mode != a.mode && err == nil {
		slog.Info("site mode applied", "mode", mode)
	}
	a.mode = mode
	return mode, err
}

func (a *agent) stopSession() {
	if a.session != nil {
		a.session.stop()
		a.session = nil
	}
}

// runInSession runs action as a task of the current session, so that stopping it cancels action.
func runInSession[Result any](
	ctx context.Context,
	a *agent,
	action func(context.Context, *session) (Result, error),
) (result Result, err error) {
	a.mutex.Lock()
	current := a.session
	mode := a.mode
	if current != nil {
		current.tasks.Add(1)
		defer current.tasks.Done()
	}
	a.mutex.Unlock()
	if current == nil {
		return result, protocol.NewError(
			protocol.CodeForbidden,
			"the site's mode is %q; run 'cirrus site resume'",
			mode,
		)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	return action(ctx, current)
}
