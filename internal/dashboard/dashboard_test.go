package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/webserver"
)

// renderPage returns the first page of a newly started dashboard.
func renderPage(t *testing.T, c *coordinatortest.Cluster) string {
	d := &Dashboard{member: c.OperatorClient, token: webserver.Token("token")}
	d.snapshot.Store(new(snapshot))
	d.refreshSnapshot(t.Context())
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	ticket := pki.TicketKey(d.token).IssueTicket("", sessionCookie, time.Now().Add(time.Minute))
	request.AddCookie(&http.Cookie{Name: sessionCookie, Value: ticket})
	response := httptest.NewRecorder()
	d.newHandler().ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), "</html>")
	return response.Body.String()
}

func TestPageShowsOutagesAndNoStaleFigures(t *testing.T) {
	c := coordinatortest.Start(t, 1, 3) // No storage node runs.
	for _, listener := range c.StorageListeners {
		require.NoError(t, listener.Close())
	}
	page := renderPage(t, c)
	require.Contains(t, page, "0 of 3 storage nodes answer")
	require.Contains(t, page, "Pool version")
	require.NotContains(t, page, ">works<")

	c.StopCoordinator(0)
	page = renderPage(t, c)
	require.Contains(t, page, "no leader answers")
	require.Contains(t, page, "storage-3")
	for _, unexpected := range []string{">works<", ">healthy<", "Pool version", "1970"} {
		require.NotContains(t, page, unexpected)
	}
}
