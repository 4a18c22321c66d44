package state

import (
	"cmp"
	"fmt"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
)

var settingsFormat = codec.Format{Name: "site budget settings", Version: 1}

// settings is stored apart from the ledger, so that the mirror of a lost ledger can be found.
type settings struct {
	Cap        budget.Cap
	MirrorPath string
	JoinCount  int `cbor:",omitempty"`
	// AnnounceAt is a local time of day in the layout announceLayout, or "".
	AnnounceAt string `cbor:",omitempty"`
}

// GetDefaultCap returns the cap of a site whose operator has not chosen one.
func GetDefaultCap() budget.Budget {
	defaultCap, _ := budget.New(budget.DefaultEpsilonCap, budget.DefaultDeltaCap) // The constants are in range.
	return defaultCap
}

// GetCap returns the local cap, even if the ledger is missing.
func (s *Site) GetCap() (budget.Cap, error) {
	configured, err := s.readSettings()
	return configured.Cap, err
}

// SetCap replaces the fields of the local cap that are not zero in limits, here and in the mirror.
// A cap below the spent total refuses every further fit.
func (s *Site) SetCap(limits budget.Cap) error {
	return s.runLocked(func() error {
		configured, err := s.readSettings()
		if err != nil {
			return err
		}
		requested := configured.Cap.Replace(limits)
		if err := requested.Validate(); err != nil {
			return fmt.Errorf("invalid cap: %w", err)
		}
		if configured.MirrorPath != "" {
			// A lower limit applies even if the mirror is unreachable. A higher one needs the mirror first.
			configured.Cap = configured.Cap.Min(requested)
			if err := s.writeSettings(configured); err != nil {
				return err
			}
			if err := s.setMirrorCap(configured, limits); err != nil {
				return fmt.Errorf("%w; no limit was raised, and the local cap is now (%v)", err, configured.Cap)
			}
		}
		configured.Cap = requested
		return s.writeSettings(configured)
	})
}

func (s *Site) setMirrorCap(configured settings, limits budget.Cap) error {
	return runWithMirror(configured.MirrorPath, func(locked *lockedMirror) error {
		mirror, err := s.readLedger(locked.resolvedPath)
		if err != nil {
			return newMirrorError(err)
		}
		mirror.Cap = cmp.Or(mirror.Cap, configured.Cap).Replace(limits)
		return s.writeMirror(locked, mirror, nil)
	})
}

// RecordJoin makes MergeAccount trust the next account, which can hold charges made under another key.
func (s *Site) RecordJoin() error {
	return s.updateSettings(func(configured *settings) error {
		configured.JoinCount++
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
