package storage

import (
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/protocol"
)

// ReplaceInspector replaces the inspector of a generator that has uploaded to this node.
func (n *Node) ReplaceInspector(manifest protocol.Manifest, inspector screen.Inspector) {
	n.ingest.ReplaceInspector(manifest, inspector)
}

// GetPassCounts is repair.Service.GetPassCounts.
func (n *Node) GetPassCounts() []int64 { return n.repair.GetPassCounts() }
