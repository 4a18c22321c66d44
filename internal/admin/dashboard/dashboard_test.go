package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/webserver"
)

// renderPage returns the first page of a newly started dashboard.
func newDashboard(t *testing.T, c *coordinatortest.Cluster) *Dashboard {
	pool, err := client.Open(c.OperatorClient.Identity.Directory)
	require.NoError(t, err)
	t.Cleanup(func() { pool.Close() })
	d := &Dashboard{
		member:   c.OperatorClient,
		pool:     pool,
		token:    webserver.Token("token"),
		sessions: newSessionSet(time.Minute),
	}
	d.snapshot.Store(new(snapshot))
	d.refreshSnapshot(t.Context())
	return d
}

func renderPage(t *testing.T, c *coordinatortest.Cluster) string {
	return requestPage(t, newDashboard(t, c))
}

func requestPage(t *testing.T, d *Dashboard) string {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	signIn := httptest.NewRecorder()
	d.sessions.startSession(signIn, request)
	request.AddCookie(signIn.Result().Cookies()[0])
	response := httptest.NewRecorder()
	d.newHandler().ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), "</html>")
	return response.Body.String()
}

func TestPageShowsOutagesAndNoStaleFigures(t *testing.T) {
	c := coordinatortest.Start(t, 1, 3)
	coordinatortest.Call(t, c.OperatorClient, protocol.SetZones, protocol.Zones{"storage-1": "east"})
	for _, node := range c.Storage {
		node.Stop()
	}
	page := renderPage(t, c)
	require.Contains(t, page, "0 of 3 storage nodes answer")
	require.Contains(t, page, "Pool version")
	require.NotContains(t, page, ">works<")
	// An absent series would raise no alert.
	require.Equal(
		t,
		3,
		testutil.CollectAndCount(exchangeCollector{newDashboard(t, c)}, "cirrus_exchange_storage_writable"),
	)

	c.StopCoordinator(0)
	page = renderPage(t, c)
	require.Contains(t, page, "no leader answers")
	require.Contains(t, page, "storage-3")
	require.Regexp(t, `Loss of zone east</dt>\s*<dd><span class="warning">NOT survived`, page)
	registry := prometheus.NewRegistry()
	registry.MustRegister(exchangeCollector{newDashboard(t, c)})
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(families), "cirrus_exchange_zone_loss_survived")
	for _, unexpected := range []string{">works<", ">healthy<", "Pool version", "1970"} {
		require.NotContains(t, page, unexpected)
	}
}

func TestRecallIsShownAndHidesItsSampleAtOnce(t *testing.T) {
	d := &Dashboard{member: coordinatortest.Start(t, 1, 1).OperatorClient, sessions: newSessionSet(time.Minute)}
	d.samples.Store(
		"scans",
		&scanSample{Entry: &client.Entry{Kind: client.EntryBatch, Table: "scans", Site: "general"}},
	)
	status := protocol.Status{Tables: []protocol.TableStatus{{Name: "scans"}}}
	current := &snapshot{Status: status, Health: &health.Report{Status: &status}, HasCurrentRecalls: true}
	d.snapshot.Store(current)
	require.Contains(t, requestPage(t, d), "Sample of scans")

	current.HasCurrentRecalls = false
	require.Contains(t, requestPage(t, d), "recalls may be missing")
	require.NotContains(t, requestPage(t, d), "Sample of scans")

	current.HasCurrentRecalls = true
	current.Recalls = []*client.Entry{{Index: 1, Kind: protocol.EntryRecall, Site: "general", Reason: "<backdoor>"}}
	page := requestPage(t, d)
	require.NotContains(t, page, "Sample of scans")
	require.Contains(t, page, "&lt;backdoor&gt;")
}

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
	d.snapshot.Load().IsAwaitingSiteReports = true
	require.Contains(t, requestPage(t, d), `<span class="warning">unknown<`)
	require.NotContains(t, requestPage(t, d), ">offline<")
	d.snapshot.Load().IsAwaitingSiteReports = false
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

func TestPageShowsRevisionsWarningsGapsAndRecalledGenerators(t *testing.T) {
	d := &Dashboard{member: coordinatortest.Start(t, 1, 1).OperatorClient, sessions: newSessionSet(time.Minute)}
	table := protocol.TableStatus{Name: "labs", LaterRevisions: []protocol.RevisionStatus{{
		Revision: 2, IsCalibrated: true, Validators: make([]string, 12), CalibratedSiteCount: 12, OpeningSiteCount: 7,
	}}}
	table.View.Deviations = []protocol.GeneratorDeviation{{Site: "general"}, {Site: "other"}}
	status := protocol.Status{Tables: []protocol.TableStatus{table}}
	d.snapshot.Store(&snapshot{
		Status: status, HasCurrentRecalls: true,
		Health:  &health.Report{Status: &status, Publishing: health.Function{Warnings: []string{"takes no batch yet"}}},
		Recalls: []*client.Entry{{Index: 1, Kind: protocol.EntryRecall, Site: "general"}},
		latency: []point{{0, 5}, {2000, 6}, {200_000, 7}, {202_000, 8}},
	})
	page := requestPage(t, d)
	require.Regexp(t, `revision 2: calibrated,\s+with 12 sites of 7 needed<td>12<td>`, page)
	require.Contains(t, page, "takes no batch yet")
	require.Equal(t, 1, strings.Count(page, ">recalled<"))
	require.Equal(t, 1+2, strings.Count(page, "<polyline"), "the pool's growth, and two parts of the latency")
}
