package repair

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/digest"
)

// The presence check cannot see corruption, so each corrupt shard has an empty marker file, named by its
// file's digest, until it is repaired.

func (s *Service) getMarkerDirectory() string { return filepath.Join(s.disk.GetDirectory(), "corrupt") }

func (s *Service) markCorruptShard(fileDigest digest.Digest) error {
	if err := durable.MakeDirectory(s.getMarkerDirectory()); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.getMarkerDirectory(), fileDigest.String()), nil)
}

func (s *Service) unmarkCorruptShard(fileDigest digest.Digest) error {
	return os.RemoveAll(filepath.Join(s.getMarkerDirectory(), fileDigest.String()))
}

// loadCorruptShards schedules the repairs that a restart interrupted.
func (s *Service) loadCorruptShards() error {
	markers, err := os.ReadDir(s.getMarkerDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, marker := range markers {
		fileDigest, parseError := digest.Parse(marker.Name())
		if parseError != nil {
			continue
		}
		// A marker whose layout is unknown waits for the next start, or for the scrub.
		layout, _ := s.catalog.GetLocalLayout(fileDigest)
		if layout != nil && s.needsShard(layout) {
			s.repairs.addTask(layout, true)
		}
	}
	return err
}
