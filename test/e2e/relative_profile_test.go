package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/transport/egress"
)

// The working directory belongs to the process, so this test is not parallel.
func TestClientObeysStoppedEgressAfterAChangeOfDirectory(t *testing.T) {
	a := alliance{startCluster(t, "--sites", "1")}
	t.Chdir(a.directory)
	pool, err := client.Open("site-1")
	require.NoError(t, err)
	defer pool.Close()
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)

	t.Chdir(t.TempDir())
	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	time.Sleep(2 * egress.ModePollInterval)
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrForbidden)

	a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)
}
