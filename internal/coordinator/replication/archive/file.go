package archive

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
)

// syncInterval applies to a node that the leader does not ask to sync.
const syncInterval = time.Second

// extent describes the valid prefix of an archive file.
type extent struct {
	end                protocol.ArchivePosition
	size, snapshotSize int64
}

func (e *extent) addFrame(frame *Frame) {
	e.size += frame.encodedSize
	if e.end.IsZero() {
		e.snapshotSize = e.size
	}
	e.end = frame.End
}

// scanFrames returns the extent of the intact frames of input, and the error that ended them.
func scanFrames(input io.Reader) (scanned extent, _ error) {
	for frame, err := range ReadFrames(bufio.NewReader(input)) {
		if err != nil {
			return scanned, err
		}
		scanned.addFrame(frame)
	}
	return scanned, nil
}

// file is an archive on disk. It holds no descriptor, so that it cannot write to a deleted file.
type file struct {
	extent
	path string
	// reserve is the free space that a snapshot must leave.
	reserve      uint64
	isDirty      bool
	lastSyncTime time.Time
	// synced is the prefix that is known to be on the disk.
	synced extent
	// hasFailedSync holds from a failed sync until the file is truncated to synced.
	hasFailedSync bool
	// isSyncFailing holds from a failed sync until a successful one.
	isSyncFailing bool
	// needsLoad reports that extent may not describe the disk.
	needsLoad bool
	// syncFile, if set, replaces (*os.File).Sync.
	syncFile func(*os.File) error
	// wrapInput, if set, replaces the content that load reads.
	wrapInput func(io.ReaderAt) io.ReaderAt
	// beforeScan, if set, precedes each verification.
	beforeScan func()
}

// verifyFrames is scanFrames for the content of the file. Any goroutine may call it.
func (f *file) verifyFrames(input io.Reader) (extent, error) {
	if f.beforeScan != nil {
		f.beforeScan()
	}
	return scanFrames(input)
}

// load verifies the file as the disk holds it, and truncates it at the first damaged frame.
func (f *file) load() error {
	if err := f.discardUnsyncedFrames(); err != nil {
		return err
	}
	f.extent, f.synced, f.needsLoad = extent{}, extent{}, false
	if err := f.prepareDirectory(); err != nil {
		return err
	}
	input, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	if err := durable.DropPageCache(input); err != nil {
		return err
	}
	var content io.ReaderAt = input
	if f.wrapInput != nil {
		content = f.wrapInput(content)
	}
	content = diskerror.RetryingReader{File: content, Directory: filepath.Dir(f.path)}
	scanned, err := f.verifyFrames(io.NewSectionReader(content, 0, math.MaxInt64))
	if errors.Is(err, errDamaged) {
		slog.Warn("truncating the ledger archive at a damaged frame", "path", f.path, "offset", scanned.size)
		err = os.Truncate(f.path, scanned.size)
	} else if errors.Is(err, diskerror.ErrBadSector) {
		err = f.copyReadablePrefix(content, scanned)
	}
	if err == nil {
		f.extent, f.synced = scanned, scanned
	}
	return err
}

// copyReadablePrefix replaces a file that has a bad sector. The old file stays, so that the sector is not used again.
func (f *file) copyReadablePrefix(content io.ReaderAt, readable extent) error {
	// Without the link, the frames after the sector are lost, as they are after any other damage.
	path, err := f.linkAsDiscarded(readable.end)
	slog.Warn("truncating the ledger archive at a bad sector", "original", path, "offset", readable.size, "error", err)
	return durable.WriteLargeFile(f.path, io.NewSectionReader(content, 0, readable.size))
}

// linkAsDiscarded gives the file a second name, for its content up to end.
func (f *file) linkAsDiscarded(end protocol.ArchivePosition) (path string, _ error) {
	path = GetDiscardedPath(filepath.Dir(filepath.Dir(f.path)), end)
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return path, err
	}
	if err := os.Link(f.path, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return path, err
	}
	return path, durable.SyncDirectory(filepath.Dir(path))
}

