package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/filepaths"
)

const mirrorTimeout = 10 * time.Second

var errMirrorUnreadable = errors.New("read budget mirror")

// blockedMirrors holds each path with an abandoned call. Retries fail at once, because each would block a thread.
var blockedMirrors sync.Map

// runWithMirror passes action the mirror that path names, or nil if path is empty, while it excludes
// the other copies of the site.
func runWithMirror(path string, action func(*lockedMirror) error) error {
	if path == "" {
		return action(nil)
	}
	mirror := &lockedMirror{configuredPath: path}
	if err := mirror.runWithTimeout(mirror.acquireLock, nil); err != nil {
		return newMirrorError(err)
	}
	err := action(mirror)
	if mirror.isAbandoned {
		return err
	}
	return errors.Join(err, mirror.lock.Unlock())
}

type lockedMirror struct {
	configuredPath string
	// resolvedPath has no symbolic link, which a write would replace.
	resolvedPath string
	lock         *flock.Flock
	isAbandoned  bool
}

// runWithTimeout abandons a call that blocks, as on a hung disk. The lock is then held until the call and undo, which
// may be nil, have returned, so that a late write cannot replace a newer ledger.
func (m *lockedMirror) runWithTimeout(call func() error, undo func()) error {
	if _, isBlocked := blockedMirrors.Load(m.configuredPath); !isBlocked {
		results := make(chan error, 1)
		go func() { results <- call() }()
		select {
		case err := <-results:
			return err
		case <-time.After(mirrorTimeout):
		}
		m.isAbandoned = true
		blockedMirrors.Store(m.configuredPath, true)
		go func() {
			if <-results == nil && undo != nil {
				undo()
			}
			if m.lock != nil {
				_ = m.lock.Unlock() // The lock also ends with the process.
			}
			blockedMirrors.Delete(m.configuredPath)
		}()
	}
	return fmt.Errorf("%s did not answer within %v", m.configuredPath, mirrorTimeout)
}

func (m *lockedMirror) acquireLock() (err error) {
	if m.resolvedPath, err = resolveMirrorPath(m.configuredPath); err != nil {
		return err
	}
	_, _ = os.ReadFile(m.resolvedPath) // This only tests that reads return. The caller's read reports errors.
	m.lock = flock.New(m.resolvedPath + ".lock")
	_ = durable.CreateSharedFile(m.lock.Path(), m.resolvedPath) // Locking reports a file that is still missing.
	return m.lock.Lock()
}

// writeMirror replaces the mirror by ledger. It does nothing if prepare fails, which may be nil, and runs once
// the new content is on the mirror's disk.
func (s *Site) writeMirror(mirror *lockedMirror, ledger budgetLedger, prepare func() error) error {
	var staged durable.StagedFile
	discard := func() { _ = staged.Discard() } // A leftover has no effect.
	err := mirror.runWithTimeout(func() (err error) {
		staged, err = s.stageLedger(mirror.resolvedPath, ledger)
		return err
	}, discard)
	if err == nil && prepare != nil {
		if err := prepare(); err != nil {
			discard()
			return err
		}
	}
	if err == nil {
		err = mirror.runWithTimeout(staged.Commit, nil)
	}
	if mirror.isAbandoned {
		return newMirrorError(err)
	}
	return err
}

func newMirrorError(cause error) error {
	return fmt.Errorf(
		"%w: %v; mount its disk, or replace it with 'cirrus site configure --mirror'",
		errMirrorUnreadable,
		cause,
	)
}

// resolveMirrorPath returns an absolute path without symbolic links. Only its directory must exist.
func resolveMirrorPath(path string) (string, error) {
	path, err := filepaths.MakeAbsolute(path)
	if err != nil {
		return "", err
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return filepath.EvalSymlinks(path)
	}
	directory, err := filepath.EvalSymlinks(filepath.Dir(path))
	return filepath.Join(directory, filepath.Base(path)), err
}

// readMemberID returns the pool ID and the site's name, which outlive its key, or "" before it has
// joined. Package pki owns the profile, but has network code.
func (s *Site) readMemberID() string {
	var profile struct {
		Name    string `json:"name"`
		PoolKey string `json:"pool_key"`
	}
	document, err := os.ReadFile(s.getPath("profile.json"))
	if err != nil || json.Unmarshal(document, &profile) != nil || profile.Name == "" {
		return ""
	}
	poolID, _, _ := strings.Cut(profile.PoolKey, "+")
	return poolID + "+" + profile.Name
}

// prepareMirror creates the mirror unless it exists, and returns its resolved path.
func (s *Site) prepareMirror(path string) (string, error) {
	path, pathError := resolveMirrorPath(path)
	directory, directoryError := resolveMirrorPath(s.directory)
	if err := errors.Join(pathError, directoryError); err != nil {
		return "", fmt.Errorf("resolve the mirror's path: %w", err)
	}
	if relativePath, err := filepath.Rel(directory, path); err == nil && filepath.IsLocal(relativePath) {
		return "", fmt.Errorf("mirror %s is inside the site directory; choose a file on another disk", path)
	}
	return path, runWithMirror(path, s.claimMirror)
}

func (s *Site) claimMirror(locked *lockedMirror) error {
	path := locked.resolvedPath
	var mirror budgetLedger
	err := readRecord(path, ledgerFormat, &mirror)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return fmt.Errorf("the mirror must be a new file or this site's existing mirror: %w", err)
	}
	if !isNew && s.ownsLedger(mirror) {
		return nil
	}
	copies, err := s.readLedgerCopies(nil)
	if err != nil {
		return err
	}
	local := copies[0].Charges
	// A common artifact identifies a mirror of an earlier key that has no MemberID, or an earlier pool ID.
	isKnown := func(charge Charge) bool {
		return !charge.ArtifactID.IsZero() &&
			slices.ContainsFunc(local, func(known Charge) bool { return known.ArtifactID == charge.ArtifactID })
	}
	if isNew {
		mirror.Charges = local
	} else if !slices.ContainsFunc(mirror.Charges, isKnown) {
		return fmt.Errorf("%s is the budget ledger of another site; if it is this site's from before a new key, "+
			"start 'cirrus site run' and repeat the command", path)
	}
	if err := s.writeMirror(locked, mirror, nil); err != nil {
		return fmt.Errorf("write mirror %s: %w", path, err)
	}
	return nil
}
