package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxImportFileCount is for one request. It lets many small files share each sync.
	maxImportFileCount = 128
	// importGroupSize keeps the time from a write to its commit below the collection delay, also on a slow link.
	importGroupSize = 32
	// importRepairDelay pauses repair during a restore, in which nearly every attempt would fail.
	importRepairDelay = time.Second
)

// listUnreadableFiles serves protocol.ListUnreadableFiles.
func (s *Service) listUnreadableFiles(
	ctx context.Context, _ protocol.Peer, fileDigests []digest.Digest,
) (files protocol.UnreadableFiles, _ error) {
	if len(fileDigests) > protocol.MaxBackupFileCount {
		return files, protocol.NewError(protocol.CodeInvalid, "the request has %d digests; expected at most %d",
			len(fileDigests), protocol.MaxBackupFileCount)
	}
	if err := s.catalog.Synchronize(ctx); err != nil {
		return files, err
	}
	var layouts []*protocol.Layout
	requested := map[protocol.Attempt][]digest.Digest{}
	for _, fileDigest := range fileDigests {
		locations, err := s.catalog.ListLocalLocations(fileDigest)
		if err != nil {
			return files, err
		}
		if len(locations) == 0 {
			files.Unknown = append(files.Unknown, fileDigest)
		} else if !locations[0].IsStripe() {
			locations = locations[:1]
		}
		// A lost stripe is replaced only once each of its files has been restored, even one with a second stripe.
		for _, layout := range locations {
			if requested[layout.Attempt] == nil {
				layouts = append(layouts, layout)
			}
			requested[layout.Attempt] = append(requested[layout.Attempt], fileDigest)
		}
	}
	members := s.listMembers()
	isLost := map[digest.Digest]bool{}
	for page := range slices.Chunk(layouts, layoutPageSize) {
		for index, count := range s.verifyShards(ctx, page, members) {
			layout := page[index]
			if count.availableCount < layout.DataShardCount || layout.Options.IsAbandoned {
				for _, fileDigest := range requested[layout.Attempt] {
					isLost[fileDigest] = true
				}
			}
		}
	}
	files.Lost = slices.DeleteFunc(fileDigests, func(fileDigest digest.Digest) bool { return !isLost[fileDigest] })
	return files, ctx.Err()
}

// fileImport is one request to protocol.ImportFilesRoute.
type fileImport struct {
	*Service
	mutex        sync.Mutex
	failures     []protocol.FileFailure
	replacements []protocol.LayoutReplacement
}

func (s *Service) importFiles(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	// A file that was abandoned a moment ago needs a new layout, which a lagging catalog would not show.
	if err := s.catalog.Synchronize(request.Context()); err != nil {
		return err
	}
	files := &fileImport{Service: s}
	err := files.storeRecords(writer, request)
	files.commitReplacements(request.Context(), 1)
	if err == nil {
		rpc.WriteResponse(writer, request, files.failures)
	}
	return err
}

func (f *fileImport) storeRecords(writer http.ResponseWriter, request *http.Request) error {
	var writes sync.WaitGroup
	defer writes.Wait()
	ctx, memory := request.Context(), semaphore.NewWeighted(maxBackgroundBytes)
	for range protocol.MaxBackupFileCount + 1 {
		header, err := filerecord.ReadHeader(request.Body)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return protocol.NewError(protocol.CodeInvalid, "read a record: %v", err)
		}
		f.importTime.Store(new(time.Now()))
		size := int64(max(header.FileSize, header.ContentSize))
		weight := min(maxBackgroundBytes, max(size, maxBackgroundBytes/maxImportFileCount))
		if err := memory.Acquire(ctx, weight); err != nil {
			return err
		}
		record := filerecord.Record{Header: header, Content: bufferpool.Get(int(header.ContentSize))}
		if err := filecache.ReadBody(writer, request.Body, record.Content); err != nil {
			return err
		}
		writes.Go(func() {
			defer memory.Release(weight)
			if err := f.storeRecord(ctx, record); err != nil {
				f.addFailure(header.FileDigest, err)
			}
			f.commitReplacements(ctx, importGroupSize)
		})
	}
	return protocol.NewError(protocol.CodeInvalid, "the body has over %d records", protocol.MaxBackupFileCount)
}

