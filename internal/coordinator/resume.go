package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// catchUp takes one step toward a restored ledger that can be resumed. It waits for the replay of the
// archives. A catalog or a directory can be a moment ahead of them, or stem from a release without
// archives, so it then recovers what those hold. Last, it waits for the archives of the new epoch.
func (s *Server) catchUp(
	ctx context.Context,
	operator protocol.Peer,
	request protocol.CatchUpRequest,
) (status protocol.CatchUpStatus, err error) {
	archiveFailures, err := s.waitForRollForward(ctx)
	switch {
	case err != nil:
		return status, err
	case len(archiveFailures) > 0 && request.AllowsNewPoolID:
		return protocol.CatchUpStatus{HasMore: true}, s.waiveArchives(ctx, archiveFailures)
	case len(archiveFailures) > 0:
		return protocol.CatchUpStatus{Problems: archiveFailures.describe()}, nil
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil || !readLocal(s, ledger.IsRestoring) {
		return status, err
	}
	// In sequence, the timeouts for a silent coordinator and a silent storage node could exceed the caller's.
	var membershipFetch sync.WaitGroup
	defer membershipFetch.Wait()
	fetchContext, cancelFetch := context.WithCancel(ctx)
	defer cancelFetch()
	membershipFetch.Go(func() { s.fetchMemberships(fetchContext, readLocal(s, listArchiveHolders)) })
	failures := nodeFailures{}
	// A suspension must follow the acceptances that the catalogs hold.
	nodes, hasMore, err := s.recoverCatalogs(ctx, operator, failures)
	if err == nil && !hasMore {
		hasMore, err = s.recoverDecisions(ctx, operator, nodes, failures)
	}
	if err != nil || hasMore {
		return protocol.CatchUpStatus{HasMore: hasMore}, err
	}
	s.compareCatalogs(ctx, nodes, failures)
	if len(failures) == 0 && !readLocal(s, ledger.NeedsNewPoolID) {
		membershipFetch.Wait()
		if err := s.compareMemberships(nodes, failures); err != nil {
			return status, err
		}
	}
	s.addUncomparedNodes(failures)
	status.Problems = failures.describe()
	if len(failures) == 0 && readLocal(s, ledger.NeedsNewPoolID) {
		status.Problems = []string{"at least half of the storage nodes were silent, or their disks were empty"}
	}
	if len(failures) == 0 || request.AllowsNewPoolID {
		status.WaitReason = s.describeMissingArchives(ctx, nodes)
	}
	if status.WaitReason != "" {
		status.HasMore = true
		_ = rpc.Sleep(ctx, rollForwardInterval) // The caller repeats the call at once.
	}
	// A call that was cut off makes every node seem silent.
	return status, ctx.Err()
}

// recoverCatalogs commits what one storage node's catalog holds beyond the ledger. If none holds more,
// it returns the nodes that answered.
func (s *Server) recoverCatalogs(
	ctx context.Context, operator protocol.Peer, failures nodeFailures,
) (answeringNodes []protocol.Node, hasMore bool, _ error) {
	start := readLocal(s, layoutlog.GetPosition)
	directory := s.loadDirectory()
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	request := protocol.CatalogRequest{CatalogPosition: start}
	changes, callErrors := callNodes(ctx, s.client, nodes, protocol.GetCatalogChanges, request)
	for index, node := range nodes {
		if callErrors[index] != nil {
			if s.isTargetNode(node.Name) { // findProblems has judged the others.
				failures[node.Name] = callErrors[index]
			}
			continue
		}
		answeringNodes = append(answeringNodes, node)
		if len(changes[index].Layouts)+len(changes[index].Leaves) == 0 {
			continue
		}
		if err := s.checkPublishers(start.Version, changes[index].Leaves); err != nil {
			return nil, false, err
		}
		_, err := proposeCommand(ctx, s, operator, ledger.RecoverCatalog{Start: start, Changes: changes[index]})
		if err == nil {
			s.history.restoreReport.recoveredEntryCount.Add(int64(len(changes[index].Leaves)))
		}
		if protocol.GetCode(err) != protocol.CodeConflict {
			return nil, true, err
		}
		failures[node.Name] = err
	}
	return answeringNodes, false, nil
}

// compareCatalogs records a failure for each node whose pool log is no prefix of the ledger's.
func (s *Server) compareCatalogs(ctx context.Context, nodes []protocol.Node, failures nodeFailures) {
	trees, callErrors := callNodes(ctx, s.client, nodes, protocol.GetCatalogTree, protocol.Empty{})
	for index, node := range nodes {
		if err := callErrors[index]; err != nil && !errors.Is(err, rpc.ErrUnknownRoute) {
			failures[node.Name] = err
			continue
		}
		expected := trees[index]
		actual, err := readLocalHistory(ctx, s, func(store kv.Reader) (tlog.Tree, error) {
			return poollog.GetTree(store, expected.N)
		})
		// The hashes of an old version may be in a lost tile, which must not block the restore.
		if err == nil && expected.N > 0 && actual != expected {
			failures[node.Name] = fmt.Errorf("its pool log differs from the ledger's at version %d", expected.N)
		}
	}
}

// recoverDecisions repeats one decision that a node knows and the ledger has lost.
func (s *Server) recoverDecisions(
	ctx context.Context, operator protocol.Peer, nodes []protocol.Node, failures nodeFailures,
) (hasMore bool, _ error) {
	decisions, callErrors := callNodes(ctx, s.client, nodes, protocol.ListLostDecisions, protocol.Empty{})
	for index, err := range callErrors {
		if errors.Is(err, rpc.ErrUnknownRoute) { // The node has not been upgraded yet.
			var names []string
			names, err = rpc.Call(ctx, s.client, nodes[index].Address, protocol.ListLostSuspensions, protocol.Empty{})
			for _, name := range names {
				decisions[index] = append(decisions[index], protocol.LostDecision{Name: name, Revision: math.MaxUint64})
			}
		}
		if err != nil {
			failures[nodes[index].Name] = err
		}
	}
	var lostJoins []protocol.LostDecision
	for _, decision := range slices.Concat(decisions...) {
		if readLocal(s, func(store kv.Reader) bool { return ledger.HasSecondRedemption(store, decision) }) {
			lostJoins = append(lostJoins, decision)
		} else if readLocal(s, func(store kv.Reader) bool { return ledger.NeedsRecovery(store, decision) }) {
			return true, s.repeatDecision(ctx, operator, decision)
		}
	}
	return s.revokeSecondRedemption(ctx, operator, lostJoins)
}

// revokeSecondRedemption revokes the keys of one member of lostJoins. It must follow the other lost decisions,
// which determine the last active operator.
func (s *Server) revokeSecondRedemption(
	ctx context.Context, operator protocol.Peer, lostJoins []protocol.LostDecision,
) (hasMore bool, _ error) {
	for _, decision := range lostJoins {
		if !readLocal(s, func(store kv.Reader) bool { return ledger.NeedsRecovery(store, decision) }) {
			s.history.restoreReport.addLine("kept the last active operator, %s, although two keys redeemed its "+
				"invitation; let another operator run 'cirrus alliance invite --new-key' for it", decision.Name)
			continue
		}
		// The other active operators may have lost their profiles.
		if decision.Name == operator.Name {
			return false, protocol.NewError(protocol.CodeConflict,
				"two keys redeemed the invitation of %s, so resume would revoke your own key; "+
					"resume as another operator, or suspend every other operator first", decision.Name)
		}
		_, err := proposeCommand(ctx, s, operator, ledger.RecoverRevocation(decision.Name))
		if err == nil {
			s.history.restoreReport.addLine("revoked the keys of %s, because two keys redeemed its invitation; "+
				"it needs 'cirrus alliance invite --new-key'", decision.Name)
		}
		return true, err
	}
	return false, nil
}

func (s *Server) repeatDecision(
	ctx context.Context,
	operator protocol.Peer,
	decision protocol.LostDecision,
) (err error) {
	switch {
	case !decision.IsRevocation && !decision.IsJoin && !decision.IsRemoval:
		_, err = proposeCommand(ctx, s, operator, ledger.NewLostSuspension(decision.Name))
	case !s.loadDirectory().HasClusterVersion(protocol.ClusterVersion4):
		err = protocol.NewError(
			protocol.CodeUnavailable,
			"the lost revocation or removal of %s needs cluster version %d; "+
				"start every node with this release, or remove it",
			decision.Name,
			protocol.ClusterVersion4,
		)
	case decision.IsRemoval:
		_, err = proposeCommand(ctx, s, operator, ledger.ChangeStorageNodes{Remove: []string{decision.Name}})
	case decision.Name == operator.Name: // The caller may be the last operator that can resume.
		err = protocol.NewError(protocol.CodeConflict,
			"the restore lost a revocation of the key of %s, so resume would revoke your own key; "+
				"resume as another operator, and invite one first if there is none", decision.Name)
	default:
		_, err = proposeCommand(ctx, s, operator, ledger.RecoverRevocation(decision.Name))
	}
	if err == nil {
		s.history.restoreReport.addDecision(decision)
	}
	return err
}

// describeMissingArchives returns "" once a majority of the storage nodes, or else all of answeringNodes,
// have archived the restored ledger. Until then, another restore would lose each new command.
func (s *Server) describeMissingArchives(ctx context.Context, answeringNodes []protocol.Node) string {
	status, _ := s.replica.GetStatus()
	ends, _ := callNodes(ctx, s.client, answeringNodes, protocol.GetArchivePosition, protocol.Empty{})
	var missingNames []string
	archivedCount := 0
	for index, end := range ends {
		if name := answeringNodes[index].Name; end.Epoch != status.Epoch {
			missingNames = append(missingNames, name)
		} else if s.isTargetNode(name) {
			archivedCount++
		}
	}
	if len(missingNames) == 0 || 2*archivedCount > len(s.loadDirectory().GetTargetNodes()) {
		return ""
	}
	return fmt.Sprintf("storage nodes %v have not archived the restored ledger yet; their logs name any failure",
		missingNames)
}

// checkPublishers refuses entries whose site or table the ledger lacks, which happens only if no
// storage node had an archive. Their charges and recalls would otherwise be dropped.
func (s *Server) checkPublishers(startIndex int64, leaves []string) error {
	directory := s.loadDirectory()
	for offset, leaf := range leaves {
		entry, err := poollog.ParseLeaf(leaf, startIndex+int64(offset))
		if err != nil {
			return err
		}
		if _, isMember := directory.members[entry.Site]; entry.Site != "" && !isMember {
			return protocol.NewError(protocol.CodeNotReady, "site %s is in the pool log, but joined after the backup; "+
				"invite it again, and resume once it has joined", entry.Site)
		}
		if _, err := directory.FindTable(entry.Table); entry.Table != "" && err != nil {
			return protocol.NewError(
				protocol.CodeNotReady,
				"table %s is in the pool log, but was added after the backup; "+
					"repeat 'cirrus alliance add-table' with its unchanged schema",
				entry.Table,
			)
		}
	}
	return nil
}

func callNodes[Request, Response any](
	ctx context.Context, client *rpc.Client, nodes []protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) ([]Response, []error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	responses := make([]Response, len(nodes))
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			responses[index], failures[index] = rpc.Call(ctx, client, node.Address, endpoint, request)
		})
	}
	group.Wait()
	return responses, failures
}

