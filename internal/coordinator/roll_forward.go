package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

const rollForwardInterval = 200 * time.Millisecond

// nodeFailures holds an error for each storage node whose archive could not be compared or replayed.
type nodeFailures map[string]error

func (f nodeFailures) describe() (descriptions []string) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		descriptions = append(descriptions, fmt.Sprintf("storage node %s: %v", name, f[name]))
	}
	return descriptions
}

// rollForward brings a restored ledger up to the newest archive. It ends once every storage node
// has shown that its archive is no newer, or the operator has resumed without some.
func (s *Server) rollForward(ctx context.Context) {
	defer close(s.rollForwardDone)
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var reply chan<- nodeFailures
	for ctx.Err() == nil {
		status, _ := s.replica.GetStatus()
		if status.Origin == nil {
			return
		}
		hasReplayed, problems := s.loadNewestArchive(ctx, *status.Origin, s.replica.RollForward)
		if hasReplayed {
			continue // The new state may list other storage nodes.
		}
		if len(problems) == 0 {
			_ = s.replica.FinishRollForward() // It fails only when the server stops.
			continue
		}
		logLimit.Do(
			func() { slog.Warn("the restored ledger waits for storage nodes", "problems", problems.describe()) },
		)
		if reply != nil {
			reply <- problems
			reply = nil
		}
		select {
		case reply = <-s.rollForwardRequests:
		case <-time.After(rollForwardInterval):
		case <-ctx.Done():
		}
	}
}

// waitForRollForward describes the storage nodes that kept a new attempt from finishing, if any.
func (s *Server) waitForRollForward(ctx context.Context) (problems nodeFailures, err error) {
	requests := s.rollForwardRequests
	reply := make(chan nodeFailures, 1)
	for {
		select {
		case requests <- reply:
			requests = nil
		case problems := <-reply:
			return problems, nil
		case <-s.rollForwardDone:
			return nil, nil
		case <-ctx.Done():
			return nil, protocol.NewError(
				protocol.CodeUnavailable,
				"the ledger is still replaying a storage node's archive",
			)
		}
	}
}

// loadNewestArchive passes to load the newest intact archive that holds an entry which origin lacks.
func (s *Server) loadNewestArchive(
	ctx context.Context,
	origin protocol.ArchivePosition,
	load func(io.Reader, func(kv.ReadWriter) []protocol.Node) error,
) (isLoaded bool, problems nodeFailures) {
	nodes := readLocal(s, ledger.GetDirectory).GetTargetNodes()
	ends, failures := callNodes(ctx, s.client, nodes, protocol.GetArchivePosition, protocol.Empty{})
	var newerIndexes []int
	for index, end := range ends {
		if origin.Lacks(end) {
			newerIndexes = append(newerIndexes, index)
		}
	}
	slices.SortFunc(newerIndexes, func(first, second int) int {
		return cmp.Or(
			cmp.Compare(ends[second].Epoch, ends[first].Epoch),
			cmp.Compare(ends[second].Index, ends[first].Index),
		)
	})
	for _, index := range newerIndexes {
		node := nodes[index]
		slog.Info("replaying the ledger archive", "node", node.Name)
		failures[index] = s.client.ReadStream(ctx, node.Address, protocol.ArchiveRoute, func(archive io.Reader) error {
			return load(archive, prepareRestore("the archive of "+node.Name))
		})
		if failures[index] == nil {
			return true, nil
		}
	}
	problems = nodeFailures{}
	for index, failure := range failures {
		if failure != nil {
			problems[nodes[index].Name] = failure
		}
	}
	return false, problems
}
