package state

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

var errChecksum = errors.New("checksum mismatch")

// writeRecord stores value with a checksum, so that corruption cannot lower a recorded cost.
func writeRecord(path string, format codec.Format, value any) error {
	return durable.WriteFileAsDirectoryOwner(path, encodeRecord(format, value))
}

func encodeRecord(format codec.Format, value any) []byte {
	body := format.Marshal(value)
	checksum := digest.Sum(body)
	return append(body, checksum[:]...)
}

func readRecord(path string, format codec.Format, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	body := content[:max(len(content)-len(digest.Digest{}), 0)]
	if checksum := digest.Sum(body); !bytes.Equal(checksum[:], content[len(body):]) {
		return fmt.Errorf("%s is corrupt (%w); restore it from a backup", path, errChecksum)
	}
	if err := format.Unmarshal(body, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
