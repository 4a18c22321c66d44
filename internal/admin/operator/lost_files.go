package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// abandonGroupSize bounds the files that are given up after one verification.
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

// reportedFile is an entry of the list of reporter, which may be outdated.
type reportedFile struct {
	protocol.LostFile
	reporter string
}

// listLostFiles returns the files that some storage node cannot read. It fails if a running node may hold their
// shards, because only a link is broken then.
func listLostFiles(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory,
) ([]reportedFile, error) {
	reports := callStorageNodes(ctx, client, directory, protocol.ListLostFiles)
	if len(reports) == 0 {
		return nil, protocol.NewError(protocol.CodeUnavailable,
			"no storage node follows the ledger, so none can list the lost files; see 'cirrus alliance status'")
	}
	files := map[protocol.Attempt]reportedFile{}
	reportersByHolder := map[string]string{}
	for reporter, report := range reports {
		for _, file := range report {
			for _, holder := range file.SilentHolders {
				reportersByHolder[holder] = reporter
			}
			files[file.Attempt] = reportedFile{file, reporter}
		}
	}
	holders := slices.Sorted(maps.Keys(reportersByHolder))
	holder, isTrusted := findAnsweringNode(ctx, client, directory, holders)
	if holder != "" && !isTrusted {
		return nil, protocol.NewError(protocol.CodeConflict, "%s", protocol.DescribeRefusedHolder(holder))
	}
	if holder == "" {
		var err error
		if holder, err = findPollingNode(ctx, client, holders); err != nil {
			return nil, err
		}
	}
	if holder != "" {
		return nil, protocol.NewError(protocol.CodeConflict, "some files are unreadable, and %s cannot reach %s, "+
			"which is running and may hold their shards; repair that link", reportersByHolder[holder], holder)
	}
	return slices.SortedFunc(maps.Values(files), func(a, b reportedFile) int {
		return cmp.Compare(a.Description, b.Description)
	}), nil
}

// findAnsweringNode returns one of names that answers a handshake, or "". A call would miss a running node that cannot
// authorize the operator, or whose certificate is retired or has expired.
func findAnsweringNode(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, names []string,
) (name string, isTrusted bool) {
	ctx, cancel := context.WithTimeout(ctx, storageProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var firstAnswer sync.Once
	for _, node := range protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes) {
		if !slices.Contains(names, node.Name) {
			continue
		}
		probes.Go(func() {
			if isRunning, hasTrustedCertificate := client.ProbeNode(ctx, node); isRunning {
				firstAnswer.Do(func() { name, isTrusted = node.Name, hasTrustedCertificate })
			}
		})
	}
	probes.Wait()
	return name, isTrusted
}

