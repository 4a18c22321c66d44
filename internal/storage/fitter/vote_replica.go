package fitter

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/fitter/worker"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// copyInterval bounds the votes that the death of the fitting node loses.
	copyInterval = time.Second
	// maxCopyInterval applies while copying gains nothing, as when the responsible node lacks the votes too.
	maxCopyInterval = time.Minute
	// A paused node delays a fit by listTimeout. copyTimeout is longer, since recomputing costs more than a busy link.
	listTimeout           = 3 * time.Second
	copyTimeout           = 20 * time.Second
	maxRequestedVoteCount = 256
	// maxWarmMissingCount allows for the votes that a recall has changed.
	maxWarmMissingCount = 2
)

// voteReplica keeps a vote holder's cache equal to that of the responsible node. See journal/vote-replication.md.
type voteReplica struct {
	*Fitter
	table string
	// isWarm means that an awaited fit at this node would compute almost no vote.
	isWarm atomic.Bool
	// isFitting protects the votes of this node's own fit from removal.
	isFitting atomic.Bool
}

func (r *voteReplica) run(ctx context.Context) {
	var copied *plan
	var retryTime time.Time
	retryDelay := copyInterval
	for tick.Wait(ctx, copyInterval) == nil {
		p := r.planner.current.Load().findPlan(r.table)
		if p == nil || !p.hasEnoughPublishers() || p.isUpgrading || !r.Node.IsVoteHolder(r.table) {
			r.isWarm.Store(false)
			continue
		}
		// Votes are copied before their model is registered, so while any change is pending.
		isSameModel := copied != nil && copied.previous.Index == p.previous.Index
		if !isSameModel || p.isUnsafe || p.hasChange(changeGenerators) || p.hasChange(changeRows) {
			retryDelay = copyInterval
		} else if retryTime.IsZero() || time.Now().Before(retryTime) {
			continue
		}
		copied, retryTime = p, time.Time{}
		if !r.copyCache(ctx, p) {
			retryTime, retryDelay = time.Now().Add(retryDelay), min(2*retryDelay, maxCopyInterval)
		}
	}
}

// copyCache reports whether this node then has the votes of the current model.
func (r *voteReplica) copyCache(ctx context.Context, p *plan) bool {
	job, directory := r.newJob(selectCurrentSources(p)), r.getVoteDirectory(r.table)
	for _, node := range r.listCapablePeers() {
		if node.Name != r.Node.FindResponsibleNode(r.table) {
			continue
		}
		keys := r.listPeerVotes(ctx, node, r.table)
		r.copyVotes(ctx, node, r.table, keys)
		// A node with a new disk lists too few votes, and must find the others here.
		if len(job.ListUncached(keys)) == 0 && !r.isFitting.Load() {
			directory.KeepVotes(keys)
		}
	}
	if !r.isFitting.Load() {
		r.collectVotes(ctx, p)
	}
	missingCount := len(job.ListUncached(directory.ListKeys()))
	r.isWarm.Store(missingCount <= maxWarmMissingCount)
	return missingCount == 0
}

// collectVotes asks the other nodes in turn, until this node has the votes of the last model.
func (f *Fitter) collectVotes(ctx context.Context, p *plan) {
	job, directory := f.newJob(selectCurrentSources(p)), f.getVoteDirectory(p.table.Name)
	// No node has the vote of a new publisher, or of a generator of which a recall has removed some batches.
	isVoted := map[string]bool{}
	for _, publisher := range p.publishers {
		isVoted[publisher.site] = len(publisher.current) > 0 && !p.recalledSites[publisher.site]
	}
	job.Publishers = slices.DeleteFunc(job.Publishers, func(publisher protocol.VotingPublisher) bool {
		return !isVoted[publisher.Site]
	})
	missing := job.ListUncached(directory.ListKeys())
	for _, node := range f.listCapablePeers() {
		if job.Publishers = missing; len(missing) == 0 {
			return
		}
		keys := f.listPeerVotes(ctx, node, p.table.Name)
		if worker.CountGenerators(job.ListUncached(keys)) < worker.CountGenerators(missing) {
			f.copyVotes(ctx, node, p.table.Name, keys)
			missing = job.ListUncached(directory.ListKeys())
		}
	}
}

// listPeerVotes returns no key if node does not answer.
func (f *Fitter) listPeerVotes(ctx context.Context, node protocol.Node, table string) []digest.Digest {
	keys, _ := callVoteHolder(ctx, f.Client, node, protocol.ListVotes, table, listTimeout)
	return keys
}

// copyVotes adds the votes of node to this one's. A failure costs only time.
func (f *Fitter) copyVotes(ctx context.Context, node protocol.Node, table string, keys []digest.Digest) {
	err := f.getVoteDirectory(table).CopyVotes(keys, func(keys []digest.Digest) (protocol.CachedVotes, error) {
		selected := protocol.VoteSelection{Table: table, Keys: keys[:min(len(keys), maxRequestedVoteCount)]}
		return callVoteHolder(ctx, f.Client, node, protocol.GetVotes, selected, copyTimeout)
	})
	if err != nil {
		slog.Debug("votes were not copied", "table", table, "node", node.Name, "error", err)
	}
}

func callVoteHolder[Request, Response any](
	ctx context.Context, client *rpc.Client, node protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request, timeout time.Duration,
) (Response, error) {
	ctx, cancel := context.WithTimeout(rpc.WithBackgroundLane(ctx), timeout)
	defer cancel()
	return rpc.CallNode(ctx, client, node, endpoint, request)
}

// getVoteDirectory takes the name of a registered table. That may be "..", so it is only part of the file name.
func (f *Fitter) getVoteDirectory(table string) worker.VoteDirectory {
	return worker.VoteDirectory(filepath.Join(f.directory, "table-"+table))
}

func (f *Fitter) isRegistered(table string) bool {
	return slices.ContainsFunc(f.Members.GetSnapshot().Tables, func(t protocol.Table) bool { return t.Name == table })
}

// ListVotes serves protocol.ListVotes.
func (f *Fitter) ListVotes(_ context.Context, _ protocol.Peer, table string) ([]digest.Digest, error) {
	if !f.isRegistered(table) {
		return nil, nil
	}
	return f.getVoteDirectory(table).ListKeys(), nil
}

// GetVotes serves protocol.GetVotes.
func (f *Fitter) GetVotes(
	_ context.Context, _ protocol.Peer, selected protocol.VoteSelection,
) (protocol.CachedVotes, error) {
	if !f.isRegistered(selected.Table) {
		return nil, nil
	}
	return f.getVoteDirectory(selected.Table).ReadVotes(selected.Keys), nil
}
