package mux

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strconv"
	"time"
)

const (
	clientIdleTimeout = 90 * time.Second
	// suspicionDelay is the silence after which a caller that gives up also gives up the connection. Its retry then
	// resolves the host again, and does not wait for TCP's backoff after a partition.
	suspicionDelay = 250 * time.Millisecond
	maxCallID      = 1 << 31
)

type clientSession struct {
	session
	pool   *pool
	lastID uint32
	// isRetired closes the connection after its calls.
	isRetired bool
	// isSuspect does too, but the session takes further calls if the connection budget allows no replacement.
	isSuspect bool
	// silenceStart is the first call after frame silenceFrameCount.
	silenceStart      time.Time
	silenceFrameCount uint64
}

// takesCalls requires the mutex.
func (s *clientSession) takesCalls(allowsSuspect bool) bool {
	return s.err == nil && !s.isRetired && (allowsSuspect || !s.isSuspect)
}

// countCalls returns -1 if the session takes no further call.
func (s *clientSession) countCalls(allowsSuspect bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.takesCalls(allowsSuspect) {
		return -1
	}
	return len(s.calls)
}

// openCall returns nil if the session takes no further call.
func (s *clientSession) openCall(allowsSuspect bool) *call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.takesCalls(allowsSuspect) {
		return nil
	}
	if s.silenceStart.IsZero() || s.silenceFrameCount != s.frameCount {
		s.silenceStart, s.silenceFrameCount = time.Now(), s.frameCount
	}
	s.lastID++
	s.isRetired = s.lastID == maxCallID
	return s.addCall(s.lastID)
}

func (s *clientSession) retire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handleDrain()
}

func (s *clientSession) handleDrain() {
	s.isRetired = true
	if len(s.calls) == 0 {
		s.fail(errClosed)
	}
}

func (s *clientSession) handleCallEnd(c *call) {
	s.removeCall(c)
	if s.isRetired || (s.isSuspect && len(s.calls) == 0) {
		s.handleDrain()
	}
	s.pool.changed.Broadcast()
}

func (s *clientSession) handleHead(id uint32, h *head) error {
	c := s.calls[id]
	switch {
	case c == nil:
		return nil
	case c.hasBody || h.status < http.StatusContinue:
		return errMalformed
	case h.status >= http.StatusOK:
		s.isRetired = s.isRetired || h.header.Get("Connection") == "close"
		c.heads = append(c.heads, h)
		c.startBody(h.contentLength, s.pool.lane.window, s.pool.lane.window)
	case len(c.heads) < maxInterimCount:
		c.heads = append(c.heads, h)
	}
	c.changed.Broadcast()
	return nil
}

// maxInterimCount bounds the interim responses that wait for the caller. Further ones say nothing new.
const maxInterimCount = 8

// abortCall ends c unless its response has arrived.
func (s *clientSession) abortCall(c *call, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if writeTime := s.writeTime; s.writer == c {
		// Only closing the connection interrupts a write.
		time.AfterFunc(s.pool.lane.cancelTimeout, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.writeTime.Equal(writeTime) {
				s.fail(fmt.Errorf("a canceled call was blocked in a write: %w", errClosed))
			}
		})
	}
	if s.calls[c.id] != c {
		return
	}
	isSilent := s.silenceFrameCount == s.frameCount && time.Since(s.silenceStart) >= suspicionDelay
	// The rest of a large response, or the kernel's copy of a large request, would delay the next call.
	isBacklogged := s.pool.lane == bulkLane && (c.hasBody || c.hasSentData)
	s.isSuspect = s.isSuspect || isSilent || isBacklogged
	c.fail(cause)
	s.sendInBackground(getFrames().appendHeader(kindReset, c.id, 0))
}

// roundTrip sends the body on the caller's goroutine, and stops that once the response begins.
func (s *clientSession) roundTrip(c *call, request *http.Request, window int) (*http.Response, error) {
	ctx := request.Context()
	stopWatching := context.AfterFunc(ctx, func() { s.abortCall(c, context.Cause(ctx)) })
	final, err := s.sendRequest(c, request, window)
	if err != nil {
		stopWatching()
		s.abortCall(c, err)
		return nil, err
	}
	return &http.Response{
		Status: strconv.Itoa(final.status) + " " + http.StatusText(final.status), StatusCode: final.status,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: final.header, ContentLength: final.contentLength,
		Body: &responseBody{c, s, stopWatching}, Request: request, TLS: &s.state,
	}, nil
}

