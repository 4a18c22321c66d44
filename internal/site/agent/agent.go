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
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/filestamp"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const (
	lockFile = "run.lock"
	// taskExitTimeout bounds the wait for tasks at exit, because a file operation cannot be canceled.
	taskExitTimeout = 10 * time.Second
)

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
	// chargeLock is shared by all sessions, because a task can outlive its session.
	chargeLock *semaphore.Weighted
	// stoppedSessions counts the stopped sessions that still have tasks.
	stoppedSessions sync.WaitGroup

	mutex sync.Mutex
	mode  egress.Mode
	// unsavedMode, if not empty, overrides the saved mode, which a command failed to replace.
	unsavedMode egress.Mode
	// session is nil unless mode is egress.ModeActive.
	session *session
}

// Run operates the site in directory until ctx ends.
func Run(ctx context.Context, directory string, options Options) (err error) {
	site, err := state.Open(directory)
	if err != nil {
		return err
	}
	lock := site.NewLock(lockFile)
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("'cirrus site run' is already running in %s", directory)
	}
	ctx, cancel := context.WithCancel(ctx)
	running := &agent{ctx: ctx, site: site, options: options, chargeLock: semaphore.NewWeighted(1)}
	defer func() {
		cancel()
		running.waitForTasks()
		err = errors.Join(err, lock.Unlock())
	}()
	return running.serveControl(ctx)
}

func (a *agent) waitForTasks() {
	a.mutex.Lock()
	a.stopSession()
	a.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), taskExitTimeout)
	go func() {
		a.stoppedSessions.Wait()
		cancel()
	}()
	<-ctx.Done()
}

// followMode applies the changes of commands that cannot reach the control port.
func (a *agent) followMode(ctx context.Context) {
	var lastError error
	var stamp filestamp.Stamp
	// The directory changes with each file that is created or replaced in it. An editor may write in place.
	directory := a.site.Directory()
	paths := []string{
		directory, egress.GetModePath(directory),
		filepath.Join(directory, profilestore.ProfileFile), filepath.Join(directory, profilestore.CertificateFile),
	}
	for tick.Wait(ctx, egress.NotifiedPollInterval) == nil {
		if !stamp.Update(paths...) && lastError == nil && a.hasWorkingSession() {
			continue
		}
		_, err := a.applyMode(modeChange{})
		if err != nil && lastError == nil && ctx.Err() == nil {
			slog.Warn("applying the site mode failed, so the site is disconnected", "error", err)
		}
		lastError = err
	}
}

func (a *agent) hasWorkingSession() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.session != nil && a.session.ctx.Err() == nil
}

// applyMode starts or stops the session according to the saved mode, unless change overrides it.
func (a *agent) applyMode(change modeChange) (egress.Mode, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.ctx.Err(); err != nil {
		return a.mode, err
	}
	if change.IsSaved {
		a.unsavedMode = ""
	} else if change.Mode != "" {
		a.unsavedMode = change.Mode
	}
	mode, err := a.loadMode()
	if mode != egress.ModeActive ||
		(a.session != nil && (a.session.ctx.Err() != nil || !a.session.applyProfile())) {
		a.stopSession()
	}
	if mode == egress.ModeActive && a.session == nil {
		a.session, err = startSession(a.ctx, a.site, a.options, a.chargeLock)
	}
	if mode != a.mode && err == nil {
		slog.Info("site mode applied", "mode", mode)
	}
	a.mode = mode
	return mode, err
}

func (a *agent) loadMode() (egress.Mode, error) {
	if a.unsavedMode != "" {
		return a.unsavedMode, nil
	}
	mode, err := egress.LoadMode(a.site.Directory())
	// A restore that removes the mode file must not resume a running site.
	if mode == egress.ModeActive && a.mode != "" && !egress.HasSavedMode(a.site.Directory()) {
		return a.mode, nil
	}
	return mode, err
}

func (a *agent) stopSession() {
	if a.session != nil {
		a.session.stop()
		a.stoppedSessions.Go(a.session.tasks.Wait)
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
		return result, mode.NewRefusal()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	return action(ctx, current)
}
