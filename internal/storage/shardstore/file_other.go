//go:build !linux

package shardstore

import (
	"errors"
	"os"
)

func createSegment(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func syncData(file *os.File) error { return file.Sync() }

func punchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }
