package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// dryRunTimeout exceeds the timeout of the declaration, so that a coordinator which that reaches over a
// slow link can answer the dry run.
const dryRunTimeout = 3 * protocol.PollTimeout

// newDeclareLostRouter authorizes from the local ledger, because no linearizable read is possible while
// recovery is blocked.
func (s *Server) newDeclareLostRouter() http.Handler {
	authorize := func(_ context.Context, caller protocol.Caller) error {
		return s.loadDirectory().members[caller.Name].CheckCaller(caller)
	}
	router, dryRunRouter := rpc.NewRouter(authorize), rpc.NewRouter(authorize)
	rpc.Handle(router, protocol.DeclareLost, s.declareLost)
	rpc.Handle(dryRunRouter, protocol.DeclareLost, s.checkDeclaration)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(protocol.DryRunHeader) != "" {
			dryRunRouter.ServeHTTP(writer, request)
		} else {
			router.ServeHTTP(writer, request)
		}
	})
}

func (s *Server) checkDeclaration(_ context.Context, _ protocol.Peer, names []string) (protocol.Empty, error) {
	return protocol.Empty{}, s.replica.CheckDeclaration(names)
}

func (s *Server) declareLost(_ context.Context, operator protocol.Peer, names []string) (protocol.Empty, error) {
	return protocol.Empty{}, s.replica.DeclareLost(names, operator.Name)
}

// hasNewDirectory selects the results whose state a replica syncs. Without a leader, a restarted replica cannot
// tell that the end of its log is committed, so it would authorize a declaration from an older directory.
func hasNewDirectory(result any) bool {
	commandResult, isCommand := result.(*ledger.Result)
	return isCommand && commandResult.HasNewDirectory
}

// describeBlockedRecovery returns nil unless recovery waits for an operator.
func (s *Server) describeBlockedRecovery(status replication.Status) *protocol.Error {
	var refusal *protocol.Error
	switch {
	case status.IsMajorityLost:
		refusal = protocol.NewError(protocol.CodeNotLeader,
			"a majority of the coordinators lost their data; stop every coordinator and run 'cirrus alliance restore'")
	case len(status.MissingVoters) > 0:
		names := strings.Join(status.MissingVoters, ",")
		refusal = protocol.NewError(
			protocol.CodeNotLeader,
			"there is no leader: %s has started, and then needs an answer "+
				"from every coordinator, but has none from %s; start each, with an empty data directory if need be, "+
				"or, if a minority is gone for good, run 'cirrus alliance declare-lost --name %s'",
			s.client.Identity.Name,
			names,
			names,
		)
	default:
		return nil
	}
	refusal.IsRecoveryBlocked = true
	return refusal
}

// DeclareLost lets the coordinators recover without the named ones, and waits for their removal.
// It is idempotent.
func DeclareLost(ctx context.Context, operator *rpc.Client, names []string) error {
	addresses := discoverCoordinatorAddresses(ctx, operator)
	if err := refuseAnsweringCoordinators(ctx, operator, addresses, names); err != nil {
		return err
	}
	// No leader can order a declaration, so a delayed copy of a refused one could be accepted later.
	if err := sendDeclarationDryRun(ctx, operator, addresses, names); err != nil && !protocol.IsTransient(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.RetryTimeout)
	defer cancel()
	if err := sendDeclaration(ctx, operator, addresses, names); err != nil {
		return err
	}
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Empty, error) {
		group, err := rpc.CallLeader(ctx, operator, protocol.GetCoordinators, protocol.Empty{})
		if slices.ContainsFunc(
			group.Members,
			func(node protocol.Node) bool { return slices.Contains(names, node.Name) },
		) {
			err = protocol.NewError(
				protocol.CodeUnavailable,
				"the coordinators run again, but have not yet removed %v",
				names,
			)
		}
		return protocol.Empty{}, err
	})
	if err != nil {
		return err
	}
	for _, name := range names {
		// A repeated removal changes nothing, but waits for the archives.
		if _, err := rpc.CallLeader(ctx, operator, protocol.RemoveCoordinator, protocol.Node{Name: name}); err != nil {
			return fmt.Errorf("%s is removed, but a restore can undo that until this command succeeds: %w", name, err)
		}
	}
	return nil
}

