package health

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// newObservation describes a healthy exchange of five hosts and eight sites.
func newObservation() *observation {
	table := protocol.TableStatus{Name: "labs", IsCalibrated: true, ValidatorCount: 8, CalibratedSiteCount: 8}
	table.AcceptedCount = 1
	o := &observation{status: &protocol.Status{ColluderCount: 1}}
	for index := range 8 {
		site := protocol.SiteStatus{Name: fmt.Sprint("site-", index), IsOnline: true}
		o.status.Sites = append(o.status.Sites, site)
		table.Validators = append(table.Validators, site.Name)
	}
	o.status.Tables = []protocol.TableStatus{table, {Name: "unused"}}
	for index := range 5 {
		o.membership.Coordinators = append(
			o.membership.Coordinators,
			protocol.Node{Name: fmt.Sprint("coordinator-", index)},
		)
		o.membership.StorageNodes = append(
			o.membership.StorageNodes,
			protocol.Node{Name: fmt.Sprint("storage-", index)},
		)
	}
	o.nodes = o.membership.listNodes(nil)
	for index := range 5 {
		o.nodes[index].State = StateHealthy
		health := protocol.StorageHealth{Name: o.nodes[5+index].Name, IsWritable: true}
		o.nodes[5+index].Storage = &protocol.StorageStatus{StorageHealth: health, IsFullyRedundant: true}
	}
	return o
}

func (o *observation) getStorage(index int) *protocol.StorageStatus { return o.nodes[5+index].Storage }

func stopStorageNodes(count int) func(*observation) {
	return func(o *observation) {
		for index := range count {
			o.nodes[5+index].Storage = nil
		}
	}
}

func setIdleArchives(count int) func(*observation) {
	return func(o *observation) {
		o.status.ArchiveVoters = protocol.ListNames(o.membership.StorageNodes)
		o.status.IdleArchiveVoters = o.status.ArchiveVoters[:count]
	}
}

func TestAssessment(t *testing.T) {
	tests := []struct {
		name   string
		change func(*observation)
		// Each of these is part of the expected problem, or empty if none is expected.
		reading, publishing, view, nodes string
		tolerance                        Tolerance
	}{
		{name: "healthy", change: func(*observation) {}, tolerance: Tolerance{2, 2}},
		{name: "one archive fails", change: setIdleArchives(1), tolerance: Tolerance{2, 1}},
		{
			name: "most archives fail", change: setIdleArchives(3), tolerance: Tolerance{2, 0},
			publishing: "storage-0, storage-1, storage-2 do not", view: "no new model",
		},
		{
			name:      "two storage nodes down",
			change:    stopStorageNodes(2),
			nodes:     "storage-1 is unavailable",
			tolerance: Tolerance{2, 0},
		},
		{
			name:       "three storage nodes down",
			change:     stopStorageNodes(3),
			nodes:      "unavailable",
			tolerance:  Tolerance{2, 0},
			reading:    "some files may be unreadable",
			publishing: "needs 3 writable",
			view:       "no new model",
		},
		{
			name:       "four storage nodes down",
			change:     stopStorageNodes(4),
			nodes:      "unavailable",
			tolerance:  Tolerance{2, 0},
			reading:    "1 of 5 storage nodes answer",
			publishing: "needs 3 writable",
			view:       "no new model",
		},
		{
			name: "three down and one incomplete", nodes: "unavailable", tolerance: Tolerance{2, 0},
			change: func(o *observation) {
				stopStorageNodes(3)(o)
				o.getStorage(4).MissingShardCount = 1
			},
			reading: "may be unreadable", publishing: "needs 3 writable", view: "no new model",
		},
		{
			name:       "full disks",
			nodes:      "read-only",
			tolerance:  Tolerance{2, 0},
			publishing: "needs 3 writable",
			view:       "no new model",
			change: func(o *observation) {
				for index := range 3 {
					o.getStorage(index).IsWritable = false
				}
			},
		},
		{
			name: "broken link", nodes: "storage-0 is disconnected from storage-1", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.getStorage(0).UnwritableNodes = []string{"storage-1"} },
		},
		{
			name:      "no leader",
			nodes:     "coordinator-0",
			tolerance: Tolerance{0, 2},
			change: func(o *observation) {
				o.status = nil
				o.leaderError = errors.New("refused")
				o.viewError = errors.New("lagging")
				for index := range 5 {
					o.nodes[index].State = stateUnavailable
				}
			},
			reading:    "pinned versions are readable",
			publishing: "no leader answers: refused; 0 of 5 coordinators answer",
			view:       "lagging",
		},
		{
			name: "two down and two empty disks", nodes: "unavailable", tolerance: Tolerance{2, 0},
			change: func(o *observation) {
				stopStorageNodes(2)(o)
				o.getStorage(2).UnavailableFileCount, o.getStorage(3).UnavailableFileCount = 21, 20
			},
			reading: "at least 21 files have too few shards on the reachable storage nodes; start storage-0, storage-1",
		},
		{
			name: "unavailable files whose holders have returned", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.getStorage(2).UnavailableFileCount = 21 },
		},
		{
			name: "lost batch", reading: "release 7 is lost", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.getStorage(2).LostBatches = []string{"release 7 is lost"} },
		},
		{
			name: "uncalibrated", publishing: "table labs: 8 sites have calibrated", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.status.Tables[0].IsCalibrated = false },
		},
		{
			name: "few validators", publishing: "5 active sites have trained", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.status.Tables[0].ValidatorCount = 5 },
		},
		{
			name: "just enough validators online", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.status.Sites = o.status.Sites[:6] },
		},
		{
			name: "validators offline", publishing: "5 of its 8 validators are online", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.status.Sites = o.status.Sites[:5] },
		},
		{
			name: "stalled verdict", publishing: "waited 2m0s", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.status.OldestPendingAgeMs = 120_000 },
		},
		{
			name: "withdrawn view", view: "table labs: withdrawn", tolerance: Tolerance{2, 2},
			change: func(o *observation) { o.viewProblems = map[string]string{"labs": "withdrawn"} },
		},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			o := newObservation()
			test.change(o)
			setStorageStates(o.nodes)
			report := o.assess()
			for index, expected := range []string{test.reading, test.publishing, test.view} {
				function := report.ListFunctions()[index]
				require.Equal(t, expected == "", function.IsWorking, "%+v", function)
				if expected != "" {
					require.ErrorContains(t, report.CheckFunctions(), expected)
				}
			}
			if test.nodes == "" {
				require.NoError(t, report.CheckNodes())
			} else {
				require.ErrorContains(t, report.CheckNodes(), test.nodes)
			}
			require.Equal(t, test.tolerance, report.Tolerance)
		})
	}
}

