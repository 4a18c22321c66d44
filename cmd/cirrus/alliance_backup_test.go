package main

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

func TestBackupStartsAgainAfterAStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	var backup bytes.Buffer
	require.NoError(t, ledgerbackup.DownloadBackup(t.Context(), coordinatortest.Start(t, 1, 1).OperatorClient, &backup))
	alliance := rpctest.StartAlliance(t, 1)
	leader := alliance.Coordinators[0]
	rpc.Handle(leader.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (group protocol.Coordinators, _ error) {
			group.Leader.Address = leader.Address
			return group, nil
		})
	var requestCount atomic.Int32
	serve := func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		if requestCount.Add(1) > 1 {
			_, err := writer.Write(backup.Bytes())
			return err
		}
		_, _ = writer.Write(backup.Bytes()[:backup.Len()/2])
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
		return nil
	}
	leader.Router.HandleRoute(http.MethodGet, protocol.BackupRoute, serve)

	path := filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, writeBackup(t.Context(), alliance.Operator, path))
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, backup.Bytes(), written)
}
