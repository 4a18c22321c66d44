package repair

import (
	"cmp"
	"context"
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

// listSilentNodes returns the names of the nodes that are silent and leaving.
func (s *Service) listSilentNodes() []string {
	return slices.DeleteFunc(s.listLeavingNodes(), func(name string) bool { return !s.isSilentAndLeaving(name) })
}

// silenceRecord holds a pool version since which this node has found each of names silent. It is not stored,
// so the operator has to repeat a recall that precedes this node's start.
type silenceRecord struct {
	// restoreID is part of the record, because a restore may lower the pool version.
	restoreID int64
	names     []string
	version   int64
}

// coversNodes reports whether each of names has been silent since r.version. r may be nil.
func (r *silenceRecord) coversNodes(restoreID int64, names []string) bool {
	isUnrecorded := func(name string) bool { return !slices.Contains(r.names, name) }
	return r != nil && r.restoreID == restoreID && !slices.ContainsFunc(names, isUnrecorded)
}

// recordSilence brings s.silence up to date. The version advances whenever another leaving node becomes silent.
func (s *Service) recordSilence(ctx context.Context) error {
	previous := s.silence.Load()
	directory, names := s.members.GetSnapshot(), s.listSilentNodes()
	if len(names) == 0 || directory.IsRestoring {
		s.silence.Store(nil)
		return nil
	}
	record := &silenceRecord{restoreID: directory.RestoreID, names: names}
	if previous.coversNodes(record.restoreID, names) {
		record.version = previous.version
	} else {
		// A lagging catalog would make an earlier recall look new.
		if err := s.catalog.Synchronize(ctx); err != nil {
			return err
		}
		position, err := s.catalog.GetPosition()
		if err != nil {
			return err
		}
		record.version = position.Version
	}
	// If a concurrent call has changed the record, the next call corrects it.
	s.silence.CompareAndSwap(previous, record)
	return nil
}

// lossConsent describes the recalls of the batches that lack an answering majority.
type lossConsent struct {
	// recalledBatch is the first of those batches, if all of them are recalled.
	recalledBatch *protocol.Entry
	// hasNewRecall means that one of them was recalled during the silence. An earlier recall had another
	// reason, and does not give up the versions that precede it.
	hasNewRecall bool
}

// isRecalledSince reports whether a recall from version on is the first that covers batch, or names its release.
// A wider recall that covers batch again is aimed at other batches. recalls is in the order of the pool log.
func isRecalledSince(batch *protocol.Entry, recalls []*protocol.Entry, version int64) bool {
	isFirst := true
	for _, recall := range recalls {
		if !batch.IsRecalledBy(recall) {
			continue
		}
		if recall.Index >= version && (isFirst || recall.ReleaseID != "") {
			return true
		}
		isFirst = false
	}
	return false
}

func (s *Service) findLossConsent() (lossConsent, error) {
	silence := s.silence.Load()
	isRecorded := silence.coversNodes(s.members.GetSnapshot().RestoreID, s.listSilentNodes())
	return catalog.Read(s.catalog, func(store kv.Reader) (consent lossConsent, err error) {
		recalls, err := poollog.GetEntries(store, poollog.ListRecallIndexes(store))
		if err != nil || len(recalls) == 0 {
			return lossConsent{}, err
		}
		for index := range poollog.GetVersion(store) {
			entry, err := poollog.GetEntry(store, index)
			if err != nil {
				return lossConsent{}, err
			}
			layout := layoutlog.FindLayout(store, entry.FileDigest)
			if entry.Kind != protocol.EntryBatch || layout == nil || !s.lacksAnsweringMajority(layout) {
				continue
			}
			if !slices.ContainsFunc(recalls, entry.IsRecalledBy) {
				return lossConsent{}, nil
			}
			consent.recalledBatch = cmp.Or(consent.recalledBatch, entry)
			if isRecorded && isRecalledSince(entry, recalls, silence.version) {
				consent.hasNewRecall = true
			}
		}
		return consent, nil
	})
}
