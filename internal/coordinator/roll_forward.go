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
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const rollForwardInterval = 200 * time.Millisecond

// revisionMargin covers the revisions of a lost ledger that reached a cache or a reader, but no storage node.
const revisionMargin = 1 << 16

var errEmptyDisk = errors.New("its disk is empty, and too few others show which versions were signed")

var errCopiedArchive = errors.New(
	"its archive is only a copy of an earlier restore, and too few others show which versions were signed")

var errUncomparedArchive = errors.New("it was added after the restored state, and its archive, which the restore " +
	"did not replay, may hold later commands; repeat those after resuming under a new pool ID")

// nodeFailures holds an error for each storage node whose archive could not be compared or replayed.
type nodeFailures map[string]error

func (f nodeFailures) describe() (descriptions []string) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		descriptions = append(descriptions, fmt.Sprintf("storage node %s: %v", name, f[name]))
	}
	return descriptions
}

// canHideCommand reports that the failed nodes are at least half of a restored membership, or a majority of one
// of newerMemberships, and so may alone hold an acknowledged command.
func (f nodeFailures) canHideCommand(store kv.Reader, newerMemberships [][]protocol.Node) bool {
	return slices.ContainsFunc(ledger.ListRestoredMemberships(store), func(nodes []protocol.Node) bool {
		return 2*f.countFailures(nodes) >= len(nodes)
	}) || slices.ContainsFunc(newerMemberships, func(nodes []protocol.Node) bool {
		return 2*f.countFailures(nodes) > len(nodes)
	})
}

func (f nodeFailures) countFailures(nodes []protocol.Node) (failureCount int) {
	for _, node := range nodes {
		if f[node.Name] != nil {
			failureCount++
		}
	}
	return failureCount
}

// listArchiveHolders includes the draining storage nodes, and those removed during the restore.
func listArchiveHolders(store kv.Reader) []protocol.Node {
	directory := ledger.GetDirectory(store)
	var nodes []protocol.Node
	for _, membership := range append(
		ledger.ListRestoredMemberships(store), directory.StorageNodes, directory.NextStorageNodes,
	) {
		nodes = protocol.MergeNodes(nodes, membership)
	}
	return nodes
}

