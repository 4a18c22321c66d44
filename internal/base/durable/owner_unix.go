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
