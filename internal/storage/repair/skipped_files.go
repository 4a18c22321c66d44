package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A file that a migration skipped has the new epoch, but the slots of an earlier membership. If its
// shards return, it is migrated after all, and before the nodes that are being removed leave.

// silenceTimeout is the shortest wait for a heartbeat, so that heartbeats also reach a node that answers within it.
const silenceTimeout = time.Second

// restartTimeout is how long a removal waits for a leaving node that may hold a necessary shard of a skipped file.
const restartTimeout = 30 * time.Second

var errSkippedFilesUnchecked = errors.New("the skipped files must be checked before the migration finishes")

// skippedFileSet holds the skipped layouts of the catalog up to revision. The ledger does not mark them,
// so a node scans its catalog after each start.
type skippedFileSet struct {
	mutex    sync.Mutex
	revision uint64
	layouts  map[digest.Digest]*protocol.Layout
}

func (s *skippedFileSet) listLayouts() []*protocol.Layout {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.layouts))
}

func (s *skippedFileSet) countLayouts() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.layouts)
}

// getEpoch returns the epoch whose migration skipped attempt, or zero.
func (s *skippedFileSet) getEpoch(attempt protocol.Attempt) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if layout := s.layouts[attempt.FileDigest]; layout != nil && layout.Attempt == attempt {
		return layout.Epoch
	}
	return 0
}

// findSkippedFiles brings s.skippedFiles up to date with the catalog.
func (s *Service) findSkippedFiles(ctx context.Context) error {
	for ctx.Err() == nil {
		if hasMore, err := s.scanSkippedPage(); err != nil || !hasMore {
			return err
		}
	}
	return ctx.Err()
}

func (s *Service) scanSkippedPage() (hasMore bool, err error) {
	skipped := s.skippedFiles
	skipped.mutex.Lock()
	defer skipped.mutex.Unlock()
	directory := s.members.GetSnapshot()
	// Epoch 1 had no migration, and the epoch of a restored ledger is final only when it is resumed.
	if directory.StorageEpoch <= 1 || directory.IsRestoring {
		skipped.revision = 0
		clear(skipped.layouts)
		return false, nil
	}
	layouts, err := s.catalog.ListLayouts(skipped.revision, layoutPageSize)
	for _, layout := range layouts {
		if layout.Epoch > directory.StorageEpoch {
			// The scan resumes when the directory names the nodes of that epoch.
			return false, nil
		}
		delete(skipped.layouts, layout.FileDigest)
		if isSkippedLayout(layout, directory.Directory) {
			skipped.layouts[layout.FileDigest] = layout
		}
		skipped.revision = layout.Revision
	}
	return len(layouts) == layoutPageSize, err
}

// isSkippedLayout reports whether the holders of layout differ from the nodes of its epoch, as far as directory
// names them. An earlier epoch is compared with every earlier set, because an address change also adds a set.
func isSkippedLayout(layout *protocol.Layout, directory *protocol.Directory) bool {
	holders := layout.ListHolders()
	matchesHolders := func(nodes []protocol.Node) bool {
		return slices.Equal(holders, slices.Sorted(slices.Values(protocol.ListNames(nodes))))
	}
	if layout.Epoch == directory.StorageEpoch {
		return !matchesHolders(directory.GetTargetNodes())
	}
	// Below ClusterVersion4, StorageNodes may be the union of several epochs' nodes.
	if len(directory.NextStorageNodes) == 0 || !directory.HasClusterVersion(protocol.ClusterVersion4) {
		return false
	}
	earlierSets := directory.EarlierStorageSets
	if len(earlierSets) == 0 {
		earlierSets = [][]protocol.Node{directory.StorageNodes}
	}
	successor := directory.NextStorageNodes
	if len(earlierSets) > 1 {
		successor = earlierSets[1]
	}
	// A lagging catalog has layouts that precede earlierSets.
	return layout.Epoch+uint64(len(earlierSets)) >= directory.StorageEpoch &&
		!slices.ContainsFunc(earlierSets, matchesHolders) &&
		!isInterruptedMembership(holders, earlierSets[0], successor)
}

// isInterruptedMembership reports whether holders may be the nodes of an epoch that was interrupted below
// ClusterVersion4. The ledger merged those into union, whose other nodes were leaving, and so are not in successor.
func isInterruptedMembership(holders []string, union, successor []protocol.Node) bool {
	successorNames := protocol.ListNames(successor)
	expected := slices.DeleteFunc(protocol.ListNames(union), func(name string) bool {
		return !slices.Contains(holders, name) && !slices.Contains(successorNames, name)
	})
	slices.Sort(expected)
	return slices.Equal(holders, expected)
}

