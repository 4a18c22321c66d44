package ingest

import (
	"io"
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

func (p *uploadProgress) hasRegisteredWithin(period time.Duration) bool {
	last := p.lastRegistration.Load()
	return last != nil && time.Since(*last) < period
}

// progressReports sends the interim responses of one upload. While it runs, the caller must neither use the writer nor
// read the request's body.
type progressReports struct {
	progress *uploadProgress
	writer   http.ResponseWriter

	mutex sync.Mutex
	// Most uploads end before the first report, and so start no goroutine.
	timer                             *time.Timer
	startTime                         time.Time
	isStopped, isReceiptDue, isStored bool
}

func (p *uploadProgress) startReports(writer http.ResponseWriter) *progressReports {
	r := &progressReports{progress: p, writer: writer, startTime: time.Now()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(firstProgressDelay, r.sendReport)
	return r
}

func (r *progressReports) sendReport() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	if r.isReceiptDue {
		r.isReceiptDue = false
		r.writer.WriteHeader(protocol.StatusUploadReceived)
	}
	p, wait := r.progress, time.Since(r.startTime)
	if wait >= maxPromptWait {
		p.lastLongWait.Store(new(time.Now()))
	}
	// During an election, a copy at another node would only wait for the same leader.
	isWorking := p.hasRegisteredWithin(protocol.UploadProgressValidity) ||
		(r.isStored && p.hasRegisteredWithin(maxElectionDuration))
	isSlowerThanPeers := wait >= minSlowWait && p.havePeersSpareCapacity != nil && p.havePeersSpareCapacity()
	if isWorking && !isSlowerThanPeers {
		r.writer.WriteHeader(http.StatusProcessing)
		r.timer.Reset(protocol.UploadProgressValidity / 2)
	} else {
		r.timer.Reset(firstProgressDelay)
	}
}

// restartAfterBody makes the first report protocol.StatusUploadReceived.
func (r *progressReports) restartAfterBody() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped, r.isReceiptDue, r.startTime = false, true, time.Now()
	r.timer.Reset(firstProgressDelay)
}

func (r *progressReports) recordStorage() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStored = true
}

func (r *progressReports) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	r.timer.Stop()
}

// slowBodyInterval is less than the time after which a site hedges an upload that it has passed to its kernel.
const slowBodyInterval = 150 * time.Millisecond

// reportingReader sends 102 Processing while a body arrives slowly. The site sees only its kernel's buffer, and would
// send a second copy over the same link.
type reportingReader struct {
	io.Reader
	writer     http.ResponseWriter
	reportTime time.Time
}

func (r *reportingReader) Read(output []byte) (int, error) {
	size, err := r.Reader.Read(output)
	if now := time.Now(); r.reportTime.IsZero() {
		r.reportTime = now
	} else if err == nil && now.Sub(r.reportTime) >= slowBodyInterval {
		r.reportTime = now
		r.writer.WriteHeader(http.StatusProcessing)
	}
	return size, err
}
