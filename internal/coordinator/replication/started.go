package replication

import (
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
)

// HasStartedBefore reports that the replica with this profile directory is known to have run.
func HasStartedBefore(profileDirectory string) bool {
	_, err := os.Stat(filepath.Join(profileDirectory, startedMarker))
	return err == nil
}

// RecordEarlierStart keeps the next Open from taking an empty database for a new alliance.
func RecordEarlierStart(profileDirectory string) error {
	return durable.WriteFile(filepath.Join(profileDirectory, startedMarker), nil)
}