// checkResume returns the reasons for a new pool ID, or the refusal of request.
func (s *Server) checkResume(
	ctx context.Context, operator protocol.Peer, request protocol.ResumeRequest,
) (problems []string, _ error) {
	status, err := s.catchUp(ctx, operator, protocol.CatchUpRequest{AllowsNewPoolID: request.AllowsNewPoolID})
	if err != nil {
		return nil, err
	} else if status.HasMore {
		return nil, protocol.NewError(
			protocol.CodeUnavailable,
			"%s",
			cmp.Or(status.WaitReason, "the ledger is still catching up with the storage nodes"),
		)
	}
	// A newer membership may have become known during catchUp.
	if err := s.checkLateMemberships(protocol.Resume.Path, operator); err != nil {
		return nil, err
	}
	problems, err = readLocalHistory(ctx, s, func(store kv.Reader) ([]string, error) {
		if !ledger.IsRestoring(store) {
			return nil, checkCheckpointsAfterResume(store, request)
		}
		checkpointProblems, err := s.checkCheckpoints(store, request)
		return slices.Concat(status.Problems, checkpointProblems), err
	})
	if err == nil && len(problems) > 0 && !request.AllowsNewPoolID {
		err = protocol.NewError(protocol.CodeConflict, "the pool log may lack published versions: %q; "+
			"start every storage node and try again, or use --allow-new-pool-id", problems)
	}
	return problems, err
}

