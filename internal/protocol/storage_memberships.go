package protocol

// StorageMemberships holds the fields of a Directory that determine the quorums of the archives.
type StorageMemberships struct {
	// FormatVersion matters only in a profile's file.
	FormatVersion    int    `json:"format_version"`
	Revision         uint64 `json:"revision"`
	RestoreID        int64  `json:"restore_id,omitempty"`
	StorageNodes     []Node `json:"storage_nodes"`
	NextStorageNodes []Node `json:"next_storage_nodes,omitempty"`
}

// GetStorageMemberships returns the storage memberships at the revision of d.
func (d *Directory) GetStorageMemberships() StorageMemberships {
	return StorageMemberships{
		Revision: d.Revision, RestoreID: d.RestoreID,
		StorageNodes: d.StorageNodes, NextStorageNodes: d.NextStorageNodes,
	}
}
