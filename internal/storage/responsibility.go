package storage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// findResponsibleNode returns the node to which the background work for key falls, or "". The work
// needs a node that reaches the ledger and minWritableCount writable nodes.
func (n *Node) findResponsibleNode(key digest.Digest, minWritableCount int) string {
	names := protocol.ListNames(n.members.GetSnapshot().GetTargetNodes())
	return selectNode(names, key, minWritableCount, n.findHealth)
}

func (n *Node) isResponsible(key digest.Digest, minWritableCount int) bool {
	return n.findResponsibleNode(key, minWritableCount) == n.name
}

// findHealth returns nil for a node that does not take this node's shards.
func (n *Node) findHealth(name string) *protocol.StorageHealth {
	target := n.peers.getPeer(name)
	if target.isUnwritable.Load() {
		return nil
	}
	if name == n.name {
		return new(n.describeHealth())
	}
	// A node is presumed healthy until its first heartbeat.
	return cmp.Or(target.health.Load(), new(protocol.StorageHealth))
}

// selectNode returns the first capable node on the ring of names, from the position of key, or "".
//
// The order does not depend on which nodes the caller reaches, and each node reports its own
// capability. The first capable node therefore selects itself, whatever links are broken. A node
// that cannot reach it may select itself too; the ledger then commits only one result.
func selectNode(
	names []string, key digest.Digest, minWritableCount int, findHealth func(name string) *protocol.StorageHealth,
) string {
	if len(names) == 0 {
		return ""
	}
	start := binary.BigEndian.Uint64(key[:]) % uint64(len(names))
	for _, name := range slices.Concat(names[start:], names[:start]) {
		health := findHealth(name)
		if health != nil && !health.IsLagging && len(names)-len(health.UnwritableNodes) >= minWritableCount {
			return name
		}
	}
	return ""
}
