package storage

import "cirrus.example/cirrus/internal/storage/admission"

// GetAdmission lets a test occupy the node's window.
func (n *Node) GetAdmission() *admission.Controller { return n.admission }

// WasLate reports whether a write has hedged against the named node, which has not been prompt since.
func (n *Node) WasLate(name string) bool { return n.peers.getPeer(name).lateTime.Load() != nil }

// CountWritableNodes returns the number of nodes that a new write would use.
func (n *Node) CountWritableNodes() int { return n.planWrite().writableCount }
