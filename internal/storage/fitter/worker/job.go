package worker

import (
	"errors"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

// Job describes one fit.
type Job struct {
	// Schema is the table's canonical document.
	Schema        string
	ColluderCount int
	Publishers    []aggregate.Publisher
	// CacheDirectory belongs to the fits of this table.
	CacheDirectory string
	// MemoryLimit is in bytes.
	MemoryLimit int64
}

// jobStore is the aggregate.Store of the child process.
type jobStore struct {
	*cache
	schema   *schema.Schema
	readFile func(digest.Digest) ([]byte, error)
}

func (j *Job) fitModel(readFile func(digest.Digest) ([]byte, error)) (*aggregate.Result, error) {
	tableSchema, err := kind.ParseSchema([]byte(j.Schema))
	if err != nil {
		return nil, err
	}
	store := &jobStore{&cache{directory: j.CacheDirectory, reservedSpace: cacheReservedSpace}, tableSchema, readFile}
	result, err := kind.FitView(&aggregate.Pool{
		Schema: tableSchema, ColluderCount: j.ColluderCount, Publishers: j.Publishers, Store: store,
	})
	if refusal, isRefusal := errors.AsType[*aggregate.RefusalError](err); isRefusal {
		result, err = refusal.Result, nil
	}
	if err == nil {
		store.removeUnused()
	}
	return result, err
}

func (s *jobStore) ReadBatch(fileDigest digest.Digest) (*batch.Batch, error) {
	content, err := s.readFile(fileDigest)
	if err != nil {
		return nil, err
	}
	return batchfile.Decode(s.schema, content)
}
