// Package panels runs the panels of pending releases at a storage node. See docs/design/panels.md.
//
// The node that took an upload submits its registration in a block. The leader adds a seed, commits
// the block, and returns the panel. The node then pushes assignments down the sites' streams, collects
// signed scores, and submits them in a later block, from which every replica derives the verdict.
//
// A Runner decides when things happen, never what the verdict is. So the promises hold however many
// nodes run one panel, and whenever they fail:
//
//   - The publisher cannot fit a batch to its panel. A node registers a file only once it is durable;
//     the leader draws the seed after that; and a seed leaves the coordinators only in a committed
//     state. A repeated registration returns the first seed, and equal content has one release ID.
//   - Nobody chooses validators. The ledger takes a score only from the first InvitedCount validators
//     of the order that the committed seed gives, InvitedCount never falls, and the quorum rises
//     with it. A node that skips a silent validator, or cannot reach it, must thus collect more scores.
//   - Nobody forges or moves a score. Its signature covers the sequence, the content and the summary,
//     and the leader and the audit verify it.
//   - A failure does not erase a failing score. A node submits one at once, and every later set of
//     that node includes it. No score is acknowledged to its validator at all: the site keeps it, and
//     gives the same one to whichever node asks again. So it can be late, but it is never replaced.
//     If that validator is silent by then, it counts as skipped, which raises the quorum.
//   - Two nodes cannot produce two verdicts. The ledger merges their scores by validator, decides on
//     the union, and ignores whatever follows a verdict. A merge can leave the panel pending; each
//     node then gets the merged state, and continues from it.
//
// For progress, the leader gives each pending panel a short lease, which its node renews. When the
// lease ends, or the node reports that its validators cannot decide, another node resumes the panel
// from the committed state. A node that fails to submit scores forgets the panel, with the same effect.
// A node whose panel stays stalled also submits its passing scores, so no node has to reach a whole quorum.
package panels

import (
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const cachedPolicyCount = 64

// Runner is safe for concurrent use.
type Runner struct {
	// HasPeerChange is protocol.AssignmentFrame.HasPeerChange. It may be replaced before the first stream.
	HasPeerChange func() bool
	// FindUnreadableFiles returns those of the files that validators cannot download. It may be replaced before Run.
	FindUnreadableFiles func(context.Context, []digest.Digest) []digest.Digest

	client  *rpc.Client
	members *membership.Tracker
	tickets pki.ExchangeKey

	submissions *batcher.Batcher[*submission]
	policies    *lru.Cache[policyKey, *protocol.Policy]
	failureLog  rate.Sometimes
	panelOpened coalesce.Signal

	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	// streams holds each site's open streams, oldest first.
	streams map[string][]*scoreStream
	// unreadableFiles holds the files whose assignments are withheld.
	unreadableFiles map[digest.Digest]bool
}

type policyKey struct {
	restoreID  int64
	eventIndex uint64
}

// NewRunner returns a runner that calls the leader through client. The caller must call Run, and
// serve protocol.ScoreStream with ServeStream.
func NewRunner(client *rpc.Client, members *membership.Tracker, tickets pki.ExchangeKey) *Runner {
	r := &Runner{
		client: client, members: members, tickets: tickets, HasPeerChange: func() bool { return false },
		failureLog: rate.Sometimes{Interval: 10 * time.Second}, streams: map[string][]*scoreStream{},
		FindUnreadableFiles: func(context.Context, []digest.Digest) []digest.Digest { return nil },
	}
	r.policies, _ = lru.New[policyKey, *protocol.Policy](cachedPolicyCount) // Only a size below 1 fails.
	r.submissions = r.newBatcher()
	r.scheduler = scheduler.NewScheduler(
		scheduler.Hooks{NotifyValidator: r.wakeStreams, CommitScores: r.submitScores},
		time.Now(),
	)
	return r
}

// Run runs panels until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.submissions.Run(ctx) })
	tasks.Go(func() { r.maintainLeases(ctx) })
	tasks.Go(func() { r.monitorUnreadableFiles(ctx) })
	for tick.Wait(ctx, scheduler.TickInterval) == nil {
		var opened <-chan struct{}
		r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
			if panels.CheckTimeouts(now); panels.IsIdle() {
				opened = r.panelOpened.Subscribe()
			}
		})
		for opened != nil {
			select {
			case <-opened:
				opened = nil
			case <-tick.After(scheduler.IdleTickInterval):
				r.useScheduler((*scheduler.Scheduler).CheckTimeouts)
			case <-ctx.Done():
				return
			}
		}
	}
}

// useScheduler calls use with the mutex held.
func (r *Runner) useScheduler(use func(panels *scheduler.Scheduler, now time.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(r.scheduler, time.Now())
}

func (r *Runner) closePanel(sequence uint64) {
	r.useScheduler(func(panels *scheduler.Scheduler, _ time.Time) { panels.ClosePanel(sequence) })
}

// updatePanel opens a committed panel, or merges it into the open one. summary may be nil.
func (r *Runner) updatePanel(ctx context.Context, committed *protocol.Panel, summary []byte) {
	policy, err := r.getPolicy(ctx, policyKey{committed.RestoreID, committed.Submission.PolicyIndex})
	if err != nil {
		r.abandonPanel(committed.Submission.Sequence, err)
		return
	}
	state := panel.State{
		Submission:   committed.Submission,
		Policy:       policy,
		InvitedCount: committed.InvitedCount,
		Scores:       committed.Scores,
	}
	r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) { panels.UpdatePanel(state, summary, now) })
	r.panelOpened.Broadcast()
}

// abandonPanel lets the lease of a panel end, so that some node resumes it from the ledger.
func (r *Runner) abandonPanel(sequence uint64, cause error) {
	r.failureLog.Do(
		func() { slog.Warn("a panel was interrupted and will be resumed", "sequence", sequence, "error", cause) },
	)
	r.closePanel(sequence)
}

func (r *Runner) getPolicy(ctx context.Context, key policyKey) (*protocol.Policy, error) {
	if policy, isCached := r.policies.Get(key); isCached {
		return policy, nil
	}
	policy, err := rpc.CallLeader(ctx, r.client, protocol.GetPolicy, key.eventIndex)
	if err != nil {
		return nil, err
	}
	r.policies.Add(key, &policy)
	return &policy, nil
}

func (r *Runner) maintainLeases(ctx context.Context) {
	for ctx.Err() == nil {
		grant, err := r.claimPanels(ctx)
		for _, sequence := range grant.ClosedSequences {
			r.closePanel(sequence)
		}
		for _, granted := range grant.Panels {
			resumedPanels.Inc()
			// The validators score the file, so a resumed panel needs nothing of the failed node.
			r.updatePanel(ctx, &granted, nil)
		}
		if err != nil {
			_ = rpc.Sleep(ctx, protocol.ClaimInterval) // The loop condition checks ctx.
		}
	}
}

func (r *Runner) claimPanels(ctx context.Context) (protocol.PanelGrant, error) {
	var claim protocol.PanelClaim
	r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
		claim.RunningSequences, claim.StalledSequences = panels.ListPanels()
		for site := range r.streams {
			if panels.IsOnline(site, now) {
				claim.ConnectedSites = append(claim.ConnectedSites, site)
			}
		}
	})
	// A claim that waited for a failover would give the new leader an old list.
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	return rpc.CallLeader(ctx, r.client, protocol.ClaimPanels, claim)
}
