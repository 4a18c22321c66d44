package worker

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

// Job describes one fit.
type Job struct {
	Limits

	// Schemas holds the canonical document of each revision of the table, and RevisionIndex selects the model's.
	Schemas       []string
	RevisionIndex int
	ColluderCount int
	Publishers    []aggregate.Publisher
	// HeldRevisionIndexes is that of aggregate.Pool.
	HeldRevisionIndexes []int
	// CacheDirectory belongs to the fits of this table.
	CacheDirectory string
	// StopsAfterVotes means that the job only fills the cache, and has an empty result.
	StopsAfterVotes bool
	// HasNormalPriority keeps the node's own priority, for a fit that ends an outage of the view.
	HasNormalPriority bool
}

// Limits bounds the resources of a job's process.
type Limits struct {
	// MemoryLimit is in bytes.
	MemoryLimit int64
	// ProcessorCount is zero for all processors.
	ProcessorCount int
}

// jobStore is the aggregate.Store of the child process.
type jobStore struct {
	*cache
	readFile func(digest.Digest) ([]byte, error)
}

func (j *Job) fitModel(readFile func(digest.Digest) ([]byte, error)) (*aggregate.Result, error) {
	pool := &aggregate.Pool{
		ColluderCount:       j.ColluderCount,
		Publishers:          j.Publishers,
		StopsAfterVotes:     j.StopsAfterVotes,
		HeldRevisionIndexes: j.HeldRevisionIndexes,
	}
	for _, document := range j.Schemas {
		revision, err := kind.ParseSchema([]byte(document))
		if err != nil {
			return nil, err
		}
		pool.Revisions = append(pool.Revisions, revision)
	}
	for _, publisher := range j.Publishers {
		// The pool log and the directory are copied separately.
		if publisher.RevisionIndex >= len(pool.Revisions) {
			return nil, fmt.Errorf("the directory does not list revision %d yet", publisher.RevisionIndex+1)
		}
	}
	pool.Schema = pool.Revisions[j.RevisionIndex]
	store := &jobStore{j.newCache(pool.Schema), readFile}
	pool.Store = store
	result, err := kind.FitView(pool)
	if errors.Is(err, aggregate.ErrStoppedAfterVotes) {
		return new(aggregate.Result), nil
	}
	if refusal, isRefusal := errors.AsType[*aggregate.RefusalError](err); isRefusal {
		result, err = refusal.Result, nil
	}
	if err == nil {
		store.removeUnused()
	}
	return result, err
}

func (s *jobStore) ReadBatch(fileSchema *schema.Schema, fileDigest digest.Digest) (*batch.Batch, error) {
	content, err := s.readFile(fileDigest)
	if err != nil {
		return nil, err
	}
	return batchfile.Decode(fileSchema, content)
}
