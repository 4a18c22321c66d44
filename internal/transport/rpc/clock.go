package rpc

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// GetClockOffset returns how far the clock of the server at address is ahead of the local one, by the Date header
// of its response. A wrong clock fails the verification of certificates, so the result is not authenticated.
func (c *Client) GetClockOffset(ctx context.Context, address string) (time.Duration, error) {
	unverified := c.newUnverifiedClient(nil)
	defer unverified.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/", nil)
	if err != nil {
		return 0, err
	}
	// Every status has the header.
	response, err := unverified.sendRequest(request)
	if err != nil {
		return 0, err
	}
	serverTime, err := http.ParseTime(response.Header.Get("Date"))
	return time.Until(serverTime), errors.Join(err, response.Body.Close())
}