// listRecoverableLayouts lists the skipped files that are not known to be lost, for reencodeRange. It returns
// copies with the previous epoch, so that they are moved or rewritten by the rules of a migration.
func (s *Service) listRecoverableLayouts(afterRevision uint64, plan filestore.WritePlan) ([]*protocol.Layout, error) {
	var layouts []*protocol.Layout
	for _, layout := range s.skippedFiles.listLayouts() {
		if layout.Revision > afterRevision && layout.Epoch == plan.Epoch && !s.lostFiles.isDispensable(layout.Attempt) {
			outdated := *layout
			outdated.Epoch--
			layouts = append(layouts, &outdated)
		}
	}
	slices.SortFunc(layouts, func(a, b *protocol.Layout) int { return cmp.Compare(a.Revision, b.Revision) })
	return layouts[:min(len(layouts), getPageSize(plan))], nil
}

// listLeavingNodes returns the names of the nodes that the migration removes.
func (s *Service) listLeavingNodes() []string {
	directory := s.members.GetSnapshot()
	targets := protocol.ListNames(directory.GetTargetNodes())
	return slices.DeleteFunc(protocol.ListNames(directory.StorageNodes), func(name string) bool {
		return slices.Contains(targets, name)
	})
}

// listDependentFiles returns the files that this migration skipped and that have a slot on a leaving node,
// but only if a command about fileCount files, beside one group of each node, could finish the migration.
func (s *Service) listDependentFiles(ctx context.Context, fileCount int) (attempts []protocol.Attempt, err error) {
	directory, leavingNodes := s.members.GetSnapshot(), s.listLeavingNodes()
	totals, err := s.catalog.GetTotals()
	maxFinalCount := int64(fileCount + reencodeGroupSize*len(directory.NextStorageNodes))
	if err != nil || len(leavingNodes) == 0 || totals.CountFilesBeforeEpoch(directory.StorageEpoch) > maxFinalCount {
		return nil, err
	}
	if err := s.findSkippedFiles(ctx); err != nil {
		return nil, err
	}
	isLeaving := func(name string) bool { return slices.Contains(leavingNodes, name) }
	for _, layout := range s.skippedFiles.listLayouts() {
		if layout.Epoch == directory.StorageEpoch && slices.ContainsFunc(layout.Nodes, isLeaving) {
			attempts = append(attempts, layout.Attempt)
		}
	}
	return attempts, nil
}

// confirmLosses fails unless each of attempts is still lost, or was replaced. It returns the leaving
// nodes whose shards it presumed lost, for confirmSilence.
func (s *Service) confirmLosses(ctx context.Context, attempts []protocol.Attempt) (silentNodes []string, _ error) {
	silentNodes = s.listSilentNodes()
	findConsent := sync.OnceValues(s.findLossConsent)
	for _, attempt := range attempts {
		file, err := s.checkLostFile(ctx, attempt, findConsent)
		if err != nil {
			return nil, err
		}
		if !file.isDispensable() && file.layout != nil && file.layout.Attempt == attempt {
			s.lostFiles.removeFile(attempt)
			return nil, fmt.Errorf("the migration waits for file %s, which may be readable again", attempt.FileDigest)
		}
	}
	return silentNodes, nil
}

// mayBeRestarting reports whether the named leaving node, which fails to serve a shard, does not count as dead yet.
func (s *Service) mayBeRestarting(name string) bool {
	// A read fails before a heartbeat notices the stop.
	if shardTime := s.leavingShardTime.Load(); shardTime != nil && time.Since(*shardTime) < restartTimeout {
		return true
	}
	return s.store.HasBrokenLink(name) || !s.store.GetPeer(name).HasStableReachability(restartTimeout)
}