func TestLossOfMostStorageNodesNamesTheRestore(t *testing.T) {
	o := newObservation()
	stopStorageNodes(3)(o)
	require.ErrorContains(t, o.assess().CheckFunctions(), "cirrus alliance restore")
}

func TestNewTableIsNoFailureWhileSitesTrain(t *testing.T) {
	for expected, change := range map[string]func(*protocol.TableStatus){
		"1 active sites have trained": func(table *protocol.TableStatus) { table.ValidatorCount = 1 },
		"8 sites have calibrated":     func(table *protocol.TableStatus) { table.IsCalibrated = false },
	} {
		o := newObservation()
		o.status.Tables[0].AcceptedCount = 0
		change(&o.status.Tables[0])
		report := o.assess()
		require.NoError(t, report.CheckFunctions())
		require.Len(t, report.Publishing.Warnings, 1)
		require.Contains(t, report.Publishing.Warnings[0], "table labs takes no batch yet: "+expected)
	}
}

func TestSlowNodeIsNamed(t *testing.T) {
	o := newObservation()
	latencies := slices.Repeat([]time.Duration{30 * time.Millisecond}, len(o.nodes))
	latencies[1], latencies[2] = 400*time.Millisecond, 0
	setStorageStates(o.nodes)
	setSyncLatencies(o.nodes, latencies)
	report := o.assess()
	require.Len(t, report.Publishing.Warnings, 1)
	require.Contains(t, report.Publishing.Warnings[0], "coordinator-1 is slow: its disk takes 400 ms")
	require.Equal(t, "slow", report.Nodes[1].DescribeState())
	require.NoError(t, report.CheckNodes())
}

func TestToleranceCoversTheFilesThatGrowthHasNotReached(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	addNodes := func(first, last int) {
		for number := first; number <= last; number++ {
			node := protocol.Node{Name: fmt.Sprint("storage-", number), Address: fmt.Sprint("storage.invalid:", number)}
			ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeStorageNodes{Add: []protocol.Node{node}})
		}
	}
	addNodes(2, 5)
	l.CalibrateTable()
	addNodes(6, 9)

	o := newObservation()
	o.membership = newMembership(ledger.GetDirectory(l))
	o.nodes = o.membership.listNodes(nil)
	storageNodes := o.nodes[len(o.membership.Coordinators):]
	for index, node := range storageNodes {
		health := protocol.StorageHealth{Name: node.Name, IsWritable: true}
		storageNodes[index].Storage = &protocol.StorageStatus{StorageHealth: health}
	}
	require.Equal(t, 2, o.assess().Tolerance.StorageNodeCount, "a file needs up to 3 of the first 5 nodes")
	for index := range 4 {
		storageNodes[index].Storage = nil
	}
	require.False(t, o.assess().Reading.IsWorking)
}

