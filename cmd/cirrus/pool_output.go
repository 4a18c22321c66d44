package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
)

const outputLockInterval = 100 * time.Millisecond

// pullView leaves exactly the files of view in outputDirectory, or fails.
func pullView(ctx context.Context, view *client.View, outputDirectory string, writeBatch batchWriter) (err error) {
	if err := durable.MakeUserDirectory(outputDirectory); err != nil {
		return err
	}
	// The directory itself is locked, because a query of DIRECTORY/* would read a lock file.
	lock := flock.New(outputDirectory, flock.SetFlag(os.O_RDONLY))
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := waitForLock(ctx, lock); err != nil {
		return fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	if err := prepareOutputDirectory(ctx, view, outputDirectory); err != nil {
		return err
	}
	if err := removeUnfinishedFiles(outputDirectory); err != nil {
		return err
	}
	if err := pullBatches(ctx, view, outputDirectory, writeBatch); err != nil {
		return err
	}
	// The lock does not exclude a pull on another machine that mounts the directory.
	count, err := countParquetFiles(outputDirectory)
	if err == nil && int64(count) != view.BatchCount {
		return fmt.Errorf("%s holds %d Parquet files; expected %d; another program changed it during the pull",
			outputDirectory, count, view.BatchCount)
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