func (s *clientSession) sendRequest(c *call, request *http.Request, window int) (*head, error) {
	ctx := request.Context()
	trace := httptrace.ContextClientTrace(ctx)
	isExpecting := expectsContinue(request)
	if isExpecting {
		window, _ = ctx.Value(earlyBodyKey{}).(int)
	}
	output := getFrames().appendHead(c.id, &head{
		contentLength: request.ContentLength, requestWindow: window, responseWindow: s.pool.lane.window,
		method: request.Method, target: request.URL.RequestURI(), header: request.Header,
	})
	if len(output.bytes) > maxHeadSize {
		return nil, fmt.Errorf("the request's head has %d bytes; the limit is %d", len(output.bytes), maxHeadSize)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.sendCredit = window
	runUnlocked := func(action func() error) error {
		s.mutex.Unlock()
		defer s.mutex.Lock()
		return action()
	}
	for remainingSize := request.ContentLength; ; {
		canSendData := func() bool { return remainingSize > 0 && !c.hasBody && c.canSendData() }
		// The head waits for space too, so that the calls to a stalled server take no memory here.
		err := c.waitToSend(time.Time{}, func() bool {
			return len(c.heads) > 0 || (isExpecting && c.hasCredit) || canSendData() ||
				(output != nil && c.err == nil && c.hasQueueSpace())
		})
		switch {
		case err != nil:
		case isExpecting && c.hasCredit && (len(c.heads) == 0 || c.heads[0].status != http.StatusProcessing):
			// The first credit takes the place of status 100.
			isExpecting = false
			err = runUnlocked(func() error {
				if trace != nil && trace.Got100Continue != nil {
					trace.Got100Continue()
				}
				return context.Cause(ctx)
			})
		case len(c.heads) > 0:
			h := c.heads[0]
			if c.heads = c.heads[1:]; h.status >= http.StatusOK {
				return h, nil
			}
			if trace != nil && trace.Got1xxResponse != nil {
				err = runUnlocked(
					func() error { return trace.Got1xxResponse(h.status, textproto.MIMEHeader(h.header)) },
				)
			}
		default:
			if output == nil {
				output, c.hasSentData = getFrames(), true
			}
			if size := int(min(remainingSize, int64(c.sendCredit), maxDataSize)); size > 0 {
				c.sendCredit -= size
				remainingSize -= int64(size)
				// The frame takes its space before it is filled.
				s.queuedSize += size
				err = runUnlocked(func() error { return output.appendData(c.id, request.Body, size) })
				s.queuedSize -= size
			}
			if err == nil && c.err == nil {
				s.send(c, output)
			} else {
				s.wakeSpaceWaiter()
			}
			output = nil
		}
		if err != nil {
			return nil, err
		}
	}
}

type earlyBodyKey struct{}

// WithEarlyBody makes a request with "Expect: 100-continue" send the first MiB of its body at once, which saves a
// round trip. A server without memory for that returns ErrRefused. HTTP/1.1 waits as usual.
func WithEarlyBody(ctx context.Context) context.Context {
	return context.WithValue(ctx, earlyBodyKey{}, earlyWindow)
}

func expectsContinue(request *http.Request) bool {
	return request.ContentLength > 0 && request.Header.Get("Expect") == "100-continue"
}

func (f *frames) appendData(id uint32, body io.Reader, size int) error {
	start := len(f.appendHeader(kindData, id, size).bytes)
	f.bytes = slices.Grow(f.bytes, size)[:start+size]
	_, err := io.ReadFull(body, f.bytes[start:])
	return err
}

type responseBody struct {
	*call
	client       *clientSession
	stopWatching func() bool
}

func (b *responseBody) Close() error {
	b.stopWatching()
	b.client.abortCall(b.call, http.ErrBodyReadAfterClose)
	return nil
}
