package rpc

import (
	"context"
	"crypto/rand"
	"net/http"

	"cirrus.example/cirrus/internal/protocol"
)

// callInOrder is CallLeader for an ordered route. It makes one such call at a time, because concurrent
// ones would end each other's revisions.
func callInOrder[Request, Response any](
	ctx context.Context, client *Client, endpoint protocol.Endpoint[Request, Response], request Request,
) (empty Response, _ error) {
	if err := client.orderedCalls.Acquire(ctx, 1); err != nil {
		return empty, protocol.NewError(protocol.CodeUnavailable, "wait for an earlier operator command: %v", err)
	}
	defer client.orderedCalls.Release(1)
	order := protocol.RequestOrder{RequestID: rand.Text()}
	call := func(ctx context.Context, address string) (response Response, err error) {
		// A revision is used at once, because other operators' requests would end it during a backoff.
		for range 2 {
			header := http.Header{protocol.OrderHeader: {EncodeHeader(order)}}
			response, err = callWithHeader(ctx, client, address, endpoint, header, request)
			if protocol.GetCode(err) != protocol.CodeOutdatedRequest {
				return response, err
			}
			order.Revision = protocol.ConvertError(err).OrderRevision
		}
		message := protocol.ConvertError(err).Message
		return response, &protocol.Error{Code: protocol.CodeUnavailable, Message: message, Leader: address}
	}
	response, hasUnknownOutcome, err := retryAtLeader(ctx, client, call)
	// These refusals can precede the lookup of the request ID.
	if code := protocol.GetCode(err); hasUnknownOutcome &&
		(code == protocol.CodeForbidden || code == protocol.CodeNotReady) {
		err = protocol.NewRefusedRetryError(err)
	}
	return response, err
}

// readOrder returns nil unless route is ordered.
func readOrder(header http.Header, route protocol.Route) (*protocol.RequestOrder, error) {
	if !route.IsOrdered {
		return nil, nil
	}
	order := new(protocol.RequestOrder)
	if header.Get(protocol.OrderHeader) == "" {
		return order, nil
	}
	if err := DecodeHeader(header, protocol.OrderHeader, order); err != nil {
		return nil, err
	}
	return order, protocol.ValidateIdentifier("request_id", order.RequestID)
}
