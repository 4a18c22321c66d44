package cache

import (
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/transport/transfer"
)

// maxSilence outlasts the time in which a download fails over from a stalled storage node.
const maxSilence = 2 * time.Second

// progressWriter drops the interim responses while no storage node sends anything. The readers of a cache that is
// cut off, or whose disk has stalled, then see a stall and fall back.
type progressWriter struct {
	http.ResponseWriter
	nodes     *transfer.Nodes
	startTime time.Time
}

func (w progressWriter) WriteHeader(status int) {
	silence := min(time.Since(w.startTime), time.Since(w.nodes.GetProgressTime()))
	if status != http.StatusContinue || silence < maxSilence {
		w.ResponseWriter.WriteHeader(status)
	}
}

// Unwrap lets http.ResponseController set deadlines.
func (w progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
