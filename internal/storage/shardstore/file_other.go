//go:build !linux

package shardstore

import (
	"errors"
	"os"
)

func syncData(file *os.File) error { return file.Sync() }

func punchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }

func adviseHugePages([]byte) {}
