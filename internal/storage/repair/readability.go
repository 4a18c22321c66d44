package repair

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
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
			survey.hasAnswered[name] = errors.Is(err, fs.ErrNotExist) || errors.Is(err, erasure.ErrCorruptShard) ||
				protocol.ConvertError(err).IsShardMissing
		}
		count.availableCount--
		if !survey.hasAnswered[name] {
			count.unknownHolders = append(count.unknownHolders, name)
		}
	}
	return count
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
