package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/root-creates-budget-files.md.
func TestMirrorThatRootCreatesBelongsToTheUserOfTheSite(t *testing.T) {
	t.Parallel()
	a := joinSiteOfAnotherUser(t, func(*pki.Profile) {})
	require.NoError(t, os.Mkdir(a.getPath("mirror"), 0o700))
	require.NoError(t, os.Chown(a.getPath("mirror"), siteUserID, siteUserID))
	a.runAtSite("general", "configure", "--mirror", a.getPath("mirror/ledger")).requireExitStatus(t, 0)
	mirrorOwnerID := getOwnerID(t, a.getPath("mirror/ledger"))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, siteUserID, mirrorOwnerID) })
}
