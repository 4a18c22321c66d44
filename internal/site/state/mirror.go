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

// runWithMirror passes action the file that path names, or "" if path is empty, while it excludes
// the other copies of the site. A write must replace that file, and not a symbolic link to it.
func runWithMirror(path string, action func(resolvedPath string) error) error {
	if path == "" {
		return action("")
	}
	mirror := lockMirrorWithTimeout(path)
	if mirror.err != nil {
		return newMirrorError(mirror.err)
	}
	return errors.Join(action(mirror.resolvedPath), mirror.lock.Unlock())
}

type lockedMirror struct {
	resolvedPath string
	lock         *flock.Flock
	err          error
}

// lockMirrorWithTimeout abandons a call that blocks, as on a hung network mount. Writes have no
// timeout, because an abandoned one could later replace a newer ledger.
func lockMirrorWithTimeout(path string) lockedMirror {
	if _, isBlocked := blockedMirrors.Load(path); !isBlocked {
		results := make(chan lockedMirror, 1)
		go func() { results <- lockMirror(path) }()
		select {
		case mirror := <-results:
			return mirror
		case <-time.After(mirrorTimeout):
		}
		blockedMirrors.Store(path, true)
		go func() {
			if mirror := <-results; mirror.err == nil {
				_ = mirror.lock.Unlock() // The lock also ends with the process.
			}
			blockedMirrors.Delete(path)
		}()
	}
	return lockedMirror{err: fmt.Errorf("%s did not answer within %v", path, mirrorTimeout)}
}

func lockMirror(path string) lockedMirror {
	path, err := resolveMirrorPath(path)
	if err != nil {
		return lockedMirror{err: err}
	}
	_, _ = os.ReadFile(path) // This only tests that reads return. The caller's read reports errors.
	lock := flock.New(path + ".lock")
	_ = durable.CreateSharedFile(lock.Path(), path) // Locking reports a file that is still missing.
	return lockedMirror{resolvedPath: path, lock: lock, err: lock.Lock()}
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

func (s *Site) claimMirror(path string) error {
	var mirror budgetLedger
	err := readRecord(path, ledgerFormat, &mirror)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return fmt.Errorf("the mirror must be a new file or this site's existing mirror: %w", err)
	}
	if !isNew && s.ownsLedger(mirror) {
		return nil
	}
	copies, err := s.readLedgerCopies("")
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
	if err := s.writeLedger(path, mirror); err != nil {
		return fmt.Errorf("write mirror %s: %w", path, err)
	}
	return nil
}
