package mux

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/transport/link"
)

// testServer has one client. It is trusted if the name of the test contains "Node", and has no name for "Anonymous".
type testServer struct {
	*Transport
	url       string
	stop      context.CancelFunc
	dialCount atomic.Int32
	// lastConnection is the client's end of the newest connection.
	lastConnection atomic.Pointer[stallingConnection]
}

// stallingConnection discards what is written during a stall, as a partition does.
type stallingConnection struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallingConnection) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func startServer(t testing.TB, isMultiplexed bool, handler http.HandlerFunc) *testServer {
	return startLimitedServer(t, isMultiplexed, nil, handler)
}

func startLimitedServer(t testing.TB, isMultiplexed bool, memory *quota.Account, handler http.HandlerFunc) *testServer {
	ctx, stop := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(handler)
	server.Config.BaseContext = func(net.Listener) context.Context { return ctx }
	server.Config.ReadTimeout, server.Config.WriteTimeout, server.Config.IdleTimeout = time.Hour, time.Hour, time.Hour
	if isMultiplexed {
		server.TLS = ConfigureServer(server.Config, new(tls.Config), func(*tls.ConnectionState) Caller {
			if strings.Contains(t.Name(), "Anonymous") {
				return Caller{}
			}
			return Caller{Name: t.Name(), IsTrusted: strings.Contains(t.Name(), "Node"), Memory: memory}
		})
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	s := &testServer{url: server.URL, stop: stop}
	s.Transport = &Transport{Dial: func(ctx context.Context, address string, protocols ...string) (*tls.Conn, error) {
		s.dialCount.Add(1)
		connection, err := link.DialConnection(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		stalling := &stallingConnection{Conn: connection}
		s.lastConnection.Store(stalling)
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}
		encrypted := tls.Client(stalling, config)
		return encrypted, encrypted.HandshakeContext(ctx)
	}}
	t.Cleanup(s.Close)
	return s
}

func (s *testServer) newRequest(ctx context.Context, path string, body []byte) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.url+path, bytes.NewReader(body))
	return request
}

func (s *testServer) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	response, err := s.RoundTrip(s.newRequest(ctx, path, body))
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

// dialRaw returns a connection on which the test writes its own frames.
func (s *testServer) dialRaw(t *testing.T) *tls.Conn {
	connection, err := s.Dial(t.Context(), s.url[len("https://"):], Protocol)
	require.NoError(t, err)
	t.Cleanup(func() { link.Abort(connection) })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if len(body)%2 == 0 {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = writer.Write(body[:len(body)/3])
	_, _ = writer.Write(body[len(body)/3:])
}

func TestConcurrentCallsKeepTheirBodiesOnFewConnections(t *testing.T) {
	server := startServer(t, true, echoBody)
	content := make([]byte, 2*bulkWindow)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	sizes := []int{0, 1, 4096, untrustedWindow, untrustedWindow + 1, controlWindow, controlWindow + 1, bulkWindow + 1}
	var calls sync.WaitGroup
	for index := range 200 {
		calls.Go(func() {
			size := index * 37
			if index < 3*len(sizes) {
				size = sizes[index%len(sizes)]
			}
			expected := content[index : index+size]
			actual, err := server.post(t.Context(), "/"+strconv.Itoa(index), expected)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual), "size %d", size)
		})
	}
	calls.Wait()
	require.LessOrEqual(t, int(server.dialCount.Load()), controlLane.maxConnectionCount+bulkLane.maxConnectionCount)
}

func TestUploadsToManyServersShareABoundedNumberOfConnections(t *testing.T) {
	const serverCount, callCount = maxBulkConnectionCount/2 + 1, 4
	var arrivals sync.WaitGroup
	var servers []*testServer
	for range serverCount {
		servers = append(servers, startServer(t, true, func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/concurrent" {
				arrivals.Done()
				arrivals.Wait()
			}
		}))
	}
	upload := func(server *testServer, path string) {
		request := server.newRequest(t.Context(), path, []byte{0})
		request.Header.Set("Expect", "100-continue")
		if response, err := servers[0].RoundTrip(request); assert.NoError(t, err) {
			_, err := io.ReadAll(response.Body)
			assert.NoError(t, errors.Join(err, response.Body.Close()))
		}
	}
	for _, server := range servers {
		upload(server, "/first")
	}
	arrivals.Add(serverCount * callCount)
	var calls sync.WaitGroup
	for index := range serverCount * callCount {
		calls.Go(func() { upload(servers[index%serverCount], "/concurrent") })
	}
	calls.Wait()
	require.EqualValues(t, serverCount, servers[0].dialCount.Load())
}

