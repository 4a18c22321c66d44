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
// So does a node that is slow while most others are not.
type uploadProgress struct {
	lastRegistration, lastLongWait atomic.Pointer[time.Time]
	// havePeersSpareCapacity may be nil.
	havePeersSpareCapacity func() bool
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
	startTime := time.Now()
	// Most uploads end before the first report, and so start no goroutine.
	report := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return
		}
		wait := time.Since(startTime)
		if wait >= maxPromptWait {
			p.lastLongWait.Store(new(time.Now()))
		}
		isSlowerThanPeers := wait >= minSlowWait && p.havePeersSpareCapacity != nil && p.havePeersSpareCapacity()
		if p.isRegistering() && !isSlowerThanPeers {
			writer.WriteHeader(http.StatusProcessing)
			timer.Reset(protocol.UploadProgressValidity / 2)
		} else {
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
