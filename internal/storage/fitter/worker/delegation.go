package worker

import (
	"context"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// minDelegatedGeneratorCount votes take one node of 8 cores three rounds, of 1 to 18 seconds each. Fewer are not
	// worth the other nodes' processors. See journal/vote-speed.md.
	minDelegatedGeneratorCount = 24
	// maxDelegatedPublisherCount publishers occupy a node's processors, and their votes fit in one response.
	maxDelegatedPublisherCount = 16
)

// Peer runs ComputeVotes at another storage node.
type Peer func(context.Context, protocol.VoteRequest) (protocol.CachedVotes, error)

// ComputeVotes returns the cache entries of the request's publishers. directory holds them meanwhile.
func ComputeVotes(
	ctx context.Context, request protocol.VoteRequest, directory string, limits Limits, readFile FileReader,
) (protocol.CachedVotes, error) {
	if request.FitVersion != aggregate.FitVersion {
		return nil, protocol.NewError(
			protocol.CodeInvalid, "fit_version is %d; this node has %d", request.FitVersion, aggregate.FitVersion,
		)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	job := &Job{
		Schemas: request.Schemas, RevisionIndex: request.RevisionIndex, Publishers: request.Publishers,
		HeldRevisionIndexes: request.HeldRevisionIndexes,
		CacheDirectory:      directory, Limits: limits, StopsAfterVotes: true,
	}
	if _, err := Run(ctx, job, readFile); err != nil {
		return nil, err
	}
	votes := &cache{directory: directory}
	return votes.readEntries(votes.listKeys(), math.MaxInt), nil
}

// FillCache divides the votes that job's cache lacks between this node and peers, if they are many. It is only an
// optimization: Run computes whatever a slow or failed node leaves.
func FillCache(ctx context.Context, job *Job, readFile FileReader, peers []Peer) {
	directory := VoteDirectory(job.CacheDirectory)
	publishers := job.ListUncached(directory.ListKeys())
	generatorCount := CountGenerators(publishers)
	if generatorCount < minDelegatedGeneratorCount {
		return
	}
	slog.Info("dividing the votes of a fit", "generators", generatorCount, "peers", len(peers))
	computeLocally := func(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
		part := *job
		part.Publishers, part.ColluderCount, part.StopsAfterVotes = request.Publishers, 0, true
		part.HasNormalPriority = false
		_, err := Run(ctx, &part, readFile)
		return nil, err // The whole fit meets the same error, and reports it.
	}
	chunkSize := len(publishers)
	if len(peers) > 0 {
		chunkSize = min((len(publishers)+len(peers))/(len(peers)+1), maxDelegatedPublisherCount)
	}
	DivideVotes(ctx, job.NewRequests(publishers, chunkSize), computeLocally, peers,
		func(_ protocol.VoteRequest, votes protocol.CachedVotes) { _ = directory.WriteVotes(votes) })
}

// CountGenerators returns the sum over publishers.
func CountGenerators(publishers []aggregate.Publisher) (count int) {
	for _, publisher := range publishers {
		count += len(publisher.Generators)
	}
	return count
}

// NewRequests divides publishers, a part of the job's, into requests of chunkSize.
func (j *Job) NewRequests(publishers []aggregate.Publisher, chunkSize int) (requests []protocol.VoteRequest) {
	for chunk := range slices.Chunk(publishers, chunkSize) {
		requests = append(requests, protocol.VoteRequest{
			FitVersion: aggregate.FitVersion, Schemas: j.Schemas, RevisionIndex: j.RevisionIndex, Publishers: chunk,
			HeldRevisionIndexes: j.HeldRevisionIndexes,
		})
	}
	return requests
}

// DivideVotes gives each node one of requests at a time, and calls consume concurrently with each response. A peer's
// failure ends its part, and a failure of local ends the division. The request that failed is not repeated.
func DivideVotes(
	ctx context.Context, requests []protocol.VoteRequest, local Peer, peers []Peer,
	consume func(protocol.VoteRequest, protocol.CachedVotes),
) {
	queue := make(chan protocol.VoteRequest, len(requests))
	for _, request := range requests {
		queue <- request
	}
	close(queue)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	computeVotes := func(node Peer, request protocol.VoteRequest) bool {
		votes, err := node(ctx, request)
		if err == nil {
			consume(request, votes)
		} else if ctx.Err() == nil {
			slog.Info("a storage node computed no votes", "error", err)
		}
		return err == nil
	}
	// The first request is this node's, so that its duration sets the timeout of the peers' last requests.
	request, hasRequest := <-queue
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, peer := range peers {
		calls.Go(func() {
			for request := range queue {
				if !computeVotes(peer, request) {
					return
				}
			}
		})
	}
	var longestDuration time.Duration
	for ; hasRequest; request, hasRequest = <-queue {
		start := time.Now()
		if !computeVotes(local, request) {
			cancel()
			return
		}
		longestDuration = max(longestDuration, time.Since(start))
	}
	time.AfterFunc(longestDuration, cancel)
}
