package storage

// ReportsFullDisk reports whether the last heartbeat of the named node found its disk full.
func (n *Node) ReportsFullDisk(name string) bool {
	health := n.store.GetPeer(name).GetHealth()
	return health != nil && health.Disk.IsFull
}
