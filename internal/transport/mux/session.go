package mux

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/transport/link"
)

const (
	// Bodies wait while the queue holds fullQueueSize. Other frames never wait, so a peer that causes
	// maxQueueSize of them without reading is disconnected.
	fullQueueSize = 256 << 10
	maxQueueSize  = 16 << 20
	// writeTimeout applies to writeBatchSize, which takes that long at 70 kbit/s.
	writeTimeout   = time.Minute
	writeBatchSize = 256 << 10
	checkInterval  = 15 * time.Second
	// alertTimeout is the time in which the reader can find the cause of a failed write, such as a refused certificate.
	alertTimeout = 100 * time.Millisecond
)

var (
	errClosed    = errors.New("the connection was closed")
	errOverdrawn = errors.New("the frames of the peer exceed its share of the memory")
)

// role is what differs between the two ends. The session's mutex is held for each method.
type role interface {
	handleHead(id uint32, h *head) error
	handleDrain()
	// handleCallEnd follows the arrival of a whole body, or the failure of the call.
	handleCallEnd(c *call)
}

// session is one end of a connection.
type session struct {
	connection *tls.Conn
	state      tls.ConnectionState
	role       role
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// memory is charged for the queue and for an incomplete frame. It is nil at the client.
	memory *quota.Account
	// readDelay precedes the next frame. Only the goroutine of run uses it.
	readDelay time.Duration

	mutex sync.Mutex
	calls map[uint32]*call
	err   error
	// frameCount counts the received frames.
	frameCount uint64
	// lastUseTime is when the last call ended.
	lastUseTime time.Time

	queue      []*frames
	queuedSize int
	// spaceWaiters holds each *call in order of arrival.
	spaceWaiters list.List
	// writeTime is the start of the write in progress, or zero. writer is the call whose goroutine makes it, if any.
	writeTime time.Time
	writer    *call
	parts     [][]byte
}

func (s *session) initialize(ctx context.Context, connection *tls.Conn, role role) {
	s.connection, s.state, s.role = connection, connection.ConnectionState(), role
	s.calls, s.lastUseTime = map[uint32]*call{}, time.Now()
	s.ctx, s.cancel = context.WithCancelCause(ctx)
}

// run reads frames until the connection fails, or has had no call for idleTimeout.
func (s *session) run(idleTimeout time.Duration) {
	var watchdog *time.Timer
	s.mutex.Lock()
	watchdog = time.AfterFunc(checkInterval+tick.GetDelay(time.Second), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch {
		case !s.writeTime.IsZero() && time.Since(s.writeTime) > writeTimeout:
			s.fail(fmt.Errorf("the peer has not read for %s", writeTimeout))
		case len(s.calls) == 0 && time.Since(s.lastUseTime) > idleTimeout:
			s.fail(errClosed)
		case s.err == nil:
			watchdog.Reset(checkInterval + tick.GetDelay(time.Second))
		}
	})
	s.mutex.Unlock()
	defer watchdog.Stop()
	reader := bufio.NewReader(s.connection)
	var err error
	for err == nil {
		err = s.readFrame(reader)
		time.Sleep(s.readDelay)
		s.readDelay = 0
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the peer closed the connection")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fail(err)
}

// fail requires the mutex.
func (s *session) fail(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	link.Abort(s.connection)
	s.cancel(err)
	for _, c := range s.calls {
		c.fail(err)
	}
}

