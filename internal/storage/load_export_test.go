package storage

import (
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// GetAdmission lets a test occupy the node's window.
func (n *Node) GetAdmission() *admission.Controller { return n.admission }

// WasLate reports whether a write has hedged against the named node, which has not been prompt since.
func (n *Node) WasLate(name string) bool { return n.store.GetPeer(name).WasLate() }

// CountWritableNodes returns the number of nodes that a new write would use.
func (n *Node) CountWritableNodes() int { return n.store.PlanWrite().WritableCount }

// GetStore lets a test write a file without an upload.
func (n *Node) GetStore() *filestore.Store { return n.store }
