package enrollment_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/keys/full-disk-leaves-a-retired-certificate.md.
func TestMaintainCertificateRetriesAFailedSave(t *testing.T) {
	operator := rpctest.StartAlliance(t, 1).Operator
	generation, err := operator.Identity.CreateGeneration()
	require.NoError(t, err)
	// A directory at historyPath fails the save, as a full disk does.
	historyPath := filepath.Join(operator.Identity.Directory, "key-history.json")
	require.NoError(t, os.Mkdir(historyPath, 0o700))
	require.NoError(t, operator.Identity.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	confirmation := protocol.GenerationConfirmation{Generation: protocol.FoundingGeneration + 1}
	require.NoError(t, operator.Identity.RecordConfirmation(confirmation))
	require.NoError(t, os.Remove(historyPath))

	var background sync.WaitGroup
	background.Go(func() { enrollment.MaintainCertificate(t.Context(), operator) })
	t.Cleanup(background.Wait)

	require.Eventually(t, func() bool {
		_, err := os.Stat(historyPath)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}
