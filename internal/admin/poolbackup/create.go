package poolbackup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// CreateOptions configure Create.
type CreateOptions struct {
	// DownloadLedger writes a complete ledger backup to path.
	DownloadLedger func(path string) error
	// ScratchDirectory is empty, and has space for the ledger backup. The caller deletes it.
	ScratchDirectory string
	// KeptCount is the positive number of backups that remain.
	KeptCount int
	Progress  Progress
}

type creator struct {
	tally
	store     objectstore.Store
	nodes     *nodeSet
	inventory *inventory
	workers   *workerPool

	packMutex sync.Mutex
	next      *manifest
}

// Create adds a backup of the current version to store. It copies only the files of which store has no pack.
func Create(
	ctx context.Context,
	operator *rpc.Client,
	store objectstore.Store,
	options CreateOptions,
) (*Report, error) {
	previous, err := loadManifest(ctx, store)
	if errors.Is(err, errNoBackup) {
		previous = new(manifest)
	} else if err != nil {
		return nil, err
	}
	c := &creator{store: store, tally: tally{progress: options.Progress}, next: &manifest{
		ID: fmt.Sprintf("%010d-%.8s", previous.Number+1, rand.Text()), Number: previous.Number + 1,
		TimeMs: time.Now().UnixMilli(), Packs: map[stream][]pack{},
		AbandonedFiles: map[stream]map[uint64][]digest.Digest{},
	}}
	if c.nodes, err = newNodeSet(ctx, operator); err != nil {
		return nil, err
	}
	ledgerPath := filepath.Join(options.ScratchDirectory, "ledger")
	if err := options.DownloadLedger(ledgerPath); err != nil {
		return nil, err
	}
	ledgerFile, err := os.Open(ledgerPath)
	if err != nil {
		return nil, err
	}
	err = c.copySnapshot(ctx, ledgerFile, filepath.Join(options.ScratchDirectory, "inventory"), previous)
	if err := errors.Join(err, ledgerFile.Close()); err != nil {
		return nil, err
	}
	if err := saveManifest(ctx, store, c.next); err != nil {
		return nil, err
	}
	if err := deleteOldBackups(ctx, store, options.KeptCount); err != nil {
		return nil, fmt.Errorf("backup %s is complete, but older ones were not deleted: %w", c.next.ID, err)
	}
	return c.next.fillReport(&c.report), nil
}

// copySnapshot stores everything but the manifest.
func (c *creator) copySnapshot(
	ctx context.Context,
	ledgerFile *os.File,
	directory string,
	previous *manifest,
) (err error) {
	hash := sha256.New()
	readTile := func(descriptor protocol.TileDescriptor) ([]byte, error) { return c.downloadTile(ctx, descriptor) }
	if c.inventory, err = loadInventory(io.TeeReader(ledgerFile, hash), directory, readTile); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.inventory.index.Close()) }()
	c.next.LedgerDigest = digest.Digest(hash.Sum(nil))
	if c.next.LedgerSize, err = ledgerFile.Seek(0, io.SeekCurrent); err != nil {
		return err
	}
	if err := c.verifyLog(ctx, previous); err != nil {
		return err
	}
	c.workers = newWorkerPool(ctx)
	if err := c.workers.waitForTasks(c.startPacks(ctx, previous)); err != nil {
		return err
	}
	for _, packs := range c.next.Packs {
		slices.SortFunc(packs, func(first, second pack) int { return int(first.Start) - int(second.Start) })
	}
	return c.store.PutObject(ctx, c.next.getLedgerName(), io.NewSectionReader(ledgerFile, 0, c.next.LedgerSize))
}

func (c *creator) downloadTile(ctx context.Context, descriptor protocol.TileDescriptor) ([]byte, error) {
	var record filerecord.Record
	keepRecord := func(received filerecord.Record) { record = received }
	if err := c.nodes.downloadFiles(ctx, []listedFile{describeTile(descriptor)}, new([]byte), keepRecord); err != nil {
		return nil, err
	}
	if record.Kind == filerecord.KindAbandoned {
		return nil, errAbandonedTile
	}
	return record.Decode()
}

