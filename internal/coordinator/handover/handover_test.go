package handover

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// testGroup has the coordinators "leader", "a" and "b", and three storage nodes.
type testGroup struct {
	monitors          map[string]*Monitor
	latencies         map[string]time.Duration
	transfers         [][]string
	cannotDialStorage bool
}

func newTestGroup() *testGroup {
	g := &testGroup{monitors: map[string]*Monitor{}, latencies: map[string]time.Duration{}}
	group := Group{IsLeader: true, OtherVoters: []protocol.Node{{Name: "a"}, {Name: "b"}}}
	for index := range 3 {
		group.StorageNodes = append(group.StorageNodes, protocol.Node{Name: fmt.Sprint(protocol.RoleStorage, index)})
	}
	for _, name := range []string{"leader", "a", "b"} {
		g.latencies[name] = time.Millisecond
		g.monitors[name] = &Monitor{Config: Config{
			Client:         &rpc.Client{Identity: new(pki.Identity)},
			GetGroup:       func() Group { return group },
			GetSyncLatency: func() time.Duration { return g.latencies[name] },
			Transfer:       func(successors ...string) { g.transfers = append(g.transfers, successors) },
		}}
	}
	return g
}

// recordCalls makes the members of role with an index in [start, end) call coordinator.
func (g *testGroup) recordCalls(coordinator string, role protocol.Role, start, end int) {
	for index := start; index < end; index++ {
		g.monitors[coordinator].RecordCall(protocol.Peer{Name: fmt.Sprint(role, index), Role: role})
	}
}

func TestTransfers(t *testing.T) {
	const site, storage = protocol.RoleSite, protocol.RoleStorage
	const slow = 400 * time.Millisecond
	for name, test := range map[string]struct {
		// simulate runs before each of 120 checks.
		simulate func(g *testGroup, second int)
		expected []string
	}{
		"sites watch the followers while they call the leader": {simulate: func(g *testGroup, _ int) {
			g.recordCalls("leader", site, 0, 10)
			g.recordCalls("a", site, 0, 10)
		}},
		"most sites reach only one follower": {expected: []string{"b"}, simulate: func(g *testGroup, _ int) {
			g.recordCalls("leader", site, 0, 4)
			g.recordCalls("a", site, 0, 5)
			g.recordCalls("b", site, 4, 10)
		}},
		"a site calls a follower once": {simulate: func(g *testGroup, second int) {
			if second%20 == 0 {
				g.recordCalls("a", site, 0, 1)
			}
		}},
		"a tenth lies while the rest is idle since an earlier leader": {simulate: func(g *testGroup, second int) {
			g.recordCalls("a", site, 0, 1)
			if second == 0 {
				g.recordCalls("b", site, 1, 10)
			} else if second%30 == 0 {
				g.recordCalls("leader", site, 1, 10)
			}
		}},
		"most storage nodes reach only followers": {expected: []string{"a"}, simulate: func(g *testGroup, _ int) {
			g.recordCalls("leader", storage, 0, 1)
			g.recordCalls("a", storage, 1, 3)
			g.recordCalls("b", storage, 2, 3)
		}},
		"most storage nodes are down": {simulate: func(g *testGroup, _ int) { g.recordCalls("a", storage, 0, 1) }},
		"the leader cannot dial the storage nodes": {expected: []string{"b"}, simulate: func(g *testGroup, _ int) {
			g.cannotDialStorage = true
			g.monitors["a"].unreachableTime.Store(new(time.Now()))
		}},
		"no coordinator can dial the storage nodes": {simulate: func(g *testGroup, _ int) {
			g.cannotDialStorage = true
			g.monitors["a"].unreachableTime.Store(new(time.Now()))
			g.monitors["b"].unreachableTime.Store(new(time.Now()))
		}},
		"slow leader": {expected: []string{"a", "b"}, simulate: func(g *testGroup, _ int) {
			g.latencies["leader"] = slow
		}},
		"slow leader and follower": {expected: []string{"b"}, simulate: func(g *testGroup, _ int) {
			g.latencies["leader"], g.latencies["a"] = slow, slow
		}},
		"slow follower": {simulate: func(g *testGroup, _ int) { g.latencies["a"] = slow }},
		"every disk is slow": {simulate: func(g *testGroup, _ int) {
			g.latencies["leader"], g.latencies["a"], g.latencies["b"] = slow, slow/2, slow/3
		}},
		"the followers' latencies are unknown": {simulate: func(g *testGroup, _ int) {
			g.latencies["leader"], g.latencies["a"], g.latencies["b"] = slow, 0, 0
		}},
		"slower, but harmless": {simulate: func(g *testGroup, _ int) { g.latencies["leader"] = 50 * time.Millisecond }},
		"briefly slow": {simulate: func(g *testGroup, second int) {
			g.latencies["leader"] = slow * time.Duration(second%3)
		}},
		"the fast follower was unreachable": {simulate: func(g *testGroup, _ int) {
			g.latencies["leader"], g.latencies["a"] = slow, slow
			g.monitors["b"].unreachableTime.Store(new(time.Now()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newTestGroup()
				ctx, cancel := context.WithTimeout(t.Context(), 120*checkInterval)
				defer cancel()
				second := 0
				leader := g.monitors["leader"]
				leader.monitorFaults(ctx, func(_ context.Context, group Group) *observation {
					test.simulate(g, second)
					second++
					followers := map[string]protocol.NodeReport{
						"a": g.monitors["a"].createReport(), "b": g.monitors["b"].createReport(),
					}
					return &observation{
						leader.createReport(),
						followers,
						group.StorageNodes,
						false,
						g.cannotDialStorage,
					}
				})
				if test.expected == nil {
					require.Empty(t, g.transfers)
					return
				}
				require.NotEmpty(t, g.transfers)
				require.Equal(t, test.expected, g.transfers[0])
				require.Equal(t, g.latencies["leader"] != slow, leader.createReport().WasUnreachable)
			})
		})
	}
}