// commitResumeFence does nothing during the replay of the archives. No command can be committed then, and
// so no attempt has a revision of this restore.
func (s *Server) commitResumeFence(ctx context.Context, operator protocol.Peer) error {
	if status, _ := s.replica.GetStatus(); status.Origin != nil {
		return nil
	}
	return s.commitFence(ctx, operator)
}

func (s *Server) resumeExchange(
	ctx context.Context,
	operator protocol.Peer,
	request protocol.ResumeRequest,
) (response protocol.ResumeResponse, err error) {
	response.Problems, err = s.checkResume(rpc.WithoutOrder(ctx), operator, request)
	var command ledger.Resume
	if err == nil && len(response.Problems) > 0 {
		command, err = s.createPoolIDChange()
	}
	if protocol.IsTransient(err) {
		return response, err
	} else if err != nil {
		// The fence keeps a delayed copy of the refused request from being decided again.
		return response, cmp.Or(s.commitResumeFence(ctx, operator), err)
	}
	s.replica.View(s.history.restoreReport.loadLines)
	undecidedReleases := readLocal(s, listUndecidedReleases)
	if _, err := proposeCommand(ctx, s, operator, command); err != nil {
		return response, err
	}
	for _, release := range undecidedReleases {
		s.history.restoreReport.addLine("rejected the undecided release %s; it needs a new release ID", release)
	}
	response.Changes = s.history.restoreReport.listLines()
	s.replica.View(func(store kv.Reader) {
		response.Version, response.UnconfirmedSites = poollog.GetVersion(store), ledger.ListUnconfirmedSites(store)
		response.NewPoolKey, err = s.getNewPoolKey(store, request.PoolKey)
	})
	return response, err
}

