// Package filestamp lets a poll skip reading files that have not changed. Unlike notifications, it works on every
// file system.
package filestamp

import (
	"os"
	"slices"
	"time"
)

const (
	// timeResolution is that of the coarsest modification times. A second change within it can look like none.
	timeResolution = 2 * time.Second
	// maxAge bounds the delay of a change that leaves the metadata as it was.
	maxAge = 5 * time.Second
)

// Stamp is the metadata of files or directories at one time. The zero value has changed.
type Stamp struct {
	infos []os.FileInfo
	time  time.Time
}

// Update reports whether one of paths may have changed since the last call that returned true.
func (s *Stamp) Update(paths ...string) (mayHaveChanged bool) {
	current := Stamp{infos: make([]os.FileInfo, len(paths)), time: time.Now()}
	for index, path := range paths {
		current.infos[index], _ = os.Stat(path) // A failure is one more state.
	}
	if current.time.Sub(s.time) < maxAge && slices.EqualFunc(s.infos, current.infos, s.isUnchanged) {
		return false
	}
	*s = current
	return true
}

func (s *Stamp) isUnchanged(saved, current os.FileInfo) bool {
	if saved == nil || current == nil {
		return saved == current
	}
	return os.SameFile(saved, current) && saved.Size() == current.Size() && saved.Mode() == current.Mode() &&
		saved.ModTime().Equal(current.ModTime()) && s.time.Sub(saved.ModTime()) > timeResolution
}
