package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestPoolCommandsObeyStoppedEgress(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAs("site-1", "pool", "versions").requireExitStatus(t, 0)
	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	result := a.runAs("site-1", "pool", "versions")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, result.exitStatus) })
}
