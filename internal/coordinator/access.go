package coordinator

import (
	"context"
	"errors"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// proposeCommand replicates a command on behalf of actor and returns its outcome. It first tries the
// command on this replica's state, and answers without a log entry if nothing would change.
func proposeCommand[Value any](
	ctx context.Context,
	s *Server,
	actor protocol.Peer,
	command ledger.Command[Value],
) (value Value, err error) {
	if status, _ := s.replica.GetStatus(); !status.IsLeader {
		return value, s.newNotLeaderError()
	}
	finish, err := s.limits.startWork(ctx, actor)
	if err != nil {
		return value, err
	}
	defer finish()
	if authority, current := rpc.GetAuthority(ctx), s.leadership.Load(); authority.Order != nil &&
		authority.Peer == actor && current != nil {
		finishTurn, waitError := current.tickets.WaitForTurn(ctx, ledger.ParseTicket(authority.Order.Revision))
		if waitError != nil {
			return value, waitError
		}
		defer finishTurn()
		defer func() { s.attachTicket(current, err) }()
	}
	tryCommand := func(store kv.Reader) (commandTrial, error) {
		encoded, err := ledger.PrepareCommand(store, actor, time.Now().UnixMilli(), command)
		// A node's key is never replaced; its name is removed.
		if authority := rpc.GetAuthority(ctx); err == nil && authority.Peer == actor &&
			actor.Role != protocol.RoleStorage {
			guard := ledger.Guard{KeyDigest: digest.Sum(authority.PublicKey), Order: authority.Order}
			encoded, err = ledger.AttachGuard(store, guard, encoded)
		}
		if err != nil {
			return commandTrial{result: &ledger.Result{Err: err}}, nil
		}
		result, hasChanges := ledger.TryCommand(store, encoded)
		if errors.Is(result.Err, ledger.ErrSealed) {
			loadTile := s.tiles.NewCommandLoader(ctx)
			encoded, err = ledger.AttachSealedRecords(store, loadTile, s.client.Identity.Peer, encoded)
			if err != nil {
				return commandTrial{result: &ledger.Result{Err: err}}, nil
			}
			result, hasChanges = ledger.TryCommand(store, encoded)
		}
		return commandTrial{encoded, result, hasChanges}, nil
	}
	var trial commandTrial
	s.replica.View(func(store kv.Reader) { trial, err = tryCommand(store) })
	if !trial.hasChanges {
		// Clients do not retry a refusal, so it must come from a linearizable read.
		trial, err = readLinearizable(ctx, s, tryCommand)
	}
	if err == nil && trial.hasChanges {
		memberCommandBytes.WithLabelValues(actor.Name).Add(float64(len(trial.encoded)))
		trial.result, err = s.commitCommand(ctx, trial.encoded)
	}
	if err != nil {
		return value, err
	}
	if trial.result.Err != nil {
		return value, trial.result.Err
	}
	return trial.result.Value.(Value), nil
}

// attachTicket replaces the revision in the refusal of an outdated request.
func (s *Server) attachTicket(current *leadership, err error) {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal &&
		refusal.Code == protocol.CodeOutdatedRequest && readLocal(s, ledger.GetClusterVersion) >= protocol.ClusterVersion5 {
		refusal.OrderRevision = current.tickets.IssueTicket(refusal.OrderRevision).String()
	}
}

// commitFence takes the place of proposeCommand in an ordered call whose change is no ledger command.
func (s *Server) commitFence(ctx context.Context, operator protocol.Peer) error {
	_, err := proposeCommand(ctx, s, operator, ledger.Fence{})
	return err
}

type commandTrial struct {
	encoded    []byte
	result     *ledger.Result
	hasChanges bool
}

// commitCommand returns the result of an encoded command once it is acknowledged.
func (s *Server) commitCommand(ctx context.Context, encoded []byte) (*ledger.Result, error) {
	result, err := s.replica.Propose(ctx, encoded)
	if err != nil {
		return nil, err
	}
	return result.(*ledger.Result), nil
}

// waitForAgreement returns nil once everything that this replica has read so far is acknowledged.
func (s *Server) waitForAgreement(ctx context.Context) error {
	return s.replica.ViewAgreed(ctx, func(kv.Reader) {})
}

// readAgreed reads this replica's state, which may be stale, and returns once that state is acknowledged.
// Whatever is signed or disclosed must be read this way.
func readAgreed[Value any](
	ctx context.Context,
	s *Server,
	read func(kv.Reader) (Value, error),
) (value Value, err error) {
	if agreementError := s.replica.ViewAgreed(
		ctx,
		func(store kv.Reader) { value, err = read(store) },
	); agreementError != nil {
		var zero Value
		return zero, agreementError
	}
	return value, err
}

// readEarliest is readAgreed for the earliest state that satisfies isSufficient and has all that is acknowledged.
func readEarliest[Value any](
	ctx context.Context, s *Server, isSufficient func(kv.Reader) bool, read func(kv.Reader) (Value, error),
) (value Value, err error) {
	if agreementError := s.replica.ViewEarliest(ctx, isSufficient, func(store kv.Reader) {
		value, err = read(store)
	}); agreementError != nil {
		var zero Value
		return zero, agreementError
	}
	return value, err
}

// handleCommand serves endpoint by proposing the command that newCommand makes of a request.
func handleCommand[Request, Value any, Command ledger.Command[Value]](
	s *Server, endpoint protocol.Endpoint[Request, Value], newCommand func(Request) Command,
) {
	rpc.Handle(s.router, endpoint, func(ctx context.Context, peer protocol.Peer, request Request) (Value, error) {
		return proposeCommand[Value](ctx, s, peer, newCommand(request))
	})
}

// readLocal reads this replica's state, which may be stale.
func readLocal[Value any](s *Server, read func(kv.Reader) Value) (value Value) {
	s.replica.View(func(store kv.Reader) { value = read(store) })
	return value
}

// readLinearizable reads a state that includes every command acknowledged before the call.
// Only the leader can.
func readLinearizable[Value any](
	ctx context.Context,
	s *Server,
	read func(kv.Reader) (Value, error),
) (value Value, err error) {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return value, err
	}
	return readAgreed(ctx, s, read)
}

