package worker

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// minDelegatedGeneratorCount votes take one node of 8 cores at least 15 seconds. Fewer are not worth the other
	// nodes' processors. See journal/vote-speed.md.
	minDelegatedGeneratorCount = 96
	// delegatedPublisherCount publishers occupy a node's processors, and their votes fit in one response.
	delegatedPublisherCount = 16
)

// Peer runs ComputeVotes at another storage node.
type Peer func(context.Context, protocol.VoteRequest) (protocol.CachedVotes, error)

// ComputeVotes returns the cache entries of the request's publishers. directory holds them meanwhile.
func ComputeVotes(
	ctx context.Context, request protocol.VoteRequest, directory string, memoryLimit int64, readFile FileReader,
) (protocol.CachedVotes, error) {
	if request.FitVersion != aggregate.FitVersion {
		return nil, protocol.NewError(
			protocol.CodeInvalid, "fit_version is %d; this node has %d", request.FitVersion, aggregate.FitVersion,
		)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	job := &Job{
		Schemas: request.Schemas, RevisionIndex: request.RevisionIndex, Publishers: request.Publishers,
		CacheDirectory: directory, MemoryLimit: memoryLimit, StopsAfterVotes: true,
	}
	if _, err := Run(ctx, job, readFile); err != nil {
		return nil, err
	}
	return (&cache{directory: directory}).readEntries()
}

// FillCache divides the votes that job's cache lacks between this node and peers, if they are many. It is only an
// optimization: Run computes whatever a slow or failed node leaves.
func FillCache(ctx context.Context, job *Job, readFile FileReader, peers []Peer) {
	tableSchema, err := kind.ParseSchema([]byte(job.Schemas[job.RevisionIndex]))
	if err != nil || len(peers) == 0 {
		return
	}
	votes := job.newCache(tableSchema)
	var publishers []aggregate.Publisher
	generatorCount := 0
	for _, publisher := range job.Publishers {
		if count := votes.countUncachedGenerators(publisher); count > 0 {
			publishers, generatorCount = append(publishers, publisher), generatorCount+count
		}
	}
	if generatorCount < minDelegatedGeneratorCount {
		return
	}
	slog.Info("dividing the votes of a fit", "generators", generatorCount, "peers", len(peers))
	chunks := make(chan []aggregate.Publisher, len(publishers))
	for chunk := range slices.Chunk(publishers, delegatedPublisherCount) {
		chunks <- chunk
	}
	close(chunks)

	// The first chunk is this node's, so that its duration sets the timeout of the peers' last chunks.
	ownChunk := <-chunks
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, peer := range peers {
		calls.Go(func() { job.delegateChunks(ctx, peer, chunks, votes) })
	}
	var longestDuration time.Duration
	for ; ownChunk != nil; ownChunk = <-chunks {
		part, start := *job, time.Now()
		part.Publishers, part.ColluderCount, part.StopsAfterVotes = ownChunk, 0, true
		if _, err := Run(ctx, &part, readFile); err != nil {
			cancel() // The whole fit meets the same error, and reports it.
			return
		}
		longestDuration = max(longestDuration, time.Since(start))
	}
	time.AfterFunc(longestDuration, cancel)
}

// delegateChunks ends at the peer's first failure.
func (j *Job) delegateChunks(ctx context.Context, peer Peer, chunks <-chan []aggregate.Publisher, votes *cache) {
	for chunk := range chunks {
		entries, err := peer(ctx, protocol.VoteRequest{
			FitVersion: aggregate.FitVersion, Schemas: j.Schemas, RevisionIndex: j.RevisionIndex, Publishers: chunk,
		})
		if err != nil {
			if !errors.Is(ctx.Err(), context.Canceled) {
				slog.Info("a storage node computed no votes", "error", err)
			}
			return
		}
		for _, entry := range entries {
			votes.writeEntry(entry.Key, entry.Content)
		}
	}
}
