package rpc

import (
	"bytes"
	"context"
	"net/http"

	"cirrus.example/cirrus/internal/format/codec"
)

var loopbackTransport = &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: clientIdleTimeout}

// CallLoopback makes one control call over plain HTTP, to a process on this machine.
func CallLoopback(ctx context.Context, url string, header http.Header, message, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(codec.Marshal(message)))
	if err != nil {
		return err
	}
	request.Header = header
	response, err := loopbackTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	if err := readFailure(response); err != nil {
		return err
	}
	return ReadResponse(response, target)
}
