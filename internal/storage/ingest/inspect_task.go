package ingest

import (
	"log/slog"
	"runtime/debug"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/protocol"
)

// startInspection runs inspect on its own goroutine, and returns a function that waits for it.
// inspect computes on uploaded bytes, so a panic in it refuses that upload and stops nothing else.
func startInspection(manifest *protocol.Manifest, inspect func()) (wait func() error) {
	var err error
	done := make(chan struct{})
	parallel.Go(func() {
		defer close(done)
		defer func() {
			if value := recover(); value != nil {
				slog.Error("the inspection of a batch panicked", "site", manifest.Site,
					"release_id", manifest.ReleaseID, "panic", value, "stack", string(debug.Stack()))
				err = protocol.NewError(protocol.CodeInvalid, "the storage node failed to inspect release %.80q; "+
					"publish under a new release ID, and ask the alliance operator to report the node's log",
					manifest.ReleaseID)
			}
		}()
		inspect()
	})
	return func() error {
		<-done
		return err
	}
}