// rollForward brings a restored ledger up to the newest archive. It ends once every storage node
// has shown that the ledger contains its archive, or the operator has waived some.
func (s *Server) rollForward(ctx context.Context) {
	defer close(s.rollForwardDone)
	if status, _ := s.replica.GetStatus(); status.Origin != nil && !readLocal(s, ledger.HasBaseline) {
		_ = s.replica.AmendRestore(ledger.AddBaseline) // It fails only when the server stops.
	}
	s.replica.View(s.history.restoreReport.loadLines)
	if status, _ := s.replica.GetStatus(); status.Origin != nil {
		// Storage nodes that neither the ledger nor the profile lists need time to call.
		deadline := time.Now().Add(confirmationDelay)
		s.fetchMemberships(ctx, s.listKnownArchiveHolders())
		_ = rpc.Sleep(ctx, time.Until(deadline)) // The loop checks ctx.
	}
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	var reply chan<- nodeFailures
	for isNewState := true; ctx.Err() == nil; {
		status, _ := s.replica.GetStatus()
		if status.Origin == nil || (isNewState && s.abandonBesideLeader(ctx)) {
			return
		}
		var problems nodeFailures
		isNewState, problems = s.loadNewestArchive(ctx, s.listKnownArchiveHolders(), status.Base, s.replayArchive)
		if isNewState {
			continue // The new state may list other storage nodes.
		}
		_ = s.raiseRevisionAboveMemberships() // It fails only when the server stops.
		s.history.hasReplayed.Store(true)
		if len(problems) == 0 {
			if !s.abandonBesideLeader(ctx) && ctx.Err() == nil {
				_ = s.finishRollForward() // It fails only when the server stops.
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

// finishRollForward first stores the outcome, which another process may need.
func (s *Server) finishRollForward() error {
	outcome, stored := s.buildRestoreOutcome(), readLocal(s, ledger.GetRestoreOutcome)
	if !slices.Equal(outcome.ReportLines, stored.ReportLines) ||
		!slices.Equal(outcome.ComparedNodeNames, stored.ComparedNodeNames) {
		if err := s.replica.AmendRestore(func(store kv.ReadWriter) []protocol.Node {
			return ledger.SetRestoreOutcome(store, outcome)
		}); err != nil {
			return err
		}
	}
	return s.replica.FinishRollForward()
}

func (s *Server) buildRestoreOutcome() ledger.RestoreOutcome {
	outcome := ledger.RestoreOutcome{ReportLines: s.history.restoreReport.copyLines()}
	if names := s.history.comparedNodeNames.Load(); names != nil {
		outcome.ComparedNodeNames = *names
	}
	return outcome
}

// replayArchive rolls forward, and keeps the restore's changes of nodes and limits, suspensions and revocations.
func (s *Server) replayArchive(archive io.Reader, prepare func(kv.ReadWriter) []protocol.Node) error {
	s.storageChangeMutex.Lock()
	defer s.storageChangeMutex.Unlock()
	s.history.hasArchiveQuorum.Store(false) // The new state may list other storage nodes.
	changes := readLocal(s, ledger.ListStorageChanges)
	limitsRequests := readLocal(s, ledger.ListLimitsRequests)
	superseded := readLocal(s, ledger.DescribeSupersededRestore)
	replacedBase, comparedNames := readLocal(s, loadRestoreBase), readLocal(s, listFirstComparedNames)
	return s.replica.RollForward(archive, func(store kv.ReadWriter) []protocol.Node {
		for _, site := range ledger.ListSitesWithUnorderedLimits(store, limitsRequests) {
			s.history.restoreReport.addLine("cannot order a set-cap for %s and another restore, and so raised no "+
				"limit; check its cap and quota, and repeat 'cirrus alliance set-cap' if one is outdated", site)
		}
		for _, err := range ledger.RepeatLimitsRequests(store, time.Now().UnixMilli(), limitsRequests) {
			s.history.restoreReport.addLine("undid a set-cap that an archive contradicts: %v", err)
		}
		coordinators := prepare(store)
		if base := loadRestoreBase(store); base != nil && base.Superseded != nil {
			// Otherwise the replaced state has not finished a roll forward, and so has no comparison.
			if replacedBase != nil && base.End.Epoch < replacedBase.End.Epoch {
				superseded.ComparedNodeNames = slices.Concat(superseded.ComparedNodeNames, comparedNames)
			}
			coordinators = ledger.SupersedeRestore(store, superseded)
			s.repeatRestrictions(store, superseded)
		}
		if err := ledger.RepeatStorageChanges(store, time.Now().UnixMilli(), changes); err != nil {
			s.history.restoreReport.addLine("undid a change of the storage nodes that an archive contradicts: %v", err)
		}
		s.history.restoreReport.saveLines(store)
		return coordinators
	})
}

func (s *Server) repeatRestrictions(store kv.ReadWriter, superseded ledger.SupersededRestore) {
	decisions, exemptName := ledger.RepeatRestrictions(store, time.Now().UnixMilli(), superseded, pki.OperatorName)
	for _, decision := range decisions {
		s.history.restoreReport.addDecision(decision)
	}
	for _, name := range ledger.RepeatCancellations(store, time.Now().UnixMilli(), superseded) {
		s.history.restoreReport.addLine("cancelled the invitation of %s again; it needs a new one to join", name)
	}
	for _, name := range ledger.RepeatRenewals(store, time.Now().UnixMilli(), superseded) {
		s.history.restoreReport.addLine(
			"cancelled the invitation that %s redeemed during the earlier restore; it needs a new one", name)
	}
	if exemptName != "" {
		s.history.restoreReport.addLine(
			"undid the suspension or revocation of %s, because an archive has no other active operator", exemptName)
	}
}

// listFirstComparedNames returns the nodes of the first stored comparison of a repeated restore. A later
// comparison may include copies of the restored ledger.
func listFirstComparedNames(store kv.Reader) []string {
	if comparisons := ledger.ListEarlierComparisons(store); len(comparisons) > 0 {
		return comparisons[0]
	}
	return listRestoredNodeNames(store)
}

// isUncomparedCopy reports that end belongs to a superseded restore that compared no archive of node. Like an
// empty disk, such a copy does not show which commands the node held.
func isUncomparedCopy(store kv.Reader, node protocol.Node, end protocol.ArchivePosition) bool {
	if node.Name == node.Address {
		return false // Only the profile lists it, so its name is unknown and it counts toward no membership.
	}
	base, superseded := loadRestoreBase(store), ledger.GetSupersededRestore(store)
	// With base.Previous, an earlier restore has already compared a majority of this state's memberships.
	return base != nil && base.Previous == nil && end.Epoch > base.End.Epoch &&
		superseded != nil && !slices.Contains(superseded.ComparedNodeNames, node.Name)
}

// findProblems returns the nodes for which the restore must wait, given each one's archive end and call error.
// Removed or unlisted nodes, empty disks and uncompared copies count only if the other nodes could all lack an
// acknowledged command.
func (s *Server) findProblems(
	ctx context.Context, nodes []protocol.Node, ends []protocol.ArchivePosition, callErrors []error,
) nodeFailures {
	problems := nodeFailures{}
	var emptyNodes []protocol.Node
	for index, node := range nodes {
		if callErrors[index] != nil {
			problems[node.Name] = callErrors[index]
		} else if ends[index].IsZero() {
			problems[node.Name] = errEmptyDisk
			emptyNodes = append(emptyNodes, node)
		} else if readLocal(s, func(store kv.Reader) bool { return isUncomparedCopy(store, node, ends[index]) }) {
			problems[node.Name] = errCopiedArchive
		}
	}
	if s.history.restoreReport.lacksArchives.Load() {
		// A node cannot serve its catalog without its saved directory. Every release has this call.
		request := protocol.CatalogRequest{CatalogPosition: readLocal(s, layoutlog.GetPosition)}
		_, catalogErrors := callNodes(ctx, s.client, emptyNodes, protocol.GetCatalogChanges, request)
		for index, err := range catalogErrors {
			if err == nil {
				delete(problems, emptyNodes[index].Name)
			}
		}
	}
	s.recordComparedNodes(nodes, problems)
	newerMemberships := s.listNewerMemberships()
	hasQuorum := !readLocal(s, func(store kv.Reader) bool { return problems.canHideCommand(store, newerMemberships) })
	s.history.hasArchiveQuorum.Store(hasQuorum)
	if hasQuorum {
		maps.DeleteFunc(problems, func(name string, err error) bool {
			return errors.Is(err, errEmptyDisk) || errors.Is(err, errCopiedArchive) || !s.isTargetNode(name)
		})
	}
	for index, err := range callErrors {
		if len(problems) == 0 && err != nil {
			reason := "is removed"
			if !slices.Contains(readLocal(s, listArchiveHolders), nodes[index]) {
				reason = "only the coordinator's profile lists"
			}
			s.history.restoreReport.addLine("did not replay the archive of %s, which %s", nodes[index].Name, reason)
		}
	}
	return problems
}

func (s *Server) isTargetNode(name string) bool {
	return slices.Contains(protocol.ListNames(readLocal(s, ledger.GetDirectory).GetTargetNodes()), name)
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
		nodes := s.listKnownArchiveHolders()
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
	for _, description := range failures.describe() {
		s.history.restoreReport.addLine("did not replay the archive of %s", description)
	}
	newerMemberships := s.listNewerMemberships()
	if readLocal(s, func(store kv.Reader) bool { return failures.canHideCommand(store, newerMemberships) }) {
		s.history.restoreReport.addLine("may have lost suspensions, key revocations, recalls, caps and other " +
			"commands that only those archives hold, and reopened used or cancelled invitations; " +
			"check 'cirrus alliance members', and repeat the lost commands")
	}
	outcome := s.buildRestoreOutcome()
	outcome.HasWaivedArchives = true
	return s.replica.WaiveArchives(func(store kv.ReadWriter) []protocol.Node {
		if failures.canHideCommand(store, newerMemberships) {
			// These nodes will copy the restored ledger, and then show no problem.
			ledger.RequireNewPoolID(store)
		}
		return ledger.SetRestoreOutcome(store, outcome)
	})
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

// loadNewestArchive passes to load the newest intact archive among nodes that holds an entry which base lacks.
func (s *Server) loadNewestArchive(
	ctx context.Context,
	nodes []protocol.Node,
	base *replication.Base,
	load func(io.Reader, func(kv.ReadWriter) []protocol.Node) error,
) (isLoaded bool, problems nodeFailures) {
	ends, failures := callNodes(ctx, s.client, nodes, protocol.GetArchivePosition, protocol.Empty{})
	s.rejectForeignArchives(ctx, nodes, ends, failures)
	var newerIndexes []int
	for index, end := range ends {
		if failures[index] == nil && base.Lacks(end) {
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
	if status, _ := s.replica.GetStatus(); status.Origin != nil {
		s.raiseRevisionAboveNodes(ctx, nodes, failures)
	}
	return false, s.findProblems(ctx, nodes, ends, failures)
}

// raiseRevisionAboveNodes continues above the directory of a lost restore whose clock was ahead, and which no
// archive holds. It calls the nodes whose element of failures is nil, and stores any error there.
func (s *Server) raiseRevisionAboveNodes(ctx context.Context, nodes []protocol.Node, failures []error) {
	var answeringNodes []protocol.Node
	var nodeIndexes []int
	for index, node := range nodes {
		if failures[index] == nil {
			answeringNodes, nodeIndexes = append(answeringNodes, node), append(nodeIndexes, index)
		}
	}
	// No node has a directory of this restore yet, so an equal revision belongs to another ledger.
	request := protocol.DirectoryRequest{KnownRevision: readLocal(s, ledger.GetRevision) - 1}
	directories, callErrors := callNodes(ctx, s.client, answeringNodes, protocol.GetNodeDirectory, request)
	for index, directory := range directories {
		switch err := callErrors[index]; {
		case errors.Is(err, rpc.ErrUnknownRoute): // The node has not been upgraded yet.
		case err != nil:
			failures[nodeIndexes[index]] = err
		case directory.Revision < readLocal(s, ledger.GetRevision):
		case s.client.Identity.VerifyDirectory(&directory) == nil: // A forged revision could overflow.
			failures[nodeIndexes[index]] = s.replica.AmendRestore(func(store kv.ReadWriter) []protocol.Node {
				return ledger.RaiseRevision(store, directory.Revision+revisionMargin)
			})
		}
	}
}
