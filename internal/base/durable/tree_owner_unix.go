//go:build unix

package durable

import (
	"os"
	"syscall"
)

// InheritTreeOwner gives the entry name of directory, and everything under it, the owner of its parent directory if
// root owns it, and below name also the parent's group permissions. It follows no symbolic link under directory. It ignores errors, because some file systems have no owners.
func InheritTreeOwner(directory, name string) {
	if os.Geteuid() != 0 {
		return
	}
	if parent, err := os.OpenRoot(directory); err == nil {
		inheritTreeOwner(parent, name, false)
		_ = parent.Close()
	}
}

func inheritTreeOwner(parent *os.Root, name string, inheritsGroupAccess bool) {
	parentInfo, err := parent.Stat(".")
	if err != nil {
		return
	}
	info, err := parent.Lstat(name)
	// A file with several hard links may also be outside the tree.
	if err != nil || !info.IsDir() && (!info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink != 1) {
		return
	}
	// The parent's owner may replace name with a link or a FIFO at any time.
	file, err := parent.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if opened, err := file.Stat(); err != nil || !os.SameFile(info, opened) {
		return
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid == 0 && !isWorldWritable(parentInfo) {
		if int(owner.Gid) == os.Getegid() {
			copyOwner(file, parentInfo)
		} else {
			// Another group may be what gives a user access.
			_ = file.Chown(int(parentInfo.Sys().(*syscall.Stat_t).Uid), -1)
		}
		// A user that owns neither directory has access only through the group of a volume.
		if groupBits := parentInfo.Mode().Perm() & 0o070; inheritsGroupAccess && groupBits&0o020 != 0 {
			if !info.IsDir() {
				groupBits &^= 0o010
			}
			_ = file.Chmod(info.Mode() | groupBits)
		}
		_ = file.Sync()
	}
	if !info.IsDir() {
		return
	}
	directory, err := parent.OpenRoot(name)
	if err != nil {
		return
	}
	defer func() { _ = directory.Close() }()
	if opened, err := directory.Stat("."); err == nil && os.SameFile(info, opened) {
		childNames, _ := file.Readdirnames(0)
		for _, childName := range childNames {
			inheritTreeOwner(directory, childName, true)
		}
	}
}
