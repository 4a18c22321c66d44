// Package checkedfile stores data that can be recomputed. It syncs nothing, and a checksum exposes
// a file that a crash or the disk has damaged.
package checkedfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

const checksumSize = 8

// Write replaces the file at path, and creates its directory.
func Write(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, contentError := file.Write(content)
	_, checksumError := file.Write(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(content)))
	return errors.Join(contentError, checksumError, file.Close())
}

// Read returns the content that Write stored.
func Read(path string) ([]byte, error) {
	stored, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	size := len(stored) - checksumSize
	if size < 0 || binary.LittleEndian.Uint64(stored[size:]) != xxhash.Sum64(stored[:size]) {
		return nil, fmt.Errorf("%s does not match its checksum", path)
	}
	return stored[:size], nil
}