func TestWritesOfANodeShareOneConnection(t *testing.T) {
	server := startServer(t, true, echoBody)
	server.IsTrusted = true
	content := make([]byte, 2*bulkWindow)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	putContent := func(expected []byte) {
		request := server.newRequest(t.Context(), "/"+strconv.Itoa(len(expected)), expected)
		request.Method = http.MethodPut
		response, err := server.RoundTrip(request)
		if assert.NoError(t, err) {
			actual, err := io.ReadAll(response.Body)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual), "size %d", len(expected))
		}
	}
	putContent(nil)
	var calls sync.WaitGroup
	// Together they exceed maxQueueSize.
	for index := range 100 {
		calls.Go(func() { putContent(content[index : index+maxDataSize+index]) })
	}
	calls.Wait()
	require.EqualValues(t, 1, server.dialCount.Load())
	putContent(content)
	require.EqualValues(t, 2, server.dialCount.Load())
}

func TestBlockedBodiesDelayNoOtherCall(t *testing.T) {
	started := make(chan struct{})
	server := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/unread-request":
			close(started)
			<-request.Context().Done()
		case "/unread-response":
			_, _ = writer.Write(make([]byte, 2*bulkWindow))
		}
	})
	go func() { _, _ = server.post(t.Context(), "/unread-request", make([]byte, controlWindow)) }()
	<-started
	response, err := server.RoundTrip(server.newRequest(t.Context(), "/unread-response", nil))
	require.NoError(t, err)
	c := response.Body.(*responseBody)
	getBufferedSize := func() int {
		c.session.mutex.Lock()
		defer c.session.mutex.Unlock()
		return c.bufferedSize
	}
	require.Eventually(t, func() bool { return getBufferedSize() == controlWindow }, time.Minute, time.Millisecond)
	_, err = server.post(t.Context(), "/", nil)
	require.NoError(t, err)
	require.Equal(t, controlWindow, getBufferedSize())
	require.EqualValues(t, 1, server.dialCount.Load())
}

func TestLargeBodiesUseAnotherConnection(t *testing.T) {
	server := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Peer", request.RemoteAddr)
		if request.URL.Path == "/large" {
			writer.Header().Set("Content-Length", strconv.Itoa(2*controlWindow))
			_, _ = writer.Write(make([]byte, 2*controlWindow))
		}
	})
	getPeer := func(path string, bodySize int) string {
		response, err := server.RoundTrip(server.newRequest(t.Context(), path, make([]byte, bodySize)))
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.Header.Get("Peer")
	}
	control := getPeer("/", 1)
	require.NotEqual(t, control, getPeer("/", controlWindow+1))
	require.Equal(t, control, getPeer("/large", 1), "the first response's size is unknown")
	require.NotEqual(t, control, getPeer("/large", 1))
	require.Equal(t, control, getPeer("/", 1))
}

func TestExpectedBodyLeavesOnlyOnceTheHandlerReads(t *testing.T) {
	server := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusProcessing)
		if request.URL.Path == "/refuse" {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		echoBody(writer, request)
	})
	for path, expected := range map[string][]int{"/refuse": {102, 429}, "/accept": {102, 100, 200}} {
		var statuses []int
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
			Got100Continue: func() { statuses = append(statuses, http.StatusContinue) },
			Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
				statuses = append(statuses, status)
				return nil
			},
		})
		body := bytes.NewReader(make([]byte, 100))
		request := server.newRequest(ctx, path, make([]byte, 100))
		request.Body = io.NopCloser(body)
		request.Header.Set("Expect", "100-continue")
		response, err := server.RoundTrip(request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expected, append(statuses, response.StatusCode))
		require.Equal(t, path == "/refuse", body.Len() == 100)
	}
	require.EqualValues(t, 1, server.dialCount.Load(), "a refusal costs no handshake")
}

func TestEarlyBodiesLeaveAtOnceAndAreBounded(t *testing.T) {
	mayRead := make(chan struct{})
	arrivals := make(chan struct{}, 2*maxEarlyBodyCount)
	server := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
		arrivals <- struct{}{}
		<-mayRead
		echoBody(writer, request)
	})
	var continueCount atomic.Int64
	ctx := httptrace.WithClientTrace(WithEarlyBody(t.Context()), &httptrace.ClientTrace{
		Got100Continue: func() { continueCount.Add(1) },
	})
	upload := func(size int, onSent func()) error {
		request := server.newRequest(ctx, "/", make([]byte, size))
		request.Body = io.NopCloser(io.TeeReader(request.Body, writerFunc(onSent)))
		request.Header.Set("Expect", "100-continue")
		response, err := server.RoundTrip(request)
		if err != nil {
			return err
		}
		echo, err := io.ReadAll(response.Body)
		assert.Len(t, echo, size)
		return errors.Join(err, response.Body.Close())
	}
	var calls sync.WaitGroup
	for index := range maxEarlyBodyCount {
		sent := make(chan struct{})
		size := 100
		if index == 0 {
			size = 3 * earlyWindow
		}
		calls.Go(func() { assert.NoError(t, upload(size, sync.OnceFunc(func() { close(sent) }))) })
		<-sent
		<-arrivals
	}
	require.ErrorIs(t, upload(100, func() {}), ErrRefused)
	require.Zero(t, continueCount.Load())
	close(mayRead)
	calls.Wait()
	require.NoError(t, upload(100, func() {}))
	require.EqualValues(t, maxEarlyBodyCount+1, continueCount.Load())
}

