package repair

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	lostFileCheckInterval = time.Second
	// lostFileCheckRate bounds the shard reads after a large loss, in files a second.
	lostFileCheckRate = 200
	// maxReportedLostFileCount bounds a status response.
	maxReportedLostFileCount = 10
	// maxCountedFileCount fits in one request.
	maxCountedFileCount = 50_000
)

// lostFile is a file that repair or re-encoding could not assemble.
type lostFile struct {
	layout *protocol.Layout
	// isConfirmed is set once the nodes have answered that too few shards are left.
	isConfirmed bool
	// batch is the file's entry if it is a batch of the pool that no recall covers.
	// If needsRepeatedRecall is set, it is the batch whose repeated recall accepts the loss of silentHolders.
	batch               *protocol.Entry
	needsRepeatedRecall bool
	// silentHolders lists the leaving nodes that the check could not ask for their shards.
	silentHolders []string
}

// isDispensable reports whether the file is lost, and no default read needs it.
func (f lostFile) isDispensable() bool { return f.isConfirmed && f.batch == nil }

// lostFileSet follows more failures than the storage tolerates. A lost batch of the pool blocks
// migrations and full redundancy until the operator recalls it. No shard is deleted meanwhile.
type lostFileSet struct {
	mutex sync.Mutex
	files map[protocol.Attempt]lostFile
}

// addCandidate bounds the files beyond skippedCount, so that skipped files leave room for the rest of a migration.
func (s *lostFileSet) addCandidate(layout *protocol.Layout, skippedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isKnown := s.files[layout.Attempt]; !isKnown && len(s.files) < maxQueuedRepairCount+skippedCount {
		s.files[layout.Attempt] = lostFile{layout: layout}
	}
}

func (s *lostFileSet) setFile(file lostFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[file.layout.Attempt] = file
}

// resetOutdatedBatches makes a batch a candidate again once isSilent is false for one of its silentHolders.
// The next check may be late, and a recall in the meantime would withdraw an intact batch.
func (s *lostFileSet) resetOutdatedBatches(isSilent func(name string) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasReturned := func(name string) bool { return !isSilent(name) }
	for attempt, file := range s.files {
		if file.batch != nil && slices.ContainsFunc(file.silentHolders, hasReturned) {
			s.files[attempt] = lostFile{layout: file.layout}
		}
	}
}

func (s *lostFileSet) removeFile(attempt protocol.Attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, attempt)
}

func (s *lostFileSet) listFiles() []lostFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.files))
}

func (s *lostFileSet) isDispensable(attempt protocol.Attempt) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[attempt].isDispensable()
}

// countDegradedLosses counts the dispensable files of epoch whose re-encoding is due, and impossible.
func (s *lostFileSet) countDegradedLosses(epoch uint64) (count int64) {
	for _, file := range s.listFiles() {
		if file.isDispensable() && file.layout.Epoch == epoch && erasure.IsDegraded(file.layout) {
			count++
		}
	}
	return count
}

// describeLostBatches names the batches that the operator has to recall, and how.
func (s *lostFileSet) describeLostBatches() (descriptions []string) {
	for _, file := range s.listFiles() {
		switch {
		case file.needsRepeatedRecall:
			descriptions = append(
				descriptions,
				fmt.Sprintf(
					"the leaving nodes %v do not answer, and earlier versions may need their shards of recalled "+
						"batches; bring them back, or give up those shards with a repeated recall: "+
						"run 'cirrus alliance recall --site %s --release-id %s'",
					file.silentHolders,
					file.batch.Site,
					file.batch.ReleaseID,
				),
			)
		case file.batch != nil:
			descriptions = append(descriptions,
				fmt.Sprintf("release %[1]s of %[2]s has too few intact shards; bring back a lost disk, "+
					"or run 'cirrus alliance recall --site %[2]s --release-id %[1]s'",
					file.batch.ReleaseID, file.batch.Site))
		}
	}
	slices.Sort(descriptions)
	descriptions = slices.Compact(descriptions)
	if omittedCount := len(descriptions) - maxReportedLostFileCount; omittedCount > 0 {
		return append(descriptions[:maxReportedLostFileCount], fmt.Sprintf(
			"%d more batches have too few intact shards, and are listed as these are dealt with", omittedCount))
	}
	return descriptions
}