// verifyLog checks that the snapshot's pool log is the signed one, and that it extends that of previous.
func (c *creator) verifyLog(ctx context.Context, previous *manifest) error {
	operator := c.nodes.operator
	request := protocol.CheckpointRequest{Version: int64(c.inventory.ends[streamPool])}
	response, err := rpc.CallLeader(ctx, operator, protocol.GetCheckpoint, request)
	if err != nil {
		return err
	}
	signed, err := poollog.OpenCheckpoint(response.Note, operator.Identity.PoolVerifier)
	if err != nil {
		return err
	}
	c.next.Checkpoint = response.Note
	c.next.Log, err = c.inventory.extendLog(previous.Log, signed)
	if errors.Is(err, errOtherLog) && previous.Log.Version > 0 {
		return fmt.Errorf("version %d of the exchange does not extend version %d of backup %s, which is another "+
			"alliance's or has versions that a restore lost; use another location",
			signed.N, previous.Log.Version, previous.ID)
	}
	return err
}

// indexRange is a part of a stream that no pack of the previous backup covers.
type indexRange struct{ start, end uint64 }

func (c *creator) startPacks(ctx context.Context, previous *manifest) error {
	sizes, gaps := map[stream]map[string]int64{}, map[stream][]indexRange{}
	incompletePacks := map[stream][]pack{}
	for _, s := range streams {
		var err error
		if sizes[s], err = c.store.ListObjects(ctx, s.getDirectory()); err != nil {
			return err
		}
		// Under a new pool ID, only the pool log is known to continue the previous backup's.
		if s == streamPool || getPoolID(previous.Checkpoint) == getPoolID(c.next.Checkpoint) {
			c.next.Packs[s] = slices.DeleteFunc(previous.Packs[s], func(stored pack) bool {
				name := stored.getName(s)
				isDamaged := stored.FileCount > 0 && sizes[s][name] != stored.Size
				delete(sizes[s], name)
				return isDamaged || stored.End > c.inventory.ends[s] || c.hasReplacedTile(s, stored)
			})
		}
		gaps[s] = findGaps(c.next.Packs[s], c.inventory.ends[s])
		for _, gap := range gaps[s] {
			c.stepCount += getStepCount(s, gap.start, gap.end)
		}
		c.next.Packs[s] = slices.DeleteFunc(c.next.Packs[s], func(stored pack) bool {
			if stored.abandonedCount > 0 {
				incompletePacks[s] = append(incompletePacks[s], stored)
				c.stepCount += getStepCount(s, stored.Start, stored.End)
			}
			return stored.abandonedCount > 0
		})
	}
	for _, s := range streams {
		for _, stored := range incompletePacks[s] {
			if err := c.workers.startTask(func(ctx context.Context, buffer *[]byte) error {
				return c.completePack(ctx, s, stored, previous.AbandonedFiles[s][stored.Start], buffer)
			}); err != nil {
				return err
			}
		}
		for _, gap := range gaps[s] {
			if err := c.startRange(s, gap, sizes[s]); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasReplacedTile reports that the ledger has replaced a tile of layouts since stored was written.
func (c *creator) hasReplacedTile(s stream, stored pack) bool {
	if s != getTileStream(protocol.TileLayouts) {
		return false
	}
	var fileDigests []digest.Digest
	err := c.inventory.visitFiles(s, stored.Start, stored.End, func(file listedFile) error {
		fileDigests = append(fileDigests, file.digest)
		return nil
	})
	return err != nil || digest.Sum(encodeDigests(fileDigests)) != stored.ListDigest
}

func getPoolID(checkpoint string) string {
	poolID, _, _ := strings.Cut(checkpoint, "\n")
	return poolID
}

// getStepCount measures progress in pool log entries, whose files have nearly all of the bytes.
func getStepCount(s stream, start, end uint64) uint64 {
	if s != streamPool {
		return 0
	}
	return end - start
}

func findGaps(packs []pack, end uint64) (gaps []indexRange) {
	var start uint64
	for _, stored := range append(slices.Clip(packs), pack{Start: end}) {
		if stored.Start > start {
			gaps = append(gaps, indexRange{start, stored.Start})
		}
		start = stored.End
	}
	return gaps
}

// startRange divides gap into the same packs as an interrupted backup did, whose objects are in sizes.
func (c *creator) startRange(s stream, gap indexRange, sizes map[string]int64) error {
	var files []listedFile
	var fileDigests []digest.Digest
	var byteCount int64
	startPack := func(end uint64) error {
		list, packedFiles := encodeDigests(fileDigests), files
		planned := pack{Start: gap.start, End: end, FileCount: len(files), ListDigest: digest.Sum(list)}
		capacity := len(list) + len(files)*filerecord.HeaderSize + int(byteCount)
		gap.start, files, fileDigests, byteCount = end, nil, nil, 0
		if planned.Size = sizes[planned.getName(s)]; planned.Size > 0 || planned.FileCount == 0 {
			c.addPack(s, planned, nil)
			return nil
		}
		return c.workers.startTask(func(ctx context.Context, buffer *[]byte) error {
			// Unlike slices.Grow, make touches no page of the part that compression leaves unused.
			if cap(*buffer) < capacity {
				*buffer = make([]byte, 0, capacity+capacity/4)
			}
			*buffer = append((*buffer)[:0], list...)
			return c.copyPack(ctx, s, planned, packedFiles, buffer)
		})
	}
	err := c.inventory.visitFiles(s, gap.start, gap.end, func(file listedFile) (err error) {
		if byteCount >= packSize || len(files) == protocol.MaxBackupFileCount {
			err = startPack(file.index)
		}
		files, fileDigests, byteCount = append(files, file), append(fileDigests, file.digest), byteCount+file.size
		return err
	})
	if err != nil {
		return err
	}
	return startPack(gap.end)
}

func (c *creator) copyPack(ctx context.Context, s stream, planned pack, files []listedFile, buffer *[]byte) error {
	abandoned, err := c.downloadRecords(ctx, files, buffer)
	if err != nil {
		return err
	}
	return c.putPack(ctx, s, planned, abandoned, *buffer)
}

// completePack adds those of the files that stored lacks which are readable again. It takes the other records from
// stored, because the exchange may have lost their files since.
func (c *creator) completePack(
	ctx context.Context, s stream, stored pack, lacking []digest.Digest, buffer *[]byte,
) error {
	files := make([]listedFile, len(lacking))
	for index, fileDigest := range lacking {
		files[index] = listedFile{digest: fileDigest, label: "formerly abandoned file"}
	}
	var addedRecords []byte
	abandoned, err := c.downloadRecords(ctx, files, &addedRecords)
	if err != nil {
		return err
	}
	if len(abandoned) == len(lacking) {
		c.addPack(s, stored, abandoned)
		return nil
	}
	reader, err := openPack(ctx, c.store, s, stored)
	if err != nil {
		return fmt.Errorf("complete %s: %w", stored.getName(s), err)
	}
	records, err := reader.readRecords(buffer)
	if err := errors.Join(err, reader.Close()); err != nil {
		return fmt.Errorf("complete %s: %w", stored.getName(s), err)
	}
	content := encodeDigests(reader.fileDigests)
	for _, fileDigest := range reader.fileDigests {
		if record, isFound := records[fileDigest]; isFound && record.Kind != filerecord.KindAbandoned {
			content = append(record.AppendTo(content), record.Content...)
		}
	}
	return c.putPack(ctx, s, stored, abandoned, append(content, addedRecords...))
}

// downloadRecords appends a record of each of files to buffer, and returns those without content.
func (c *creator) downloadRecords(
	ctx context.Context, files []listedFile, buffer *[]byte,
) (abandoned []digest.Digest, _ error) {
	err := c.nodes.downloadFiles(ctx, files, buffer, func(record filerecord.Record) {
		c.addFile(len(record.Content), record.Kind == filerecord.KindAbandoned)
		if record.Kind == filerecord.KindAbandoned {
			abandoned = append(abandoned, record.FileDigest)
		}
	})
	return abandoned, err
}

func (c *creator) putPack(
	ctx context.Context, s stream, planned pack, abandoned []digest.Digest, content []byte,
) error {
	planned.Size, planned.abandonedCount = int64(len(content)), len(abandoned)
	err := putBytes(ctx, c.store, planned.getName(s), content)
	if err == nil {
		c.addPack(s, planned, abandoned)
	}
	return err
}

func (c *creator) addPack(s stream, stored pack, abandoned []digest.Digest) {
	c.addSteps(getStepCount(s, stored.Start, stored.End))
	c.packMutex.Lock()
	defer c.packMutex.Unlock()
	c.next.Packs[s] = append(c.next.Packs[s], stored)
	if len(abandoned) > 0 {
		if c.next.AbandonedFiles[s] == nil {
			c.next.AbandonedFiles[s] = map[uint64][]digest.Digest{}
		}
		c.next.AbandonedFiles[s][stored.Start] = abandoned
	}
}
