package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A file with too few readable shards blocks migrations and full redundancy, and no timeout ends that. The
// operator abandons it, or recalls it if it is a batch whose loss is certain. See journal/lost-files.md.

const (
	lostFileCheckInterval = time.Second
	// lostFileReadRate bounds the shard reads after a large loss, in files a second.
	lostFileReadRate = 200
)

// lostFile is a file that may be unreadable.
type lostFile struct {
	layout *protocol.Layout
	// isConfirmed is set once a check has found too few shards, and has filled in the other fields.
	isConfirmed bool
	// isUnavailable replaces isConfirmed if a silent holder could complete the file, and no decision is due.
	isUnavailable bool
	// failingHolders is set with isUnavailable. It lists the unknownHolders that answered heartbeats during the check.
	failingHolders []string
	shardCount
	// contents has one element, except for a stripe. It omits each packed file that is stored elsewhere too.
	contents []lostContent
}

// lostContent is a batch, a model or a tile.
type lostContent struct {
	fileDigest digest.Digest
	// entry is nil for a file outside the pool.
	entry      *protocol.Entry
	isRecalled bool
	// pending is set for a release that awaits its verdict.
	pending *protocol.LostBatch
}

func (c lostContent) isBatch() bool { return c.entry != nil && c.entry.Kind == protocol.EntryBatch }

// getUnsettledBatch returns the release that an abandonment must recall or reject, or nil.
func (c lostContent) getUnsettledBatch() *protocol.LostBatch {
	if c.isBatch() && !c.isRecalled {
		return &protocol.LostBatch{Site: c.entry.Site, ReleaseID: c.entry.ReleaseID, FileDigest: c.fileDigest}
	}
	return c.pending
}

func (f lostFile) listUnsettledBatches() (batches []protocol.LostBatch) {
	for _, content := range f.contents {
		if batch := content.getUnsettledBatch(); batch != nil {
			batches = append(batches, *batch)
		}
	}
	return batches
}

// isRecalled reports that the operator has recalled all of the contents.
func (f lostFile) isRecalled() bool {
	return !slices.ContainsFunc(f.contents, func(content lostContent) bool { return !content.isRecalled })
}

// isCertain reports that the nodes which did not answer cannot complete the file either.
func (f lostFile) isCertain() bool {
	return f.availableCount+len(f.unknownHolders) < f.layout.DataShardCount
}

type lostFileSet struct {
	mutex sync.Mutex
	files map[protocol.Attempt]lostFile
}

// addCandidate returns false if the set is full.
func (s *lostFileSet) addCandidate(layout *protocol.Layout) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known, isKnown := s.files[layout.Attempt]
	if !isKnown && len(s.files) >= maxQueuedRepairCount {
		return false
	}
	if !isKnown || known.layout.Revision < layout.Revision {
		s.files[layout.Attempt] = lostFile{layout: layout}
	}
	return true
}

// updateFile forgets a file that is neither confirmed nor unavailable.
func (s *lostFileSet) updateFile(file lostFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known, isKnown := s.files[file.layout.Attempt]; isKnown && known.layout.Revision > file.layout.Revision {
		return
	}
	if file.isConfirmed || file.isUnavailable {
		s.files[file.layout.Attempt] = file
	} else {
		delete(s.files, file.layout.Attempt)
	}
}

func (s *lostFileSet) listFiles() []lostFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.files))
}