// listUndecidedReleases names the releases that Resume will reject.
func listUndecidedReleases(store kv.Reader) (names []string) {
	if !ledger.IsRestoring(store) {
		return nil
	}
	for _, state := range ledger.ListPanels(store) {
		names = append(names, state.Manifest.Site+"/"+state.Manifest.ReleaseID)
	}
	return names
}

// createPoolIDChange returns the command that resumes under a new pool ID.
func (s *Server) createPoolIDChange() (command ledger.Resume, err error) {
	command.NewPoolID = pki.GeneratePoolID()
	if s.loadDirectory().HasClusterVersion(protocol.ClusterVersion4) {
		command.NewPoolKey, err = s.exchangeKey.GetPoolKey(command.NewPoolID, "")
	}
	return command, err
}

// getNewPoolKey returns "" while the pool has its founding ID. operatorKey serves an ID whose key the ledger
// lacks, because it was changed below ClusterVersion4 or recovered from a catalog.
func (s *Server) getNewPoolKey(store kv.Reader, operatorKey string) (string, error) {
	poolID := poollog.GetNewPoolID(store)
	if poolID == "" {
		return "", nil
	}
	if poolKey := ledger.GetNewPoolKey(store, poolID); poolKey != "" {
		return poolKey, nil
	}
	return s.exchangeKey.GetPoolKey(poolID, operatorKey)
}

// checkCheckpointsAfterResume refuses a checkpoint that the pool log lacks, unless request allows a new pool ID
// and the ID has changed since that checkpoint. It verifies no signature, because the ledger keeps no key of
// an earlier pool ID, and the result changes no state.
func checkCheckpointsAfterResume(store kv.Reader, request protocol.ResumeRequest) error {
	newPoolID := poollog.GetNewPoolID(store)
	for _, checkpoint := range request.Checkpoints {
		expected, err := poollog.ParseCheckpoint(checkpoint)
		if err != nil {
			return protocol.NewError(protocol.CodeInvalid, "%v", err)
		}
		hasEarlierPoolID := newPoolID != "" && !strings.HasPrefix(checkpoint, newPoolID+"\n")
		if hasEarlierPoolID && request.AllowsNewPoolID {
			continue
		}
		actual, err := poollog.GetTree(store, min(expected.N, poollog.GetVersion(store)))
		if err != nil {
			return err
		} else if actual == expected {
			continue
		}
		advice := "to change the pool ID, repeat 'cirrus alliance restore', and resume with --allow-new-pool-id"
		if hasEarlierPoolID {
			advice = "the pool ID has changed since, and --allow-new-pool-id prints its key"
		}
		return protocol.NewError(
			protocol.CodeConflict,
			"the exchange is already writable, but the pool log lacks a checkpoint of version %d; %s",
			expected.N,
			advice,
		)
	}
	return nil
}

// checkCheckpoints describes the checkpoints that the pool log does not contain. An invalid
// signature is an error instead, so that no member can force a new pool ID.
func (s *Server) checkCheckpoints(store kv.Reader, request protocol.ResumeRequest) (problems []string, err error) {
	verifier := s.client.Identity.PoolVerifier
	poolKey, err := s.getNewPoolKey(store, request.PoolKey)
	if poolKey != "" {
		verifier, err = verifier.WithPoolKey(poolKey)
	}
	if err != nil {
		return nil, err
	}
	for _, checkpoint := range request.Checkpoints {
		expected, err := poollog.OpenCheckpoint(checkpoint, verifier.WithRetiredKeys())
		if err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "%v", err)
		}
		if actual, err := poollog.GetTree(store, expected.N); err == nil && actual == expected {
			continue
		}
		if _, err := poollog.OpenCheckpoint(checkpoint, verifier); err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "the pool log lacks a checkpoint of version %d, but "+
				"only a retired key signed that, so it may be forged; start every storage node, or omit it", expected.N)
		}
		problems = append(
			problems,
			fmt.Sprintf("a member holds a checkpoint of version %d that the pool log lacks", expected.N),
		)
	}
	return problems, nil
}