func TestReadingFailsWhileNoCatalogReachesTheLedger(t *testing.T) {
	o := newObservation()
	o.status.Version = 24
	for index := range 5 {
		o.getStorage(index).IsLagging = true
	}
	report := o.assess()
	require.ErrorContains(t, report.CheckFunctions(), "restore-tiles")
	require.False(t, report.Reading.IsWorking)
	require.Zero(t, report.Tolerance.StorageNodeCount)

	o.getStorage(0).Version = 24
	require.True(t, o.assess().Reading.IsWorking)
}

func TestRefusalOfTheLeaderIsReported(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	o := &observation{leaderError: errors.New("refused")}
	for index, server := range alliance.Coordinators {
		refusal := protocol.NewError(protocol.CodeNotLeader, "this follower is not the leading coordinator")
		if index == 1 {
			refusal = protocol.NewError(protocol.CodeNotReady, "run restore")
		}
		rpc.Handle(server.Router, protocol.GetStatus,
			func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
				return protocol.Status{}, refusal
			})
		var node Node
		node.Address = server.Address
		node.probeCoordinator(t.Context(), alliance.Operator, false)
		o.nodes = append(o.nodes, node)
	}
	require.Equal(t, stateRefusing, o.nodes[1].State)
	require.Contains(t, o.describeMissingLeader(), "run restore")
}

func TestCoordinatorsAreProbedWithoutASavedMembership(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	for _, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.GetStatus,
			func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
				return protocol.Status{}, protocol.NewError(protocol.CodeNotLeader, "no leader")
			})
	}
	members := loadMembership(filepath.Join(t.TempDir(), membershipFile), alliance.Operator)
	nodes := probeNodes(t.Context(), alliance.Operator, members, nil)
	require.Len(t, nodes, 3)
	for _, node := range nodes {
		require.Equal(t, stateLeaderless, node.State)
		require.Equal(t, node.Address, node.Name)
	}
}

func TestGrowthWarningNamesWhatAnOpenTableLoses(t *testing.T) {
	status := newObservation().status
	status.Tables[0].View.PublisherCount = 8
	require.Empty(t, ListGrowthWarnings(status, 2))
	for newSiteCount, expected := range map[int]string{3: "labs has no consensus view", 23: "labs takes no batches"} {
		require.Contains(t, strings.Join(ListGrowthWarnings(status, newSiteCount), "\n"), expected)
	}
	status.Tables[0].MemberSet = protocol.MemberSet{Members: status.Tables[0].Validators, ColluderCount: 1}
	require.Empty(t, ListGrowthWarnings(status, 23))
}

func TestZoneLossIsJudgedForEachTierInItsPresentState(t *testing.T) {
	const coordinators, storageNodes, both = "too few coordinators would", "too few storage nodes would", "coordinators and storage"
	for _, test := range []struct {
		// zones has a letter for each coordinator, and then for each storage node.
		zones  string
		change func(*observation)
		// expected holds part of each zone's description, or "" if its loss is survived.
		expected []string
	}{
		{"aabbcaabbc", func(*observation) {}, []string{"", "", ""}},
		{"aaabcabccc", func(*observation) {}, []string{coordinators, "", storageNodes}},
		{"aaabbaaabb", func(*observation) {}, []string{both, ""}},
		{"aabbcaabbc", stopStorageNodes(1), []string{"", storageNodes, ""}},
		{"aabbcaabbc", func(o *observation) { o.nodes[4].State = stateUnavailable }, []string{coordinators, coordinators, ""}},
		{"aabbcaabbc", func(o *observation) { o.getStorage(4).IsWritable = false }, []string{storageNodes, storageNodes, ""}},
	} {
		o := newObservation()
		for index, zone := range test.zones {
			o.nodes[index].Zone = string(zone)
		}
		test.change(o)
		zones := o.assess().Zones
		require.Len(t, zones, len(test.expected))
		for index, zone := range zones {
			require.Equal(t, test.expected[index] == "", zone.IsLossSurvived(), "%s: %+v", test.zones, zone)
			require.Contains(t, zone.DescribeLoss(), test.expected[index])
		}
	}
}
