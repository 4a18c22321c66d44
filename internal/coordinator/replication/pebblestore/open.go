package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
)

const (
	databaseDirectory = "replica"
	// corruptionMarker is a file in the database that makes the next Open set it aside.
	corruptionMarker = "CORRUPT"

	// cacheSize includes the memtables.
	cacheSize       = 256 << 20
	memTableSize    = 32 << 20
	bloomBitsPerKey = 10
)

// Open opens or creates the database under directory. A corrupt database is renamed and replaced
// by an empty one. After a later failure, the Store calls onFatal, which must not return.
func Open(directory string, onFatal func(error)) (*Store, error) {
	path := filepath.Join(directory, databaseDirectory)
	if err := durable.MakeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(directory, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("lock %s; stop the coordinator that uses it: %w", directory, err)
	}
	store, err := openDatabase(vfs.Default, path, onFatal)
	if pebblekv.IsCorruption(err) && !isUnsupportedVersion(err) {
		if err = quarantineDatabase(path, err); err == nil {
			store, err = openDatabase(vfs.Default, path, onFatal)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), lock.Close())
	}
	store.lock = lock
	return store, nil
}

func openDatabase(files vfs.FS, path string, onFatal func(error)) (*Store, error) {
	if _, err := os.Stat(filepath.Join(path, corruptionMarker)); err == nil {
		return nil, errors.New("an earlier run detected corruption")
	}
	monitor := &monitor{path: path, onFatal: onFatal}
	retrying := &pebblekv.RetryingFS{FS: files}
	database, err := retrying.OpenDatabase(path, makeOptions(retrying, monitor))
	if err != nil {
		return nil, err
	}
	store := &Store{
		reader: pebblekv.NewReader(database, monitor.checkError), database: database,
		monitor: monitor, continuity: pebblekv.Continuity{Label: databaseDirectory}, cache: newValueCache(),
	}
	if err := store.continuity.VerifyStore(store); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	store.startCommitter()
	return store, nil
}

func makeOptions(files vfs.FS, monitor *monitor) *pebble.Options {
	options := &pebble.Options{
		FS:                         files,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CacheSize:                  cacheSize,
		MemTableSize:               memTableSize,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		// A write stall on the leader stalls every client, so bursts are absorbed instead.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		// The log and the unsealed records are deleted within a minute, so few levels and late compactions copy them least.
		LBaseMaxBytes:         1 << 30,
		L0CompactionThreshold: 8,
		Logger:                monitor,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if errors.Is(err, diskerror.ErrBadSector) { // A compaction would repeat the read without end.
					monitor.reportCorruption(err)
				}
				monitor.Errorf("%v", err)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { monitor.checkError(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // The other levels inherit it.
	return options
}

// isUnsupportedVersion recognizes the intact database of another release. Pebble has no sentinel for it.
func isUnsupportedVersion(err error) bool {
	return strings.Contains(err.Error(), "format major version")
}

// quarantineDatabase renames the database at path. It is never deleted: it may be the last copy.
func quarantineDatabase(path string, cause error) error {
	target := path + ".corrupt-" + time.Now().UTC().Format("20060102T150405.000")
	slog.Error(
		"the database is corrupt and will be copied from the other coordinators; delete the renamed one afterwards",
		"renamed_to",
		target,
		"error",
		cause.Error(),
	)
	if err := os.Rename(path, target); err != nil {
		return err
	}
	return durable.MakeDirectory(path)
}

// monitor handles the failures of one database. It implements pebble.Logger.
type monitor struct {
	path    string
	onFatal func(error)
}

// checkError returns only if err is nil.
func (m *monitor) checkError(err error) {
	if err == nil {
		return
	}
	if (pebble.IsCorruptionError(err) && pebblekv.IsCorruption(err)) || errors.Is(err, diskerror.ErrBadSector) {
		m.reportCorruption(err)
	}
	m.reportFatal(err)
}

func (m *monitor) reportCorruption(err error) {
	m.reportFatal(errors.Join(err, durable.WriteFile(filepath.Join(m.path, corruptionMarker), nil)))
}

func (m *monitor) reportFatal(err error) {
	err = fmt.Errorf("database %s: %w", m.path, err)
	m.onFatal(err)
	panic(err)
}

func (m *monitor) Infof(string, ...any) {}

func (m *monitor) Errorf(format string, arguments ...any) {
	slog.Error("database error", "path", m.path, "error", fmt.Sprintf(format, arguments...))
}

func (m *monitor) Fatalf(format string, arguments ...any) {
	m.reportFatal(fmt.Errorf(format, arguments...))
}
