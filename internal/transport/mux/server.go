package mux

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/quota"
)

const (
	// Above maxEarlyBodyCount early bodies that no handler has read, each caller may have only an equal share of that.
	maxEarlyBodyCount = 64
	// drainTimeout lets a client read the last responses and close first, because a reset could discard them.
	drainTimeout      = 100 * time.Millisecond
	drainPollInterval = time.Millisecond
)

// Caller describes the other end of a connection.
type Caller struct {
	// Name groups the connections whose calls count together. A caller without one is disconnected: it has HTTP/1.1,
	// where it holds less memory for each connection, and for less time.
	Name string
	// IsTrusted must equal the caller's Transport.IsTrusted. It removes the limits on calls and on unread bodies.
	IsTrusted bool
	// Memory is charged for the caller's connections, calls and frames, in bytes.
	Memory *quota.Account
}

// ConfigureServer makes server pass the calls of this protocol to its handler, with its timeouts. It returns config
// with the protocol added. The server's ConnState must be set.
func ConfigureServer(server *http.Server, config *tls.Config, identify func(*tls.ConnectionState) Caller) *tls.Config {
	untrustedCalls := quota.NewFixedPool(maxCallCount)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		Protocol: func(server *http.Server, connection *tls.Conn, handler http.Handler) {
			// net/http reports no state of such a connection, and passes its context in this way to HTTP/2 too.
			server.ConnState(connection, http.StateActive)
			ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
			s := &serverSession{server: server, remoteAddress: connection.RemoteAddr().String()}
			s.initialize(ctx, connection, s)
			defer s.cancel(errClosed)
			s.caller = identify(&s.state)
			s.memory = s.caller.Memory
			// A caller that has only filled its share still connects, so that it receives ErrOverloaded.
			isOverdrawn := s.memory.ForceAcquire(baseMemory)
			defer s.memory.Release(baseMemory)
			if s.caller.Name == "" || isOverdrawn {
				return
			}
			if !s.caller.IsTrusted {
				s.callSlots = untrustedCalls.GetAccount(s.caller.Name)
			}
			s.ctx = context.WithValue(s.ctx, connectionKey{}, s.ctx)
			defer context.AfterFunc(ctx, s.drainCalls)()
			s.run(server.IdleTimeout)
			s.handlers.Wait()
		},
	}
	return offerProtocol(config)
}

func offerProtocol(original *tls.Config) *tls.Config {
	config := original.Clone()
	config.NextProtos = []string{Protocol, "http/1.1"}
	if original.GetConfigForClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := original.GetConfigForClient(hello)
			if selected != nil {
				selected = offerProtocol(selected)
			}
			return selected, err
		}
	}
	return config
}

type connectionKey struct{}

// GetConnectionContext returns a context that ends at once when the connection of a request is reset or closed, or
// its server stops. It returns nil for a request over HTTP/1.1.
func GetConnectionContext(requestContext context.Context) context.Context {
	connectionContext, _ := requestContext.Value(connectionKey{}).(context.Context)
	return connectionContext
}

// callCounter bounds the early bodies of untrusted callers.
type callCounter struct {
	mutex      sync.Mutex
	capacity   int
	totalCount int
	counts     map[string]int
}

var earlyBodies = &callCounter{capacity: maxEarlyBodyCount, counts: map[string]int{}}