func (s *Service) monitorLostFiles(ctx context.Context) {
	var scan stallScan
	var cursor abandonedCursor
	periodic.Run(ctx, "the check of lost files", lostFileCheckInterval, func(ctx context.Context) error {
		defer s.counters.lostFileChecks.Add(1)
		if err := errors.Join(s.scanStalledLayouts(ctx, &scan), s.scanAbandonedLayouts(&cursor)); err != nil {
			return err
		}
		for files := range slices.Chunk(s.lostFiles.listFiles(), layoutPageSize) {
			if err := s.checkLostFiles(ctx, files); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkLostFiles updates candidates in s.lostFiles, and lets a migration skip those that the operator gave up.
func (s *Service) checkLostFiles(ctx context.Context, candidates []lostFile) error {
	layouts := make([]*protocol.Layout, len(candidates))
	for index, file := range candidates {
		layouts[index] = file.layout
	}
	files, epoch, err := s.assessFiles(ctx, layouts, s.countIntactShardsOfPage)
	if err != nil {
		return err
	}
	var skipped []protocol.Attempt
	for _, file := range files {
		isAbandoned := file.layout.Options.IsAbandoned
		// An earlier recall does not give up shards that may exist: pinned versions still need the batch.
		if file.isConfirmed && (file.isRecalled() && file.isCertain() ||
			isAbandoned && file.layout.Epoch < epoch && len(s.listAwaitedHolders(file)) == 0) {
			skipped = append(skipped, file.layout.Attempt)
			file.isConfirmed = false
		}
		s.lostFiles.updateFile(file)
	}
	return errors.Join(s.skipFiles(ctx, skipped), ctx.Err())
}

// lossContext is the state that decides what depends on a lost file.
type lossContext struct {
	epoch          uint64
	recalls        []*protocol.Entry
	pendingBatches map[digest.Digest]*protocol.LostBatch
	// reachableNodes answered heartbeats before the shards were counted.
	reachableNodes []string
}

// assessFiles returns one lostFile for each of layouts, and the storage epoch for which they hold.
func (s *Service) assessFiles(
	ctx context.Context, layouts []*protocol.Layout,
	countShards func(ctx context.Context, layouts []*protocol.Layout, members []string) []shardCount,
) (files []lostFile, epoch uint64, err error) {
	// The members are at least as new, so none of this epoch counts as having left.
	directory := s.members.GetSnapshot()
	state := lossContext{epoch: directory.StorageEpoch, pendingBatches: map[digest.Digest]*protocol.LostBatch{}}
	state.reachableNodes = slices.DeleteFunc(s.listMembers(), func(name string) bool {
		return s.store.GetPeer(name).IsUnreachable()
	})
	hasUnreadableFile := false
	for index, count := range countShards(ctx, layouts, s.listMembers()) {
		files = append(files, lostFile{layout: layouts[index], shardCount: count})
		hasUnreadableFile = hasUnreadableFile || count.availableCount < layouts[index].DataShardCount
	}
	// This precedes the copy of the pool log, so a release that is accepted meanwhile is in at least one of them.
	if hasUnreadableFile && directory.HasClusterVersion(protocol.ClusterVersion6) {
		batches, err := rpc.CallLeader(ctx, s.client, protocol.ListPendingBatches, protocol.Empty{})
		if err != nil {
			return nil, 0, err
		}
		for _, batch := range batches {
			state.pendingBatches[batch.FileDigest] = &batch
		}
	}
	// This follows the survey, because the shards of a layout that was replaced meanwhile may be collected.
	if err := s.catalog.Synchronize(ctx); err != nil {
		return nil, 0, err
	}
	state.recalls, err = catalog.Read(s.catalog, func(store kv.Reader) ([]*protocol.Entry, error) {
		return poollog.GetEntries(store, poollog.ListRecallIndexes(store))
	})
	for index := 0; index < len(files) && err == nil; index++ {
		err = s.confirmLoss(ctx, &files[index], &state)
	}
	return files, state.epoch, errors.Join(err, ctx.Err())
}

// confirmLoss sets file.isConfirmed if file is unreadable, and its layout is current and needs a decision.
func (s *Service) confirmLoss(ctx context.Context, file *lostFile, state *lossContext) error {
	current, err := s.catalog.GetLocalLayout(file.layout.FileDigest)
	if err != nil || current == nil || current.Revision != file.layout.Revision || current.Epoch > state.epoch ||
		file.availableCount >= current.DataShardCount {
		return err
	}
	// Outside a migration, the files that need a silent node are only counted.
	if current.Epoch == state.epoch && !current.Options.IsAbandoned && !file.isCertain() {
		file.isUnavailable = true
		file.failingHolders = slices.DeleteFunc(slices.Clone(file.unknownHolders), func(name string) bool {
			return !slices.Contains(state.reachableNodes, name) || s.store.GetPeer(name).IsUnreachable()
		})
		return nil
	}
	for _, packed := range current.ListFiles() {
		content := lostContent{fileDigest: packed.FileDigest}
		if isCopied, err := s.hasOtherLocation(ctx, current, packed.FileDigest); err != nil {
			return err
		} else if isCopied {
			continue
		}
		if content.entry, err = s.catalog.GetLocalEntry(packed.FileDigest); err != nil {
			return err
		}
		if content.entry == nil {
			content.pending = state.pendingBatches[packed.FileDigest]
		}
		content.isRecalled = content.isBatch() && slices.ContainsFunc(state.recalls, content.entry.IsRecalledBy)
		file.contents = append(file.contents, content)
	}
	file.isConfirmed = current.Epoch < state.epoch || !current.Options.IsAbandoned ||
		len(file.listUnsettledBatches()) > 0
	return nil
}

// hasOtherLocation reports whether a packed file of lost has a layout of its own, whose loss would be reported by
// itself, or is in another stripe whose loss is not certain.
func (s *Service) hasOtherLocation(ctx context.Context, lost *protocol.Layout, fileDigest digest.Digest) (bool, error) {
	if !lost.IsStripe() {
		return false, nil
	}
	locations, err := s.catalog.ListLocalLocations(fileDigest)
	members := s.listMembers()
	return slices.ContainsFunc(locations, func(layout *protocol.Layout) bool {
		if layout.FileDigest == lost.FileDigest || layout.Options.IsAbandoned {
			return false
		}
		if !layout.IsStripe() {
			return true
		}
		count := s.verifyShards(ctx, []*protocol.Layout{layout}, members)[0]
		return !lostFile{layout: layout, shardCount: count}.isCertain()
	}), err
}

// listAwaitedHolders returns the nodes that remain or may be running, if their shards could complete file.
// It uses the latest heartbeats, so a holder that has returned since the check prevents an abandonment.
func (s *Service) listAwaitedHolders(file lostFile) []string {
	names := slices.DeleteFunc(slices.Clone(file.unknownHolders), s.isUnreachableAndDraining)
	if file.availableCount+len(names) < file.layout.DataShardCount {
		return nil
	}
	return names
}

func (s *Service) skipFiles(ctx context.Context, attempts []protocol.Attempt) (err error) {
	if len(attempts) > 0 {
		_, err = rpc.CallLeader(ctx, s.client, protocol.SkipLostFiles, attempts)
	}
	return err
}