// findPollingNode returns one of names that keeps polling the leader, or "".
func findPollingNode(ctx context.Context, client *rpc.Client, names []string) (string, error) {
	if len(names) == 0 {
		return "", nil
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

// AbandonLostFiles gives up the files that a storage node has just verified to be lost, and calls onAbandoned for each.
// It recalls a batch of the pool, so that later versions are readable, and rejects a pending one.
func AbandonLostFiles(ctx context.Context, client *rpc.Client, onAbandoned func(protocol.LostFile)) error {
	var abandonTime time.Time
	for {
		directory, err := client.GetDirectory(ctx, 0)
		if err != nil {
			return err
		}
		files, err := rpc.RetryTransient(ctx, func(ctx context.Context) ([]reportedFile, error) {
			return listLostFiles(ctx, client, directory)
		})
		if err != nil || (len(files) == 0 && time.Since(abandonTime) > nextPageTimeout) {
			return err
		}
		if !directory.HasClusterVersion(protocol.ClusterVersion5) {
			return protocol.NewUpgradeError("abandoning a file", protocol.ClusterVersion5)
		}
		if len(files) > 0 {
			if err := abandonPage(ctx, client, directory, files, onAbandoned); err != nil {
				return err
			}
			abandonTime = time.Now()
		}
		if err := rpc.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}

// abandonPage verifies each group of files just before it gives them up, because a recall is final. It returns early
// once a silent holder has returned, or is one that listLostFiles has not checked.
func abandonPage(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, files []reportedFile,
	onAbandoned func(protocol.LostFile),
) error {
	checkedHolders := map[string]bool{}
	for _, file := range files {
		for _, holder := range file.SilentHolders {
			checkedHolders[holder] = true
		}
	}
	var nextProbeTime time.Time
	for group := range slices.Chunk(files, abandonGroupSize) {
		// The probe of a host that drops packets waits for its timeout, so probes take at most half of the time.
		if startTime := time.Now(); startTime.After(nextProbeTime) {
			holders := slices.Collect(maps.Keys(checkedHolders))
			if name, _ := findAnsweringNode(ctx, client, directory, holders); name != "" {
				return nil
			}
			nextProbeTime = time.Now().Add(time.Since(startTime))
		}
		verified, err := verifyLostFiles(ctx, client, directory, group)
		if err != nil {
			return err
		}
		if len(verified) == 0 {
			continue
		}
		_, offline, err := listNodesByState(ctx, client)
		mayBeRunning := func(name string) bool { return !checkedHolders[name] || !slices.Contains(offline, name) }
		if err != nil || slices.ContainsFunc(verified, func(file protocol.LostFile) bool {
			return slices.ContainsFunc(file.SilentHolders, mayBeRunning)
		}) {
			return err
		}
		abandoned, err := abandonFiles(ctx, client, directory, verified)
		if err != nil {
			return err
		}
		for _, file := range verified {
			if slices.Contains(abandoned, file.Attempt) {
				onAbandoned(file)
			}
		}
	}
	return nil
}

// verifyLostFiles returns those of files whose reporters still cannot read them. A failure repeats every call, so
// that no result ages while another is retried.
func verifyLostFiles(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, files []reportedFile,
) ([]protocol.LostFile, error) {
	attemptsByReporter := map[string][]protocol.Attempt{}
	for _, file := range files {
		attemptsByReporter[file.reporter] = append(attemptsByReporter[file.reporter], file.Attempt)
	}
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	return rpc.RetryTransient(ctx, func(ctx context.Context) ([]protocol.LostFile, error) {
		results := make([][]protocol.LostFile, len(nodes))
		calls, ctx := errgroup.WithContext(ctx)
		for index, node := range nodes {
			if attempts := attemptsByReporter[node.Name]; len(attempts) > 0 {
				calls.Go(func() (err error) {
					ctx, cancel := idle.WithTimeout(ctx, storageProbeTimeout)
					defer cancel()
					results[index], err = rpc.CallNode(
						rpc.ObserveKeepalives(ctx), client, node, protocol.ListVerifiedLostFiles, attempts)
					return err
				})
			}
		}
		if err := calls.Wait(); err != nil {
			return nil, fmt.Errorf("verify the lost files: %w", err)
		}
		return slices.Concat(results...), nil
	})
}

// abandonFiles returns the attempts that it has abandoned.
func abandonFiles(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, files []protocol.LostFile,
) ([]protocol.Attempt, error) {
	var abandonments []protocol.Abandonment
	var attempts []protocol.Attempt
	var batches []protocol.LostBatch
	for _, file := range files {
		abandonments = append(abandonments, protocol.Abandonment{Attempt: file.Attempt, Batches: file.Batches})
		attempts, batches = append(attempts, file.Attempt), append(batches, file.Batches...)
	}
	if directory.HasClusterVersion(protocol.ClusterVersion6) {
		return rpc.CallLeader(ctx, client, protocol.AbandonLostFiles, abandonments)
	}
	// The version rises only while most storage nodes answer, which may need this abandonment and a removal first.
	for _, batch := range batches {
		recall := protocol.RecallRequest{
			RequestID: rand.Text(), Site: batch.Site, ReleaseID: batch.ReleaseID, Reason: protocol.LostFileReason,
		}
		if _, err := rpc.CallLeader(ctx, client, protocol.Recall, recall); err != nil {
			return nil, fmt.Errorf("recall release %s of %s: %w", batch.ReleaseID, batch.Site, err)
		}
	}
	_, err := rpc.CallLeader(ctx, client, protocol.AbandonFiles, attempts)
	return attempts, err
}
