package state

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
)

var settingsFormat = codec.Format{Name: "site budget settings", Version: 1}

// settings is stored apart from the ledger, so that the mirror of a lost ledger can be found.
type settings struct {
	Cap        budget.Budget
	MirrorPath string
}

// GetDefaultCap returns the cap of a site whose operator has not chosen one.
func GetDefaultCap() budget.Budget {
	defaultCap, _ := budget.New(budget.DefaultEpsilonCap, budget.DefaultDeltaCap) // The constants are in range.
	return defaultCap
}

// GetCap returns the local cap, even if the ledger is missing.
func (s *Site) GetCap() (budget.Budget, error) {
	configured, err := s.readSettings()
	return configured.Cap, err
}

// SetCap replaces the local cap. A cap below the spent total refuses every further fit.
func (s *Site) SetCap(budgetCap budget.Budget) error {
	if err := budgetCap.Validate(); err != nil {
		return fmt.Errorf("invalid cap: %w", err)
	}
	return s.updateSettings(func(configured *settings) error {
		configured.Cap = budgetCap
		return nil
	})
}

// SetMirror keeps a second copy of the ledger in the file at path, which belongs on a disk that is
// not restored together with the site directory. An existing mirror at path is merged, never
// overwritten. An empty path stops mirroring.
func (s *Site) SetMirror(path string) error {
	// This copies the old mirror's charges into the ledger. It fails if that mirror is lost, which
	// is a reason to replace it.
	_, _ = s.GetBudget()
	return s.updateSettings(func(configured *settings) (err error) {
		configured.MirrorPath = ""
		if path != "" {
			configured.MirrorPath, err = s.prepareMirror(path)
		}
		return err
	})
}

// prepareMirror creates the mirror unless it exists, and returns its absolute path.
func (s *Site) prepareMirror(path string) (string, error) {
	path, pathError := filepath.Abs(path)
	directory, directoryError := filepath.Abs(s.directory)
	if err := errors.Join(pathError, directoryError); err != nil {
		return "", err
	}
	if relativePath, err := filepath.Rel(directory, path); err == nil && filepath.IsLocal(relativePath) {
		return "", fmt.Errorf("mirror %s is inside the site directory; choose a file on another disk", path)
	}
	if _, err := s.readCharges(path); err == nil {
		return path, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("the mirror must be a new file or this site's existing mirror: %w", err)
	}
	copies, err := s.readLedgerCopies("")
	if err != nil {
		return "", err
	}
	if err := s.writeCharges(path, copies[0].charges); err != nil {
		return "", fmt.Errorf("create mirror %s: %w", path, err)
	}
	return path, nil
}

func (s *Site) updateSettings(update func(*settings) error) error {
	return s.runLocked(func() error {
		configured, err := s.readSettings()
		if err != nil {
			return err
		}
		if err := update(&configured); err != nil {
			return err
		}
		return s.writeSettings(configured)
	})
}

func (s *Site) readSettings() (configured settings, err error) {
	err = readRecord(s.getPath(settingsFile), settingsFormat, &configured)
	return configured, err
}

func (s *Site) writeSettings(configured settings) error {
	return writeRecord(s.getPath(settingsFile), settingsFormat, configured)
}
