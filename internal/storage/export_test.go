package storage

import (
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/protocol"
)

// ReplaceInspector replaces the inspector of a generator that has uploaded to this node.
func (n *Node) ReplaceInspector(manifest protocol.Manifest, inspector screen.Inspector) {
	n.inspections.mutex.Lock()
	defer n.inspections.mutex.Unlock()
	n.inspections.sites[[2]string{manifest.Site, manifest.Table}].inspectors.Add(manifest.GeneratorID, inspector)
}