func (s *session) readFrame(reader *bufio.Reader) error {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return err
	}
	kind, id, size := frameKind(
		header[0],
	), binary.BigEndian.Uint32(
		header[1:],
	), int(
		binary.BigEndian.Uint32(header[5:]),
	)
	_, _ = reader.Discard(frameHeaderSize) // The bytes are buffered.
	var payload []byte
	isPooled := false
	if kind == kindHead || kind == kindData {
		if size <= 0 || size > maxDataSize || (kind == kindHead && size > maxHeadSize) {
			return errMalformed
		}
		if isPooled = size > reader.Size(); isPooled {
			defer s.memory.Release(int64(size))
			if s.memory.ForceAcquire(int64(size)) {
				return errOverdrawn
			}
			payload = bufferpool.Get(size)
			_, err = io.ReadFull(reader, payload)
		} else if payload, err = reader.Peek(size); err == nil {
			_, err = reader.Discard(size)
		}
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	s.frameCount++
	// A frame for an unknown call has crossed the end of that call.
	switch c := s.calls[id]; {
	case kind == kindHead:
		h, err := parseHead(payload)
		if err != nil {
			return err
		}
		return s.role.handleHead(id, h)
	case kind == kindDrain:
		s.role.handleDrain()
	case kind < kindHead || kind > kindDrain || size < 0:
		return errMalformed
	case c == nil || c.err != nil:
	case kind == kindData:
		return c.receiveData(payload, isPooled)
	case kind == kindEnd:
		c.endBody()
	case kind == kindCredit:
		c.hasCredit = true
		c.sendCredit = min(c.sendCredit+min(size, bulkWindow), 2*bulkWindow)
		c.changed.Broadcast()
	case kind == kindRefusal:
		c.fail(ErrRefused)
	default:
		c.fail(errReset)
	}
	return nil
}

// send requires the mutex, and releases it while it writes. If a write is in progress, its goroutine takes output.
// An error ends the session.
func (s *session) send(writer *call, output *frames) {
	if s.enqueue(output) {
		s.writer = writer
		s.writeBatch()
		s.writer = nil
		// The caller has its own work.
		if len(s.queue) > 0 {
			parallel.Go(s.writeQueue)
		} else {
			s.writeTime = time.Time{}
		}
	}
}

// sendInBackground is send for a goroutine that must not block.
func (s *session) sendInBackground(output *frames) {
	if s.enqueue(output) {
		parallel.Go(s.writeQueue)
	}
}

func (s *session) enqueue(output *frames) (mustWrite bool) {
	if s.queuedSize > maxQueueSize {
		s.fail(fmt.Errorf("the peer has not read %d bytes", s.queuedSize))
	}
	if s.err != nil {
		return false
	}
	s.queuedSize += len(output.bytes)
	// The writes then fail, which empties the queue.
	if s.memory.ForceAcquire(int64(len(output.bytes))) {
		s.fail(errOverdrawn)
	}
	// Small frames share a buffer, and so a TLS record.
	if last := len(s.queue) - 1; last >= 0 && len(output.bytes) < responseDataSize &&
		len(s.queue[last].bytes) < responseDataSize {
		s.queue[last].bytes = append(s.queue[last].bytes, output.bytes...)
		output.release()
	} else {
		s.queue = append(s.queue, output)
	}
	if mustWrite = s.writeTime.IsZero(); mustWrite {
		s.writeTime = time.Now()
	}
	return mustWrite
}

func (s *session) writeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		s.writeTime = time.Now()
		s.writeBatch()
	}
	s.writeTime = time.Time{}
}

func (s *session) writeBatch() {
	size := 0
	for s.parts = s.parts[:0]; len(s.parts) < len(s.queue) && size < writeBatchSize; {
		part := s.queue[len(s.parts)].bytes
		s.parts, size = append(s.parts, part), size+len(part)
	}
	batch := s.queue[:len(s.parts)]
	s.queue = s.queue[len(batch):]
	s.mutex.Unlock()
	if err := link.WriteAll(s.connection, s.parts...); err != nil {
		_ = s.connection.SetReadDeadline(time.Now().Add(alertTimeout)) // It fails only on a closed connection.
	}
	for _, written := range batch {
		written.release()
	}
	clear(batch)
	clear(s.parts)
	s.mutex.Lock()
	s.queuedSize -= size
	s.memory.Release(int64(size))
	s.wakeSpaceWaiter()
}
