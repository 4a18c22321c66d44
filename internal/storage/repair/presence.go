package repair

import (
	"context"
	"errors"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/storage/index"
	"cirrus.example/cirrus/internal/storage/periodic"
)

const checkpointInterval = 2 * time.Second

// Generation changes when the node loses shards, or its catalog follows another pool. Layout revisions
// that were checked before then prove nothing.
type Generation struct {
	lossCount int64
	lineage   uint64
}

// presenceCursor is how far this node has compared the layouts with its shards.
type presenceCursor struct {
	mutex      sync.Mutex
	revision   uint64
	generation Generation
}

// GetGeneration returns the current generation.
func (s *Service) GetGeneration() (Generation, error) {
	lineage, err := s.catalog.GetLineage()
	return Generation{s.disk.GetLossCount(), lineage}, err
}

// loadPresenceCursor lets a restart check only the newest layouts, whatever the size of the pool.
func (s *Service) loadPresenceCursor() error {
	generation, generationError := s.GetGeneration()
	s.presence.generation = generation
	saved, err := s.disk.GetCheckedRevision(generation.lineage)
	if err != nil {
		return err
	}
	position, err := s.catalog.GetPosition()
	if err == nil && generationError == nil && position.LayoutRevision >= saved {
		s.presence.revision = saved
		return nil
	}
	// The catalog was deleted, and after a restore its revisions may name other layouts.
	// On a full disk, savePresenceCursor replaces the value later.
	if err := s.disk.SetCheckedRevision(
		generation.lineage,
		0,
		generation.lossCount,
	); !errors.Is(
		err,
		index.ErrDiskFull,
	) {
		return err
	}
	return nil
}

// savePresenceCursor saves each value one interval late, by when the catalog has synced its layouts.
func (s *Service) savePresenceCursor(ctx context.Context) {
	var saved uint64
	revision, generation := s.getCompleteRevision()
	periodic.Run(ctx, "saving the presence check", checkpointInterval, func(context.Context) error {
		if revision != saved {
			if err := s.disk.SetCheckedRevision(generation.lineage, revision, generation.lossCount); err != nil {
				return err
			}
			saved = revision
		}
		revision, generation = s.getCompleteRevision()
		return nil
	})
}

// getCompleteRevision returns the last revision up to which no shard awaits repair.
func (s *Service) getCompleteRevision() (uint64, Generation) {
	s.presence.mutex.Lock()
	defer s.presence.mutex.Unlock()
	return min(s.presence.revision, s.repairs.getFirstRevision()-1), s.presence.generation
}

// HasShards reports whether the disk has its shard of each layout up to revision, in generation.
func (s *Service) HasShards(revision uint64, generation Generation) bool {
	completeRevision, checkedGeneration := s.getCompleteRevision()
	return completeRevision >= revision && checkedGeneration == generation
}

// checkPresence schedules the repair of every shard that new layouts assign to this node and
// that it lacks. It stops early if ctx ends or the queue is full.
func (s *Service) checkPresence(ctx context.Context) error {
	for ctx.Err() == nil && s.repairs.countFreeSlots() > 0 {
		if hasMore, err := s.checkNextPage(); err != nil || !hasMore {
			return err
		}
	}
	return ctx.Err()
}

func (s *Service) checkNextPage() (hasMore bool, err error) {
	s.presence.mutex.Lock()
	defer s.presence.mutex.Unlock()
	generation, err := s.GetGeneration()
	if err != nil {
		return false, err
	}
	if generation.lineage != s.presence.generation.lineage {
		s.repairs.clearTasks()
	}
	if generation != s.presence.generation {
		s.presence.generation, s.presence.revision = generation, 0
	}
	pageSize := min(layoutPageSize, s.repairs.capacity)
	layouts, err := s.catalog.ListLayouts(s.presence.revision, pageSize)
	for _, layout := range layouts {
		if s.needsShard(layout) && !s.disk.Contains(layout.Attempt) {
			s.repairs.addTask(layout, false)
		}
		s.presence.revision = layout.Revision
	}
	return len(layouts) == pageSize, err
}
