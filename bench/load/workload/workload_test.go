package workload

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

const workloadDirectory = "../../../workloads"

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	const document = `{"duration_s": 10, "cluster": {"coordinators": 3, "storage_nodes": 3, "sites": 8},
		"publish": {"phases": [{"at_s": 0, "batches_per_minute": 60}]},
		"faults": [{"at_s": 1, "for_s": 1, "action": "kill", "target": "storage", "count": 1}]}`
	for _, test := range []struct{ original, replacement, expectedMessage string }{
		{`"sites"`, `"hospitals"`, `unknown field "hospitals"`},
		{`"sites": 8`, `"sites": 2`, "cluster.sites is 2"},
		{`"sites": 8`, `"sites": 8, "epsilon_cap": 1`, "cluster.epsilon_cap is 1"},
		{`"kill"`, `"reboot"`, `faults[0].action is "reboot"`},
		{`"kill"`, `"slow"`, "faults[0].delay_ms is 0"},
		{`"count": 1`, `"count": 4`, "faults[0].count is 4"},
		{`"storage"`, `"zone"`, "cluster.zones is empty"},
		{`"count": 1`, `"zone": "east"`, `require the target "zone"`},
		{`"sites": 8`, `"sites": 8, "zones": [{"name": "a"}, {"name": "a"}]`, "cluster.zones[1].name"},
		{`"sites": 8`, `"sites": 8, "zones": [{"name": "a", "storage_nodes": 2}]`, "2 storage nodes; expected 3"},
		{`"sites": 8`, `"sites": 8, "zones": [{"name": "a", "round_trip_ms": {"b": 1}}]`, `round_trip_ms is "b"`},
		{`"sites": 8`, `"sites": 8, "site_links": [{"count": 5}, {"count": 4}]`, "site_links[1].count is 4"},
		{`"at_s": 0`, `"at_s": 11`, "publish.phases[0].at_s is 11"},
	} {
		_, err := Parse([]byte(strings.Replace(document, test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedMessage)
	}
}

func TestScheduleFollowsTheWorkload(t *testing.T) {
	w, err := Load(filepath.Join(workloadDirectory, "scale_600.json"))
	require.NoError(t, err)
	schedule := w.BuildSchedule()
	require.Len(t, schedule, 40_000)
	require.Equal(t, schedule, w.BuildSchedule())

	computeShare := func(isCounted func(ScheduledPublish) bool) (share float64) {
		for _, publish := range schedule {
			if isCounted(publish) {
				share += 1 / float64(len(schedule))
			}
		}
		return share
	}
	require.InDelta(t, 0.1, computeShare(func(p ScheduledPublish) bool { return w.IsColluder(p.SiteIndex) }), 0.01)
	require.InDelta(t, 0.02, computeShare(func(p ScheduledPublish) bool { return p.Table == TableScans }), 0.005)
	require.InDelta(t, 0.05, computeShare(func(p ScheduledPublish) bool { return len(p.Repeats) > 0 }), 0.005)
	firstShare := computeShare(func(p ScheduledPublish) bool { return p.SiteIndex == 0 })
	require.InDelta(t, 2.14, firstShare/computeShare(func(p ScheduledPublish) bool { return p.SiteIndex == 1 }), 0.2)

	w.Seed++
	require.NotEqual(t, schedule[0], w.BuildSchedule()[0])
}

func TestOverlappingFaultsHaveDistinctVictims(t *testing.T) {
	w := Workload{Cluster: Cluster{SiteCount: 8}, Colluders: Colluders{Count: 2}, Faults: []Fault{
		{AtS: 1, ForS: 5, Target: TargetSite, Count: 3},
		{AtS: 4, ForS: 5, Target: TargetSite, Count: 3},
	}}
	victims := w.ChooseVictims()
	require.ElementsMatch(t, []int{0, 1, 2, 3, 4, 5}, append(victims[0], victims[1]...))
}

func TestTopologyAssignsZonesAndLinks(t *testing.T) {
	w := Workload{Cluster: Cluster{
		SiteCount: 30, SiteMbitS: 100, SiteLinks: []SiteLink{{Count: 2, MbitS: 20}, {Count: 1, MbitS: 50}},
		ZoneRoundTripMs: 80, Zones: []Zone{
			{Name: "a", StorageNodeCount: 1, RoundTripMs: map[string]float64{"c": 30}},
			{Name: "b", StorageNodeCount: 2}, {Name: "c", StorageNodeCount: 2},
		},
	}, Faults: []Fault{{Target: TargetZone, SiteFraction: new(0.6)}}}
	var storageZones, coordinatorZones string
	for index := range 5 {
		storageZones += w.Cluster.GetZone(protocol.RoleStorage, index)
		coordinatorZones += w.Cluster.GetZone(protocol.RoleCoordinator, index)
	}
	require.Equal(t, "abcbc", storageZones)
	require.Equal(t, "abcab", coordinatorZones)
	require.Equal(t, map[string]time.Duration{"a": 30 * time.Millisecond, "b": 80 * time.Millisecond},
		w.Cluster.ListZoneRoundTrips("c"))

	victimCounts := map[string]int{}
	var rates []float64
	for index := range w.Cluster.SiteCount {
		if w.FailsWithZone(0, protocol.RoleSite, index) {
			victimCounts[w.Cluster.GetZone(protocol.RoleSite, index)]++
		}
		rates = append(rates, w.GetSiteLink(index).MbitS)
	}
	require.Equal(t, map[string]int{"a": 6, "b": 6, "c": 6}, victimCounts)
	require.Equal(t, []float64{100, 50, 20, 20}, rates[26:])
}