// refuseAnsweringCoordinators fails if the operator reaches one of names. It must precede the declaration,
// which spreads from any coordinator that accepts it, even if only that coordinator's own link is broken.
func refuseAnsweringCoordinators(ctx context.Context, operator *rpc.Client, addresses, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	var group errgroup.Group
	for _, address := range addresses {
		group.Go(func() error {
			peer, isVerified := operator.ProbeServer(ctx, address)
			if isVerified && peer.Role == protocol.RoleCoordinator && slices.Contains(names, peer.Name) {
				return protocol.NewError(protocol.CodeConflict, "%s is not among the lost coordinators: it answers "+
					"at %s; repair its links to the others, or stop it and repeat this command", peer.Name, address)
			}
			return nil
		})
	}
	return group.Wait()
}

// discoverCoordinatorAddresses returns the addresses in the operator's profile, which may be outdated,
// and those of the leader and the members that the coordinators report.
func discoverCoordinatorAddresses(ctx context.Context, operator *rpc.Client) []string {
	var nodes []protocol.Node
	for reported := operator.FindCoordinators(ctx); len(reported) > 0; {
		calledCount := len(nodes)
		for _, address := range reported {
			if node := (protocol.Node{Address: address}); address != "" && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		groups, failures := callNodes(ctx, operator, nodes[calledCount:], protocol.GetCoordinators, protocol.Empty{})
		reported = nil
		for index, failure := range failures {
			if failure == nil {
				reported = append(reported, rpc.ListAddresses(groups[index].Members)...)
			} else {
				reported = append(reported, protocol.ConvertError(failure).Leader)
			}
		}
	}
	return rpc.ListAddresses(nodes)
}

// sendDeclarationDryRun returns nil once a coordinator would accept the declaration.
func sendDeclarationDryRun(ctx context.Context, operator *rpc.Client, addresses, names []string) error {
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Empty, error) {
		ctx, cancel := context.WithTimeout(ctx, dryRunTimeout)
		defer cancel()
		failures := make([]error, len(addresses))
		var group sync.WaitGroup
		for index, address := range addresses {
			group.Go(
				func() { _, failures[index] = rpc.CallDryRun(ctx, operator, address, protocol.DeclareLost, names) },
			)
		}
		group.Wait()
		return protocol.Empty{}, selectDeclarationError(failures)
	})
	return err
}

// sendDeclaration returns nil once a coordinator has accepted it, or if the removal is complete.
func sendDeclaration(ctx context.Context, operator *rpc.Client, addresses, names []string) error {
	hasUnknownOutcome := false
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Empty, error) {
		var nodes []protocol.Node
		for _, address := range addresses {
			nodes = append(nodes, protocol.Node{Address: address})
		}
		_, failures := callNodes(ctx, operator, nodes, protocol.DeclareLost, names)
		for _, failure := range failures {
			hasUnknownOutcome = hasUnknownOutcome || protocol.GetCode(failure) == protocol.CodeOutcomeUnknown
		}
		return protocol.Empty{}, selectDeclarationError(failures)
	})
	if err != nil && !protocol.IsTransient(err) && hasUnknownOutcome {
		return protocol.NewError(protocol.CodeOutcomeUnknown, "a coordinator that did not answer may accept the "+
			"declaration, although another refused it: %s", protocol.ConvertError(err).Message)
	}
	return err
}

// selectDeclarationError returns nil if any coordinator has accepted the call.
func selectDeclarationError(failures []error) error {
	if slices.Contains(failures, nil) {
		return nil
	}
	// A coordinator that waits knows more than one that does not, or that is unreachable.
	for _, code := range []protocol.Code{protocol.CodeConflict, protocol.CodeNotLeader, protocol.CodeNotReady} {
		index := slices.IndexFunc(failures, func(failure error) bool { return protocol.GetCode(failure) == code })
		if index >= 0 {
			return failures[index]
		}
	}
	return errors.Join(failures...)
}
