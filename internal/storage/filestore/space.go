package filestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

// listDisks returns the names of the target nodes whose last reported disk space matches.
func (s *Store) listDisks(matches func(protocol.DiskSpace) bool) []string {
	names := protocol.ListNames(s.members.GetSnapshot().GetTargetNodes())
	return slices.DeleteFunc(names, func(name string) bool {
		health := s.peers.getPeer(name).health.Load()
		return health == nil || !matches(health.Disk)
	})
}

func (s *Store) listFullNodes() []string {
	return s.listDisks(func(space protocol.DiskSpace) bool { return space.IsFull })
}

// HasFullNodes reports whether any target node takes no new file for lack of space.
func (s *Store) HasFullNodes() bool { return len(s.listFullNodes()) > 0 }

// IsSpaceLow reports whether any target node is low on disk space.
func (s *Store) IsSpaceLow() bool {
	return len(s.listDisks(func(space protocol.DiskSpace) bool { return space.IsLow })) > 0
}

// FindMissingSpace returns the full target nodes, and the most bytes that one of them lacks to take
// growthBytes more without being full.
func (s *Store) FindMissingSpace(growthBytes int64) (fullNodes []string, missingBytes int64) {
	fullNodes = s.listFullNodes()
	for _, name := range fullNodes {
		missingBytes = max(missingBytes, ReservedSpace+growthBytes-s.GetPeer(name).GetHealth().Disk.FreeBytes)
	}
	return fullNodes, missingBytes
}

// checkSpace refuses a new file if full disks alone leave too few nodes, since no retry can help.
func (s *Store) checkSpace() error {
	nodeCount := len(s.members.GetSnapshot().GetTargetNodes())
	fullNodes := s.listFullNodes()
	if len(fullNodes) <= erasure.GetFaultCount(nodeCount) {
		return nil
	}
	return protocol.NewError(protocol.CodeStorageFull,
		"the disks of storage nodes %s are full; the alliance operator must enlarge them or add storage nodes",
		strings.Join(fullNodes, ", "))
}

func (s *Store) getWriteProblem(ctx context.Context, site protocol.Peer, _ protocol.Empty) (string, error) {
	if err := cmp.Or(s.checkSpace(), s.checkNextBatch(ctx, site.Name)); err != nil {
		return protocol.ConvertError(err).Message, nil
	}
	if plan := s.PlanWrite(); !plan.AllowsWrite() {
		return fmt.Sprintf("%d of %d storage nodes are writable, and a batch needs %d; tell the operator",
			plan.WritableCount, len(plan.Nodes), plan.GetMinWriteCount()), nil
	}
	if s.catalog.IsLagging() {
		return "the storage nodes that answer do not follow the ledger; tell the operator", nil
	}
	return "", nil
}
