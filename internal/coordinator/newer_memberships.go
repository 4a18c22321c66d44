package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// An old ledger may list storage nodes that have since been removed, and whose archives are as old. This file
// finds the newer memberships in the profile, at other coordinators, and in the storage nodes' signed directories.

// loadNewestMemberships returns the newest storage memberships that the profile holds or another node has reported.
func (s *Server) loadNewestMemberships() protocol.StorageMemberships {
	saved, _ := pki.LoadStorageMemberships(s.client.Identity.Directory) // A damaged file has revision 0.
	if reported := s.history.reportedMemberships.Load(); reported != nil && reported.Revision > saved.Revision {
		return *reported
	}
	return saved
}

func (s *Server) recordReportedMemberships(reported *protocol.StorageMemberships) {
	for reported != nil {
		known := s.history.reportedMemberships.Load()
		if (known != nil && known.Revision >= reported.Revision) ||
			s.history.reportedMemberships.CompareAndSwap(known, reported) {
			return
		}
	}
}

// getHistoryRevision returns the directory's revision, without the increase by an unfinished restore.
func getHistoryRevision(store kv.Reader) uint64 {
	if ledger.IsRestoring(store) {
		return ledger.GetRestoredRevision(store)
	}
	return ledger.GetRevision(store)
}

// fetchMemberships asks the coordinators and storageNodes for their memberships. It skips those that are silent.
func (s *Server) fetchMemberships(ctx context.Context, storageNodes []protocol.Node) {
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { s.fetchNodeMemberships(ctx, storageNodes) })
	status, _ := s.replica.GetStatus()
	coordinators := slices.DeleteFunc(
		appendUnlistedNodes(slices.Clone(status.Members), s.client.GetCoordinators()),
		func(node protocol.Node) bool { return node.Address == s.GetAddress() },
	)
	reports, _ := callNodes(ctx, s.client, coordinators, protocol.GetReplicaReport, protocol.Empty{})
	for _, report := range reports {
		s.recordReportedMemberships(report.StorageMemberships)
	}
}

// fetchNodeMemberships accepts only signed directories, because a removed node may be stolen. It skips those of
// an unfinished restore, whose changes alter no quorum.
func (s *Server) fetchNodeMemberships(ctx context.Context, nodes []protocol.Node) {
	request := protocol.DirectoryRequest{
		KnownRevision: max(readLocal(s, getHistoryRevision), s.loadNewestMemberships().Revision),
	}
	directories, callErrors := callNodes(ctx, s.client, nodes, protocol.GetNodeDirectory, request)
	for index, directory := range directories {
		if callErrors[index] == nil && directory.Revision > request.KnownRevision && !directory.IsRestoring &&
			s.client.Identity.VerifyDirectory(&directory) == nil {
			s.recordReportedMemberships(new(directory.GetStorageMemberships()))
		}
	}
}

// isUnknownStorageNode reports a storage node that the ledger neither lists nor has removed.
func (s *Server) isUnknownStorageNode(peer protocol.Peer) bool {
	return peer.Role == protocol.RoleStorage && s.loadDirectory().members[peer.Name].Peer != peer &&
		readLocal(s, func(store kv.Reader) bool { return ledger.CheckRemovedName(store, peer.Name) == nil })
}

// fetchCallerMemberships asks the storage node that sent request, if its certificate is valid for address.
func (s *Server) fetchCallerMemberships(request *http.Request, address string) {
	host, _, err := net.SplitHostPort(address)
	if err != nil || request.TLS.PeerCertificates[0].VerifyHostname(host) != nil {
		return
	}
	node := protocol.Node{Name: pki.GetPeer(request.TLS).Name, Address: address}
	if s.recordUncomparedNode(request.Context(), node) == nil { // The node calls again after an error.
		s.fetchNodeMemberships(request.Context(), []protocol.Node{node})
	}
}

