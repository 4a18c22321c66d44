package rpc

import (
	"context"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
)

// CallWithIdleTimeout is Call under idle.WithTimeout.
func CallWithIdleTimeout[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration,
) (Response, error) {
	ctx, cancel := idle.WithTimeout(ctx, timeout)
	defer cancel()
	return Call(ctx, client, address, endpoint, request)
}

// CallWithProgress is CallWithIdleTimeout, and calls reportProgress for each received part. contentLength is that
// of the whole response, or -1 if it is unknown.
func CallWithProgress[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration, reportProgress func(byteCount int, contentLength int64),
) (result Response, _ error) {
	ctx, cancel := idle.WithTimeout(ctx, timeout)
	defer cancel()
	var contentLength int64
	ctx = idle.WithObserver(ctx, func(byteCount int) { reportProgress(byteCount, contentLength) })
	response, err := client.sendCall(ctx, address, endpoint.Path, http.Header{}, request)
	if err == nil {
		contentLength = response.ContentLength
		err = ReadResponse(response, &result)
	}
	return result, err
}

// CallLeaderWithIdleTimeout is CallLeader under idle.WithTimeout. All attempts share timeout.
func CallLeaderWithIdleTimeout[Request, Response any](
	ctx context.Context, client *Client, endpoint protocol.Endpoint[Request, Response],
	request Request, timeout time.Duration,
) (Response, error) {
	ctx, cancel := idle.WithTimeout(ctx, timeout)
	defer cancel()
	return CallLeader(ctx, client, endpoint, request)
}
