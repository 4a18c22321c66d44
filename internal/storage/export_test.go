package storage

import (
	"context"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/protocol"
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