// confirmUnreadable fails if the nodes that answer hold enough intact shards to migrate one of the skipped attempts,
// or if a leaving node serves a shard that would be enough with those of the remaining holders that do not answer.
// A leaving node that may be restarting, or is behind a broken link, is presumed to have its shard.
// It returns the unreachable holders, for confirmSilence. The skip already confirmed each loss; a second
// confirmation could depend on a stopped node, or on the migration of the files that this check delays.
func (s *Service) confirmUnreadable(ctx context.Context, attempts []protocol.Attempt) (silentNodes []string, _ error) {
	leavingNodes := s.listLeavingNodes()
	isExcluded := map[string]bool{}
	for _, attempt := range attempts {
		layout, err := s.catalog.GetLocalLayout(attempt.FileDigest)
		if err != nil {
			return nil, err
		}
		if layout == nil || layout.Attempt != attempt {
			continue
		}
		intactCount, hasLeavingShard := 0, false
		var uncheckedHolders, restartingHolders []string
		for shardIndex, name := range layout.Nodes {
			isLeaving := slices.Contains(leavingNodes, name)
			switch {
			case name == protocol.VacantSlot || s.hasLeft(layout, name):
				continue
			case isExcluded[name]:
			case s.store.GetPeer(name).IsUnreachable():
				isExcluded[name] = true
				silentNodes = append(silentNodes, name)
			default:
				readContext, progress, stop := filestore.WithIdleTimeout(ctx)
				shard, err := s.store.GetPeer(name).GetShard(readContext, layout, shardIndex, progress)
				// A stalled node costs one idle timeout, not one for each file.
				isExcluded[name] = readContext.Err() != nil
				stop()
				bufferpool.Put(shard)
				if err == nil {
					intactCount++
					hasLeavingShard = hasLeavingShard || isLeaving
				}
				if err == nil || isShardLost(err) {
					continue
				}
			}
			if !isLeaving {
				uncheckedHolders = append(uncheckedHolders, name)
			} else if s.mayBeRestarting(name) {
				restartingHolders = append(restartingHolders, name)
			}
		}
		possibleCount := intactCount + len(uncheckedHolders)
		needsLeavingShard := hasLeavingShard && possibleCount >= layout.DataShardCount
		if needsLeavingShard {
			now := time.Now()
			s.leavingShardTime.Store(&now)
		}
		if intactCount >= layout.DataShardCount {
			s.lostFiles.removeFile(attempt)
			return nil, fmt.Errorf("the migration waits for file %s, which is readable again", attempt.FileDigest)
		}
		if needsLeavingShard {
			return nil, fmt.Errorf("the migration waits for the shards of file %s on %v; start or remove those nodes",
				attempt.FileDigest, uncheckedHolders)
		}
		if len(restartingHolders) > 0 && possibleCount+len(restartingHolders) >= layout.DataShardCount {
			return nil, fmt.Errorf("the migration waits up to %v for the shards of file %s on the leaving nodes %v",
				restartTimeout, attempt.FileDigest, restartingHolders)
		}
	}
	return silentNodes, ctx.Err()
}

// confirmSilence fails if one of the named nodes answers. A node serves shards before a heartbeat notices it.
func (s *Service) confirmSilence(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, name := range names {
		calls.Go(func() error {
			address, err := s.store.GetPeer(name).GetAddress()
			if err != nil {
				return err
			}
			health, err := rpc.Call(ctx, s.client, address, protocol.GetStorageHealth, protocol.Empty{})
			if err == nil && health.Name == name {
				return fmt.Errorf("the migration waits for a check of the shards on %s, which answers again", name)
			}
			return nil
		})
	}
	return calls.Wait()
}

// prepareReplacement fails if replacing layouts could finish the migration while a skipped file may be readable.
// That check can outlast the collection delay, so it precedes the writes, and confirmCommit follows them.
func (s *Service) prepareReplacement(
	ctx context.Context, plan filestore.WritePlan, layouts []*protocol.Layout,
) (confirmCommit func() error, _ error) {
	blocksMigration := func(layout *protocol.Layout) bool {
		return layout.Epoch < plan.Epoch && s.skippedFiles.getEpoch(layout.Attempt) != plan.Epoch
	}
	if !slices.ContainsFunc(layouts, blocksMigration) {
		return func() error { return nil }, nil
	}
	checked, err := s.listDependentFiles(ctx, len(layouts))
	if err != nil {
		return nil, err
	}
	silentNodes, err := s.confirmUnreadable(ctx, checked)
	return func() error {
		dependent, err := s.listDependentFiles(ctx, len(layouts))
		if err != nil || len(dependent) == 0 {
			return err
		}
		if len(dependent) > len(checked) {
			return errSkippedFilesUnchecked
		}
		return s.confirmSilence(ctx, silentNodes)
	}, err
}

// skipFiles lets the migration finish without attempts, unless they or the files skipped earlier may be readable.
func (s *Service) skipFiles(ctx context.Context, attempts []protocol.Attempt) error {
	dependent, err := s.listDependentFiles(ctx, len(attempts))
	if err != nil {
		return err
	}
	// Any skip can finish a removal, because other nodes may commit the remaining outdated files first.
	if len(s.listLeavingNodes()) > 0 {
		dependent = append(dependent, attempts...)
	}
	silentHolders, err := s.confirmUnreadable(ctx, dependent)
	if err != nil {
		return err
	}
	silentNodes, err := s.confirmLosses(ctx, attempts)
	if err != nil {
		return err
	}
	if err := s.confirmSilence(ctx, slices.Concat(silentHolders, silentNodes)); err != nil {
		return err
	}
	_, err = rpc.CallLeader(ctx, s.client, protocol.SkipLostFiles, attempts)
	return err
}
