package ingest

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// firstProgressDelay is half the shortest time after which a site hedges an upload.
const firstProgressDelay = 50 * time.Millisecond

// uploadProgress tells the sites whose uploads wait that this node is busy, and has not failed.
// Otherwise they would send copies to other nodes, which multiplies an overload. The evidence is that
// the node registers other uploads, so one that is cut off from its peers or the leader stays silent.
type uploadProgress struct {
	lastRegistration atomic.Pointer[time.Time]
}

func (p *uploadProgress) recordRegistration() { p.lastRegistration.Store(new(time.Now())) }

func (p *uploadProgress) isRegistering() bool {
	last := p.lastRegistration.Load()
	return last != nil && time.Since(*last) < protocol.UploadProgressValidity
}

// startReports sends 102 Processing until stop is called. The caller must neither use writer nor read
// the request's body meanwhile.
func (p *uploadProgress) startReports(writer http.ResponseWriter) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	isStopped := false
	// Most uploads end before the first report, and so start no goroutine.
	report := func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isStopped:
		case p.isRegistering():
			writer.WriteHeader(http.StatusProcessing)
			timer.Reset(protocol.UploadProgressValidity / 2)
		default:
			timer.Reset(firstProgressDelay)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(firstProgressDelay, report)
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}
