// Package state stores a site's secret, budget ledger, table schemas and artifacts in one
// directory. It reads no patient data. Several processes may use the directory at once.
package state

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
)

// The entries of a site directory.
const (
	secretFile        = "site.secret"
	settingsFile      = "budget.settings"
	ledgerFile        = "budget.ledger"
	lockFile          = "budget.lock"
	schemaDirectory   = "schemas"
	artifactDirectory = "artifacts"
	reportDirectory   = "private-reports"
)

var secretFormat = codec.Format{Name: "site secret", Version: 1}

type secret struct{ SplitKey, SigningSeed [32]byte }

// Site is a site directory. It holds no open file, and is safe for concurrent use.
type Site struct {
	directory  string
	splitKey   [32]byte
	signingKey ed25519.PrivateKey
	// stageFile, if set, replaces durable.StageFileAsDirectoryOwner for the copies of the ledger.
	stageFile func(path string, data []byte) (durable.StagedFile, error)
}

// Create initializes a site with no charges in directory, which may hold unrelated files.
// The error matches fs.ErrExist if directory already holds a site or its charges.
func Create(directory string, budgetCap budget.Budget) (*Site, error) {
	if err := budgetCap.Validate(); err != nil {
		return nil, fmt.Errorf("invalid cap: %w", err)
	}
	for _, name := range []string{schemaDirectory, artifactDirectory} {
		if err := durable.MakeDirectoryAsParentOwner(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	keys := secret{SplitKey: generateSecret(), SigningSeed: generateSecret()}
	site := newSite(directory, keys)
	err := site.runLocked(func() error {
		if site.isInitialized() {
			return fmt.Errorf("%s already holds a site secret or budget ledger: %w", directory, fs.ErrExist)
		}
		// The secret is written last, so that an interrupted Create can be repeated.
		if err := site.writeSettings(settings{Cap: budget.Cap{Budget: budgetCap}}); err != nil {
			return err
		}
		if err := site.writeCharges(site.getPath(ledgerFile), nil); err != nil {
			return err
		}
		return writeRecord(site.getPath(secretFile), secretFormat, keys)
	})
	if err != nil {
		return nil, err
	}
	return site, nil
}

func (s *Site) isInitialized() bool {
	if _, err := os.Stat(s.getPath(secretFile)); !errors.Is(err, fs.ErrNotExist) {
		return true
	}
	var stored budgetLedger
	err := readRecord(s.getPath(ledgerFile), ledgerFormat, &stored)
	return len(stored.Charges) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist))
}

// Open opens the site in directory. The error matches fs.ErrNotExist if there is none.
func Open(directory string) (*Site, error) {
	var keys secret
	err := readRecord(filepath.Join(directory, secretFile), secretFormat, &keys)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a site directory; check --dir, or run 'cirrus site join': %w", directory, err)
	}
	if err != nil {
		return nil, err
	}
	return newSite(directory, keys), nil
}

func newSite(directory string, keys secret) *Site {
	return &Site{directory: directory, splitKey: keys.SplitKey, signingKey: ed25519.NewKeyFromSeed(keys.SigningSeed[:])}
}

// Directory returns the path that was passed to Create or Open.
func (s *Site) Directory() string { return s.directory }

// SigningKey returns the key that signs the site's releases and scores.
func (s *Site) SigningKey() ed25519.PrivateKey { return s.signingKey }

// SplitKey returns the key of the hash that separates training from held-out patients.
func (s *Site) SplitKey() [32]byte { return s.splitKey }

func (s *Site) getPath(names ...string) string {
	return filepath.Join(s.directory, filepath.Join(names...))
}

// NewLock returns a lock on a file in the site's directory, which the site's user can open even if root creates it.
func (s *Site) NewLock(names ...string) *flock.Flock {
	lock := flock.New(s.getPath(names...))
	_ = durable.CreateSharedFile(lock.Path(), s.getPath(secretFile)) // Locking reports a file that is still missing.
	return lock
}

// runLocked runs action while it excludes other processes and goroutines.
func (s *Site) runLocked(action func() error) error {
	lock := s.NewLock(lockFile)
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock site directory: %w", err)
	}
	return errors.Join(action(), lock.Unlock())
}

func generateSecret() (value [32]byte) {
	_, _ = rand.Read(value[:]) // crypto/rand.Read never returns an error.
	return value
}

// SaveNoiseRecord writes a file that holds no patient data.
func (s *Site) SaveNoiseRecord(name string, content []byte) error {
	if err := durable.MakeDirectoryAsParentOwner(s.getPath(reportDirectory)); err != nil {
		return err
	}
	return durable.WriteFileAsDirectoryOwner(s.getPath(reportDirectory, name), content)
}
