package storage

import (
	"context"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// ReplaceInspector replaces the inspector of a generator that has uploaded to this node.
func (n *Node) ReplaceInspector(manifest protocol.Manifest, inspector screen.Inspector) {
	n.ingest.ReplaceInspector(manifest, inspector)
}

// GetPassCounts is repair.Service.GetPassCounts.
func (n *Node) GetPassCounts() []int64 { return n.repair.GetPassCounts() }

// SuspendFitsIfResponsible suspends the node's fits if those of table fall to it.
func (n *Node) SuspendFitsIfResponsible(ctx context.Context, table string) (isSuspended bool) {
	return fitterNode{n}.IsResponsible(table) && n.fitter.SuspendFits(ctx) == nil
}

// ReportsFullDisk reports whether the last heartbeat of the named node found its disk full.
func (n *Node) ReportsFullDisk(name string) bool {
	health := n.store.GetPeer(name).GetHealth()
	return health != nil && health.Disk.IsFull
}

// GetAdmission lets a test occupy the node's window.
func (n *Node) GetAdmission() *admission.Controller { return n.admission }

// WasLate reports whether a write has hedged against the named node, which has not been prompt since.
func (n *Node) WasLate(name string) bool { return n.store.GetPeer(name).WasLate() }

// CountWritableNodes returns the number of nodes that a new write would use.
func (n *Node) CountWritableNodes() int { return n.store.PlanWrite().WritableCount }

// GetStore lets a test write a file without an upload.
func (n *Node) GetStore() *filestore.Store { return n.store }

// IsVoteHolder is fitter.Node.IsVoteHolder.
func (n *Node) IsVoteHolder(table string) bool { return fitterNode{n}.IsVoteHolder(table) }
