package repair

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/shardstore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// shardSurvey holds the answers of the storage nodes about a page of layouts.
type shardSurvey struct {
	// holders lists, for each attempt, the nodes that have a shard of it, which is not known to be corrupt.
	holders     map[protocol.Attempt][]string
	hasAnswered map[string]bool
}

// hasFewerAnswers reports whether the survey has asked any node, and fewer than minCount have answered.
func (survey shardSurvey) hasFewerAnswers(minCount int) bool {
	for _, hasAnswered := range survey.hasAnswered {
		if hasAnswered {
			minCount--
		}
	}
	return len(survey.hasAnswered) > 0 && minCount > 0
}

// listPresentShards serves protocol.ListPresentShards. It fails instead of denying a shard that it cannot look up.
func (s *Service) listPresentShards(
	_ context.Context, _ protocol.Peer, attempts []protocol.Attempt,
) (present []protocol.Attempt, _ error) {
	for _, attempt := range attempts {
		if err := s.disk.CheckPresence(attempt); err == nil && !s.repairs.isCorrupt(attempt) {
			present = append(present, attempt)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return present, nil
}

// surveyShards asks each of the named nodes which shards of layouts it has.
func (s *Service) surveyShards(ctx context.Context, names []string, layouts []*protocol.Layout) shardSurvey {
	survey := shardSurvey{holders: map[protocol.Attempt][]string{}, hasAnswered: map[string]bool{}}
	if len(layouts) == 0 {
		return survey
	}
	ctx, cancel := context.WithTimeout(ctx, filestore.ShardTimeout)
	defer cancel()
	attempts := make([]protocol.Attempt, len(layouts))
	for index, layout := range layouts {
		attempts[index] = layout.Attempt
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range names {
		target := s.store.GetPeer(name)
		address, err := target.GetAddress()
		if err != nil || target.IsUnreachable() {
			continue
		}
		calls.Go(func() {
			var present []protocol.Attempt
			if name == s.name {
				present, err = s.listPresentShards(ctx, protocol.Peer{}, attempts)
			} else {
				present, err = rpc.Call(ctx, s.client.ForNode(name), address, protocol.ListPresentShards, attempts)
			}
			mutex.Lock()
			defer mutex.Unlock()
			survey.hasAnswered[name] = err == nil
			for _, attempt := range present {
				survey.holders[attempt] = append(survey.holders[attempt], name)
			}
		})
	}
	calls.Wait()
	return survey
}

// listMembers returns the names of all nodes that may serve shards.
func (s *Service) listMembers() []string {
	directory := s.members.GetSnapshot()
	return protocol.ListNames(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
}

// shardCount describes the shards of one file.
type shardCount struct {
	// availableCount is the number of shards that can be read now.
	availableCount int
	// unknownHolders lists the members that have a slot, and did not answer.
	unknownHolders []string
}

// countPresentShards presumes that each present shard is intact.
func (survey shardSurvey) countPresentShards(layout *protocol.Layout, members []string) (count shardCount) {
	for _, name := range layout.ListHolders() {
		if slices.Contains(survey.holders[layout.Attempt], name) {
			count.availableCount++
		} else if !survey.hasAnswered[name] && slices.Contains(members, name) {
			count.unknownHolders = append(count.unknownHolders, name)
		}
	}
	return count
}

// countIntactShards reads the present shards if they are enough for the file. It marks a node that
// fails otherwise than by corruption as silent in survey, so that a stalled one costs one timeout.
func (s *Service) countIntactShards(
	ctx context.Context, survey shardSurvey, layout *protocol.Layout, members []string,
) shardCount {
	count := survey.countPresentShards(layout, members)
	if count.availableCount < layout.DataShardCount || s.readLimiter.Wait(ctx) != nil {
		return count
	}
	for shardIndex, name := range layout.Nodes {
		if !slices.Contains(survey.holders[layout.Attempt], name) {
			continue
		}
		if survey.hasAnswered[name] {
			err := s.readShard(ctx, layout, shardIndex)
			if err == nil {
				continue
			}
			survey.hasAnswered[name] = isShardLost(err)
		}
		count.availableCount--
		if !survey.hasAnswered[name] {
			count.unknownHolders = append(count.unknownHolders, name)
		}
	}
	return count
}

func isShardLost(readError error) bool {
	return shardstore.IsShardLost(readError) || errors.Is(readError, erasure.ErrCorruptShard) ||
		protocol.ConvertError(readError).IsShardMissing
}

// countIntactShardsOfPage is countIntactShards for each of layouts, with one survey.
func (s *Service) countIntactShardsOfPage(
	ctx context.Context, layouts []*protocol.Layout, members []string,
) (counts []shardCount) {
	survey := s.surveyShards(ctx, members, layouts)
	for _, layout := range layouts {
		counts = append(counts, s.countIntactShards(ctx, survey, layout, members))
	}
	return counts
}

// verifyShards counts only the shards of each layout that it reads, and stops at DataShardCount. It also reads those
// that the survey denies, because a node denies a corrupt shard for a while after a restore has replaced it.
func (s *Service) verifyShards(ctx context.Context, layouts []*protocol.Layout, members []string) []shardCount {
	survey := s.surveyShards(ctx, members, layouts)
	var counts, timedOutNodes sync.Map
	verifyLayout := func(ctx context.Context, layout *protocol.Layout) error {
		var count shardCount
		for shardIndex, name := range layout.Nodes {
			if count.availableCount == layout.DataShardCount || !slices.Contains(members, name) {
				continue
			}
			if _, hasTimedOut := timedOutNodes.Load(name); hasTimedOut || !survey.hasAnswered[name] {
				count.unknownHolders = append(count.unknownHolders, name)
				continue
			}
			startTime := time.Now()
			if err := s.readShard(ctx, layout, shardIndex); err == nil {
				count.availableCount++
			} else if hasTimedOut := time.Since(startTime) >= filestore.ShardTimeout; hasTimedOut || !isShardLost(err) {
				count.unknownHolders = append(count.unknownHolders, name)
				if hasTimedOut {
					timedOutNodes.Store(name, true)
				}
			}
		}
		slices.Sort(count.unknownHolders)
		counts.Store(layout, count)
		return nil
	}
	_ = processLayouts(ctx, layouts, s.admission.IsBusy, verifyLayout) // verifyLayout returns no error.
	ordered := make([]shardCount, len(layouts))
	for index, layout := range layouts {
		count, _ := counts.LoadOrStore(layout, shardCount{unknownHolders: layout.ListHolders()}) // ctx may have ended.
		ordered[index] = count.(shardCount)
	}
	return ordered
}

// FindUnreadableFiles returns those of fileDigests that the catalog has, and that have too few shards on the nodes
// that answer. It reads no shard.
func (s *Service) FindUnreadableFiles(ctx context.Context, fileDigests []digest.Digest) (unreadable []digest.Digest) {
	for page := range slices.Chunk(fileDigests, layoutPageSize) {
		locations := make([][]*protocol.Layout, len(page))
		for index, fileDigest := range page {
			locations[index], _ = s.catalog.ListLocalLocations(fileDigest) // Other nodes may have a working catalog.
		}
		members := s.listMembers()
		survey := s.surveyShards(ctx, members, slices.Concat(locations...))
		isReadable := func(layout *protocol.Layout) bool {
			return survey.countPresentShards(layout, members).availableCount >= layout.DataShardCount
		}
		for index, layouts := range locations {
			if len(layouts) > 0 && !slices.ContainsFunc(layouts, isReadable) {
				unreadable = append(unreadable, page[index])
			}
		}
	}
	return unreadable
}

// readShard fails unless the node at shardIndex of layout serves its shard, with the recorded digest.
func (s *Service) readShard(ctx context.Context, layout *protocol.Layout, shardIndex int) error {
	ctx, progress, stop := filestore.WithIdleTimeout(ctx)
	defer stop()
	shard, err := s.store.GetPeer(layout.Nodes[shardIndex]).GetShard(ctx, layout, shardIndex, progress)
	bufferpool.Put(shard)
	return err
}

// isUnreachableAndDraining reports whether the named node is being removed, and is not known to be running.
func (s *Service) isUnreachableAndDraining(name string) bool {
	return !slices.Contains(protocol.ListNames(s.members.GetSnapshot().GetTargetNodes()), name) &&
		s.store.GetPeer(name).IsUnreachable() && !s.store.HasBrokenLink(name)
}