func (c *callCounter) addCall(caller Caller) (isAdmitted bool) {
	if caller.IsTrusted {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.totalCount >= c.capacity && c.counts[caller.Name] >= c.capacity/max(1, len(c.counts)) {
		return false
	}
	c.totalCount++
	c.counts[caller.Name]++
	return true
}

func (c *callCounter) removeCall(caller Caller) {
	if caller.IsTrusted {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalCount--
	if c.counts[caller.Name]--; c.counts[caller.Name] == 0 {
		delete(c.counts, caller.Name)
	}
}

type serverSession struct {
	session
	server        *http.Server
	caller        Caller
	callSlots     *quota.Account
	remoteAddress string
	handlers      sync.WaitGroup
	// newestCall is the only call whose handler may be pending.
	newestCall *call
}

// drainCalls closes the connection after the handlers, whose contexts have ended, have answered.
func (s *serverSession) drainCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendInBackground(getFrames().appendHeader(kindDrain, 0, 0))
	for s.err == nil && (len(s.calls) > 0 || s.queuedSize > 0) {
		s.mutex.Unlock()
		time.Sleep(drainPollInterval)
		s.mutex.Lock()
	}
	_ = s.connection.SetReadDeadline(time.Now().Add(drainTimeout)) // It fails only on a closed connection.
}

func (s *serverSession) handleDrain() { s.fail(errMalformed) }

func (s *serverSession) handleCallEnd(c *call) {
	if c.err != nil {
		c.cancel()
	}
	c.startPendingHandler()
}

func (s *serverSession) handleHead(id uint32, h *head) error {
	target, err := url.ParseRequestURI(h.target)
	isEarly := h.requestWindow == earlyWindow && h.header.Get("Expect") != ""
	if err != nil || s.calls[id] != nil || h.contentLength < 0 ||
		(!s.caller.IsTrusted && h.requestWindow > untrustedWindow && !isEarly) {
		return errMalformed
	}
	if s.ctx.Err() != nil {
		s.sendInBackground(getFrames().appendHeader(kindRefusal, id, 0))
		return nil
	}
	// A canceled call counts until its handler returns.
	memorySize := EstimateCallMemory(h.target, h.header, h.contentLength) + int64(len(h.method))
	if !s.acquireCall(memorySize) {
		s.refuseCall(id, h.responseWindow)
		return nil
	}
	if isEarly && !earlyBodies.addCall(s.caller) {
		s.releaseCall(memorySize, false)
		s.sendInBackground(getFrames().appendHeader(kindRefusal, id, 0))
		return nil
	}
	ctx, cancel := context.WithCancel(s.ctx)
	c, now := s.addCall(id), time.Now()
	if isEarly {
		c.releaseEarlyBody = func() { earlyBodies.removeCall(s.caller) }
	}
	c.cancel, c.sendCredit, c.readDeadline = cancel, h.responseWindow, now.Add(s.server.ReadTimeout)
	c.startBody(h.contentLength, h.requestWindow, bulkWindow)
	request := (&http.Request{
		Method: h.method, URL: target, RequestURI: h.target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: h.header, Body: io.NopCloser(c), ContentLength: h.contentLength, RemoteAddr: s.remoteAddress, TLS: &s.state,
	}).WithContext(ctx)
	if h.contentLength == 0 {
		request.Body = http.NoBody
	}
	writer := &responseWriter{call: c, header: http.Header{}, deadline: now.Add(s.server.WriteTimeout)}
	s.handlers.Add(1)
	c.startHandler = func() { s.serveCall(writer, request, memorySize) }
	// A node's first data follows its head, and the handler would only wake to wait for it. The next head or data ends
	// that delay, because only a handler refuses a revoked key, and times out.
	if s.newestCall != nil {
		s.newestCall.startPendingHandler()
	}
	s.newestCall = c
	if !s.caller.IsTrusted || c.isBodyEnded || h.requestWindow == 0 {
		c.startPendingHandler()
	}
	return nil
}

func (s *serverSession) serveCall(writer *responseWriter, request *http.Request, memorySize int64) {
	isComplete := false
	defer func() {
		_ = recover() // As in net/http, a panic aborts the response.
		isSent := writer.finish(isComplete)
		s.releaseCall(memorySize, !isSent)
		s.handlers.Done()
	}()
	s.server.Handler.ServeHTTP(writer, request)
	isComplete = true
}

// responseWriter keeps a small response until the handler returns, so that it is one write.
type responseWriter struct {
	call     *call
	header   http.Header
	deadline time.Time
	// head is set with the final status. unsent is nil before that.
	head       *head
	isHeadSent bool
	unsent     []byte
	sentSize   int64
	err        error
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.head != nil {
		return
	}
	if s := w.call.session; status < http.StatusOK {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// An interim response shows progress, and so is useless behind a queue.
		if w.call.err == nil && s.queuedSize < fullQueueSize {
			s.send(w.call, getFrames().appendHead(w.call.id, &head{status: status}))
		}
		return
	}
	contentLength, err := strconv.ParseInt(w.header.Get("Content-Length"), 10, 63)
	if err != nil || contentLength < 0 {
		contentLength = -1
	}
	w.head = &head{status: status, contentLength: contentLength, header: w.header}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if size := w.sentSize + int64(len(w.unsent)+len(data)); w.head.contentLength >= 0 && size > w.head.contentLength {
		return 0, http.ErrContentLength
	}
	if len(w.unsent)+len(data) < responseDataSize {
		w.unsent = append(w.unsent, data...)
	} else if len(w.unsent) == 0 || w.FlushError() == nil {
		w.err = w.sendData(data, false)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// FlushError supports http.ResponseController, as do the next two methods.
func (w *responseWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.err = w.sendData(w.unsent, false)
	w.unsent = w.unsent[:0]
	return w.err
}

func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	w.call.session.mutex.Lock()
	defer w.call.session.mutex.Unlock()
	w.call.readDeadline = deadline
	return nil
}

func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *responseWriter) sendData(data []byte, isLast bool) error {
	if !w.deadline.IsZero() && time.Now().After(w.deadline) {
		return os.ErrDeadlineExceeded
	}
	c, s := w.call, w.call.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for isFirst := true; w.err == nil && c.err == nil && (isFirst || len(data) > 0); isFirst = false {
		isReady := c.canSendData
		if len(data) == 0 {
			isReady = func() bool { return w.isHeadSent || c.hasQueueSpace() }
		}
		if err := c.waitToSend(w.deadline, isReady); err != nil {
			return err
		}
		output := getFrames()
		if !w.isHeadSent {
			output.appendHead(c.id, w.head)
			w.isHeadSent = true
		}
		size := min(len(data), c.sendCredit, maxDataSize)
		for part := range slices.Chunk(data[:size], responseDataSize) {
			output.bytes = append(output.appendHeader(kindData, c.id, len(part)).bytes, part...)
		}
		data = data[size:]
		c.sendCredit -= size
		w.sentSize += int64(size)
		if isLast && len(data) == 0 && w.sentSize != w.head.contentLength {
			output.appendHeader(kindEnd, c.id, 0)
		}
		if len(output.bytes) == 0 {
			output.release()
			break
		}
		s.send(c, output)
	}
	if w.err != nil {
		return w.err
	}
	return c.err
}

func (w *responseWriter) finish(isComplete bool) (isSent bool) {
	if isComplete {
		w.WriteHeader(http.StatusOK)
		isComplete = w.sendData(w.unsent, true) == nil
	}
	c, s := w.call, w.call.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// This also answers a client's reset, which shows it that the connection works.
	if !isComplete {
		s.sendInBackground(getFrames().appendHeader(kindReset, c.id, 0))
	}
	c.endEarlyBody()
	c.fail(http.ErrBodyReadAfterClose)
	s.removeCall(c)
	return isComplete
}
