package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// abandonGroupSize bounds the files that are given up between two checks for a holder that has returned.
	abandonGroupSize = 16
	// nextPageTimeout covers the time in which the nodes list further files in place of the abandoned ones.
	nextPageTimeout = 2500 * time.Millisecond
	// silenceTimeout exceeds the time for which the leader still reports a stopped node as online.
	silenceTimeout = 4 * protocol.PingInterval
)

// callStorageNodes returns the responses of the storage nodes that answer, by name.
func callStorageNodes[Response any](
	ctx context.Context, client *rpc.Client, directory *protocol.Directory,
	endpoint protocol.Endpoint[protocol.Empty, Response],
) map[string]Response {
	ctx, cancel := context.WithTimeout(ctx, storageProbeTimeout)
	defer cancel()
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	return rpc.CallNodes(ctx, client, nodes, endpoint, protocol.Empty{})
}

// listLostFiles returns the files that some storage node cannot read. It fails if a running node may hold their
// shards, because only a link is broken then.
func listLostFiles(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory,
) ([]protocol.LostFile, error) {
	reports := callStorageNodes(ctx, client, directory, protocol.ListLostFiles)
	if len(reports) == 0 {
		return nil, protocol.NewError(protocol.CodeUnavailable,
			"no storage node follows the ledger, so none can list the lost files; see 'cirrus alliance status'")
	}
	files := map[protocol.Attempt]protocol.LostFile{}
	reportersByHolder := map[string]string{}
	for reporter, report := range reports {
		for _, file := range report {
			for _, holder := range file.SilentHolders {
				reportersByHolder[holder] = reporter
			}
			files[file.Attempt] = file
		}
	}
	holder, err := findRunningNode(ctx, client, directory, slices.Sorted(maps.Keys(reportersByHolder)))
	if err != nil {
		return nil, err
	}
	if holder != "" {
		return nil, protocol.NewError(protocol.CodeConflict, "some files are unreadable, and %s cannot reach %s, "+
			"which is running and may hold their shards; repair that link", reportersByHolder[holder], holder)
	}
	return slices.SortedFunc(maps.Values(files), func(a, b protocol.LostFile) int {
		return cmp.Compare(a.Description, b.Description)
	}), nil
}

// findRunningNode returns one of names that answers the operator or keeps polling the leader, or "".
func findRunningNode(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, names []string,
) (string, error) {
	if len(names) == 0 {
		return "", nil
	}
	statuses := callStorageNodes(ctx, client, directory, protocol.GetStorageStatus)
	for _, name := range names {
		if _, hasAnswered := statuses[name]; hasAnswered {
			return name, nil
		}
	}
	for deadline := time.Now().Add(silenceTimeout); ; {
		isLastCheck := time.Now().After(deadline)
		online, _, err := listNodesByState(ctx, client)
		index := slices.IndexFunc(names, func(name string) bool { return slices.Contains(online, name) })
		if index < 0 {
			return "", err
		}
		if isLastCheck {
			return names[index], nil
		}
		if err := rpc.Sleep(ctx, drainPollInterval); err != nil {
			return "", err
		}
	}
}

// listNodesByState names the nodes that have recently called the leader, and those that have not.
func listNodesByState(ctx context.Context, client *rpc.Client) (online, offline []string, _ error) {
	status, err := rpc.CallLeader(ctx, client, protocol.GetStatus, protocol.Empty{})
	for _, node := range status.Nodes {
		if node.IsOnline {
			online = append(online, node.Name)
		} else {
			offline = append(offline, node.Name)
		}
	}
	return online, offline, err
}

// AbandonLostFiles gives up the files that the storage nodes list as lost, and calls onAbandoned for each.
// It first recalls a batch of the pool, so that later versions are readable.
func AbandonLostFiles(ctx context.Context, client *rpc.Client, onAbandoned func(protocol.LostFile)) error {
	var abandonTime time.Time
	for {
		directory, err := client.GetDirectory(ctx, 0)
		if err != nil {
			return err
		}
		files, err := rpc.RetryTransient(ctx, func(ctx context.Context) ([]protocol.LostFile, error) {
			return listLostFiles(ctx, client, directory)
		})
		if err != nil || (len(files) == 0 && time.Since(abandonTime) > nextPageTimeout) {
			return err
		}
		if !directory.HasClusterVersion(protocol.ClusterVersion5) {
			return protocol.NewUpgradeError("abandoning a file", protocol.ClusterVersion5)
		}
		if len(files) > 0 {
			if err := abandonPage(ctx, client, files, onAbandoned); err != nil {
				return err
			}
			abandonTime = time.Now()
		}
		if err := rpc.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}

// abandonPage returns early once a holder of files has returned, because a recall is final and files is then outdated.
func abandonPage(
	ctx context.Context, client *rpc.Client, files []protocol.LostFile, onAbandoned func(protocol.LostFile),
) error {
	var holders []string
	for _, file := range files {
		holders = append(holders, file.SilentHolders...)
	}
	for group := range slices.Chunk(files, abandonGroupSize) {
		if err := abandonFiles(ctx, client, group); err != nil {
			return err
		}
		for _, file := range group {
			onAbandoned(file)
		}
		// A holder that has returned may also have left already.
		_, offline, err := listNodesByState(ctx, client)
		hasReturned := func(name string) bool { return !slices.Contains(offline, name) }
		if err != nil || slices.ContainsFunc(holders, hasReturned) {
			return err
		}
	}
	return nil
}

func abandonFiles(ctx context.Context, client *rpc.Client, files []protocol.LostFile) error {
	attempts := make([]protocol.Attempt, len(files))
	for index, file := range files {
		attempts[index] = file.Attempt
		for _, batch := range file.Batches {
			recall := protocol.RecallRequest{
				RequestID: rand.Text(), Site: batch.Site, ReleaseID: batch.ReleaseID, Reason: "its file was lost",
			}
			if _, err := rpc.CallLeader(ctx, client, protocol.Recall, recall); err != nil {
				return fmt.Errorf("recall release %s of %s: %w", batch.ReleaseID, batch.Site, err)
			}
		}
	}
	_, err := rpc.CallLeader(ctx, client, protocol.AbandonFiles, attempts)
	return err
}
