package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
)

func TestPoolCommandsObeyStoppedEgress(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAs("site-1", "pool", "versions").requireExitStatus(t, 0)
	pool, err := client.Open(a.getPath("site-1"))
	require.NoError(t, err)
	defer pool.Close()
	a.runAtSite("site-1", "pause").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)

	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	for _, command := range [][]string{{"pool", "versions"}, {"pool", "show"}, {"alliance", "status"}} {
		result := a.runAs("site-1", command...)
		result.requireExitStatus(t, 1)
		require.Contains(t, result.stderr, "egress is stopped")
	}
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrForbidden)

	a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
	_, err = pool.GetLatest(t.Context())
	require.NoError(t, err)
}
