package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
)

const outputLockInterval = 100 * time.Millisecond

// pullOutput is the tree that a pull writes.
type pullOutput struct {
	directory string
	// dataName, if set, is the subdirectory of the batches.
	dataName string
	// writeMetadata, if set, writes metadataPaths once all batches are written. The paths are slash-separated.
	writeMetadata func() error
	metadataPaths []string
}

func (o pullOutput) getDataDirectory() string { return filepath.Join(o.directory, o.dataName) }

// countParquetFiles covers what a query of the directory reads, apart from the metadata: all but hidden subdirectories.
// It follows a link that is the data directory, as the pull does.
func (o pullOutput) countParquetFiles() (count int, _ error) {
	roots := []string{"."}
	dataInfo, err := os.Stat(o.getDataDirectory())
	hasDataDirectory := o.dataName != "" && err == nil
	if hasDataDirectory {
		roots = append(roots, o.dataName)
	}
	// The data directory has its own walk, so the other skips it under any name.
	isDataDirectory := func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return hasDataDirectory && err == nil && os.SameFile(info, dataInfo)
	}
	for _, root := range roots {
		if err := fs.WalkDir(os.DirFS(o.directory), root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case path == root:
				return err
			case entry.IsDir() &&
				(errors.Is(err, fs.ErrPermission) || strings.HasPrefix(entry.Name(), ".") || isDataDirectory(entry)):
				return fs.SkipDir
			case filepath.Ext(path) == ".parquet" && !slices.Contains(o.metadataPaths, path):
				count++
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
	return count, nil
}

// pullView leaves exactly the files of view in the output, or fails.
func pullView(ctx context.Context, view *client.View, output pullOutput, writeBatch batchWriter) (err error) {
	if err := durable.MakeUserDirectory(output.directory); err != nil {
		return err
	}
	// The directory itself is locked, because a query of DIRECTORY/* would read a lock file.
	lock := flock.New(output.directory, flock.SetFlag(os.O_RDONLY))
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := waitForLock(ctx, lock); err != nil {
		return fmt.Errorf("lock %s: %w", output.directory, err)
	}
	if err := prepareOutputDirectory(listFileNames(ctx, view), output); err != nil {
		return err
	}
	dataDirectory := output.getDataDirectory()
	if err := errors.Join(durable.MakeUserDirectory(dataDirectory), removeUnfinishedFiles(dataDirectory)); err != nil {
		return err
	}
	if err := pullBatches(ctx, view, dataDirectory, writeBatch); err != nil {
		return err
	}
	if output.writeMetadata != nil {
		if err := output.writeMetadata(); err != nil {
			return err
		}
	}
	// The lock does not exclude a pull on another machine that mounts the directory.
	count, err := output.countParquetFiles()
	if err == nil && int64(count) != view.BatchCount {
		return fmt.Errorf("%s holds %d Parquet files; expected %d; another program changed it during the pull",
			output.directory, count, view.BatchCount)
	}
	return err
}

// waitForLock does nothing on Windows and on file systems that cannot lock a directory.
func waitForLock(ctx context.Context, lock *flock.Flock) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	defer cli.StartProgress("waiting for another pull", -1).Finish()
	if _, err := lock.TryLockContext(ctx, outputLockInterval); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// removeUnfinishedFiles deletes the temporary files of a killed pull, many of which are whole batches.
func removeUnfinishedFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		// A temporary name ends in digits, so a user's file such as .tmp-notes stays.
		_, suffix, _ := strings.Cut(entry.Name(), "-")
		if durable.IsTemporaryName(entry.Name()) && strings.Trim(suffix, "0123456789") == "" && !entry.IsDir() {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
