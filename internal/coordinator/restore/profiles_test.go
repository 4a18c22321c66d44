package restore_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func (e *exchange) expireCertificate(node protocol.Node) {
	e.writeCertificate(node, -pki.CertificateLifetime-time.Hour)
}

// writeCertificate gives node the certificate of an issuer whose clock is ahead by offset.
func (e *exchange) writeCertificate(node protocol.Node, offset time.Duration) {
	authority, err := pki.LoadAuthority(e.GetProfileDirectory(e.Operator))
	require.NoError(e.t, err)
	directory := e.GetProfileDirectory(node.Name)
	path := filepath.Join(directory, profilestore.CertificateFile)
	current, err := tls.LoadX509KeyPair(path, filepath.Join(directory, "key.pem"))
	require.NoError(e.t, err)
	peer := protocol.Peer{Name: node.Name, Role: protocol.RoleStorage}
	issueTime := time.Now().Add(offset)
	synctest.Test(e.t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		issued, err := authority.IssueCertificate(peer, node.Address, current.Leaf.PublicKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(issued.PEM), 0o600))
	})
}

func TestBackupIsRestoredWithOldCopiesOfTheStorageProfiles(t *testing.T) {
	for _, certificate := range []string{"expired", "retired"} {
		t.Run(certificate, func(t *testing.T) {
			e := startWithConfig(t, coordinatortest.Config{
				CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
			})
			copies := t.TempDir()
			for _, node := range e.Storage {
				node.Stop()
				require.NoError(
					t,
					os.CopyFS(filepath.Join(copies, node.Name), os.DirFS(e.GetProfileDirectory(node.Name))),
				)
				node.Restart()
			}
			if certificate == "retired" {
				require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
				for _, node := range e.StorageNodes {
					e.waitUntilRecovered(node)
				}
				require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
			}
			options := restore.Options{BackupPath: e.SaveBackup()}
			e.StopAll()
			e.EraseCoordinators()
			for _, node := range e.Storage {
				directory := e.GetProfileDirectory(node.Name)
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(copies, node.Name))))
				e.EraseDisk(node.Name)
				if certificate == "expired" {
					e.expireCertificate(node.Node)
				}
				node.Restart()
			}
			_, err := e.TryRestore(options)
			require.ErrorContains(t, err, "storage-1 runs, but does not report its log")
			require.Empty(t, e.RestoreAsNewPool(options).RemovedStorageNodes)
			e.waitUntilCaughtUp(e.StorageNodes...)
		})
	}
}

// requestReissue presents the certificate of the named node to the first coordinator, and saves no result.
func (e *exchange) requestReissue(name string) error {
	client := e.OpenClient(name)
	request, err := client.Identity.CreateReissueRequest()
	require.NoError(e.t, err)
	config := client.Identity.NewClientTLSConfig(pki.NodeServerName)
	config.GetClientCertificate = nil
	anonymous := client.CloneWithTLSConfig(config)
	defer anonymous.Close()
	_, err = rpc.Call(e.t.Context(), anonymous, e.Coordinators[0].Address, protocol.ReissueCertificate, request)
	return err
}

func TestRolledBackCoordinatorReissuesNoExpiredCertificateOfARemovedNode(t *testing.T) {
	e := startWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
	})
	e.StopCoordinator(0)
	rollBack := e.SaveDisk("coordinator-1")
	e.RestartCoordinator(0)
	removal := protocol.StorageChange{Remove: []string{"storage-3"}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.WaitUntil(func(t *assert.CollectT) { require.False(t, e.GetDirectory().HasStorageNode("storage-3")) })
	e.StopAll()
	rollBack()
	e.RestartCoordinator(0)
	e.expireCertificate(e.StorageNodes[2])
	e.Storage[2].Restart()
	// The node may renew by itself first, and a valid certificate is not reissued without a leader.
	isReissued := false
	e.WaitUntil(func(t *assert.CollectT) {
		err := e.requestReissue("storage-3")
		isReissued = err == nil || e.OpenClient("storage-3").Identity.HasValidCertificate()
		require.True(t, isReissued || protocol.GetCode(err) != protocol.CodeNotLeader, "no epoch change waits yet")
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isReissued) })
}

func TestExpiredCertificateIsReissuedOnlyToTheNodeThatServesAtItsAddress(t *testing.T) {
	e := startExchange(t, 1, 3)
	e.Storage[2].Stop()
	e.expireCertificate(e.StorageNodes[2])
	require.ErrorContains(t, e.requestReissue("storage-3"), "must answer a coordinator")
	e.Storage[2].Restart()
	e.WaitUntil(func(t *assert.CollectT) {
		identity, err := pki.LoadIdentity(e.GetProfileDirectory("storage-3"))
		require.NoError(t, err)
		require.True(t, identity.HasValidCertificate())
	})
}

func TestExchangeRestartsWithStorageCertificatesThatAreNotValidYet(t *testing.T) {
	e := startExchange(t, 3, 3)
	e.StopAll()
	for _, node := range e.Storage {
		e.writeCertificate(node.Node, 320*24*time.Hour)
		node.Restart()
	}
	for index := range e.Coordinators {
		e.RestartCoordinator(index)
	}
	e.WaitUntil(func(t *assert.CollectT) {
		_, err := e.OperatorClient.GetDirectory(e.t.Context(), 0)
		require.NoError(t, err)
	})
	e.waitUntilCaughtUp(e.StorageNodes...)
}
