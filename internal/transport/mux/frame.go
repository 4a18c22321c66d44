// Package mux carries concurrent HTTP requests over one TLS connection, which both ends choose by ALPN.
//
// It does less than HTTP/2, for less CPU time: a sender writes its own frames unless another write is in progress,
// in which case the waiting frames leave together. See journal/streams.md.
//
// A call is a head and a body in each direction. A body moves only within the credit that its receiver has granted,
// so the goroutine that reads the connection never waits for a handler, and buffers a bounded size.
package mux

import (
	"encoding/binary"
	"errors"
	"net/http"
	"sync"
)

// Protocol is the name in ALPN.
const Protocol = "cirrus-mux/1"

// A frame starts with a kind, a 32-bit call ID and a 32-bit size, both big-endian.
const frameHeaderSize = 9

type frameKind byte

const (
	// kindHead is followed by size bytes of a head, and kindData by size bytes of a body.
	kindHead frameKind = iota + 1
	kindData
	// kindEnd ends a body that has not reached a declared length.
	kindEnd
	// kindCredit lets the peer send size more bytes of the call's body.
	kindCredit
	// kindReset ends a call. kindRefusal also says that no handler has seen it.
	kindReset
	kindRefusal
	// kindDrain asks the client to start no further call.
	kindDrain
)

const (
	maxHeadSize = 64 << 10
	maxDataSize = 256 << 10
	// responseDataSize is one TLS record, so that a slow link shows its progress.
	responseDataSize = 16 << 10

	// controlWindow bounds the bytes of one body that can be ahead of another call's: 50 ms at 20 Mbit/s.
	controlWindow = 128 << 10
	// bulkWindow is the largest send buffer that Linux gives a socket by default.
	bulkWindow = 4 << 20
	// untrustedWindow is what an untrusted caller may send before the handler reads.
	untrustedWindow = 16 << 10
	// earlyWindow replaces it for the few calls of WithEarlyBody.
	earlyWindow = 1 << 20
)

var errMalformed = errors.New("the peer sent a malformed frame")

// frames holds encoded frames that are written together.
type frames struct{ bytes []byte }

var framePool = sync.Pool{New: func() any { return new(frames) }}

func getFrames() *frames { return framePool.Get().(*frames) }

func (f *frames) release() {
	f.bytes = f.bytes[:0]
	framePool.Put(f)
}

func (f *frames) appendHeader(kind frameKind, id uint32, size int) *frames {
	f.bytes = append(f.bytes, byte(kind))
	f.bytes = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(f.bytes, id), uint32(size))
	return f
}

// head starts a request or a response.
type head struct {
	// status is zero in a request.
	status int
	// contentLength is -1 if it is unknown, which it never is in a request.
	contentLength int64
	// requestWindow and responseWindow are the initial credits, which a request declares.
	requestWindow, responseWindow int
	method, target                string
	header                        http.Header
}

// appendHead encodes four unsigned varints, and then strings that each follow their size.
func (f *frames) appendHead(id uint32, h *head) *frames {
	start := len(f.appendHeader(kindHead, id, 0).bytes)
	for _, number := range [...]int64{int64(h.status), h.contentLength + 1, int64(h.requestWindow), int64(h.responseWindow)} {
		f.bytes = binary.AppendUvarint(f.bytes, uint64(number))
	}
	f.appendStrings(h.method, h.target)
	for name, values := range h.header {
		for _, value := range values {
			f.appendStrings(name, value)
		}
	}
	binary.BigEndian.PutUint32(f.bytes[start-4:], uint32(len(f.bytes)-start))
	return f
}

func (f *frames) appendStrings(texts ...string) {
	for _, text := range texts {
		f.bytes = append(binary.AppendUvarint(f.bytes, uint64(len(text))), text...)
	}
}

// maxHeaderCount keeps a head from decoding to many times its size.
const maxHeaderCount = 64

func parseHead(encoded []byte) (*head, error) {
	text, offset, isValid := string(encoded), 0, true
	readNumber := func(limit int64) int64 {
		number, size := binary.Uvarint(encoded[offset:])
		if size <= 0 || number > uint64(limit) {
			isValid = false
			return 0
		}
		offset += size
		return int64(number)
	}
	readString := func() string {
		size := int(readNumber(maxHeadSize))
		if size > len(text)-offset {
			isValid = false
			return ""
		}
		offset += size
		return text[offset-size : offset]
	}
	h := &head{
		status: int(readNumber(999)), contentLength: readNumber(1<<62) - 1,
		requestWindow: int(readNumber(bulkWindow)), responseWindow: int(readNumber(bulkWindow)),
		method: readString(), target: readString(), header: http.Header{},
	}
	for count := 0; isValid && offset < len(text) && count < maxHeaderCount; count++ {
		h.header.Add(readString(), readString())
	}
	if !isValid || offset < len(text) {
		return nil, errMalformed
	}
	return h, nil
}