// recordUncomparedNode records an unlisted node that was added after the restored state and has an archive, which
// may alone hold a command. It serves a history below cluster version 4, whose directories may be unsigned.
// The record is unverified, so it can only cost the pool ID, and reaches no other node or file.
func (s *Server) recordUncomparedNode(ctx context.Context, node protocol.Node) error {
	if !readLocal(s, ledger.IsRestoringBelowVersion4) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	restored := readLocal(s, ledger.GetDirectory)
	reported, err := rpc.Call(ctx, s.client, node.Address, protocol.GetNodeDirectory, protocol.DirectoryRequest{})
	// A node that was removed before the restored state is a target node only in an earlier StorageEpoch.
	if err != nil || reported.RestoreID == restored.RestoreID || reported.StorageEpoch < restored.StorageEpoch ||
		!slices.Contains(protocol.ListNames(reported.GetTargetNodes()), node.Name) {
		return err
	}
	end, err := rpc.Call(ctx, s.client, node.Address, protocol.GetArchivePosition, protocol.Empty{})
	if err == nil && !end.IsZero() {
		s.history.uncomparedNodes.Store(node.Name, restored.RestoreID)
	}
	return err
}

// addUncomparedNodes adds a failure for each node that recordUncomparedNode recorded during this restore.
func (s *Server) addUncomparedNodes(failures nodeFailures) {
	for name, restoreID := range s.history.uncomparedNodes.Range {
		if nodeName, _ := name.(string); failures[nodeName] == nil && restoreID == s.loadDirectory().RestoreID {
			failures[nodeName] = errUncomparedArchive
		}
	}
}

// refuseUnknownNodePoll answers protocol.PollArchive for a caller that may have joined after this ledger's state.
func (s *Server) refuseUnknownNodePoll(writer http.ResponseWriter, request *http.Request) {
	rpc.NewCallHandler(
		func(ctx context.Context, peer protocol.Peer, poll protocol.ArchiveRequest) (empty protocol.Empty, _ error) {
			s.fetchCallerMemberships(request, poll.Address)
			s.compareNewerNodeArchive(ctx, peer.Name, poll)
			if err := s.checkHistory(request.URL.Path, peer); err != nil {
				return empty, err
			}
			return empty, cmp.Or[error](
				s.authorizeCaller(ctx, rpc.NewCaller(request, peer)),
				protocol.NewError(protocol.CodeUnavailable, "%s was added during its poll", peer.Name),
			)
		},
	).ServeHTTP(writer, request)
}

// compareNewerNodeArchive lets a node of a newer membership report a loss, as pollArchive lets a listed one.
// It ignores the memberships of another restore, whose archives the operator may have waived.
func (s *Server) compareNewerNodeArchive(ctx context.Context, nodeName string, poll protocol.ArchiveRequest) {
	newest := s.loadNewestMemberships()
	isAhead := func() bool {
		directory := readLocal(s, ledger.GetDirectory)
		if newest.RestoreID != directory.RestoreID || newest.Revision <= directory.Revision {
			return false
		}
		_, _, err := s.continueArchive(nodeName, poll)
		return errors.Is(err, replication.ErrArchiveAhead)
	}
	names := protocol.ListNames(slices.Concat(newest.StorageNodes, newest.NextStorageNodes))
	// Only a current leader can tell a loss from its own lag.
	if slices.Contains(names, nodeName) && isAhead() && s.replica.WaitForReadIndex(ctx) == nil && isAhead() {
		_ = s.recordLoss(nodeName, poll.Catalog.Version) // checkHistory returns it.
	}
}

// listMissingNewerNodes names the nodes outside answeringNodes that are a majority of a membership newer than
// revision, and so may alone hold an acknowledged command.
func (s *Server) listMissingNewerNodes(revision uint64, answeringNodes []protocol.Node) []string {
	newest := s.loadNewestMemberships()
	if newest.Revision <= revision {
		return nil
	}
	for _, nodes := range [][]protocol.Node{newest.StorageNodes, newest.NextStorageNodes} {
		missingNames := slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool {
			return slices.Contains(protocol.ListNames(answeringNodes), name)
		})
		if 2*len(missingNames) > len(nodes) {
			return missingNames
		}
	}
	return nil
}

// listRestoredNodeNames returns the sorted names in ledger.ListRestoredMemberships.
func listRestoredNodeNames(store kv.Reader) []string {
	names := protocol.ListNames(slices.Concat(ledger.ListRestoredMemberships(store)...))
	slices.Sort(names)
	return slices.Compact(names)
}

