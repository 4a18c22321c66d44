package coordinator

import (
	"cmp"
	"context"
	"net"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (s *Server) addCoordinator(
	ctx context.Context,
	operator protocol.Peer,
	node protocol.Node,
) (empty protocol.Empty, err error) {
	if err := s.commitFence(ctx, operator); err != nil {
		return empty, err
	}
	if _, err := readLinearizable(ctx, s, func(store kv.Reader) (protocol.Empty, error) {
		return empty, cmp.Or(
			validateCoordinator(ledger.GetDirectory(store), node),
			ledger.CheckRemovedName(store, node.Name),
		)
	}); err != nil {
		return empty, err
	}
	return empty, s.replica.AddMember(ctx, node, operator.Name)
}

// validateCoordinator checks node against the members that the replication group does not know.
func validateCoordinator(directory *protocol.Directory, node protocol.Node) error {
	if err := protocol.ValidateIdentifier("name", node.Name); err != nil {
		return err
	}
	if host, port, err := net.SplitHostPort(node.Address); err != nil || host == "" || port == "" {
		return protocol.NewError(protocol.CodeInvalid, "address is %.80q; expected HOST:PORT", node.Address)
	}
	for _, member := range directory.Members {
		if member.Name == node.Name && member.Role != protocol.RoleCoordinator {
			return protocol.NewError(
				protocol.CodeConflict,
				"%s is already a member, with role %s; choose another name",
				node.Name,
				member.Role,
			)
		}
	}
	if slices.Contains(
		rpc.ListAddresses(slices.Concat(directory.StorageNodes, directory.NextStorageNodes)),
		node.Address,
	) {
		return protocol.NewError(protocol.CodeConflict, "address %s belongs to a storage node", node.Address)
	}
	return nil
}

func (s *Server) removeCoordinator(
	ctx context.Context, operator protocol.Peer, node protocol.Node,
) (protocol.Empty, error) {
	if err := s.commitFence(ctx, operator); err != nil {
		return protocol.Empty{}, err
	}
	return protocol.Empty{}, s.replica.RemoveMember(ctx, node.Name, operator.Name)
}

func (s *Server) getCoordinators(
	ctx context.Context,
	_ protocol.Peer,
	_ protocol.Empty,
) (protocol.Coordinators, error) {
	err := s.replica.WaitForReadIndex(ctx)
	status, _ := s.replica.GetStatus()
	return protocol.Coordinators{
		Leader:   status.Leader,
		Term:     status.Term,
		Members:  status.Members,
		Learners: status.Learners,
	}, err
}
