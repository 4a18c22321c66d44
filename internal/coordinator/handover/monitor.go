// Package handover decides when a leader that keeps its quorum should still transfer its leadership: when its clock
// is wrong, when other members cannot reach it, or when its disk is slow. See journal/slow-nodes.md.
package handover

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	checkInterval = time.Second
	// reportTimeout keeps a silent coordinator from slowing the checks.
	reportTimeout   = time.Second
	probeTimeout    = 3 * time.Second
	probeHedgeDelay = 200 * time.Millisecond
	// reportLifetime is how long a coordinator's missing report counts as late, and not as that of a dead node.
	reportLifetime = 5 * time.Second
	// unreachablePeriod is how long a coordinator that was unreachable replaces no slow leader.
	unreachablePeriod = 10 * time.Minute
)

// Group is the coordinator's current view of the exchange.
type Group struct {
	IsLeader bool
	// OtherVoters omits this coordinator and the learners.
	OtherVoters  []protocol.Node
	StorageNodes []protocol.Node
}

// Config holds what a Monitor uses.
type Config struct {
	Client         *rpc.Client
	GetGroup       func() Group
	GetSyncLatency func() time.Duration
	// Transfer asks one of successors, or any voter if there is none, to lead.
	Transfer func(successors ...string)
}

// Monitor is safe for concurrent use.
type Monitor struct {
	Config
	// callTimes maps a protocol.Peer to the time of its last call.
	callTimes       sync.Map
	unreachableTime atomic.Pointer[time.Time]
	// clockOffset is the majority's lead over this leader's clock, or zero if that is right.
	clockOffset atomic.Int64
}

// RecordCall notes that peer reached this coordinator.
func (m *Monitor) RecordCall(peer protocol.Peer) {
	if peer.Role == protocol.RoleStorage || peer.Role == protocol.RoleSite {
		m.callTimes.Store(peer, time.Now())
	}
}

// GetCallTime returns the time of the last RecordCall of peer, or the zero time.
func (m *Monitor) GetCallTime(peer protocol.Peer) time.Time {
	stored, _ := m.callTimes.Load(peer)
	callTime, _ := stored.(time.Time)
	return callTime
}

// GetReport answers protocol.GetNodeReport.
func (m *Monitor) GetReport(_ context.Context, caller protocol.Peer, _ protocol.Empty) (protocol.NodeReport, error) {
	report := m.createReport()
	if caller.Role != protocol.RoleCoordinator {
		report.Calls = nil
	}
	return report, nil
}

func (m *Monitor) createReport() protocol.NodeReport {
	report := protocol.NodeReport{SyncLatency: m.GetSyncLatency()}
	if unreachableTime := m.unreachableTime.Load(); unreachableTime != nil {
		report.WasUnreachable = time.Since(*unreachableTime) < unreachablePeriod
	}
	for peer, callTime := range m.callTimes.Range {
		if age := time.Since(callTime.(time.Time)); age < idleSiteTimeout {
			report.Calls = append(report.Calls, protocol.RecentCall{Peer: peer.(protocol.Peer), Age: age})
		}
	}
	return report
}

// Run checks this coordinator whenever it leads, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var clockChecks sync.WaitGroup
	clockChecks.Go(func() { m.monitorClock(ctx) })
	defer clockChecks.Wait()
	m.monitorFaults(ctx, m.observeGroup)
}

func (m *Monitor) monitorFaults(ctx context.Context, observe func(context.Context, Group) *observation) {
	faultCounts, recent := make([]int, len(rules)), recentReports{}
	for tick.Wait(ctx, checkInterval) == nil {
		group := m.GetGroup()
		if !group.IsLeader || len(group.OtherVoters) == 0 {
			clear(faultCounts)
			continue
		}
		observed := observe(ctx, group)
		completed := recent.completeObservation(*observed)
		for index, rule := range rules {
			successors, isFaulty := rule.findSuccessors(observed)
			if !isFaulty {
				// A check whose evidence is in a late report neither counts nor resets the count.
				if _, mayBeFaulty := rule.findSuccessors(completed); !mayBeFaulty {
					faultCounts[index] = 0
				}
			} else if faultCounts[index]++; faultCounts[index] == rule.checkCount {
				clear(faultCounts)
				if rule.isNetworkFault {
					m.unreachableTime.Store(new(time.Now()))
				}
				slog.Warn("transferring the leadership, because "+rule.reason, "successors", successors)
				m.Transfer(successors...)
				break
			}
		}
	}
}

// recentReports holds each follower's last report by name.
type recentReports map[string]timedReport

type timedReport struct {
	report      protocol.NodeReport
	arrivalTime time.Time
}

// completeObservation records the reports of observed, and returns it with the last report for each late one.
func (r recentReports) completeObservation(observed observation) *observation {
	for name, report := range observed.followers {
		r[name] = timedReport{report, time.Now()}
	}
	observed.followers = map[string]protocol.NodeReport{}
	for name, last := range r {
		if time.Since(last.arrivalTime) < reportLifetime {
			observed.followers[name] = last.report
		}
	}
	return &observed
}

func (m *Monitor) observeGroup(ctx context.Context, group Group) *observation {
	observed := &observation{storageNodes: group.StorageNodes, followers: map[string]protocol.NodeReport{}}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, voter := range group.OtherVoters {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			if report, err := rpc.CallNode(ctx, m.Client, voter, protocol.GetNodeReport, protocol.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				observed.followers[voter.Name] = report
			}
		})
	}
	probes.Go(func() { observed.cannotDialStorage = m.cannotDialStorage(ctx, group.StorageNodes) })
	observed.hasHandshakeTimeouts = m.hasHandshakeTimeouts(ctx, group.OtherVoters)
	probes.Wait()
	// This report comes last, so that it covers a member which a follower has just redirected.
	observed.leader = m.createReport()
	return observed
}
