package state

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"
)

const (
	// reservedSize is far above the artifacts of most schemas. Larger ones rely on saveUntilStored.
	reservedSize      = 8 << 20
	saveRetryInterval = time.Second
)

// reserveArtifactSpace holds space in the directory of the artifacts until release, so that no fit is charged
// which could not be stored. The space also returns if the process dies.
func (s *Site) reserveArtifactSpace() (release func(), _ error) {
	file, err := os.CreateTemp(s.GetArtifactDirectory(), ".reserve-*")
	if err == nil {
		_ = os.Remove(file.Name()) // Windows removes only a closed file.
		release = func() { _ = errors.Join(file.Close(), os.Remove(file.Name())) }
		if _, err = file.Write(make([]byte, reservedSize)); err != nil {
			release()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("a fit needs %d MiB in %s, so nothing was charged: %w",
			reservedSize>>20, s.GetArtifactDirectory(), err)
	}
	return release, nil
}

// saveUntilStored repeats save without end, because a model that leaves memory unsaved is budget lost.
func saveUntilStored(save func() error) {
	const warningInterval = time.Minute / saveRetryInterval
	for attempt := time.Duration(0); ; attempt++ {
		err := save()
		if err == nil {
			return
		}
		if attempt%warningInterval == 0 {
			slog.Warn(
				"the fit is paid for, and waits until it can be stored; fix the cause, and keep this command running",
				"error",
				err,
			)
		}
		time.Sleep(saveRetryInterval)
	}
}
