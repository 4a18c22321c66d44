package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// createDataOwner returns the operator of a new alliance, which can sign directories and key changes.
func createDataOwner(t *testing.T) (identity *Identity, markerPath string) {
	_, loadMember := createTestAlliance(t)
	identity = loadMember(OperatorName)
	require.NoError(t, os.Mkdir(filepath.Join(identity.Directory, profilestore.DataDirectory), 0o700))
	return identity, filepath.Join(identity.Directory, profilestore.DataDirectory, profilestore.AllianceMarkerFile)
}

func newSignedDirectory(t *testing.T, signer *Identity) *protocol.Directory {
	directory := &protocol.Directory{Revision: 1, KeyHistory: signer.GetKeyHistory()}
	var err error
	directory.Signatures, err = signer.SignDirectory(directory.ComputeDigest())
	require.NoError(t, err)
	return directory
}

func retireFoundingGeneration(t *testing.T, operator *Identity) {
	request, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{request.Introduction}))
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{retirement}))
}

func TestCorruptAllianceMarkerIsRewritten(t *testing.T) {
	identity, markerPath := createDataOwner(t)
	saved := newSignedDirectory(t, identity)
	require.NoError(t, identity.BindDataDirectory(saved))
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	for offset := range marker {
		flipped := slices.Clone(marker)
		flipped[offset] ^= 1
		for _, corrupt := range [][]byte{flipped, marker[:offset]} {
			require.NoError(t, os.WriteFile(markerPath, corrupt, 0o600))
			require.NoError(t, identity.CheckAllianceMarker())
		}
	}
	require.NoError(t, identity.BindDataDirectory(saved))
	require.Equal(t, identity.PoolVerifier.Name(), profilestore.ReadAllianceMarker(identity.Directory))
}

func TestUnwritableAllianceMarkerIsNoError(t *testing.T) {
	identity, markerPath := createDataOwner(t)
	require.NoError(t, os.Mkdir(markerPath, 0o700))
	require.NoError(t, identity.BindDataDirectory(new(protocol.Directory)))
}

func TestDataDirectoryOpensAfterRetirementAndNewPoolID(t *testing.T) {
	identity, markerPath := createDataOwner(t)
	oldIdentity, err := LoadIdentity(identity.Directory)
	require.NoError(t, err)
	oldDirectory := newSignedDirectory(t, identity)
	require.NoError(t, identity.BindDataDirectory(oldDirectory))
	identity.PoolKey, err = identity.GetExchangeKey().GetPoolKey(GeneratePoolID())
	require.NoError(t, err)
	require.NoError(t, profilestore.Save(identity.Directory, identity.Profile))
	identity, err = LoadIdentity(identity.Directory)
	require.NoError(t, err)
	retireFoundingGeneration(t, identity)

	for _, saved := range []*protocol.Directory{oldDirectory, newSignedDirectory(t, identity)} {
		for _, opener := range []*Identity{identity, oldIdentity} {
			require.NoError(t, opener.BindDataDirectory(saved))
			require.NoError(t, os.Remove(markerPath))
			require.NoError(t, opener.BindDataDirectory(saved))
		}
	}
}

func TestUnmarkedDataDirectoryIsCheckedByContent(t *testing.T) {
	identity, markerPath := createDataOwner(t)
	other, _ := createDataOwner(t)
	signed := newSignedDirectory(t, other)
	retireFoundingGeneration(t, other)
	unsigned := &protocol.Directory{Members: make([]protocol.Member, 1), ClusterVersion: protocol.ClusterVersion3}
	for _, saved := range []*protocol.Directory{signed, {KeyHistory: other.GetKeyHistory()}, unsigned} {
		require.ErrorContains(t, identity.BindDataDirectory(saved), "another alliance")
		require.NoFileExists(t, markerPath)
	}
	// An alliance that an earlier release founded has no PoolKeyFile.
	require.NoError(t, os.Remove(filepath.Join(identity.Directory, profilestore.PoolKeyFile)))
	require.NoError(t, identity.BindDataDirectory(unsigned))
}
