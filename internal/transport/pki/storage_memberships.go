package pki

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/protocol"
)

// storageMembershipsFile is separate from storageAddressesFile, which any client of the profile rewrites.
const storageMembershipsFile = "storage-memberships.json"

// StorageMemberships is the content of storageMembershipsFile.
type StorageMemberships = protocol.StorageMemberships

// LoadStorageMemberships returns what SaveStorageMemberships wrote to directory, or the zero value and an error.
func LoadStorageMemberships(directory string) (saved StorageMemberships, _ error) {
	document, err := os.ReadFile(filepath.Join(directory, storageMembershipsFile))
	if err == nil {
		err = json.Unmarshal(document, &saved)
	}
	if err == nil && saved.FormatVersion != profileFormatVersion {
		err = fmt.Errorf("%s has the unknown format_version %d", storageMembershipsFile, saved.FormatVersion)
	}
	if err != nil {
		return StorageMemberships{}, err
	}
	return saved, nil
}

// SaveStorageMemberships records memberships in a coordinator's profile directory. It sets FormatVersion.
func SaveStorageMemberships(directory string, memberships StorageMemberships) error {
	memberships.FormatVersion = profileFormatVersion
	document, err := json.Marshal(memberships)
	if err != nil {
		return err
	}
	return writeFiles(directory, map[string][]byte{storageMembershipsFile: append(document, '\n')})
}