func (s *Server) authorizeCaller(ctx context.Context, caller protocol.Caller) error {
	if !caller.IsReauthorization {
		s.handover.RecordCall(caller.Peer)
		if caller.Role != protocol.RoleCoordinator {
			s.replica.WaitForElection(ctx)
		}
	}
	return s.checkMember(ctx, caller.Peer, func(member protocol.Member) error { return member.CheckCaller(caller) })
}

// checkMember applies check to peer. Clients do not retry a refusal, so it must come from a
// linearizable read: a follower that does not know the peer sends it to the leader.
func (s *Server) checkMember(ctx context.Context, peer protocol.Peer, check func(protocol.Member) error) error {
	if peer.Role == protocol.RoleCoordinator {
		// Replication must work before this replica has any state.
		return nil
	}
	// Until it has recovered, the replica may hold an old disk that predates a suspension.
	if status, _ := s.replica.GetStatus(); !status.IsRecovered {
		return s.newNotLeaderError()
	}
	if check(s.loadDirectory().GetMember(peer.Name)) == nil {
		return nil
	}
	_, err := readLinearizable(ctx, s, func(store kv.Reader) (protocol.Empty, error) {
		return protocol.Empty{}, check(ledger.GetMember(store, peer.Name))
	})
	return err
}

func (s *Server) newNotLeaderError() error {
	status, _ := s.replica.GetStatus()
	if status.Obstacle != "" {
		refusal := protocol.NewError(protocol.CodeNotLeader, "%s", status.Obstacle)
		refusal.IsRecoveryBlocked = true
		refusal.IsConclusive, refusal.AnswerCount = status.IsObstacleConclusive, status.AnswerCount
		return refusal
	}
	refusal := protocol.NewError(
		protocol.CodeNotLeader,
		"%s is not the leader; a majority of the coordinators must be running",
		s.client.Identity.Name,
	)
	refusal.Leader = status.Leader.Address
	return refusal
}
