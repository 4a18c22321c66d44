package mux

import (
	"encoding/json"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// maxCallCount is for all connections of one untrusted caller. A site waits for up to 2,048 verdicts.
	maxCallCount = 4096
	// baseMemory is the charge for a connection, and for a call: a goroutine's stack, and its small buffers.
	baseMemory = 32 << 10
	// refusalDelay pauses a connection after each refusal, so that a flood waits in its sender's buffers.
	refusalDelay = time.Millisecond
	// abandonedCallDelay keeps an incomplete call counted, so that a caller can start and drop only 400 a second.
	abandonedCallDelay = 10 * time.Second
)

// ErrOverloaded answers a call that exceeds the limits of its caller.
var ErrOverloaded = protocol.NewOverloadError(500*time.Millisecond,
	"the calls in progress of this member occupy its share of the server")

var overloadedBody, _ = json.Marshal(ErrOverloaded) // The type has no field that can fail.

// EstimateCallMemory returns the charge for a call, in bytes. Its handler must limit what it reads beyond
// untrustedWindow, and a response above responseDataSize. A head counts twice, because an error may quote it.
func EstimateCallMemory(target string, header http.Header, contentLength int64) int64 {
	const headerOverhead = 64
	headSize := len(target)
	for name, values := range header {
		for _, value := range values {
			headSize += len(name) + len(value) + headerOverhead
		}
	}
	if contentLength < 0 || contentLength > untrustedWindow {
		contentLength = untrustedWindow
	}
	return baseMemory + 2*int64(headSize) + contentLength
}

func (s *serverSession) acquireCall(memorySize int64) (isAdmitted bool) {
	if !s.callSlots.TryAcquire(1) {
		return false
	}
	if isAdmitted = s.memory.TryAcquire(memorySize); !isAdmitted {
		s.callSlots.Release(1)
	}
	return isAdmitted
}

func (s *serverSession) releaseCall(memorySize int64, isAbandoned bool) {
	if slots := s.callSlots; isAbandoned && slots != nil {
		time.AfterFunc(abandonedCallDelay, func() { slots.Release(1) })
	} else {
		slots.Release(1)
	}
	s.memory.Release(memorySize)
}

// refuseCall answers with ErrOverloaded, without a goroutine or any state.
func (s *serverSession) refuseCall(id uint32, responseWindow int) {
	output := getFrames()
	if size := len(overloadedBody); responseWindow < size {
		output.appendHeader(kindRefusal, id, 0)
	} else {
		output.appendHead(id, &head{
			status: http.StatusTooManyRequests, contentLength: int64(size),
			header: http.Header{"Content-Type": {"application/json"}},
		})
		output.bytes = append(output.appendHeader(kindData, id, size).bytes, overloadedBody...)
	}
	s.sendInBackground(output)
	s.readDelay = refusalDelay
}