// discardUnsyncedFrames follows a failed sync. The kernel then marks the lost pages as clean, so they
// can still be read, and the next sync succeeds without writing them.
func (f *file) discardUnsyncedFrames() error {
	if !f.hasFailedSync {
		return nil
	}
	f.extent = f.synced
	if err := os.Truncate(f.path, f.size); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.hasFailedSync = false
	return nil
}

// prepareDirectory also deletes the partial snapshot that a crash may have left.
func (f *file) prepareDirectory() error {
	directory := filepath.Dir(f.path)
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !slices.Contains([]string{filepath.Base(f.path), stateName, acknowledgedName}, entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// isChanged reports that the file was deleted or resized, or that a write to it or a scrub failed.
func (f *file) isChanged() bool {
	info, err := os.Stat(f.path)
	if err != nil || f.hasFailedSync || f.needsLoad {
		return true
	}
	return info.Size() != f.size
}

var errNoReserve = errors.New("a snapshot of the ledger does not fit")

// reserveWriter fails instead of leaving less than reserve bytes free for the node's shards.
type reserveWriter struct {
	output    io.Writer
	directory string
	reserve   uint64
	// uncheckedSize is the number of bytes written since the last check.
	uncheckedSize int
}

func (w *reserveWriter) Write(data []byte) (int, error) {
	const checkInterval = 16 << 20
	w.uncheckedSize += len(data)
	// A snapshot that is smaller than checkInterval is no threat, and is written to a full disk too.
	if w.uncheckedSize > checkInterval {
		w.uncheckedSize = 0
		usage, err := vfs.Default.GetDiskUsage(w.directory)
		if err != nil {
			return 0, err
		}
		if usage.AvailBytes < w.reserve {
			return 0, fmt.Errorf(
				"%w: %s must keep %d MiB free; enlarge the disk",
				errNoReserve,
				w.directory,
				w.reserve>>20,
			)
		}
	}
	return w.output.Write(data)
}

// replace makes the frames of snapshot the whole file, if they are complete and prepare accepts their end.
func (f *file) replace(snapshot io.Reader, prepare func(end protocol.ArchivePosition) error) error {
	var scanned extent
	err := durable.WriteStream(f.path, func(output io.Writer) (err error) {
		writer := &reserveWriter{output: output, directory: filepath.Dir(f.path), reserve: f.reserve}
		scanned, err = scanFrames(io.TeeReader(snapshot, writer))
		if err == nil && scanned.end.IsZero() {
			return errDamaged
		} else if err == nil && prepare != nil {
			return prepare(scanned.end)
		}
		return err
	})
	if err == nil {
		f.extent, f.synced = scanned, scanned
	}
	return err
}

// syncFrames syncs the appended frames at once.
func (f *file) syncFrames() error {
	f.lastSyncTime = time.Time{}
	return f.appendFrame(nil)
}

// appendFrame appends encoded, which may be empty, and syncs the file if that is due.
func (f *file) appendFrame(encoded []byte) (err error) {
	if len(encoded) == 0 && !f.isDirty {
		return nil
	}
	output, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	if len(encoded) > 0 {
		frame, err := readFrame(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		if _, err := output.Write(encoded); err != nil {
			return errors.Join(err, output.Truncate(f.size))
		}
		f.addFrame(frame)
		f.isDirty = true
	}
	if time.Since(f.lastSyncTime) < syncInterval {
		return nil
	}
	f.isDirty = false
	f.lastSyncTime = time.Now()
	syncFile := f.syncFile
	if syncFile == nil {
		syncFile = (*os.File).Sync
	}
	if err := syncFile(output); err != nil {
		f.hasFailedSync, f.isSyncFailing = true, true
		return errors.Join(err, f.discardUnsyncedFrames())
	}
	f.synced, f.isSyncFailing = f.extent, false
	return nil
}