// writerFunc is called at each write.
type writerFunc func()

func (f writerFunc) Write(data []byte) (int, error) {
	f()
	return len(data), nil
}

func TestEachEndSeesTheOtherLeave(t *testing.T) {
	for _, cause := range []string{"cancellation", "reset", "shutdown", "panic"} {
		t.Run(cause, func(t *testing.T) {
			contexts := make(chan context.Context, 1)
			server := startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
				contexts <- request.Context()
				if cause == "panic" {
					_, _ = writer.Write(make([]byte, responseDataSize))
					panic(http.ErrAbortHandler)
				}
				<-request.Context().Done()
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			results := make(chan error, 1)
			go func() {
				_, err := server.post(ctx, "/", nil)
				results <- err
			}()
			handlerContext := <-contexts
			switch cause {
			case "cancellation":
				cancel()
				require.ErrorIs(t, <-results, context.Canceled)
			case "reset":
				link.Abort(server.lastConnection.Load())
				require.Error(t, <-results)
				<-GetConnectionContext(handlerContext).Done()
			case "shutdown":
				server.stop()
				require.NoError(t, <-results, "the handler's answer arrives")
				_, err := server.post(ctx, "/", nil)
				require.Error(t, err)
			case "panic":
				require.ErrorIs(t, <-results, errReset)
				require.NoError(t, GetConnectionContext(handlerContext).Err())
			}
			<-handlerContext.Done()
		})
	}
}

func TestRetryAvoidsASilentConnection(t *testing.T) {
	server := startServer(t, true, echoBody)
	_, err := server.post(t.Context(), "/", nil)
	require.NoError(t, err)
	server.lastConnection.Load().isStalled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*suspicionDelay)
	defer cancel()
	_, err = server.post(ctx, "/", nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = server.post(t.Context(), "/", nil)
	require.NoError(t, err)
}

