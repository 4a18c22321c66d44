package poolbackup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sort"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

type verifier struct {
	tally
	store    objectstore.Store
	manifest *manifest
	// tilePacks has the last pack from which each stream's tiles were read.
	tilePacks map[stream]*loadedPack
}

type loadedPack struct {
	pack
	records map[digest.Digest]filerecord.Record
}

// Verify reads all of the newest backup in store, and contacts no node. It checks the pool log against its signed
// checkpoint, and each file against the digest in that log or in the ledger. Damage is in the report, not an error.
func Verify(
	ctx context.Context, store objectstore.Store, poolKeys poollog.Verifier, scratchDirectory string, progress Progress,
) (*Report, error) {
	newest, err := loadManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	signed, err := poollog.OpenCheckpoint(newest.Checkpoint, poolKeys)
	if err != nil {
		return nil, fmt.Errorf("backup %s of pool %.80q: %w; if it precedes a new pool ID or a key's retirement, pass "+
			"that time's --pool-key", newest.ID, getPoolID(newest.Checkpoint), err)
	}
	v := &verifier{
		store:     store,
		manifest:  newest,
		tally:     newTally(newest, progress),
		tilePacks: map[stream]*loadedPack{},
	}
	var files *inventory
	err = readLedger(ctx, store, newest, func(input io.Reader) (err error) {
		readTile := func(descriptor protocol.TileDescriptor) ([]byte, error) { return v.readTile(ctx, descriptor) }
		files, err = loadInventory(input, filepath.Join(scratchDirectory, "inventory"), readTile)
		return err
	})
	if files != nil {
		defer func() { _ = files.index.Close() }() // The index is discarded.
	}
	if err != nil {
		v.addProblem("%v", err)
		return newest.fillReport(&v.report), ctx.Err()
	}
	if _, err := files.extendLog(logFrontier{}, signed); err != nil {
		v.addProblem("version %d: %v", signed.N, err)
	}
	workers := newWorkerPool(ctx)
	err = workers.waitForTasks(v.startPacks(workers, files))
	return newest.fillReport(&v.report), errors.Join(err, ctx.Err())
}

// newTally measures progress in the bytes of the packs.
func newTally(backup *manifest, progress Progress) tally {
	return tally{progress: progress, stepCount: uint64(backup.fillReport(new(Report)).PackBytes)}
}

// readLedger passes the ledger backup to read, which must consume it, and then checks its digest.
func readLedger(ctx context.Context, store objectstore.Store, backup *manifest, read func(io.Reader) error) error {
	object, err := openObject(ctx, store, backup.getLedgerName())
	hash := sha256.New()
	if err == nil {
		err = errors.Join(read(io.TeeReader(object, hash)), object.Close())
	}
	if actual := digest.Digest(hash.Sum(nil)); err == nil && actual != backup.LedgerDigest {
		err = fmt.Errorf("the object has digest %s; expected %s", actual, backup.LedgerDigest)
	}
	if object.failure != nil || isReadError(err) {
		return fmt.Errorf("%s: %w", backup.getLedgerName(), cmp.Or(object.failure, err))
	} else if err != nil {
		return fmt.Errorf("%s: %w; if it is damaged, delete %s/%s to use the backup before it",
			backup.getLedgerName(), err, manifestDirectory, backup.ID)
	}
	return nil
}

func (v *verifier) readTile(ctx context.Context, descriptor protocol.TileDescriptor) ([]byte, error) {
	s := getTileStream(descriptor.Kind)
	packs := v.manifest.Packs[s]
	packIndex := sort.Search(len(packs), func(index int) bool { return packs[index].End > descriptor.Start })
	if packIndex == len(packs) {
		return nil, errors.New("no pack covers the tile")
	}
	if loaded := v.tilePacks[s]; loaded == nil || loaded.pack != packs[packIndex] {
		// verifyPack reports the damage.
		records, _ := loadPack(ctx, v.store, s, packs[packIndex], new([]byte))
		v.tilePacks[s] = &loadedPack{packs[packIndex], records}
	}
	record, isFound := v.tilePacks[s].records[descriptor.Digest]
	if !isFound {
		return nil, errors.New("the tile is missing")
	}
	if record.Kind == filerecord.KindAbandoned {
		return nil, errAbandonedTile
	}
	return record.Decode()
}

func (v *verifier) startPacks(workers *workerPool, files *inventory) error {
	for _, s := range streams {
		for _, gap := range findGaps(v.manifest.Packs[s], files.ends[s]) {
			v.addProblem("%s has no pack from %d to %d", s.getDirectory(), gap.start, gap.end)
		}
		for _, stored := range v.manifest.Packs[s] {
			var expected []listedFile
			if err := files.visitFiles(s, stored.Start, stored.End, func(file listedFile) error {
				expected = append(expected, file)
				return nil
			}); err != nil {
				v.addProblem("the files of %s from %d to %d are unknown: %v", s, stored.Start, stored.End, err)
			}
			if err := workers.startTask(func(ctx context.Context, buffer *[]byte) error {
				v.verifyPack(ctx, s, stored, expected, buffer)
				return nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *verifier) verifyPack(ctx context.Context, s stream, stored pack, expected []listedFile, buffer *[]byte) {
	defer v.addSteps(uint64(stored.Size))
	var records map[digest.Digest]filerecord.Record
	var err error
	name := stored.getName(s)
	if stored.FileCount > 0 {
		if records, err = loadPack(ctx, v.store, s, stored, buffer); err != nil {
			v.addProblem("%s: %v", name, err)
		}
	}
	if isReadError(err) {
		return
	}
	isDamaged := err != nil
	for _, file := range expected {
		record, isFound := records[file.digest]
		if !isFound {
			v.addProblem("%s: the %s is missing", name, file.describe())
			isDamaged = true
		} else if record.Kind == filerecord.KindAbandoned && len(record.Content) == 0 {
			v.addFile(0, true)
		} else if err := record.Verify(); err != nil {
			v.addProblem("%s: the %s is corrupt: %v", name, file.describe(), err)
			isDamaged = true
		} else {
			v.addFile(len(record.Content), false)
		}
	}
	if isDamaged && stored.FileCount > 0 && !errors.Is(err, fs.ErrNotExist) {
		v.addDamagedPack(name)
	}
}
