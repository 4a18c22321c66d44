package fault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const flippedBitCount = 64

// getDiskDirectory returns the directory on which disk faults act. A node keeps its profile.
func getDiskDirectory(process *localcluster.Process) string {
	if process.Role == protocol.RoleSite {
		return process.Directory
	}
	return filepath.Join(process.Directory, profilestore.DataDirectory)
}

// listTree returns the directories and regular files under root by relative path. It tolerates
// files that a running process deletes.
func listTree(root string) (map[string]fs.FileInfo, error) {
	tree := map[string]fs.FileInfo{}
	return tree, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && (info.IsDir() || info.Mode().IsRegular()) {
			tree[path] = info
		}
		return err
	})
}

// MeasureDisk returns the space that the files of process occupy, in bytes. It counts neither
// holes nor blocks preallocated past the end of a file.
func MeasureDisk(process *localcluster.Process) (size int64, err error) {
	const blockSize = 512
	tree, err := listTree(getDiskDirectory(process))
	for _, info := range tree {
		size += min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*blockSize)
	}
	return size, err
}

// snapshotDisk copies the disk of a running process as of one instant. The process is paused only
// for a second pass over the files that changed during the first.
func snapshotDisk(process *localcluster.Process, destination string) error {
	source := getDiskDirectory(process)
	copied, err := synchronizeTree(source, destination, nil)
	if err != nil {
		return err
	}
	if err = pauseProcess(process); err == nil {
		_, err = synchronizeTree(source, destination, copied)
	}
	return errors.Join(err, process.SendSignal(syscall.SIGCONT))
}

// synchronizeTree updates destination, whose files had the metadata in copied, to match source.
func synchronizeTree(source, destination string, copied map[string]fs.FileInfo) (map[string]fs.FileInfo, error) {
	tree, err := listTree(source)
	for path := range copied {
		if tree[path] == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(destination, path)))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		info := tree[path]
		previous := copied[path]
		if info.IsDir() {
			err = errors.Join(err, os.MkdirAll(filepath.Join(destination, path), 0o700))
		} else if previous == nil || previous.Size() != info.Size() || !previous.ModTime().Equal(info.ModTime()) {
			err = errors.Join(err, copyFile(filepath.Join(source, path), filepath.Join(destination, path)))
		}
	}
	return tree, err
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = io.Copy(output, input)
		err = errors.Join(err, output.Close())
	}
	return errors.Join(err, input.Close())
}

// corruptDisk flips bits at offsets that are uniform over all bytes under directory.
func corruptDisk(directory string, random *rand.Rand) error {
	tree, err := listTree(directory)
	maps.DeleteFunc(tree, func(_ string, info fs.FileInfo) bool { return info.IsDir() || info.Size() == 0 })
	if err != nil || len(tree) == 0 {
		return errors.Join(fmt.Errorf("found no data to corrupt in %s", directory), err)
	}
	paths := slices.Sorted(maps.Keys(tree))
	sizes := make([]float64, len(paths))
	for index, path := range paths {
		sizes[index] = float64(tree[path].Size())
	}
	files := distuv.NewCategorical(sizes, random)
	for range flippedBitCount {
		path := paths[int(files.Rand())]
		err = errors.Join(err, flipBit(filepath.Join(directory, path), random.Int64N(8*tree[path].Size())))
	}
	return err
}

func flipBit(path string, bitOffset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], bitOffset/8); err == nil {
		value[0] ^= 1 << (bitOffset % 8)
		_, err = file.WriteAt(value[:], bitOffset/8)
	}
	return errors.Join(err, file.Close())
}