func (s *Service) monitorLostFiles(ctx context.Context) {
	limiter := rate.NewLimiter(lostFileCheckRate, lostFileCheckRate)
	periodic.Run(ctx, "the check of lost files", lostFileCheckInterval, func(ctx context.Context) error {
		if err := s.findSkippedFiles(ctx); err != nil {
			return err
		}
		skipped := s.skippedFiles.listLayouts()
		for _, layout := range skipped {
			s.lostFiles.addCandidate(layout, len(skipped))
		}
		if err := s.recordSilence(ctx); err != nil {
			return err
		}
		files := s.lostFiles.listFiles()
		if len(files) == 0 {
			return nil
		}
		if err := s.catalog.Synchronize(ctx); err != nil {
			return err
		}
		var blocking []protocol.Attempt
		findConsent := sync.OnceValues(s.findLossConsent)
		for _, file := range files {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			checked, err := s.checkLostFile(ctx, file.layout.Attempt, findConsent)
			if err != nil {
				return err
			}
			if !checked.isConfirmed {
				s.lostFiles.removeFile(file.layout.Attempt)
				continue
			}
			s.lostFiles.setFile(checked)
			if checked.isDispensable() && checked.layout.Epoch < s.members.GetSnapshot().StorageEpoch {
				blocking = append(blocking, checked.layout.Attempt)
			}
		}
		if len(blocking) == 0 {
			return nil
		}
		// The next check sends the rest.
		return s.skipFiles(ctx, blocking[:min(len(blocking), layoutPageSize)])
	})
}

func (s *Service) checkLostFile(
	ctx context.Context, attempt protocol.Attempt, findConsent func() (lossConsent, error),
) (file lostFile, err error) {
	file.layout, err = s.catalog.GetLocalLayout(attempt.FileDigest)
	if err != nil || file.layout == nil || file.layout.Attempt != attempt {
		return file, err
	}
	for _, name := range file.layout.Nodes {
		if s.isSilentAndLeaving(name) {
			file.silentHolders = append(file.silentHolders, name)
		}
	}
	slices.Sort(file.silentHolders)
	var lacksMajority bool
	if file.isConfirmed, lacksMajority = s.isUnrecoverable(ctx, file.layout); file.isConfirmed {
		file.batch, err = s.findUnrecalledBatch(ctx, file.layout)
	}
	if err != nil || !file.isDispensable() || !lacksMajority {
		return file, err
	}
	consent, err := findConsent()
	file.isConfirmed = consent.recalledBatch != nil
	// A file of the current epoch blocks no migration, so no recall is advised for it.
	if file.isConfirmed && !consent.hasNewRecall && file.layout.Epoch < s.members.GetSnapshot().StorageEpoch {
		file.batch, file.needsRepeatedRecall = consent.recalledBatch, true
	}
	return file, err
}

// isUnrecoverable requires an answer from each of the layout's nodes that remains, or is behind a broken link.
// lacksMajority means that half of them did not answer, so that only the operator can confirm the loss.
func (s *Service) isUnrecoverable(ctx context.Context, layout *protocol.Layout) (isLost, lacksMajority bool) {
	ctx, progress, stop := filestore.WithIdleTimeout(ctx)
	defer stop()
	remainingNodes := protocol.ListNames(s.members.GetSnapshot().GetTargetNodes())
	var nodeCount, intactCount, failureCount, silentCount int
	for shardIndex, name := range layout.Nodes {
		if name == protocol.VacantSlot {
			continue
		}
		nodeCount++
		if s.isSilentAndLeaving(name) {
			silentCount++
			continue
		}
		if s.hasLeft(layout, name) {
			continue
		}
		shard, err := s.store.GetPeer(name).GetShard(ctx, layout, shardIndex, progress)
		bufferpool.Put(shard)
		switch {
		case err == nil:
			intactCount++
		case isShardLost(err):
		case slices.Contains(remainingNodes, name) || s.store.HasBrokenLink(name):
			return false, false
		default:
			failureCount++
		}
	}
	lacksMajority = 2*(silentCount+failureCount) >= nodeCount
	return intactCount < layout.DataShardCount && (!lacksMajority || failureCount == 0), lacksMajority
}

func isShardLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, erasure.ErrCorruptShard) ||
		protocol.ConvertError(err).IsShardMissing
}

func (s *Service) findUnrecalledBatch(ctx context.Context, layout *protocol.Layout) (*protocol.Entry, error) {
	entry, err := s.catalog.FindEntry(ctx, layout.FileDigest)
	if protocol.GetCode(err) == protocol.CodeForbidden {
		return nil, nil
	}
	if err != nil || entry.Kind != protocol.EntryBatch {
		return nil, err
	}
	recalls, err := catalog.Read(s.catalog, func(store kv.Reader) ([]*protocol.Entry, error) {
		return poollog.GetEntries(store, poollog.ListRecallIndexes(store))
	})
	if err != nil || slices.ContainsFunc(recalls, entry.IsRecalledBy) {
		return nil, err
	}
	return entry, nil
}

// countLostTiles asks the ledger which of the lost files are tiles, which a catalog cannot tell.
func (s *Service) countLostTiles(ctx context.Context) int {
	var fileDigests []digest.Digest
	for _, file := range s.lostFiles.listFiles() {
		if file.isDispensable() && len(fileDigests) < maxCountedFileCount {
			fileDigests = append(fileDigests, file.layout.FileDigest)
		}
	}
	if len(fileDigests) == 0 || !s.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion3) {
		return 0
	}
	// Without a leader, the node does not report full redundancy either.
	count, _ := rpc.CallLeader(ctx, s.client, protocol.CountTiles, fileDigests)
	return count
}
