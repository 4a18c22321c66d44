package profilestore

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
)

// storageAddressesFile is separate from ProfileFile, because it changes with every addition of a node.
const storageAddressesFile = "storage-nodes.json"

type storageAddresses struct {
	FormatVersion int      `json:"format_version"`
	Addresses     []string `json:"addresses"`
}

// LoadStorageAddresses returns the addresses that SaveStorageAddresses wrote to a profile directory.
func LoadStorageAddresses(directory string) ([]string, error) {
	var saved storageAddresses
	document, err := os.ReadFile(filepath.Join(directory, storageAddressesFile))
	if err == nil {
		err = json.Unmarshal(document, &saved)
	}
	return saved.Addresses, err
}

// SaveStorageAddresses records the storage nodes' addresses in a profile directory.
func SaveStorageAddresses(directory string, addresses []string) error {
	document, err := json.Marshal(storageAddresses{FormatVersion, addresses})
	if err != nil {
		return err
	}
	return WriteFiles(directory, map[string][]byte{storageAddressesFile: append(document, '\n')})
}

// AddStorageAddresses keeps the saved addresses, because either list may be the newer one.
func AddStorageAddresses(directory string, addresses []string) error {
	saved, _ := LoadStorageAddresses(directory) // A missing or damaged file is replaced.
	merged := slices.Concat(saved, addresses)
	slices.Sort(merged)
	return SaveStorageAddresses(directory, slices.Compact(merged))
}
