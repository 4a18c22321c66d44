package panels

import (
	"context"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel/scheduler"
)

// A validator retries the download of an unreadable file, so a few such assignments would fill its window. The node
// withholds them until the file is readable. Their panels stall, so another node that can read the file takes over.

const (
	readabilityCheckInterval = time.Second
	// unreadableFileRetention keeps a file withheld when its stalled panel returns from other nodes.
	unreadableFileRetention = time.Minute
)

// monitorUnreadableFiles maintains r.unreadableFiles.
func (r *Runner) monitorUnreadableFiles(ctx context.Context) {
	// lastOpenTimes has each file that is checked, with the last time at which its panel was open.
	lastOpenTimes := map[digest.Digest]time.Time{}
	for tick.Wait(ctx, readabilityCheckInterval) == nil {
		r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
			maps.DeleteFunc(lastOpenTimes, func(fileDigest digest.Digest, lastOpenTime time.Time) bool {
				return !r.unreadableFiles[fileDigest] || now.Sub(lastOpenTime) > unreadableFileRetention
			})
			for _, fileDigest := range panels.ListRequiredFiles() {
				lastOpenTimes[fileDigest] = now
			}
		})
		unreadableFiles := map[digest.Digest]bool{}
		for _, fileDigest := range r.FindUnreadableFiles(ctx, slices.Collect(maps.Keys(lastOpenTimes))) {
			unreadableFiles[fileDigest] = true
		}
		r.useScheduler(func(*scheduler.Scheduler, time.Time) {
			if !maps.Equal(r.unreadableFiles, unreadableFiles) {
				r.unreadableFiles = unreadableFiles
				for site := range r.streams {
					r.wakeStreams(site)
				}
			}
		})
	}
}
