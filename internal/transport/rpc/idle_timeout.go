package rpc

import (
	"context"
	"io"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// CallWithIdleTimeout is Call for a response that a slow link may take long to carry. Each received
// part of a successful response restarts timeout.
func CallWithIdleTimeout[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration,
) (Response, error) {
	return CallWithProgress(ctx, client, address, endpoint, request, timeout, func(int, int64) {})
}

// CallWithProgress is CallWithIdleTimeout, and calls reportProgress for each received part. contentLength is that
// of the whole response, or -1 if it is unknown.
func CallWithProgress[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration, reportProgress func(byteCount int, contentLength int64),
) (Response, error) {
	ctx, restartTimer, cancel := withIdleTimeout(ctx, timeout)
	defer cancel()
	return callAndReportProgress(ctx, client, address, endpoint, request, func(byteCount int, contentLength int64) {
		restartTimer()
		reportProgress(byteCount, contentLength)
	})
}

// CallLeaderWithIdleTimeout is CallLeader for an unordered route, with the timeout of CallWithIdleTimeout.
// All attempts share timeout, and a silent server can use all of it.
func CallLeaderWithIdleTimeout[Request, Response any](
	ctx context.Context, client *Client, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration,
) (Response, error) {
	ctx, restartTimer, cancel := withIdleTimeout(ctx, timeout)
	defer cancel()
	call := func(ctx context.Context, address string) (Response, error) {
		return callAndReportProgress(ctx, client, address, endpoint, request, func(int, int64) { restartTimer() })
	}
	response, _, err := retryAtLeader(ctx, client, transferTimeout, call)
	return response, err
}

// withIdleTimeout returns a context that ends once restartTimer has not been called for timeout.
func withIdleTimeout(ctx context.Context, timeout time.Duration) (_ context.Context, restartTimer, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

func callAndReportProgress[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	request Request, reportProgress func(byteCount int, contentLength int64),
) (Response, error) {
	var result Response
	response, err := client.sendCall(ctx, address, endpoint.Path, http.Header{}, request)
	if err == nil {
		response.Body = progressBody{
			response.Body,
			func(byteCount int) { reportProgress(byteCount, response.ContentLength) },
		}
		err = ReadResponse(response, &result)
	}
	return result, err
}

type progressBody struct {
	io.ReadCloser
	reportProgress func(byteCount int)
}

func (r progressBody) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if byteCount > 0 {
		r.reportProgress(byteCount)
	}
	return byteCount, err
}
