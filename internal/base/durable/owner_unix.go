//go:build unix

package durable

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner of reference, if this process may do so.
func copyOwner(file *os.File, reference fs.FileInfo) {
	if status, isKnown := reference.Sys().(*syscall.Stat_t); isKnown && int(status.Uid) != os.Geteuid() {
		_ = file.Chown(int(status.Uid), int(status.Gid))
	}
}

// copyGroup gives file the group of reference, and reports whether this process could do so.
func copyGroup(file *os.File, reference fs.FileInfo) bool {
	status, isKnown := reference.Sys().(*syscall.Stat_t)
	return isKnown && file.Chown(-1, int(status.Gid)) == nil
}
