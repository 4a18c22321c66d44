// Package poolbackup copies the ledger and every file that it names to an object store, and back.
//
// A backup is a manifest, which names a snapshot of the ledger and the packs of that snapshot's files. Objects never
// change, and the manifest is written last, so no interruption affects an earlier backup. Backups share their packs.
// See journal/pool-backup.md.
package poolbackup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

const (
	manifestDirectory = "manifests"
	ledgerDirectory   = "ledgers"
	packDirectory     = "packs"
	// backupNumberLength is the number of digits with which an ID starts.
	backupNumberLength = 10
)

var (
	manifestFormat = codec.Format{Name: "cirrus pool backup", Version: 1}
	// backupIDPattern is a sequence number and a random suffix, with which concurrent backups need no lock.
	backupIDPattern = regexp.MustCompile(`/([0-9]{10}-[0-9A-Z]{8})$`)

	errNoBackup = errors.New("the location holds no complete backup")
)

// manifest is stored with its SHA-256 digest appended.
type manifest struct {
	ID     string
	Number int64
	TimeMs int64
	// Checkpoint is the signed note of the ledger's version.
	Checkpoint string
	// Log lets the next backup verify only the entries that follow.
	Log          logFrontier
	LedgerDigest digest.Digest
	LedgerSize   int64
	// Packs covers each stream from index 0, in order.
	Packs map[stream][]pack
	// AbandonedFiles lists the records without content in each pack, by its Start. Release 0.7.0 listed none.
	AbandonedFiles map[stream]map[uint64][]digest.Digest `cbor:",omitempty"`
}

// logFrontier holds the roots of the complete subtrees of a pool log, by their tlog.StoredHashIndex.
type logFrontier struct {
	Version int64
	Hashes  map[int64]tlog.Hash
}

func (m *manifest) getLedgerName() string { return ledgerDirectory + "/" + m.ID }

// listBackupIDs returns the IDs of the objects in directory, oldest first.
func listBackupIDs(ctx context.Context, store objectstore.Store, directory string) (ids []string, _ error) {
	sizes, err := store.ListObjects(ctx, directory)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if match := backupIDPattern.FindStringSubmatch(name); match != nil {
			ids = append(ids, match[1])
		}
	}
	return ids, err
}

// loadManifest returns that of the newest backup, or errNoBackup.
func loadManifest(ctx context.Context, store objectstore.Store) (*manifest, error) {
	ids, err := listBackupIDs(ctx, store, manifestDirectory)
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, errNoBackup
	}
	// Concurrent backups have the same number, and the order of their IDs is random.
	var newest *manifest
	for _, id := range ids {
		if id[:backupNumberLength] != ids[len(ids)-1][:backupNumberLength] {
			continue
		}
		loaded, err := readManifest(ctx, store, manifestDirectory+"/"+id)
		if err != nil {
			return nil, err
		}
		if newest == nil || cmp.Or(loaded.Log.Version-newest.Log.Version, loaded.TimeMs-newest.TimeMs) > 0 {
			newest = loaded
		}
	}
	return newest, nil
}

func readManifest(ctx context.Context, store objectstore.Store, name string) (*manifest, error) {
	object, err := store.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(object)
	if err := errors.Join(err, object.Close()); err != nil {
		return nil, err
	}
	size := len(content) - len(digest.Digest{})
	if size < 0 || digest.Sum(content[:size]) != digest.Digest(content[size:]) {
		return nil, fmt.Errorf("%s is corrupt; delete it to use the backup before it", name)
	}
	loaded := new(manifest)
	err = manifestFormat.Unmarshal(content[:size], loaded)
	for s, packs := range loaded.Packs {
		for index, stored := range packs {
			packs[index].abandonedCount = len(loaded.AbandonedFiles[s][stored.Start])
		}
	}
	return loaded, err
}

func saveManifest(ctx context.Context, store objectstore.Store, saved *manifest) error {
	content := manifestFormat.Marshal(saved)
	checksum := digest.Sum(content)
	return putBytes(ctx, store, manifestDirectory+"/"+saved.ID, append(content, checksum[:]...))
}

func putBytes(ctx context.Context, store objectstore.Store, name string, content []byte) error {
	return store.PutObject(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// deleteOldBackups deletes no pack, because the newest backup needs nearly all of them.
func deleteOldBackups(ctx context.Context, store objectstore.Store, keptCount int) error {
	ids, err := listBackupIDs(ctx, store, manifestDirectory)
	if err != nil || len(ids) == 0 {
		return err
	}
	oldestKeptID := ids[max(0, len(ids)-keptCount)]
	for _, directory := range []string{manifestDirectory, ledgerDirectory} {
		if ids, err = listBackupIDs(ctx, store, directory); err != nil {
			return err
		}
		for _, id := range ids {
			// The ledger of a concurrent backup has the same number, and may have no manifest yet.
			if isOlder := id[:backupNumberLength] < oldestKeptID[:backupNumberLength]; isOlder {
				if err := store.DeleteObject(ctx, directory+"/"+id); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Report describes a backup, and what a command did with it.
type Report struct {
	ID      string `json:"id"`
	TimeMs  int64  `json:"time_ms"`
	Version int64  `json:"version"`
	// FileCount and PackBytes cover the whole backup. A batch that an earlier backup found pending counts twice.
	FileCount   int64 `json:"file_count"`
	PackBytes   int64 `json:"pack_bytes"`
	LedgerBytes int64 `json:"ledger_bytes"`
	// CopiedFileCount and CopiedBytes cover what this run transferred or verified.
	CopiedFileCount int64 `json:"copied_file_count"`
	CopiedBytes     int64 `json:"copied_bytes"`
	// AbandonedFileCount counts the files that this run found to have been given up before their backup.
	AbandonedFileCount int64 `json:"abandoned_file_count,omitempty"`
	// Problems describes the first 1,000 of ProblemCount missing, unreadable or corrupt objects and files.
	ProblemCount int64    `json:"problem_count"`
	Problems     []string `json:"problems,omitempty"`
	// DamagedPacks names the packs that Verify has read to their end, and found to be incomplete or corrupt.
	DamagedPacks []string `json:"damaged_packs,omitempty"`
}

func (m *manifest) fillReport(report *Report) *Report {
	report.ID, report.TimeMs, report.Version, report.LedgerBytes = m.ID, m.TimeMs, m.Log.Version, m.LedgerSize
	for _, packs := range m.Packs {
		for _, stored := range packs {
			report.FileCount += int64(stored.FileCount)
			report.PackBytes += stored.Size
		}
	}
	return report
}
