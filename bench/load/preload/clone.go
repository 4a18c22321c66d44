package preload

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// CloneDirectory copies the data of stopped nodes. It links Pebble's tables, which never change, and
// segments, which change only when a shard is deleted.
func CloneDirectory(source, target string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath := filepath.Join(source, name)
		targetPath := filepath.Join(target, name)
		switch extension := filepath.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(targetPath, 0o700)
		case extension == ".sst" || extension == ".segment":
			return os.Link(sourcePath, targetPath)
		default:
			return copyFile(sourcePath, targetPath)
		}
	})
}

func copyFile(sourcePath, targetPath string) error {
	input, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	output, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = io.Copy(output, input)
		err = errors.Join(err, output.Sync(), output.Close())
	}
	return errors.Join(err, input.Close())
}
