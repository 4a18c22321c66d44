package storage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Background work on a file or a table falls to the first capable node, in an order that depends on it. A
// capable node reaches the ledger and minWritableCount writable nodes.

func (n *Node) isResponsibleForFile(layout *protocol.Layout, minWritableCount int) bool {
	directory := n.members.GetSnapshot()
	names := orderForFile(directory.Directory, layout.FileDigest)
	selectedName := selectNodeForFile(names, minWritableCount, n.findHealth)
	if selectedName == n.name {
		return true
	}
	if len(directory.NextStorageNodes) == 0 || selectedName == "" || !n.reachesAdditionalHolder(layout, selectedName) {
		return false
	}
	// The selected node may be unable to read the file, so the node that reaches the most holders migrates it too.
	names = orderByReachableHolders(names, layout, n.findHealth)
	return selectNodeForFile(names, minWritableCount, n.findHealth) == n.name
}

// orderForFile puts the nodes that a migration adds last, if they are few. Their links then carry only their own
// shards, and those links limit the migration. Nodes of 0.6.0 know only the ring.
func orderForFile(directory *protocol.Directory, fileDigest digest.Digest) []string {
	names := protocol.ListNames(directory.GetTargetNodes())
	currentNames := protocol.ListNames(directory.StorageNodes)
	var kept, added []string
	for _, name := range names {
		if slices.Contains(currentNames, name) {
			kept = append(kept, name)
		} else {
			added = append(added, name)
		}
	}
	if 2*len(added) > len(kept) || !directory.HasClusterVersion(protocol.ClusterVersion5) {
		return orderByRing(names, fileDigest)
	}
	return append(orderByRing(kept, fileDigest), orderByRing(added, fileDigest)...)
}

// reachesAdditionalHolder reports whether this node reaches a holder of layout that otherName is known not to reach.
func (n *Node) reachesAdditionalHolder(layout *protocol.Layout, otherName string) bool {
	health := n.store.GetPeer(otherName).GetHealth()
	return health != nil && len(health.ReachableNodes) > 0 && slices.ContainsFunc(layout.Nodes, func(name string) bool {
		return name != protocol.VacantSlot && !slices.Contains(health.ReachableNodes, name) &&
			!n.store.GetPeer(name).IsUnreachable()
	})
}

// orderByReachableHolders sorts names stably by the number of holders of layout that each reaches, highest first.
func orderByReachableHolders(
	names []string, layout *protocol.Layout, findHealth func(name string) *protocol.StorageHealth,
) []string {
	holderCounts := make(map[string]int, len(names))
	for _, name := range names {
		health := findHealth(name)
		for _, holder := range layout.Nodes {
			if health != nil && slices.Contains(health.ReachableNodes, holder) {
				holderCounts[name]++
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int {
		return cmp.Compare(holderCounts[b], holderCounts[a])
	})
}

// selectNodeForFile is selectNode, but prefers the nodes without slow re-encoding. A node with a slow
// uplink answers heartbeats, although its writes time out.
func selectNodeForFile(
	names []string, minWritableCount int, findHealth func(name string) *protocol.StorageHealth,
) string {
	preferredName := selectNode(names, minWritableCount, func(name string) *protocol.StorageHealth {
		if health := findHealth(name); health != nil && !health.HasSlowReencoding {
			return health
		}
		return nil
	})
	return cmp.Or(preferredName, selectNode(names, minWritableCount, findHealth))
}

// findNodeForTable returns "" if no node but excludedName is capable.
func (n *Node) findNodeForTable(table, excludedName string, minWritableCount int) string {
	names := orderForTable(n.members.GetSnapshot().Directory, table)
	return selectNode(names, minWritableCount, func(name string) *protocol.StorageHealth {
		if name == excludedName {
			return nil
		}
		return n.findHealth(name)
	})
}

func orderForTable(directory *protocol.Directory, table string) []string {
	return orderByRendezvous(protocol.ListNames(directory.GetTargetNodes()), digest.Sum([]byte(table)))
}

// orderByRing rotates names to the position of key.
func orderByRing(names []string, key digest.Digest) []string {
	if len(names) == 0 {
		return nil
	}
	start := binary.BigEndian.Uint64(key[:]) % uint64(len(names))
	return slices.Concat(names[start:], names[:start])
}

// orderByRendezvous keeps the order of the other names when one is added or removed, so that the nodes
// with a table's cached votes stay first.
func orderByRendezvous(names []string, key digest.Digest) []string {
	scores := make(map[string]uint64, len(names))
	for _, name := range names {
		hash := digest.Sum(append(key[:], name...))
		scores[name] = binary.BigEndian.Uint64(hash[:])
	}
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int {
		return cmp.Compare(scores[a], scores[b])
	})
}

// findHealth returns nil for a node that does not take this node's shards.
func (n *Node) findHealth(name string) *protocol.StorageHealth {
	target := n.store.GetPeer(name)
	if target.IsUnwritable() {
		return nil
	}
	if name == n.name {
		return new(n.describeHealth())
	}
	// A node is presumed healthy until its first heartbeat.
	return cmp.Or(target.GetHealth(), new(protocol.StorageHealth))
}

// selectNode returns the first capable node of names, or "".
//
// The order does not depend on which nodes the caller reaches, and each node reports its own
// capability. The first capable node therefore selects itself, whatever links are broken. A node
// that cannot reach it may select itself too; the ledger then commits only one result.
func selectNode(names []string, minWritableCount int, findHealth func(name string) *protocol.StorageHealth) string {
	for _, name := range names {
		health := findHealth(name)
		if health != nil && !health.IsLagging && len(names)-len(health.UnwritableNodes) >= minWritableCount {
			return name
		}
	}
	return ""
}
