package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// storageProbeTimeout exceeds the time for which a storage node waits for the ledger before it reports.
	storageProbeTimeout = 2 * protocol.PollTimeout
)

// ErrNotANode reports a name that belongs to no present or removed node.
var ErrNotANode = errors.New("not a node")

// RemovalOptions configure RemoveNode.
type RemovalOptions struct {
	// OnProgress, if not nil, is called during a drain.
	OnProgress func()
	// AbandonLostFile, if not nil, permits AbandonLostFiles, and is called for each file that is given up.
	AbandonLostFile func(protocol.LostFile)
	// StallTimeout is how long a problem must last before the drain fails or abandons files. Zero selects the default.
	StallTimeout time.Duration
}

// RemoveNode returns nil once the named coordinator or storage node can be shut down. It may be repeated.
func RemoveNode(ctx context.Context, client *rpc.Client, name string, options RemovalOptions) error {
	hasName := func(node protocol.Node) bool { return node.Name == name }
	directory, err := GetCheckedDirectory(ctx, client, func(directory *protocol.Directory) error {
		if slices.ContainsFunc(directory.Coordinators, hasName) || directory.HasStorageNode(name) {
			return nil
		}
		nodes := slices.Concat(directory.Coordinators, directory.StorageNodes)
		return fmt.Errorf("%q is %w; the nodes are %v", name, ErrNotANode, nodes)
	})
	switch {
	case errors.Is(err, ErrNotANode):
		if isRemoved, callError := isNodeRemoved(ctx, client, name); isRemoved || callError != nil {
			return callError
		}
		return err
	case err != nil:
		return err
	case slices.ContainsFunc(directory.Coordinators, hasName):
		_, err = rpc.CallLeader(ctx, client, protocol.RemoveCoordinator, protocol.Node{Name: name})
		return err
	}
	_, err = rpc.CallLeader(ctx, client, protocol.ChangeStorageNodes, protocol.StorageChange{Remove: []string{name}})
	detector := stallDetector{client: client, options: options}
	// The ledger lists the node until no layout counts on it.
	for err == nil && directory.HasStorageNode(name) {
		if err = rpc.Sleep(ctx, drainPollInterval); err == nil {
			directory, err = client.GetDirectory(ctx, 0)
		}
		if err == nil && directory.HasStorageNode(name) {
			err = detector.checkDrain(ctx, directory)
		}
		if options.OnProgress != nil {
			options.OnProgress()
		}
	}
	return err
}

// isNodeRemoved reports that name, which the directory lacks, belongs to a removed node.
func isNodeRemoved(ctx context.Context, client *rpc.Client, name string) (bool, error) {
	status, err := rpc.CallLeader(ctx, client, protocol.GetStatus, protocol.Empty{})
	switch {
	case err != nil:
		return false, err
	case slices.Contains(status.RemovedStorageNodes, name):
		return true, nil
	}
	// The replication group keeps the removed coordinators' names, and accepts a repeat for those only.
	_, err = rpc.CallLeader(ctx, client, protocol.RemoveCoordinator, protocol.Node{Name: name})
	if protocol.GetCode(err) == protocol.CodeNotFound {
		return false, nil
	}
	return err == nil, err
}
