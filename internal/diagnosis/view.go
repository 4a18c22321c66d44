package diagnosis

import (
	"context"
	"errors"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// RefitTimeout covers the routine withdrawal of a view, which ends with the next fit.
const RefitTimeout = 20 * time.Second

// callTimeout exceeds the time for which a storage node waits for the ledger before it answers.
const callTimeout = 2 * time.Second

// FindViewProblems maps each table whose default view cannot work to the cause. It waits up to
// refitTimeout for a fit that would end a problem. Any member may call it.
func FindViewProblems(
	ctx context.Context, caller *rpc.Client, storageNodes []protocol.Node, refitTimeout time.Duration,
) (map[string]string, error) {
	deadline := time.Now().Add(refitTimeout)
	var request protocol.PendingModelsRequest
	for {
		pending, err := listPendingModels(ctx, caller, storageNodes, request)
		if err != nil {
			return nil, err
		}
		isRefitting := slices.ContainsFunc(
			pending.Tables,
			func(table string) bool { return pending.Problems[table] != "" },
		)
		if !isRefitting || time.Now().After(deadline) {
			return pending.Problems, nil
		}
		request = protocol.PendingModelsRequest{Version: pending.Version, Wait: true}
	}
}

// listPendingModels returns the first answer of any node.
func listPendingModels(
	ctx context.Context, caller *rpc.Client, storageNodes []protocol.Node, request protocol.PendingModelsRequest,
) (*protocol.PendingModels, error) {
	timeout := callTimeout
	if request.Wait {
		timeout += protocol.PollTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan *protocol.PendingModels, len(storageNodes))
	for _, node := range storageNodes {
		go func() {
			pending, err := rpc.CallNode(ctx, caller, node, protocol.ListPendingModels, request)
			if err != nil {
				answers <- nil
				return
			}
			answers <- &pending
		}()
	}
	for range storageNodes {
		if pending := <-answers; pending != nil {
			return pending, nil
		}
	}
	return nil, errors.New("no storage node that has caught up with the ledger answers")
}
