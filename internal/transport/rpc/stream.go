package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// These timeouts apply to each write and read, because a whole stream can take hours.
const (
	streamWriteTimeout = time.Minute
	streamReadTimeout  = 10 * time.Second
)

// maxStreamReadSize lets a slow link show its progress: a read of a chunked body returns only once the
// buffer is full or the chunk has ended.
const maxStreamReadSize = 32 << 10

type streamWriter struct{ http.ResponseWriter }

// NewStreamWriter returns a writer of a response that may take any time while it makes progress.
func NewStreamWriter(writer http.ResponseWriter) io.Writer { return streamWriter{writer} }

func (w streamWriter) Write(data []byte) (int, error) {
	controller := http.NewResponseController(w.ResponseWriter)
	if err := controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

type streamReader struct {
	body    io.Reader
	timeout *time.Timer
}

func (r streamReader) Read(buffer []byte) (int, error) {
	r.timeout.Reset(streamReadTimeout)
	defer r.timeout.Stop()
	return r.body.Read(buffer[:min(len(buffer), maxStreamReadSize)])
}

// ReadStream passes the response to a GET of route to read. The response fails if it stalls.
func (c *Client) ReadStream(
	ctx context.Context, address string, route protocol.Route, read func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(streamReadTimeout, cancel)
	response, err := c.Send(ctx, http.MethodGet, address, route.Path, nil, nil)
	timeout.Stop()
	if err != nil {
		return err
	}
	return errors.Join(read(streamReader{response.Body, timeout}), response.Body.Close())
}
