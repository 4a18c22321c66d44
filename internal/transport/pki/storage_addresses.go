package pki

import (
	"encoding/json"
	"os"
	"path/filepath"
)

// storageAddressesFile is separate from profileFile, whose unknown fields earlier releases refuse.
const storageAddressesFile = "storage-nodes.json"

// LoadStorageAddresses returns the addresses that SaveStorageAddresses wrote to a profile directory.
func LoadStorageAddresses(directory string) (addresses []string, _ error) {
	document, err := os.ReadFile(filepath.Join(directory, storageAddressesFile))
	if err == nil {
		err = json.Unmarshal(document, &addresses)
	}
	return addresses, err
}

// SaveStorageAddresses records the storage nodes' addresses in a profile directory.
func SaveStorageAddresses(directory string, addresses []string) error {
	document, err := json.Marshal(addresses)
	if err != nil {
		return err
	}
	return writeFiles(directory, map[string][]byte{storageAddressesFile: append(document, '\n')})
}
