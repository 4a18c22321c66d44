package coordinator

import (
	"cmp"
	"context"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) changeStorageNodes(
	ctx context.Context, peer protocol.Peer, change protocol.StorageChange,
) (protocol.Empty, error) {
	s.storageChangeMutex.Lock()
	defer s.storageChangeMutex.Unlock()
	if err := s.checkRemainingMajority(ctx, change); err != nil {
		// The fence keeps a delayed copy of the refused request from being decided again.
		return protocol.Empty{}, cmp.Or(s.commitFence(ctx, peer), err)
	}
	return proposeCommand(ctx, s, peer, ledger.ChangeStorageNodes(change))
}

// checkRemainingMajority refuses to remove a storage node that answers, unless most of the others do,
// and suffice for a write without one of them.
// Removing a silent node never makes the rest worse off.
func (s *Server) checkRemainingMajority(ctx context.Context, change protocol.StorageChange) error {
	if len(change.Remove) == 0 {
		return nil
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return err
	}
	directory := readLocal(s, ledger.GetDirectory)
	targets := protocol.MergeNodes(directory.GetTargetNodes(), change.Add)
	survey := s.surveyNodes(ctx)
	var removesAnsweringNode bool
	var remainingCount int
	var silentNames []string
	for _, node := range targets {
		// A node that the same change adds is not surveyed, and counts as answering.
		index := slices.Index(survey.storageNodes, node)
		isSilent := index >= 0 && survey.storageVersions[index] == 0
		if slices.Contains(change.Remove, node.Name) {
			removesAnsweringNode = removesAnsweringNode || !isSilent
			continue
		}
		remainingCount++
		if isSilent {
			silentNames = append(silentNames, node.Name)
		}
	}
	if removesAnsweringNode && remainingCount > 0 && 2*len(silentNames) >= remainingCount {
		return protocol.NewError(protocol.CodeConflict,
			"the removal leaves no reachable majority of the %d other storage nodes; first start or remove %v",
			remainingCount, silentNames)
	}
	// Until a migration ends, a new file must survive a minority of all holders, on the remaining nodes alone.
	holderCount := len(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
	if removesAnsweringNode && remainingCount > 2 && erasure.GetFaultCount(holderCount) >= remainingCount-1 {
		return protocol.NewError(protocol.CodeConflict,
			"while %d storage nodes hold shards, each publish would need all %d that remain; "+
				"remove one node at a time, and wait until its migration has finished", holderCount, remainingCount)
	}
	// The survey also finds every node silent if the caller has gone.
	return ctx.Err()
}
