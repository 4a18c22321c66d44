//go:build !linux

package durable

// DropPageCache only syncs file, because this system has no call that evicts its pages.
func DropPageCache(file File) error { return file.Sync() }
