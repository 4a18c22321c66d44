package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/reader/gateway"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestGatewayTokenThatRootCreatesBelongsToTheOwnerOfTheProfile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assign another owner")
	}
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	directory := a.getPath("reader")
	for _, path := range []string{directory, pki.GetKeyPath(directory)} {
		require.NoError(t, os.Chown(path, siteUserID, siteUserID))
	}
	a.runAs("reader", "pool", "urls", "--table", "labs", "--view", "published").requireExitStatus(t, 0)

	ownerID := getOwnerID(t, filepath.Join(directory, gateway.TokenFile))
	require.Equal(t, siteUserID, ownerID)
}
