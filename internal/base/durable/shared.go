package durable

import (
	"os"
	"path/filepath"
)

// WriteSharedFile is WriteFile for data that holds no secret, and that every reader of referencePath must read.
func WriteSharedFile(path string, data []byte, referencePath string) error {
	return replaceFile(path, func(file *os.File) error {
		shareFile(file, referencePath)
		_, err := file.Write(data)
		return err
	})
}

// CreateSharedFile creates an empty file that every reader of referencePath can open. It fails if path exists.
func CreateSharedFile(path, referencePath string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	shareFile(file, referencePath)
	return file.Close()
}

// shareFile ignores errors, because some file systems have neither owners nor permissions.
func shareFile(file *os.File, referencePath string) {
	reference, err := os.Stat(referencePath)
	if err != nil {
		inheritOwner(file)
		return
	}
	// Group permissions would not suffice: this user may be unable to assign the group, and the reference may have an ACL.
	if reference.Mode().Perm()&0o044 != 0 {
		_ = file.Chmod(0o644)
	}
	copyOwner(file, reference)
}

// keepOwner gives file the owner of the file at path, so that root's command does not lock that user out.
// In a directory such as /tmp, anyone may have created that file in order to read its replacement.
func keepOwner(file *os.File, path string) {
	replaced, err := os.Lstat(path)
	if err != nil || !replaced.Mode().IsRegular() {
		return
	}
	if directory, err := os.Stat(filepath.Dir(path)); err == nil && !isWorldWritable(directory) {
		copyOwner(file, replaced)
	}
}

// WriteFileKeepingAccess is WriteFileAsDirectoryOwner, and keeps the group and the permissions of the file that it
// replaces. If this user cannot assign that group, the new file's group gets no more access than others had.
func WriteFileKeepingAccess(path string, data []byte) error {
	replaced, err := os.Lstat(path)
	if err != nil || !replaced.Mode().IsRegular() {
		return WriteFileAsDirectoryOwner(path, data)
	}
	return replaceFile(path, func(file *os.File) error {
		permissions := replaced.Mode().Perm()
		if !copyGroup(file, replaced) {
			permissions = permissions&^0o070 | permissions&0o007<<3
		}
		_ = file.Chmod(permissions) // Some file systems have no permissions.
		_, err := file.Write(data)
		return err
	})
}
