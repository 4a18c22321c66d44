// Package bridge serves package client to a parent process in another language, which thus holds no protocol,
// verification or rendering of its own. See journal/python-over-go.md.
//
// The server listens on the loopback interface, and prints a greeting with its port and two secrets. On each
// connection, the parent sends the first secret and checks the second. It then sends one line of JSON for each
// request. A response is two little-endian uint64 sizes, a JSON result and a binary payload.
//
// Requests carry all their context, so a parent can repeat one at a new server.
package bridge

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"sync"
	"time"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// protocolVersion must equal that of the Python package.
	protocolVersion  = 2
	handshakeTimeout = 10 * time.Second
)

type greeting struct {
	ProtocolVersion int    `json:"protocol_version"`
	Port            int    `json:"port"`
	ClientSecret    string `json:"client_secret"`
	// ServerSecret tells the parent that no other program has taken the port of a server that died.
	ServerSecret string `json:"server_secret"`
}

type response struct {
	Result any             `json:"result"`
	Error  *protocol.Error `json:"error,omitempty"`
}

// Serve writes its greeting to output, and answers requests until ctx ends.
func Serve(ctx context.Context, output io.Writer) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	secrets := greeting{protocolVersion, listener.Addr().(*net.TCPAddr).Port, rand.Text(), rand.Text()}
	if err := json.NewEncoder(output).Encode(secrets); err != nil {
		return err
	}
	state := newState()
	defer state.close()
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		connections.Go(func() { serveConnection(ctx, connection, secrets, state) })
	}
}

func authenticate(connection net.Conn, secrets greeting) bool {
	received := make([]byte, len(secrets.ClientSecret))
	deadlineError := connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
	_, readError := io.ReadFull(connection, received)
	if errors.Join(deadlineError, readError) != nil ||
		subtle.ConstantTimeCompare(received, []byte(secrets.ClientSecret)) == 0 {
		return false
	}
	_, err := io.WriteString(connection, secrets.ServerSecret)
	return errors.Join(err, connection.SetReadDeadline(time.Time{})) == nil
}

// serveConnection answers one request at a time. The parent cancels a request by closing the connection.
func serveConnection(ctx context.Context, connection net.Conn, secrets greeting, state *state) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if !authenticate(connection, secrets) {
		return
	}
	documents := make(chan json.RawMessage, 1)
	go func() {
		defer close(documents)
		defer cancel()
		for decoder := json.NewDecoder(connection); ; {
			var document json.RawMessage
			if decoder.Decode(&document) != nil {
				return
			}
			documents <- document
		}
	}()
	handler := &handler{state: state}
	for document := range documents {
		result, payload, err := handler.answerRequest(ctx, document)
		if writeResponse(connection, result, payload, err) != nil {
			cancel()
		}
	}
}

func writeResponse(connection net.Conn, result any, payload [][]byte, failure error) error {
	answer := response{Result: result}
	if failure != nil {
		answer = response{Error: &protocol.Error{Code: classifyError(failure), Message: failure.Error()}}
		payload = nil
	}
	document, err := json.Marshal(answer)
	if err != nil {
		return err
	}
	payloadSize := 0
	for _, part := range payload {
		payloadSize += len(part)
	}
	header := binary.LittleEndian.AppendUint64(nil, uint64(len(document)))
	header = binary.LittleEndian.AppendUint64(header, uint64(payloadSize))
	parts := append(net.Buffers{header, document}, payload...)
	_, err = parts.WriteTo(connection)
	return err
}

func classifyError(err error) protocol.Code {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return refusal.Code
	}
	switch {
	case errors.Is(err, client.ErrVerification):
		return "verification"
	case errors.Is(err, fs.ErrNotExist):
		return "no_file"
	}
	return "failed"
}
