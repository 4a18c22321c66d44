package runner

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	barrierNameFormat = "bench-ready-%d-%d"
	// barrierDelay, and markerDelay for each runner, let all see the last one's marker before the start.
	barrierDelay    = 3 * time.Second
	markerDelay     = 300 * time.Millisecond
	localStartDelay = 200 * time.Millisecond
)

// agreeOnStartTime is a barrier across all runners. They share nothing but the exchange, so each
// joins a member whose name holds its proposed time, and all take the latest proposal.
func (r *runner) agreeOnStartTime(ctx context.Context) (time.Time, error) {
	if !r.isExternal() {
		return time.UnixMilli(max(time.Now().Add(localStartDelay).UnixMilli(), r.EarliestStart.UnixMilli())), nil
	}
	previousRunCount := len(listProposals(r.run.Directory)[r.RunnerIndex])
	delay := barrierDelay + time.Duration(r.RunnerCount)*markerDelay
	startMs := max(time.Now().Add(delay).UnixMilli(), r.EarliestStart.UnixMilli())
	marker := protocol.Peer{Name: fmt.Sprintf(barrierNameFormat, r.RunnerIndex, startMs), Role: protocol.RoleReader}
	joinMarker := func() error { return r.cluster.JoinMember(ctx, r.operator, marker, budget.Budget{}) }
	if err := repeatWhileContended(ctx, joinMarker); err != nil {
		return time.Time{}, err
	}
	slog.Info("waiting for the other runners", "runner_count", r.RunnerCount)
	return r.waitForProposals(ctx, previousRunCount)
}

// waitForProposals returns the start time of the run that follows previousRunCount others.
func (r *runner) waitForProposals(ctx context.Context, previousRunCount int) (time.Time, error) {
	var revision uint64
	var startMs int64
	err := localcluster.WaitUntil(ctx, setupTimeout, "the other runners", func() (bool, error) {
		directory, err := r.operator.GetDirectory(ctx, revision)
		if err != nil {
			return false, err
		}
		revision = directory.Revision
		proposals := listProposals(directory)
		for index := range r.RunnerCount {
			if len(proposals[index]) <= previousRunCount {
				return false, nil
			}
			startMs = max(startMs, slices.Max(proposals[index]))
		}
		return true, nil
	})
	return time.UnixMilli(startMs), err
}

// listProposals returns the start times that each runner has ever proposed, in Unix milliseconds.
func listProposals(directory *protocol.Directory) map[int][]int64 {
	proposals := map[int][]int64{}
	for _, member := range directory.Members {
		var runnerIndex int
		var startMs int64
		if _, err := fmt.Sscanf(member.Name, barrierNameFormat, &runnerIndex, &startMs); err == nil {
			proposals[runnerIndex] = append(proposals[runnerIndex], startMs)
		}
	}
	return proposals
}
