//go:build !linux

package durable

import "os"

// DropPageCache only syncs file, because this system has no call that evicts its pages.
func DropPageCache(file *os.File) error { return file.Sync() }
