package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/full-disk-leaves-a-retired-certificate.md.
func TestCertificateIsSavedAfterAFailedWrite(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, node := loadMember(OperatorName), loadMember("storage-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	publicKey := node.current.Load().certificate.Leaf.PublicKey
	issued, err := operator.IssueCertificate(protocol.FoundingGeneration+1, node.Peer, node.Address, publicKey)
	require.NoError(t, err)
	// A directory at historyPath fails the save, as a full disk does.
	historyPath := filepath.Join(node.Directory, keyHistoryFile)
	require.NoError(t, os.Mkdir(historyPath, 0o700))
	require.NoError(t, node.InstallCertificate(issued))
	require.NoError(t, os.Remove(historyPath))
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, node.AppendKeyChanges([]protocol.KeyChange{retirement}))
	require.False(t, node.HasRetiredCertificate())

	restarted := loadMember("storage-1")
	require.False(t, restarted.HasRetiredCertificate())
}

func TestRetryOfAFailedSaveKeepsTheNewestCertificate(t *testing.T) {
	for name, hasSecondRotation := range map[string]bool{"one process": false, "second process rotates": true} {
		t.Run(name, func(t *testing.T) {
			_, loadMember := createTestAlliance(t)
			dashboard := loadMember(OperatorName)
			generation, err := dashboard.CreateGeneration()
			require.NoError(t, err)
			previousPath := filepath.Join(dashboard.Directory, previousCertificateFile)
			require.NoError(t, os.Mkdir(previousPath, 0o700))
			require.NoError(t, dashboard.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
			require.Error(t, dashboard.RetryFailedSave())
			require.NoError(t, os.Remove(previousPath))
			expectedGeneration := protocol.FoundingGeneration + 1
			if hasSecondRotation {
				operator := loadMember(OperatorName)
				retirement, err := operator.CreateRetirement()
				require.NoError(t, err)
				require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{retirement}))
				generation, err = operator.CreateGeneration()
				require.NoError(t, err)
				require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
				expectedGeneration++
			}

			require.NoError(t, dashboard.RetryFailedSave())

			saved, err := loadCredentials(dashboard.Directory)
			require.NoError(t, err)
			require.Equal(t, expectedGeneration, saved.certificate.generation)
		})
	}
}