// recordComparedNodes records the nodes without an element in failures for buildRestoreOutcome.
func (s *Server) recordComparedNodes(nodes []protocol.Node, failures nodeFailures) {
	names := slices.DeleteFunc(protocol.ListNames(nodes), func(name string) bool { return failures[name] != nil })
	slices.Sort(names)
	if slices.Equal(names, readLocal(s, listRestoredNodeNames)) {
		names = nil // Storing the default would cost an epoch.
	}
	s.history.comparedNodeNames.Store(&names)
}

// listUncomparedNewerNodes is listMissingNewerNodes after a roll forward. It counts none of nodes that was silent or
// had an empty disk then, because such a node may since have copied the restored ledger. A repeated restore compares
// such copies too, so the nodes that each earlier one compared must also suffice.
func (s *Server) listUncomparedNewerNodes(nodes []protocol.Node) []string {
	comparedNames := readLocal(s, ledger.GetRestoreOutcome).ComparedNodeNames
	if len(comparedNames) == 0 {
		comparedNames = readLocal(s, listRestoredNodeNames)
	}
	comparedNodes := slices.DeleteFunc(slices.Clone(nodes), func(node protocol.Node) bool {
		return !slices.Contains(comparedNames, node.Name)
	})
	revision := readLocal(s, getHistoryRevision)
	for _, names := range readLocal(s, ledger.ListEarlierComparisons) {
		var earlierNodes []protocol.Node
		for _, name := range names {
			earlierNodes = append(earlierNodes, protocol.Node{Name: name})
		}
		if missingNames := s.listMissingNewerNodes(revision, earlierNodes); len(missingNames) > 0 {
			return missingNames
		}
	}
	return s.listMissingNewerNodes(revision, comparedNodes)
}

// checkLateMemberships refuses members while an unfinished restore lacks the archives of a newer membership, which
// may suspend them. The nodes and the founding operator can still finish it under a new pool ID.
func (s *Server) checkLateMemberships(path string, peer protocol.Peer) error {
	if peer.Role == protocol.RoleCoordinator || peer.Role == protocol.RoleStorage {
		return nil
	}
	directory := s.loadDirectory()
	// Memberships with this RestoreID show only that this replica has not applied Resume yet.
	if !directory.IsRestoring || s.loadNewestMemberships().RestoreID == directory.RestoreID ||
		readLocal(s, ledger.NeedsNewPoolID) {
		return nil
	}
	names := s.listUncomparedNewerNodes(readLocal(s, listArchiveHolders))
	if len(names) == 0 ||
		(peer.Role == protocol.RoleOperator && slices.Contains(restorePaths, path) && s.canDecideWithoutArchives(peer)) {
		return nil
	}
	refusal := protocol.NewError(protocol.CodeUnavailable, "a directory newer than the restored ledger lists the "+
		"storage nodes %v, whose archives may revoke keys; the founding operator must run 'cirrus alliance resume', "+
		"which names the next step", names)
	refusal.IsRecoveryBlocked = true // The followers' answers name no cause.
	return refusal
}

// compareMemberships records a failure for the nodes of a newer membership that became known only after the roll
// forward. It saves that membership, so that another restore on this host waits for them.
func (s *Server) compareMemberships(answeringNodes []protocol.Node, failures nodeFailures) error {
	missingNames := s.listUncomparedNewerNodes(answeringNodes)
	if len(missingNames) == 0 {
		return nil
	}
	for _, name := range missingNames {
		failures[name] = fmt.Errorf("a directory newer than the restored ledger lists it; "+
			"if it runs, repeat 'cirrus alliance restore' on %s to replay its archive", s.client.Identity.Name)
	}
	return pki.SaveStorageMemberships(s.client.Identity.Directory, s.loadNewestMemberships())
}

// raiseRevisionAboveMemberships keeps the memberships of a lost restore whose clock was ahead from outranking
// the restored ledger at its next confirmation.
func (s *Server) raiseRevisionAboveMemberships() error {
	revision := s.loadNewestMemberships().Revision
	if revision <= readLocal(s, ledger.GetRevision) {
		return nil
	}
	return s.replica.AmendRestore(func(store kv.ReadWriter) []protocol.Node {
		return ledger.RaiseRevision(store, revision+revisionMargin)
	})
}
