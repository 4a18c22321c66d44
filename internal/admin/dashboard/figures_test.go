package dashboard

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
)

func TestPageShowsNoFigureThatIsUnknown(t *testing.T) {
	d := &Dashboard{member: coordinatortest.Start(t, 1, 1).OperatorClient, sessions: newSessionSet(time.Minute)}
	validators := []string{"a", "b", "c", "d", "e", "f", "g"}
	status := protocol.Status{
		TimeMs: time.Now().UnixMilli(),
		Tables: []protocol.TableStatus{{
			Name: "labs", Validators: validators, ValidatorCount: len(validators),
			ReleaseCounts: protocol.ReleaseCounts{AcceptedCount: 11, AcceptedRowCount: 220_000},
		}},
		Sites: []protocol.SiteStatus{{Name: "a"}},
		Nodes: []protocol.NodeStatus{{Role: protocol.RoleStorage}},
	}
	d.snapshot.Store(&snapshot{Status: status, ProbeTimeMs: status.TimeMs, Health: &health.Report{Status: &status}})
	page := requestPage(t, d)
	for _, unexpected := range []string{"220,000", "0 / 0 ms", ">offline<", "1970"} {
		require.NotContains(t, page, unexpected)
	}
	require.Contains(t, diagnosis.FindPublishingProblems(&status).Tables["labs"], "start the storage nodes")

	status.Nodes[0].IsOnline = true
	require.Contains(t, requestPage(t, d), ">offline<")
	require.Contains(t, diagnosis.FindPublishingProblems(&status).Tables["labs"], "start 'cirrus site run'")
}

func TestFilterMatchesAnyPartOfTheShownState(t *testing.T) {
	status := &protocol.Status{Sites: []protocol.SiteStatus{
		{Name: "a", IsOnline: true},
		{Name: "b", MinReleaseIntervalMs: 1},
		{Name: "c", IsOnline: true, MinReleaseIntervalMs: 1},
		{Name: "z", IsSuspended: true},
	}}
	for filter, expected := range map[string]string{"off": "b", "online": "ac", "SLOW": "bc", "susp": "z"} {
		names := ""
		for _, site := range selectSites(status, url.Values{"filter": {filter}}).Rows {
			names += site.Name
		}
		require.Equal(t, expected, names, filter)
	}
}