func TestCancellationInterruptsAWriteToAPausedServer(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	paused := tls.Server(serverEnd, &tls.Config{
		Certificates: certificates.TLS.Certificates, NextProtos: []string{Protocol}, SessionTicketsDisabled: true,
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_ = paused.Handshake()
		_, _ = serverEnd.Read(make([]byte, 1))
		cancel()
	}()
	dial := func(ctx context.Context, _ string, protocols ...string) (*tls.Conn, error) {
		connection := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		return connection, connection.HandshakeContext(ctx)
	}
	_, err := (&testServer{Transport: &Transport{Dial: dial}, url: "https://paused"}).post(ctx, "/", nil)
	require.ErrorIs(t, err, context.Canceled)
}

func TestServerWithoutTheProtocolIsDialedOnce(t *testing.T) {
	server := startServer(t, false, echoBody)
	for range 2 {
		_, err := server.post(t.Context(), "/", []byte("body"))
		require.ErrorIs(t, err, ErrUnsupported)
	}
	require.EqualValues(t, 1, server.dialCount.Load())
}

func TestServerDisconnectsAClientThatBreaksTheRules(t *testing.T) {
	server := startServer(t, true, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	newCall := func(contentLength int64, window int) *frames {
		return new(frames).appendHead(1, &head{contentLength: contentLength, requestWindow: window, target: "/"})
	}
	appendZeros := func(f *frames, kind frameKind, size int) *frames {
		f.bytes = append(f.appendHeader(kind, 1, size).bytes, make([]byte, size)...)
		return f
	}
	for name, output := range map[string]*frames{
		"window of a node":   newCall(1<<20, untrustedWindow+1),
		"data beyond credit": appendZeros(newCall(1<<20, 100), kindData, 101),
		"data beyond length": appendZeros(newCall(10, 100), kindData, 11),
		"unknown length":     newCall(-1, 100),
		"repeated ID":        newCall(0, 0).appendHead(1, &head{target: "/"}),
		"oversized head":     new(frames).appendHeader(kindHead, 1, maxHeadSize+1),
		"oversized data":     new(frames).appendHeader(kindData, 1, maxDataSize+1),
		"too many headers":   appendZeros(new(frames), kindHead, 1000),
		"unknown kind":       new(frames).appendHeader(kindDrain+1, 1, 0),
	} {
		connection := server.dialRaw(t)
		_, err := connection.Write(output.bytes)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, connection)
		netError, _ := err.(net.Error)
		require.False(t, netError != nil && netError.Timeout(), name)
	}
}

func TestCanceledCallsCountUntilTheirHandlersReturn(t *testing.T) {
	server := startServer(t, true, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	output := new(frames)
	for id := range uint32(maxCallCount + 1) {
		output.appendHead(id, &head{target: "/"}).appendHeader(kindReset, id, 0)
	}
	connection := server.dialRaw(t)
	_, err := connection.Write(output.bytes)
	require.NoError(t, err)
	answer := make([]byte, frameHeaderSize)
	_, err = io.ReadFull(connection, answer)
	require.NoError(t, err)
	require.EqualValues(t, kindRefusal, answer[0])
	require.EqualValues(t, maxCallCount, binary.BigEndian.Uint32(answer[1:]))
}

func TestCallerThatFillsTheCapacityLeavesOthersTheirShare(t *testing.T) {
	counter := &callCounter{capacity: 1000, counts: map[string]int{}}
	countAdmitted := func(name string) (count int) {
		for counter.addCall(Caller{Name: name}) {
			count++
		}
		return count
	}
	require.Equal(t, 1000, countAdmitted("first"))
	require.Equal(t, 500, countAdmitted("second"))
	require.Equal(t, 333, countAdmitted("third"))
}

func TestAnonymousCallerIsDisconnected(t *testing.T) {
	server := startServer(t, true, echoBody)
	_, err := server.post(t.Context(), "/", nil)
	require.Error(t, err)
}

// A revoked key still has a node's role, and only the handler refuses it.
func TestIncompleteBodiesOfANodeReachTheirHandlers(t *testing.T) {
	const callCount = 10
	started := make(chan struct{}, callCount)
	server := startServer(t, true, func(http.ResponseWriter, *http.Request) { started <- struct{}{} })
	output := new(frames)
	for id := range uint32(callCount) {
		output.appendHead(id, &head{contentLength: bulkWindow, requestWindow: bulkWindow, target: "/"})
	}
	require.NoError(t, output.appendData(callCount-1, strings.NewReader("1"), 1))
	_, err := server.dialRaw(t).Write(output.bytes)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(started) == callCount }, 10*time.Second, time.Millisecond)
}

// Their calls then stay counted, so the limit on calls bounds the memory of a caller that never reads.
func TestResponsesWithoutABodyWaitForQueueSpace(t *testing.T) {
	s := &serverSession{}
	s.calls, s.role, s.queuedSize, s.writeTime = map[uint32]*call{}, s, fullQueueSize, time.Now()
	deadline := time.Now().Add(50 * time.Millisecond)
	writer := &responseWriter{call: s.addCall(1), header: http.Header{}, deadline: deadline}
	writer.WriteHeader(http.StatusTemporaryRedirect)
	require.ErrorIs(t, writer.sendData(nil, true), os.ErrDeadlineExceeded)
	require.Empty(t, s.queue)
}

func FuzzParseHead(f *testing.F) {
	seed := &head{status: 200, contentLength: -1, method: "POST", target: "/a", header: http.Header{"A": {"b", ""}}}
	f.Add(new(frames).appendHead(1, seed).bytes[frameHeaderSize:])
	f.Add([]byte{0, 0, 0, 0, 100})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if expected, err := parseHead(encoded); err == nil {
			actual, err := parseHead(new(frames).appendHead(1, expected).bytes[frameHeaderSize:])
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestUploadsToStalledServersStartABoundedNumberOfDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverCount, callCount = 27, 8
		var dialCount atomic.Int32
		transport := &Transport{Dial: func(context.Context, string, ...string) (*tls.Conn, error) {
			dialCount.Add(1)
			<-t.Context().Done() // No server answers its handshake.
			return nil, t.Context().Err()
		}}
		for index := range serverCount * callCount {
			server := &testServer{url: "https://node.invalid:" + strconv.Itoa(1+index%serverCount)}
			request := server.newRequest(t.Context(), "/upload", []byte{0})
			request.Header.Set("Expect", "100-continue")
			go func() {
				if response, err := transport.RoundTrip(request); err == nil {
					_ = response.Body.Close()
				}
			}()
		}
		synctest.Wait()
		require.Positive(t, dialCount.Load())
		require.LessOrEqual(t, int(dialCount.Load()), maxBulkConnectionCount)
	})
}
