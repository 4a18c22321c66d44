package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// catchUp waits for the replay of the archives. A catalog can be a moment ahead of them, or stem
// from a release without archives, so it then asks every storage node for what follows the
// ledger, and commits one answer.
func (s *Server) catchUp(
	ctx context.Context,
	operator protocol.Peer,
	_ protocol.Empty,
) (status protocol.CatchUpStatus, err error) {
	archiveFailures, err := s.waitForRollForward(ctx)
	if err != nil {
		return status, err
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil || !readLocal(s, ledger.IsRestoring) {
		return status, err
	}
	start := readLocal(s, layoutlog.GetPosition)
	nodes := s.loadDirectory().GetTargetNodes()
	nodes = slices.DeleteFunc(
		slices.Clone(nodes),
		func(node protocol.Node) bool { return archiveFailures[node.Name] != nil },
	)
	status.Problems = archiveFailures.describe()
	suspensions, suspensionFailures := callNodes(ctx, s.client, nodes, protocol.ListLostSuspensions, protocol.Empty{})
	if names := slices.Concat(suspensions...); len(names) > 0 {
		_, err = proposeCommand(ctx, s, operator, ledger.SetSuspension{
			Name: names[0], IsSuspended: true, IgnoresCalibrations: true, Reason: "suspended before the restore",
		})
		return protocol.CatchUpStatus{HasMore: true}, err
	}
	changes, failures := callNodes(
		ctx,
		s.client,
		nodes,
		protocol.GetCatalogChanges,
		protocol.CatalogRequest{CatalogPosition: start},
	)
	for index, failure := range failures {
		if failure == nil && len(changes[index].Layouts)+len(changes[index].Leaves) > 0 {
			if err := s.checkPublishers(start.Version, changes[index].Leaves); err != nil {
				return status, err
			}
			_, failure = proposeCommand(ctx, s, operator, ledger.RecoverCatalog{Start: start, Changes: changes[index]})
			if protocol.GetCode(failure) != protocol.CodeConflict {
				return protocol.CatchUpStatus{HasMore: true}, failure
			}
		}
		failure = cmp.Or(failure, suspensionFailures[index])
		if failure != nil {
			status.Problems = append(status.Problems, fmt.Sprintf("storage node %s: %v", nodes[index].Name, failure))
		}
	}
	return status, nil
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

func (s *Server) resumeExchange(
	ctx context.Context,
	operator protocol.Peer,
	request protocol.ResumeRequest,
) (response protocol.ResumeResponse, err error) {
	status, err := s.catchUp(ctx, operator, protocol.Empty{})
	if err != nil {
		return response, err
	} else if status.HasMore {
		return response, protocol.NewError(
			protocol.CodeUnavailable,
			"the ledger is still catching up with the storage nodes",
		)
	}
	var command ledger.Resume
	if readLocal(s, ledger.IsRestoring) {
		response.Problems, err = readLocalHistory(ctx, s, func(store kv.Reader) ([]string, error) {
			return s.checkCheckpoints(store, request.Checkpoints)
		})
		response.Problems = slices.Concat(status.Problems, response.Problems)
	}
	switch {
	case err != nil:
		return response, err
	case len(response.Problems) > 0 && !request.AllowsNewPoolID:
		return response, protocol.NewError(protocol.CodeConflict, "the pool log may lack published versions: %q; "+
			"start every storage node and try again, or use --allow-new-pool-id", response.Problems)
	case len(response.Problems) > 0:
		command.NewPoolID = pki.GeneratePoolID()
		if err := s.replica.FinishRollForward(); err != nil {
			return response, err
		}
	}
	if _, err := proposeCommand(ctx, s, operator, command); err != nil {
		return response, err
	}
	s.replica.View(func(store kv.Reader) {
		response.Version, response.UnconfirmedSites = poollog.GetVersion(store), ledger.ListUnconfirmedSites(store)
		response.NewPoolKey, err = s.getNewPoolKey(store)
	})
	return response, err
}

// getNewPoolKey returns "" while the pool has its founding ID.
func (s *Server) getNewPoolKey(store kv.Reader) (string, error) {
	if poolID := poollog.GetNewPoolID(store); poolID != "" {
		return s.exchangeKey.GetPoolKey(poolID)
	}
	return "", nil
}

// checkCheckpoints describes the checkpoints that the pool log does not contain. An invalid
// signature is an error instead, so that no member can force a new pool ID.
func (s *Server) checkCheckpoints(store kv.Reader, checkpoints []string) (problems []string, err error) {
	verifier := s.client.Identity.PoolVerifier
	poolKey, err := s.getNewPoolKey(store)
	if poolKey != "" {
		verifier, err = verifier.WithPoolKey(poolKey)
	}
	if err != nil {
		return nil, err
	}
	for _, checkpoint := range checkpoints {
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