// isImporting reports that a restore is sending files to this node.
func (s *Service) isImporting() bool {
	importTime := s.importTime.Load()
	return importTime != nil && time.Since(*importTime) < importRepairDelay
}

func (f *fileImport) addFailure(fileDigest digest.Digest, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failures = append(f.failures, protocol.FileFailure{FileDigest: fileDigest, Reason: err.Error()})
}

// storeRecord recycles the content of record.
func (f *fileImport) storeRecord(ctx context.Context, record filerecord.Record) error {
	transfer, err := f.admission.StartBackground(ctx)
	if err != nil {
		return err
	}
	defer transfer.Finish()
	locations, err := f.catalog.FindLocations(ctx, record.FileDigest)
	if err != nil {
		return err
	}
	previous := locations[0]
	file := filestore.NewPackedFile(previous.ListFiles()[previous.FindFileIndex(record.FileDigest)], record.Content,
		record.Kind == filerecord.KindCompressed)
	ctx, cancel := context.WithTimeout(ctx, filestore.StoreTimeout)
	defer cancel()
	plan := f.store.PlanWrite()
	// A backup lacks the unregistered files of a stripe, so a packed file gets a layout of its own.
	isCurrent := previous.Epoch == plan.Epoch && !previous.Options.IsAbandoned && !previous.IsStripe()
	if isCurrent && plan.WritableCount == len(plan.Nodes) && f.writeCommittedShards(ctx, previous, file) == nil {
		file.Release()
		return nil
	}
	// New shard digests are computed from these bytes, so nothing later could detect an error.
	if err := record.Verify(); err != nil {
		return fmt.Errorf("the backup's copy is corrupt: %w", err)
	}
	// The buffer is not recycled after a failed transfer, which may still be reading it.
	if !plan.AllowsWrite() {
		return errTooFewNodes
	}
	layout, err := f.store.WriteAttempt(ctx, plan, file, nil)
	if err != nil {
		return err
	}
	replacement := protocol.LayoutReplacement{PreviousAttemptID: previous.AttemptID, Layout: *layout}
	if previous.IsStripe() {
		for _, stripe := range locations {
			replacement.Stripes = append(replacement.Stripes, stripe.FileDigest)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replacements = append(f.replacements, replacement)
	return nil
}

// writeCommittedShards needs no ledger command, because coding is deterministic. It fails if the file is corrupt
// or has been compressed differently since its backup, or if a holder refuses its shard.
func (s *Service) writeCommittedShards(ctx context.Context, layout *protocol.Layout, file filestore.StoredFile) error {
	if int64(len(file.Content)) != layout.GetStoredSize() {
		return erasure.ErrCorruptShard
	}
	shards, releaseShards, err := erasure.EncodeShards(layout, file.Content)
	for shardIndex, shard := range shards {
		if err == nil {
			err = erasure.VerifyShard(layout, shardIndex, shard)
		}
	}
	if err != nil {
		return err
	}
	var writes errgroup.Group
	for shardIndex, name := range layout.Nodes {
		if name != protocol.VacantSlot {
			writes.Go(
				func() error { return s.store.GetPeer(name).PutShard(ctx, layout, shardIndex, shards[shardIndex]) },
			)
		}
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	releaseShards()
	return nil
}

// commitReplacements does nothing for fewer than minCount.
func (f *fileImport) commitReplacements(ctx context.Context, minCount int) {
	var replacements []protocol.LayoutReplacement
	f.mutex.Lock()
	if len(f.replacements) >= minCount {
		replacements, f.replacements = f.replacements, nil
	}
	f.mutex.Unlock()
	if len(replacements) == 0 {
		return
	}
	if err := f.commitLayouts(ctx, replacements); err != nil {
		for _, replacement := range replacements {
			f.addFailure(replacement.Layout.FileDigest, err)
		}
	}
}
