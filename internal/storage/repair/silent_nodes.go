package repair

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

// Nodes that are being removed and do not answer may be destroyed, or only cut off. If they are half of
// a file's nodes, only the operator can tell, and does so by recalling the batches that they held.

// hasLeft reports whether the named node of layout is no member any more, and so can never serve its shard.
func (s *Service) hasLeft(layout *protocol.Layout, name string) bool {
	directory := s.members.GetSnapshot()
	members := protocol.ListNames(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
	return layout.Epoch <= directory.StorageEpoch && !slices.Contains(members, name)
}

// isSilentAndLeaving reports whether the named node is being removed, and is not known to be running.
func (s *Service) isSilentAndLeaving(name string) bool {
	directory := s.members.GetSnapshot()
	return slices.Contains(protocol.ListNames(directory.StorageNodes), name) &&
		!slices.Contains(protocol.ListNames(directory.GetTargetNodes()), name) &&
		s.store.GetPeer(name).IsUnreachable() && !s.store.HasBrokenLink(name)
}

// lacksAnsweringMajority reports whether at least half of the nodes of layout are silent and leaving.
func (s *Service) lacksAnsweringMajority(layout *protocol.Layout) bool {
	var nodeCount, silentCount int
	for _, name := range layout.Nodes {
		if name != protocol.VacantSlot {
			nodeCount++
		}
		if s.isSilentAndLeaving(name) {
			silentCount++
		}
	}
	return 2*silentCount >= nodeCount
}

// isLossAccepted reports whether some batches lack an answering majority, and all of those are recalled.
func (s *Service) isLossAccepted() (bool, error) {
	return catalog.Read(s.catalog, func(store kv.Reader) (isAccepted bool, err error) {
		recalls, err := poollog.GetEntries(store, poollog.ListRecallIndexes(store))
		if err != nil || len(recalls) == 0 {
			return false, err
		}
		for index := range poollog.GetVersion(store) {
			entry, err := poollog.GetEntry(store, index)
			if err != nil {
				return false, err
			}
			layout := layoutlog.FindLayout(store, entry.FileDigest)
			if entry.Kind != protocol.EntryBatch || layout == nil || !s.lacksAnsweringMajority(layout) {
				continue
			}
			if !slices.ContainsFunc(recalls, entry.IsRecalledBy) {
				return false, nil
			}
			isAccepted = true
		}
		return isAccepted, nil
	})
}
