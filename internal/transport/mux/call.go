package mux

import (
	"container/list"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
)

// ErrRefused is the error of a call that reached no handler.
var ErrRefused = errors.New("the server takes no further call")

var errReset = errors.New("the peer aborted the call")

// minChunkSize keeps tiny frames from taking many times their size in memory.
const minChunkSize = 512

// call is one end of a request and its response. The session's mutex guards it.
type call struct {
	session *session
	id      uint32
	changed sync.Cond
	err     error
	// cancel ends the context of the handler. It is nil at the client.
	cancel func()
	// startHandler is set while the server waits for the first part of a body.
	startHandler func()
	// heads holds the responses that the client has yet to look at.
	heads []*head

	sendCredit int
	// spaceWaiter is the call's element of session.spaceWaiters, if any.
	spaceWaiter *list.Element
	// hasSentData is set once the client has sent more than its first write.
	hasSentData bool
	// hasCredit is set once the peer has granted any.
	hasCredit bool
	// releaseEarlyBody is set at the server until the handler reads a body that was sent early.
	releaseEarlyBody func()

	// chunks holds the unread part of the incoming body, from offset.
	chunks       [][]byte
	offset       int
	bufferedSize int
	readSize     int64
	// remainingSize has yet to arrive. It is -1 if the length is unknown.
	remainingSize int64
	hasBody       bool
	isBodyEnded   bool
	receiveCredit int
	maxWindow     int
	readDeadline  time.Time
}

func (s *session) addCall(id uint32) *call {
	c := &call{session: s, id: id}
	c.changed.L = &s.mutex
	s.calls[id] = c
	return c
}

func (s *session) removeCall(c *call) {
	delete(s.calls, c.id)
	s.lastUseTime = time.Now()
}

func (c *call) fail(err error) {
	if c.err == nil {
		c.err = err
		c.changed.Broadcast()
		c.session.role.handleCallEnd(c)
	}
}

// waitUntil returns nil once isReady does, even if the call has failed. A zero deadline is none.
func (c *call) waitUntil(deadline time.Time, isReady func() bool) error {
	for hasTimer := false; !isReady(); c.changed.Wait() {
		switch {
		case c.err != nil:
			return c.err
		case deadline.IsZero():
		case !time.Now().Before(deadline):
			return os.ErrDeadlineExceeded
		case !hasTimer:
			hasTimer = true
			defer time.AfterFunc(time.Until(deadline), func() {
				c.session.mutex.Lock()
				defer c.session.mutex.Unlock()
				c.changed.Broadcast()
			}).Stop()
		}
	}
	return nil
}

func (c *call) canSendData() bool { return c.sendCredit > 0 && c.err == nil && c.hasQueueSpace() }

// hasQueueSpace is a condition for waitToSend. Calls get space in the order in which they asked.
func (c *call) hasQueueSpace() bool {
	s := c.session
	if s.queuedSize < fullQueueSize && (s.spaceWaiters.Len() == 0 || s.spaceWaiters.Front() == c.spaceWaiter) {
		return true
	}
	if c.spaceWaiter == nil {
		c.spaceWaiter = s.spaceWaiters.PushBack(c)
	}
	return false
}

// waitToSend is waitUntil for a condition that calls hasQueueSpace.
func (c *call) waitToSend(deadline time.Time, isReady func() bool) error {
	err := c.waitUntil(deadline, isReady)
	if s := c.session; c.spaceWaiter != nil {
		s.spaceWaiters.Remove(c.spaceWaiter)
		c.spaceWaiter = nil
		s.wakeSpaceWaiter()
	}
	return err
}

func (s *session) wakeSpaceWaiter() {
	if s.spaceWaiters.Len() > 0 && s.queuedSize < fullQueueSize {
		s.spaceWaiters.Front().Value.(*call).changed.Broadcast()
	}
}

func (c *call) startBody(contentLength int64, credit, maxWindow int) {
	c.hasBody, c.remainingSize, c.receiveCredit, c.maxWindow = true, contentLength, credit, maxWindow
	if contentLength == 0 {
		c.endBody()
	}
}

// receiveData keeps data if it is from package bufferpool, and otherwise copies it.
func (c *call) receiveData(data []byte, isPooled bool) error {
	size := len(data)
	if !c.hasBody || c.isBodyEnded || size > c.receiveCredit ||
		(c.remainingSize >= 0 && int64(size) > c.remainingSize) {
		return errMalformed
	}
	switch last := len(c.chunks) - 1; {
	case isPooled:
		c.chunks = append(c.chunks, data)
	case last >= 0 && size <= cap(c.chunks[last])-len(c.chunks[last]):
		c.chunks[last] = append(c.chunks[last], data...)
	default:
		c.chunks = append(c.chunks, append(make([]byte, 0, max(size, minChunkSize)), data...))
	}
	c.receiveCredit -= size
	c.bufferedSize += size
	if c.remainingSize > 0 {
		c.remainingSize -= int64(size)
	}
	if c.remainingSize == 0 {
		c.endBody()
	}
	c.startPendingHandler()
	c.changed.Broadcast()
	return nil
}

func (c *call) startPendingHandler() {
	if start := c.startHandler; start != nil {
		c.startHandler = nil
		parallel.Go(start)
	}
}

func (c *call) endBody() {
	if !c.hasBody || c.remainingSize > 0 {
		c.fail(io.ErrUnexpectedEOF)
	} else if !c.isBodyEnded {
		c.isBodyEnded = true
		c.changed.Broadcast()
		c.session.role.handleCallEnd(c)
	}
}

// Read returns io.EOF together with the last bytes, as net/http does for a body with a length.
func (c *call) Read(output []byte) (size int, _ error) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	c.grantCredit(len(output))
	if err := c.waitUntil(c.readDeadline, func() bool { return c.bufferedSize > 0 || c.isBodyEnded }); err != nil {
		return 0, err
	}
	for size < len(output) && len(c.chunks) > 0 {
		count := copy(output[size:], c.chunks[0][c.offset:])
		size += count
		if c.offset += count; c.offset == len(c.chunks[0]) {
			bufferpool.Put(c.chunks[0])
			c.chunks[0] = nil
			c.chunks, c.offset = c.chunks[1:], 0
		}
	}
	c.bufferedSize -= size
	c.readSize += int64(size)
	if c.isBodyEnded && c.bufferedSize == 0 {
		return size, io.EOF
	}
	return size, nil
}

// grantCredit keeps the window proportional to what the reader has asked for, so that a peer cannot fill the memory
// of a handler that waits.
func (c *call) grantCredit(requestedSize int) {
	window := int(min(int64(c.maxWindow), 4*max(int64(requestedSize), c.readSize, untrustedWindow)))
	outstandingSize := c.receiveCredit + c.bufferedSize
	isCovered := c.remainingSize >= 0 && c.remainingSize <= int64(c.receiveCredit)
	size := 0
	if !isCovered && !c.isBodyEnded && outstandingSize <= window/2 {
		size = window - outstandingSize
	}
	// The sender of an early body expects a first credit, even if it needs none.
	if isEarly := c.endEarlyBody(); (isEarly || size > 0) && c.err == nil {
		c.receiveCredit += size
		c.session.send(c, getFrames().appendHeader(kindCredit, c.id, size))
	}
}

func (c *call) endEarlyBody() (wasEarly bool) {
	if wasEarly = c.releaseEarlyBody != nil; wasEarly {
		c.releaseEarlyBody()
		c.releaseEarlyBody = nil
	}
	return wasEarly
}