func TestLeadershipMovesWithinTenSecondsOfTheSitesLastCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGroup()
		g.recordCalls("leader", protocol.RoleSite, 0, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		leader := g.monitors["leader"]
		leader.monitorFaults(ctx, func(_ context.Context, group Group) *observation {
			g.recordCalls("a", protocol.RoleSite, 0, 1)
			followers := map[string]protocol.NodeReport{"a": g.monitors["a"].createReport()}
			return &observation{leader: leader.createReport(), followers: followers, storageNodes: group.StorageNodes}
		})
		require.Equal(t, [][]string{{"a"}}, g.transfers)
	})
}

func TestLateReportDoesNotResetTheChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGroup()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		leader, checkCount := g.monitors["leader"], 0
		leader.monitorFaults(ctx, func(_ context.Context, group Group) *observation {
			g.recordCalls("a", protocol.RoleSite, 0, 1)
			followers := map[string]protocol.NodeReport{}
			if checkCount++; checkCount%3 != 0 {
				followers["a"] = g.monitors["a"].createReport()
			}
			return &observation{leader: leader.createReport(), followers: followers, storageNodes: group.StorageNodes}
		})
		require.Equal(t, [][]string{{"a"}}, g.transfers)
	})
}

func TestDeadFollowerDoesNotLetBriefFaultsAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGroup()
		ctx, cancel := context.WithTimeout(t.Context(), 120*checkInterval)
		defer cancel()
		leader, checkCount := g.monitors["leader"], 0
		leader.monitorFaults(ctx, func(_ context.Context, group Group) *observation {
			followers := map[string]protocol.NodeReport{"a": g.monitors["a"].createReport()}
			if checkCount++; checkCount == 1 {
				followers["b"] = g.monitors["b"].createReport()
			}
			g.latencies["leader"] = time.Second * time.Duration(checkCount%2)
			return &observation{leader: leader.createReport(), followers: followers, storageNodes: group.StorageNodes}
		})
		require.Empty(t, g.transfers)
	})
}

func TestClockVote(t *testing.T) {
	const year = pki.CertificateLifetime
	type offsets = map[string]time.Duration
	for name, test := range map[string]struct {
		offsets           offsets
		isWrong           bool
		expectedTransfers [][]string
	}{
		"drift":                   {offsets{"a": time.Hour, "b": time.Hour}, false, nil},
		"ahead":                   {offsets{"a": -year, "b": -year}, true, [][]string{{"a", "b"}}},
		"median":                  {offsets{"a": -year, "b": year}, false, nil},
		"tie":                     {offsets{"a": year}, false, nil},
		"storage node breaks tie": {offsets{"a": year, "storage0": year}, true, [][]string{{"a"}}},
		"followers are outvoted":  {offsets{"a": year, "b": year, "storage0": 0, "storage1": 0}, false, nil},
		"no successor":            {offsets{"storage0": year, "storage1": year}, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup()
			leader := g.monitors["leader"]
			leader.checkClocks(test.offsets)
			require.Equal(t, test.expectedTransfers, g.transfers)
			require.Equal(t, test.isWrong, leader.CheckClock() != nil)
			leader.checkClocks(nil)
			require.NoError(t, leader.CheckClock())
		})
	}
}
