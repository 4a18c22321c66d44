package coordinator

import (
	"cmp"
	"context"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/storagechange"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (s *Server) changeStorageNodes(
	ctx context.Context, operator protocol.Peer, change protocol.StorageChange,
) (protocol.Empty, error) {
	if err := s.checkAddedNames(ctx, change); err != nil {
		return protocol.Empty{}, cmp.Or(s.commitFence(ctx, operator), err)
	}
	survey := storagechange.StartSurvey(ctx, s.client, s.loadDirectory().Directory, change)
	// The turn precedes the survey's end, or the ticket would expire and a later request would outdate it.
	if order, current := rpc.GetAuthority(ctx).Order, s.leadership.Load(); order != nil && current != nil {
		finishTurn, err := current.tickets.WaitForTurn(ctx, ledger.ParseTicket(order.Revision))
		if err != nil {
			return protocol.Empty{}, err
		}
		defer finishTurn()
	}
	survey.GetReports()
	s.storageChangeMutex.Lock()
	defer s.storageChangeMutex.Unlock()
	return protocol.Empty{}, storagechange.ApplyChange(ctx, survey, storageLedger{s, operator}, change)
}

// checkAddedNames refuses the name of a removed coordinator, which the ledger does not record.
func (s *Server) checkAddedNames(ctx context.Context, change protocol.StorageChange) error {
	removedNames, err := s.replica.ListRemovedMembers(ctx)
	for _, node := range change.Add {
		if slices.Contains(removedNames, node.Name) && !s.loadDirectory().HasStorageNode(node.Name) {
			return protocol.NewError(protocol.CodeConflict,
				"%s was removed from the coordinators; choose another name", node.Name)
		}
	}
	return err
}

// storageLedger implements storagechange.Ledger.
type storageLedger struct {
	server   *Server
	operator protocol.Peer
}

func (l storageLedger) ReadDirectory(ctx context.Context) (*protocol.Directory, error) {
	if err := l.server.replica.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	return readLocal(l.server, ledger.GetDirectory), nil
}

func (l storageLedger) CommitChange(ctx context.Context, change protocol.StorageChange) error {
	_, err := proposeCommand(ctx, l.server, l.operator, ledger.ChangeStorageNodes(change))
	return err
}

func (l storageLedger) CommitFence(ctx context.Context) error {
	return l.server.commitFence(ctx, l.operator)
}
