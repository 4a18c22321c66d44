package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestSealedBackupFromBeforeAWaiverAcceptsTheArchives(t *testing.T) {
	c := startSealedCluster(t, 3)
	var sealedBackup bytes.Buffer
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, &sealedBackup))
	c.SealPolicy = coordinator.DefaultSealPolicy
	restoreBackup := func(backup io.Reader) {
		c.StopCoordinator(0)
		directory := c.GetProfileDirectory(c.Coordinators[0].Name)
		require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))
		require.NoError(t, coordinator.RestoreLedger(t.Context(), directory, backup))
		c.RestartCoordinator(0)
	}
	c.StopCoordinator(0)
	c.deleteData("", c.Storage...)
	restoreBackup(&c.oldBackup)
	coordinatortest.Call(t, c.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})

	restoreBackup(&sealedBackup)
	status := coordinatortest.Call(t, c.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})
	require.NotContains(t, fmt.Sprint(status.Problems), "another alliance's data")
}
