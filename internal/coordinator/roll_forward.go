package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
)

const rollForwardInterval = 200 * time.Millisecond

var errEmptyDisk = errors.New("its disk is empty, like all the others, so none shows which versions were signed")

// nodeFailures holds an error for each storage node whose archive could not be compared or replayed.
type nodeFailures map[string]error

func (f nodeFailures) describe() (descriptions []string) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		descriptions = append(descriptions, fmt.Sprintf("storage node %s: %v", name, f[name]))
	}
	return descriptions
}

// rollForward brings a restored ledger up to the newest archive. It ends once every storage node
// has shown that the ledger contains its archive, or the operator has waived some.
func (s *Server) rollForward(ctx context.Context) {
	defer close(s.rollForwardDone)
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var reply chan<- nodeFailures
	for isNewState := true; ctx.Err() == nil; {
		status, _ := s.replica.GetStatus()
		if status.Origin == nil || (isNewState && s.abandonBesideLeader(ctx)) {
			return
		}
		var problems nodeFailures
		isNewState, problems = s.loadNewestArchive(ctx, status.Base, s.replica.RollForward)
		if isNewState {
			continue // The new state may list other storage nodes.
		}
		s.history.hasReplayed.Store(true)
		if len(problems) == 0 && s.history.restoreReport.lacksArchives.Load() {
			problems = s.checkCatalogsExist(ctx)
		}
		if len(problems) == 0 {
			if !s.abandonBesideLeader(ctx) && ctx.Err() == nil {
				_ = s.replica.FinishRollForward() // It fails only when the server stops.
			}
			return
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

// checkCatalogsExist fails every storage node unless one serves its catalog, which it cannot do without
// its saved directory. Empty disks do not prove that nothing follows the restored state.
func (s *Server) checkCatalogsExist(ctx context.Context) nodeFailures {
	nodes := readLocal(s, ledger.GetDirectory).GetTargetNodes()
	_, callErrors := callNodes(ctx, s.client, nodes, protocol.GetCatalogTree, protocol.Empty{})
	failures := nodeFailures{}
	for index, node := range nodes {
		// Earlier releases do not serve the call.
		if callErrors[index] == nil || protocol.GetCode(callErrors[index]) == protocol.CodeNotFound {
			return nil
		}
		failures[node.Name] = errEmptyDisk
	}
	return failures
}

// abandonBesideLeader abandons the restore if another coordinator leads. It also asks the storage nodes,
// because a partition may hide that coordinator from this host.
func (s *Server) abandonBesideLeader(ctx context.Context) (isAbandoned bool) {
	status, _ := s.replica.GetStatus()
	coordinators := slices.Clone(status.Members)
	for _, address := range s.client.GetCoordinators() {
		coordinators = append(coordinators, protocol.Node{Address: address})
	}
	var leaders []protocol.Leader
	var search sync.WaitGroup
	search.Go(func() {
		nodes := readLocal(s, ledger.GetDirectory).GetTargetNodes()
		leaders, _ = callNodes(ctx, s.client, nodes, protocol.FindArchiveLeader, protocol.Empty{})
	})
	// Only a leader that reaches a majority answers this call.
	groups, _ := callNodes(ctx, s.client, coordinators, protocol.GetCoordinators, protocol.Empty{})
	search.Wait()
	for _, group := range groups {
		leaders = append(leaders, protocol.Leader{Address: group.Leader.Address})
	}
	for _, leader := range leaders {
		if leader.Address != "" && leader.Address != s.GetAddress() {
			slog.Error("abandoning the restore, because another coordinator leads", "address", leader.Address)
			_ = s.replica.AbandonRestore() // It fails only when the server stops.
			return true
		}
	}
	return false
}

// waiveArchives finishes the roll forward without the archives of failures. It outlives a caller
// that times out, who would otherwise repeat the same wait.
func (s *Server) waiveArchives(ctx context.Context, failures nodeFailures) error {
	if s.abandonBesideLeader(context.WithoutCancel(ctx)) {
		return protocol.NewError(protocol.CodeConflict, "%v", replication.ErrAbandoned)
	}
	if slices.Contains(slices.Collect(maps.Values(failures)), errEmptyDisk) {
		s.history.restoreReport.hasOnlyEmptyDisks.Store(true)
	}
	for _, description := range failures.describe() {
		s.history.restoreReport.addLine("did not replay the archive of %s", description)
	}
	return s.replica.WaiveArchives()
}

// waitForRollForward describes the storage nodes that kept a new attempt from finishing, if any.
func (s *Server) waitForRollForward(ctx context.Context) (problems nodeFailures, err error) {
	requests := s.rollForwardRequests
	reply := make(chan nodeFailures, 1)
	for {
		status, changed := s.replica.GetStatus()
		if status.Origin == nil {
			return nil, nil
		}
		select {
		case requests <- reply:
			requests = nil
		case problems := <-reply:
			return problems, nil
		case <-changed:
		case <-s.rollForwardDone:
			if status, _ := s.replica.GetStatus(); status.Origin != nil {
				return nil, protocol.NewError(protocol.CodeUnavailable, "this coordinator is stopping")
			}
		case <-ctx.Done():
			return nil, protocol.NewError(
				protocol.CodeUnavailable,
				"the ledger is still replaying a storage node's archive",
			)
		}
	}
}

// loadNewestArchive passes to load the newest intact archive that holds an entry which base lacks.
func (s *Server) loadNewestArchive(
	ctx context.Context,
	base *replication.Base,
	load func(io.Reader, func(kv.ReadWriter) []protocol.Node) error,
) (isLoaded bool, problems nodeFailures) {
	nodes := readLocal(s, ledger.GetDirectory).GetTargetNodes()
	ends, failures := callNodes(ctx, s.client, nodes, protocol.GetArchivePosition, protocol.Empty{})
	var newerIndexes []int
	for index, end := range ends {
		if base.Lacks(end) {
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
		if errors.Is(failures[index], replication.ErrLaterEpoch) {
			break
		}
	}
	isArchived := func(end protocol.ArchivePosition) bool { return !end.IsZero() }
	if slices.Contains(failures, nil) {
		s.history.restoreReport.lacksArchives.Store(!slices.ContainsFunc(ends, isArchived))
	}
	problems = nodeFailures{}
	for index, failure := range failures {
		if failure != nil {
			problems[nodes[index].Name] = failure
		}
	}
	return false, problems
}
