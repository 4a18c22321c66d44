package state

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestCorruptHeaderLeavesOtherArtifactsListed(t *testing.T) {
	site := createSite(t)
	intact, corrupt := createArtifact(t, site), createArtifact(t, site)
	require.NoError(
		t,
		os.WriteFile(site.getPath(artifactDirectory, corrupt.ID.String()+headerSuffix), []byte{0}, 0o600),
	)
	artifacts, err := site.ListArtifacts()
	require.ErrorIs(t, err, errChecksum)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, artifacts, intact) })
}
