package coordinator

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

// proposeCommand replicates a command on behalf of actor and returns its outcome.
func proposeCommand[Value any](ctx context.Context, s *Server, actor protocol.Peer, command ledger.Command[Value]) (value Value, err error) {
	var encoded []byte
	prepare := func(store kv.Reader) {
		encoded, err = ledger.PrepareCommand(store, actor, time.Now().UnixMilli(), command)
	}
	s.replica.View(prepare)
	if err != nil {
		// Clients do not retry a refusal, so it must come from a linearizable read.
		if err := s.replica.WaitForReadIndex(ctx); err != nil {
			return value, err
		}
		s.replica.View(prepare)
	}
	if err != nil {
		return value, err
	}
	untyped, err := s.replica.Propose(ctx, encoded)
	if err != nil {
		return value, err
	}
	result := untyped.(*ledger.Result)
	if result.Err != nil {
		return value, result.Err
	}
	return result.Value.(Value), nil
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
func readLinearizable[Value any](ctx context.Context, s *Server, read func(kv.Reader) (Value, error)) (value Value, err error) {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return value, err
	}
	s.replica.View(func(store kv.Reader) { value, err = read(store) })
	return value, err
}

func (s *Server) authorizeCaller(ctx context.Context, caller protocol.Caller) error {
	return s.checkMember(ctx, caller.Peer, func(member protocol.Member) error { return member.CheckCaller(caller) })
}

// checkMember applies check to peer. Clients do not retry a refusal, so it must come from a
// linearizable read: a follower that does not know the peer sends it to the leader.
func (s *Server) checkMember(ctx context.Context, peer protocol.Peer, check func(protocol.Member) error) error {
	switch peer.Role {
	case protocol.RoleCoordinator:
		// Replication must work before this replica has any state.
		return nil
	case protocol.RoleStorage:
		s.storageContacts.Store(peer.Name, time.Now())
	}
	// Until it has recovered, the replica may hold an old disk that predates a suspension.
	if status, _ := s.replica.GetStatus(); !status.IsRecovered {
		return s.newNotLeaderError()
	}
	if check(s.loadDirectory().members[peer.Name]) == nil {
		return nil
	}
	_, err := readLinearizable(ctx, s, func(store kv.Reader) (protocol.Empty, error) {
		return protocol.Empty{}, check(ledger.GetMember(store, peer.Name))
	})
	return err
}

func (s *Server) newNotLeaderError() error {
	status, _ := s.replica.GetStatus()
	if refusal := s.describeBlockedRecovery(status); refusal != nil {
		return refusal
	}
	refusal := protocol.NewError(protocol.CodeNotLeader, "%s is not the leader; a majority of the coordinators must be running", s.client.Identity.Name)
	refusal.Leader = status.Leader.Address
	return refusal
}
