package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
)

const (
	streamProtocol = "cirrus-stream"
	// silenceTimeout is the silence after which a stream is closed.
	silenceTimeout  = 5 * protocol.PingInterval
	frameHeaderSize = 4
)

// frameBuffers is shared, because a node has a stream to every site, and each one is idle most of the time.
var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Stream carries frames both ways over an upgraded HTTP connection. A frame is a 32-bit size and a
// CBOR message. Each side must send one every protocol.PingInterval.
type Stream struct {
	connection net.Conn
	reader     *bufio.Reader
	// silence closes the connection.
	silence    *time.Timer
	readBuffer []byte

	writeMutex sync.Mutex
}

func newStream(reader io.Reader, connection net.Conn) *Stream {
	silence := time.AfterFunc(silenceTimeout, func() { link.Abort(connection) })
	ctx := idle.WithObserver(context.Background(), func(int) { silence.Reset(silenceTimeout) })
	return &Stream{connection: connection, reader: bufio.NewReader(idle.NewReader(ctx, reader)), silence: silence}
}

// AllowSilence restarts the time in which the next byte must arrive, and extends it by quietPeriod.
func (s *Stream) AllowSilence(quietPeriod time.Duration) {
	s.silence.Reset(silenceTimeout + quietPeriod)
}

// OpenStream connects to a route that calls AcceptStream. ctx applies to the connection attempt only.
func (c *Client) OpenStream(ctx context.Context, address string, route protocol.Route) (*Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, link.DialTimeout)
	defer cancel()
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}
	var connection net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn },
	})
	response, err := c.Send(ctx, http.MethodGet, address, route.Path, header, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		_ = response.Body.Close() // The status is the cause.
		return nil, fmt.Errorf("%s answered %s with status %s", address, route.Path, response.Status)
	}
	if c.IsMisdirected(response) {
		// The caller reconnects, and so resolves the host again.
		time.AfterFunc(silenceTimeout, func() { link.Abort(connection) })
	}
	return newStream(response.Body, connection), nil
}

// AcceptStream takes over the connection of a request from OpenStream.
func AcceptStream(writer http.ResponseWriter, request *http.Request) (*Stream, error) {
	if request.Header.Get("Upgrade") != streamProtocol {
		return nil, protocol.NewError(
			protocol.CodeInvalid,
			"%s needs the header 'Upgrade: %s'",
			request.URL.Path,
			streamProtocol,
		)
	}
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", streamProtocol)
	writer.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	return newStream(buffered.Reader, connection), nil
}

// Payload is sent as it is, after a message that gives its size.
type Payload []byte

// Send writes a frame for each message, all at once. It is safe for concurrent use.
func (s *Stream) Send(messages ...any) error {
	frames := frameBuffers.Get().(*bytes.Buffer)
	defer frameBuffers.Put(frames)
	frames.Reset()
	for _, message := range messages {
		if payload, isPayload := message.(Payload); isPayload {
			frames.Write(payload)
			continue
		}
		start := frames.Len()
		frames.Write(make([]byte, frameHeaderSize))
		codec.MarshalTo(frames, message)
		binary.BigEndian.PutUint32(frames.Bytes()[start:], uint32(frames.Len()-start-frameHeaderSize))
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return link.WriteAll(s.connection, frames.Bytes())
}

// Receive decodes the next frame, of at most maxSize bytes, into target.
func (s *Stream) Receive(target any, maxSize int) error {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(s.reader, header[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > int64(maxSize) {
		return fmt.Errorf("the frame has %d bytes; the limit is %d", size, maxSize)
	}
	s.readBuffer = slices.Grow(s.readBuffer[:0], int(size))[:size]
	if _, err := io.ReadFull(s.reader, s.readBuffer); err != nil {
		return err
	}
	return codec.Unmarshal(s.readBuffer, target)
}

// ReceivePayload fills payload with the bytes that follow the frame which Receive last returned.
func (s *Stream) ReceivePayload(payload []byte) error {
	_, err := io.ReadFull(s.reader, payload)
	return err
}

// Close makes every current and later call fail. It may be repeated.
func (s *Stream) Close() {
	s.silence.Stop()
	link.Abort(s.connection)
}
