package storage

import "cirrus.example/cirrus/internal/storage/admission"

// GetAdmission lets a test occupy the node's window.
func (n *Node) GetAdmission() *admission.Controller { return n.admission }
