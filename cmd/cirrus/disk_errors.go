package main

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const openRetryDelay = time.Second

// restartAfterDiskError lets a node outlast an outage of its disk, during which it cannot open its stores. It returns
// after any other error, and on a full disk, which needs the operator.
func restartAfterDiskError(ctx context.Context, err error) {
	if diskerror.IsTransient(err) && !diskerror.IsFull(err) && rpc.Sleep(ctx, openRetryDelay) == nil {
		replication.RestartProcess(err)
	}
}
