package fitter

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/fitter/worker"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	revoteCheckInterval = time.Second
	// revoteDelay lets a job's further batches arrive, which would otherwise need another vote.
	revoteDelay = 4 * time.Second
	// One round repeats the votes of at most this share of the publishers, or of minRevoteCount.
	revoteDivisor  = 16
	minRevoteCount = 8
	// maxRevoteSize ends a round whose votes hold this many bytes.
	maxRevoteSize = 64 << 20
)

// revote is a publisher's finished votes on more rows than the model has.
type revote struct {
	generators []generatorHistory
	votes      protocol.CachedVotes
}

// isUsableBy reports whether the revote still adds rows, and has only batches that publisher may vote with.
func (r revote) isUsableBy(publisher publisherPlan) bool {
	return publisher.change == changeRows && countAllRows(r.generators) > countAllRows(publisher.current) &&
		slices.EqualFunc(r.generators, publisher.complete, func(voted, complete generatorHistory) bool {
			return len(voted.Batches) <= len(complete.Batches) &&
				slices.Equal(voted.Batches, complete.Batches[:len(voted.Batches)])
		})
}

func countAllRows(generators []generatorHistory) (rowCount int) {
	for _, generator := range generators {
		rowCount += countRows(generator.Batches)
	}
	return rowCount
}

// revoter repeats votes on more rows beside the fits, in rounds, on one processor of each storage node. Those are
// most of a pool's votes, and the slowest. See journal/vote-replication.md.
type revoter struct {
	*Fitter
	table string
	// attemptCounts puts a site whose vote has failed behind the others. Only run uses it.
	attemptCounts map[string]int

	revoteMutex sync.Mutex
	// revotes maps a site to its result in the last round. It is replaced, and never modified.
	revotes   map[string]revote
	isRunning bool
}

func (r *revoter) getRevotes() (_ map[string]revote, isRunning bool) {
	r.revoteMutex.Lock()
	defer r.revoteMutex.Unlock()
	return r.revotes, r.isRunning
}

func (r *revoter) resetRevotes(revotes map[string]revote, isRunning bool) {
	r.revoteMutex.Lock()
	defer r.revoteMutex.Unlock()
	r.revotes, r.isRunning = revotes, isRunning
}

// addRevote returns the size of all revotes, in bytes.
func (r *revoter) addRevote(site string, finished revote) (size int) {
	r.revoteMutex.Lock()
	defer r.revoteMutex.Unlock()
	revotes := map[string]revote{site: finished}
	maps.Copy(revotes, r.revotes)
	r.revotes = revotes
	for _, other := range revotes {
		for _, vote := range other.votes {
			size += len(vote.Content)
		}
	}
	return size
}

func (r *revoter) run(ctx context.Context) {
	r.attemptCounts = map[string]int{}
	delay := revoteDelay
	for tick.Wait(ctx, revoteCheckInterval) == nil {
		if r.findDuePlan() == nil || rpc.Sleep(ctx, delay) != nil {
			continue
		}
		if p := r.findDuePlan(); p != nil {
			delay = min(2*delay, maxRetryDelay)
			if r.runRound(ctx, p) > 0 {
				delay = revoteDelay
			}
		}
	}
}

// findDuePlan returns nil unless a round may start. That needs a model with the revotes of the last round.
func (r *revoter) findDuePlan() *plan {
	p := r.planner.current.Load().findPlan(r.table)
	revotes, _ := r.getRevotes()
	if p == nil || slices.ContainsFunc(p.publishers, func(publisher publisherPlan) bool {
		return revotes[publisher.site].isUsableBy(publisher)
	}) {
		return nil
	}
	r.resetRevotes(nil, false)
	if !p.hasChange(changeRows) || !p.hasEnoughPublishers() || p.isUpgrading || p.isAwaited(math.MaxInt64) ||
		!r.Node.IsResponsible(r.table) {
		return nil
	}
	return p
}

// selectRevotes returns the indexes of the publishers of one round. Those with the largest gain are first, since
// their votes are the least precise, and the least likely to be repeated again.
func selectRevotes(p *plan, attemptCounts map[string]int) (indexes []int) {
	gains := make([]float64, len(p.publishers))
	for index, publisher := range p.publishers {
		if publisher.change == changeRows {
			indexes = append(indexes, index)
			for position, voted := range publisher.current {
				rowCount := countRows(publisher.complete[position].Batches)
				gains[index] = max(gains[index], float64(rowCount)/float64(countRows(voted.Batches)))
			}
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(
			cmp.Compare(attemptCounts[p.publishers[a].site], attemptCounts[p.publishers[b].site]),
			cmp.Compare(gains[b], gains[a]),
		)
	})
	return indexes[:min(len(indexes), max(minRevoteCount, len(p.publishers)/revoteDivisor))]
}

// runRound returns the number of revotes that it has finished.
func (r *revoter) runRound(ctx context.Context, p *plan) int {
	ctx, stop := watchResponsibility(ctx, func() bool { return r.Node.IsResponsible(r.table) })
	defer stop()
	start := time.Now()
	selected, indexes := selectCurrentSources(p), selectRevotes(p, r.attemptCounts)
	for _, index := range indexes {
		selected.generators[index] = p.publishers[index].complete
	}
	job := r.newJob(selected)
	allPublishers, generators := job.Publishers, map[string][]generatorHistory{}
	job.Publishers = nil
	for _, index := range indexes {
		job.Publishers = append(job.Publishers, allPublishers[index])
		generators[p.publishers[index].site] = selected.generators[index]
	}
	uncached := job.ListUncached(r.getVoteDirectory(r.table).ListKeys())
	// The votes of the other sites are cached, as after a fit that was not registered.
	cached := map[string]revote{}
	for site := range generators {
		cached[site] = revote{generators: generators[site]}
		r.attemptCounts[site]++
	}
	for _, publisher := range uncached {
		delete(cached, publisher.Site)
	}
	r.resetRevotes(cached, true)
	requests := job.NewRequests(uncached, 1)
	for index := range requests {
		requests[index].IsBackground = true
	}
	worker.DivideVotes(ctx, requests, r.computeLocally, r.listPeers(),
		func(request protocol.VoteRequest, votes protocol.CachedVotes) {
			site := request.Publishers[0].Site
			if len(votes) > 0 && r.addRevote(site, revote{generators[site], votes}) >= maxRevoteSize {
				stop()
			}
		})
	revotes, _ := r.getRevotes()
	r.resetRevotes(revotes, false)
	for site := range revotes {
		delete(r.attemptCounts, site)
	}
	slog.Info("votes were repeated on more rows",
		"table", r.table, "revote_count", len(revotes), "duration", time.Since(start))
	return len(revotes)
}

// computeLocally returns no vote and no error if the vote fails, so that one site cannot end each round.
func (r *revoter) computeLocally(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
	if err := r.revoteSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.revoteSlot.Release(1)
	votes, err := r.computeVotes(ctx, request)
	if err != nil && ctx.Err() == nil {
		slog.Warn("a vote on more rows failed and will be retried",
			"table", r.table, "site", request.Publishers[0].Site, "error", err)
	}
	return votes, ctx.Err()
}
