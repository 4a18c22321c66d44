package rpc

import (
	"context"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
)

// CallNodes calls nodes concurrently, and returns the responses of those that answer, by name.
func CallNodes[Request, Response any](
	ctx context.Context, client *Client, nodes []protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) map[string]Response {
	responses := map[string]Response{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if response, err := CallNode(ctx, client, node, endpoint, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[node.Name] = response
			}
		})
	}
	calls.Wait()
	return responses
}
