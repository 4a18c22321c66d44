package coordinator_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// copyProfile copies the files of a profile directory, without its data, under copyName.
func copyProfile(t *testing.T, cluster *coordinatortest.Cluster, name, copyName string) {
	entries, err := os.ReadDir(cluster.GetProfileDirectory(name))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(cluster.GetProfileDirectory(copyName), 0o700))
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		content, err := os.ReadFile(filepath.Join(cluster.GetProfileDirectory(name), entry.Name()))
		require.NoError(t, err)
		require.NoError(
			t,
			os.WriteFile(filepath.Join(cluster.GetProfileDirectory(copyName), entry.Name()), content, 0o600),
		)
	}
}

// openImpostor returns a client for peer with a new key, certified by issuer.
func openImpostor(t *testing.T, cluster *coordinatortest.Cluster, issuer *pki.Issuer, peer protocol.Peer) *rpc.Client {
	profile := cluster.OperatorClient.Identity.Profile
	profile.Peer = peer
	profile.Address = "127.0.0.1:1"
	require.NoError(t, issuer.CreateProfile(cluster.GetProfileDirectory("second-"+peer.Name), profile))
	return cluster.OpenClient("second-" + peer.Name)
}

func callOnce(t *testing.T, cluster *coordinatortest.Cluster, caller *rpc.Client) error {
	_, err := rpc.Call(
		t.Context(),
		caller,
		cluster.Coordinators[0].Address,
		protocol.GetCheckpoint,
		protocol.CheckpointRequest{},
	)
	return err
}

func rotateAndRetire(t *testing.T, operator *rpc.Client) {
	require.NoError(t, enrollment.RotateKeys(t.Context(), operator))
	require.NoError(t, enrollment.RetireKeys(t.Context(), operator, true))
}

func TestOldAuthorityKeyGainsNoCertificateOfTheNewOne(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(t, err)
	var impostors []*rpc.Client
	for _, member := range e.GetDirectory().Members {
		if member.Role != protocol.RoleSite || member.Name == e.Sites[0].Name {
			impostors = append(impostors, openImpostor(t, e.Cluster, issuer, member.Peer))
		}
	}
	require.Len(t, impostors, 6)
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))

	for _, impostor := range impostors {
		identity := impostor.Identity
		_, err := impostor.GetDirectory(t.Context(), 0)
		require.NoError(t, err, "the old authority is valid until its retirement")
		request, err := identity.CreateReissueRequest()
		require.NoError(t, err)
		anonymous := openAnonymousClient(t, e.Cluster)
		require.Equal(
			t,
			protocol.CodeForbidden,
			getRefusal(t, anonymous, protocol.ReissueCertificate, request),
			identity.Name,
		)

		renewal := protocol.RenewRequest{CertificateRequest: request.CertificateRequest}
		require.NoError(
			t,
			identity.InstallCertificate(coordinatortest.Call(t, impostor, protocol.RenewCertificate, renewal)),
		)
		require.True(t, identity.HasOutdatedCertificate(), identity.Name)
		_, err = rpc.Call(
			t.Context(),
			impostor,
			e.Coordinators[0].Address,
			protocol.ConfirmGeneration,
			protocol.Empty{},
		)
		require.ErrorContains(t, err, "predates every rotation")
	}

	require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
	for _, impostor := range impostors {
		// The first call may fail on the connection that the retirement closed.
		require.Error(t, callOnce(t, e.Cluster, impostor))
		require.Regexp(t, "does not list this key|lacks the private keys", callOnce(t, e.Cluster, impostor))
	}
	coordinatortest.Call(t, e.Sites[0].Client, protocol.GetAccount, protocol.Empty{})
}

func openAnonymousClient(t *testing.T, cluster *coordinatortest.Cluster) *rpc.Client {
	invitation := cluster.OperatorClient.Identity.NewInvitation(
		protocol.Peer{},
		cluster.OperatorClient.GetCoordinators(),
	)
	identity, err := pki.PrepareIdentity(t.TempDir(), invitation)
	require.NoError(t, err)
	anonymous := rpc.NewClient(identity)
	t.Cleanup(anonymous.Close)
	return anonymous
}

func TestRetiredPoolKeyIsRefused(t *testing.T) {
	e := startExchange(t, 1, 7)
	copyProfile(t, e.Cluster, e.Coordinators[0].Name, "copy")
	oldKey := e.OpenClient("copy").Identity.GetExchangeKey()
	signed, err := poollog.GetCheckpoint(kv.NewMemory(), oldKey, protocol.CheckpointRequest{})
	require.NoError(t, err)
	ticket := oldKey.IssueTicket("holder", "file", time.Now().Add(time.Hour))
	operator := e.OperatorClient.Identity
	foundingVerifier, err := pki.NewPoolVerifier(operator.PoolKey)
	require.NoError(t, err)

	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	_, err = poollog.OpenCheckpoint(signed.Note, operator.PoolVerifier)
	require.NoError(t, err)
	require.NoError(t, operator.GetExchangeKey().VerifyTicket("holder", "file", ticket))
	cosigned := coordinatortest.Call(t, e.Auditor, protocol.GetCheckpoint, protocol.CheckpointRequest{}).Note
	_, err = poollog.OpenCheckpoint(cosigned, foundingVerifier)
	require.NoError(t, err)

	require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
	_, err = poollog.OpenCheckpoint(signed.Note, operator.PoolVerifier)
	require.ErrorContains(t, err, "still trusted")
	require.Error(t, operator.GetExchangeKey().VerifyTicket("holder", "file", ticket))
	_, err = poollog.OpenCheckpoint(cosigned, operator.PoolVerifier)
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(
		coordinatortest.Call(t, e.Auditor, protocol.GetCheckpoint, protocol.CheckpointRequest{}).Note,
		foundingVerifier,
	)
	require.Error(t, err)
}

func TestOnlyTheOperatorCanRotateAfterTheFirstRotation(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	copyProfile(t, cluster, cluster.Operator, "earlier")
	rotateAndRetire(t, cluster.OperatorClient)
	copyProfile(t, cluster, cluster.Coordinators[0].Name, "copy")
	_, err := cluster.OpenClient("copy").Identity.CreateGeneration()
	require.ErrorContains(t, err, "only the founding operator's current profile")

	auditor := cluster.JoinMember("auditor", protocol.RoleAuditor)
	require.ErrorContains(
		t,
		enrollment.RotateKeys(t.Context(), auditor),
		"only the founding operator's current profile",
	)

	fork, err := cluster.OpenClient("earlier").Identity.CreateGeneration()
	require.NoError(t, err)
	change := protocol.ChangeKeysRequest{
		Change:       fork.Introduction,
		Coordinators: protocol.ListNames(cluster.Coordinators),
	}
	require.Equal(t, protocol.CodeConflict, getRefusal(t, cluster.OperatorClient, protocol.ChangeKeys, change))
	require.Equal(t, protocol.CodeConflict, getRefusal(t, cluster.OperatorClient, protocol.StoreSecrets, fork))
	change.Change.Index, change.Change.PreviousDigest = 2, cluster.GetDirectory().KeyHistory.ComputeDigest()
	require.Equal(t, protocol.CodeInvalid, getRefusal(t, cluster.OperatorClient, protocol.ChangeKeys, change))
	require.Len(t, cluster.GetDirectory().KeyHistory, 2)
	require.ErrorContains(
		t,
		callOnce(t, cluster, cluster.OpenClient("earlier")),
		"use the profile that rotated the keys",
	)
}

func TestMemberWithAForkedHistoryIsRepairedByAnInvitation(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	reader := cluster.JoinMember("reader", protocol.RoleReader)
	copyProfile(t, cluster, cluster.Operator, "earlier")
	fork, err := cluster.OpenClient("earlier").Identity.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, reader.Identity.AppendKeyChanges([]protocol.KeyChange{fork.Introduction}))
	rotateAndRetire(t, cluster.OperatorClient)
	require.ErrorContains(t, callOnce(t, cluster, cluster.OpenClient("reader")), "invite --renew")

	invitation := cluster.OperatorClient.Identity.NewInvitation(reader.Identity.Peer, reader.GetCoordinators())
	invitation.IsRenewal = true
	coordinatortest.Call(t, cluster.OperatorClient, protocol.Invite, invitation.NewRequest(ledgertest.SiteCap))
	require.NoError(t, enrollment.JoinAlliance(t.Context(), cluster.GetProfileDirectory("reader"), invitation, nil))
	require.NoError(t, callOnce(t, cluster, cluster.OpenClient("reader")))
}

func TestSuspendedAndRevokedMembersDoNotMove(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.JoinMember("suspended", protocol.RoleReader)
	revoked := cluster.JoinMember("revoked", protocol.RoleReader).Identity
	suspension := protocol.Suspension{Name: "suspended", IsSuspended: true, Reason: "test"}
	coordinatortest.Call(t, cluster.OperatorClient, protocol.SetSuspension, suspension)
	invitation := cluster.OperatorClient.Identity.NewInvitation(revoked.Peer, nil)
	coordinatortest.Call(t, cluster.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
	// More changes than one request carries.
	for range 5 {
		rotateAndRetire(t, cluster.OperatorClient)
	}
	require.ErrorContains(t, callOnce(t, cluster, cluster.OpenClient("suspended")), "is suspended")
	require.ErrorContains(t, callOnce(t, cluster, cluster.OpenClient("revoked")), "does not list this key")
	suspension.IsSuspended = false
	coordinatortest.Call(t, cluster.OperatorClient, protocol.SetSuspension, suspension)
	require.NoError(t, callOnce(t, cluster, cluster.OpenClient("suspended")))
}

func TestRestoreWithoutArchivesKeepsTheRetirement(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.StartValidators(e.Sites, nil)
	kept := e.PublishRelease(e.Sites[0], "kept")
	checkpoint := e.getLatestCheckpoint()
	options := restore.Options{BackupPath: e.SaveBackup(), Checkpoints: []string{checkpoint}}
	copyProfile(t, e.Cluster, e.Coordinators[0].Name, "earlier")
	rotateAndRetire(t, e.OperatorClient)

	// A coordinator's earlier profile has the retired keys only, and says what it needs.
	earlier := e.OpenClient("earlier")
	require.ErrorContains(t, callOnce(t, e.Cluster, earlier), "copy secrets-2-")
	_, err := coordinator.Open(e.GetProfileDirectory("earlier"), nil)
	require.ErrorContains(t, err, "copy secrets-2-")

	for _, pattern := range []string{"key-history.json", "secrets-*.json"} {
		paths, err := filepath.Glob(filepath.Join(e.GetProfileDirectory(e.Operator), pattern))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NoError(
			t,
			os.WriteFile(filepath.Join(earlier.Identity.Directory, filepath.Base(paths[0])), content, 0o600),
		)
	}
	require.NoError(t, callOnce(t, e.Cluster, e.OpenClient("earlier")))

	secrets, err := e.OperatorClient.Identity.GetNewestSecrets()
	require.NoError(t, err)
	backup, err := os.ReadFile(e.SaveBackup())
	require.NoError(t, err)
	ledgerBytes, err := zstd.DecodeTo(nil, backup)
	require.NoError(t, err)
	require.True(t, bytes.Contains(ledgerBytes, secrets.Introduction.PoolKey), "the search must find a stored key")
	private := secrets.Secrets
	for _, secret := range [][]byte{private.AuthorityKey, private.PoolKeySeed, private.TicketKey} {
		require.False(t, bytes.Contains(ledgerBytes, secret))
	}

	e.EraseCoordinators()
	e.Storage[0].Stop()
	e.EraseDisk(e.Storage[0].Name)
	e.Storage[0].Restart()
	poolKey := e.RestoreAsNewPool(options).NewPoolKey
	_, err = rpc.RetryTransient(t.Context(), func(context.Context) (protocol.Empty, error) {
		if len(e.GetDirectory().KeyHistory) < 2 {
			return protocol.Empty{}, protocol.NewError(protocol.CodeUnavailable, "the ledger lacks the rotation")
		}
		return protocol.Empty{}, nil
	})
	require.NoError(t, err)

	// The same key now signs for another pool ID.
	signed := coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.GetCheckpoint,
		protocol.CheckpointRequest{Version: kept.Version},
	).Note
	verifier, err := e.Auditor.Identity.PoolVerifier.WithPoolKey(poolKey)
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(signed, verifier)
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(signed, e.Auditor.Identity.PoolVerifier)
	require.ErrorContains(t, err, "new pool ID")
	require.True(t, strings.HasPrefix(signed, verifier.Name()))
}

func TestStorageNodeThatTheLeaderCannotDialFollowsAForcedRetirement(t *testing.T) {
	var blockedLink atomic.Pointer[[2]string]
	cluster := coordinatortest.StartWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 3, StorageCount: 1, StorageMode: coordinatortest.FullStorage,
		ConfigureCoordinator: func(server *coordinator.Server) {
			server.GetIdentity().DialConnection = func(ctx context.Context, network, address string) (net.Conn, error) {
				if link := blockedLink.Load(); link != nil && *link == [2]string{server.GetAddress(), address} {
					return nil, syscall.ECONNREFUSED
				}
				return link.DialConnection(ctx, network, address)
			}
		},
	})
	node, operator := cluster.StorageNodes[0], cluster.OperatorClient
	blockedLink.Store(&[2]string{cluster.Coordinators[cluster.FindLeader()].Address, node.Address})
	require.NoError(t, enrollment.RotateKeys(t.Context(), operator))
	cluster.WaitUntil(func(collect *assert.CollectT) {
		status, err := rpc.CallLeader(t.Context(), operator, protocol.GetKeyStatus, protocol.Empty{})
		require.NoError(collect, err)
		require.NotContains(collect, status.ListOutdatedMembers(), node.Name)
	})
	require.NoError(t, enrollment.RetireKeys(t.Context(), operator, true))
	cluster.WaitUntil(func(collect *assert.CollectT) {
		_, err := rpc.CallNode(t.Context(), operator, node, protocol.GetStorageStatus, protocol.Empty{})
		require.NoError(collect, err)
	})
}

func (e *exchange) waitForStorageConfirmation() {
	require.Eventually(e.t, func() bool {
		identity, err := pki.LoadIdentity(e.GetProfileDirectory(e.StorageNodes[0].Name))
		return err == nil && !identity.IsConfirmationDue() &&
			len(identity.GetKeyHistory()) == len(e.OperatorClient.Identity.GetKeyHistory())
	}, time.Minute, 10*time.Millisecond)
}

func TestStorageNodeConfirmsOnlyTheKeyAtItsAddress(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	peer := protocol.Peer{Name: e.StorageNodes[0].Name, Role: protocol.RoleStorage}
	impostor := openImpostor(t, e.Cluster, issuer, peer)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, impostor, protocol.ConfirmGeneration, protocol.Empty{}))
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
}

// A repeated 'alliance add-node' with another --output creates such a profile.
func TestNewKeyAtAStorageAddressIsAuditedAndFollowsARotation(t *testing.T) {
	t.Parallel()
	// The Registrar of startExchange would keep writing to the storage node's profile.
	e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 1, 1)}, t}
	e.Auditor = e.JoinMember("auditor", protocol.RoleAuditor)
	stopStorageNode := e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
	stopStorageNode()

	directory := e.GetProfileDirectory(e.StorageNodes[0].Name)
	profile, err := profilestore.Load(directory)
	require.NoError(t, err)
	issuer, err := pki.LoadIssuer(e.OperatorClient.Identity.Directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, issuer.CreateProfile(directory, profile))
	e.runStorageNode()
	e.waitForStorageConfirmation()

	var export bytes.Buffer
	_, err = audit.Export(t.Context(), e.Auditor, &export)
	require.NoError(t, err)
	report, err := audit.Verify(&export, e.Auditor.Identity.PoolVerifier, nil)
	require.NoError(t, err)
	action := report.Actions[len(report.Actions)-1]
	require.Equal(t, profile.Name, action.Actor)
	require.Contains(t, action.Description, "another certificate key")
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
}

func TestJoinWithANewKeyResumesAfterEachWrite(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	operator, reader := cluster.OperatorClient, cluster.JoinMember("reader", protocol.RoleReader).Identity
	revokedKey, err := os.ReadFile(filepath.Join(reader.Directory, "key.pem"))
	require.NoError(t, err)
	invitation := operator.Identity.NewInvitation(reader.Peer, operator.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, operator, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))

	// The first attempt ends before its request, so key.pem still holds the revoked key.
	_, err = pki.PrepareIdentity(reader.Directory, invitation)
	require.NoError(t, err)
	pendingPaths, err := filepath.Glob(filepath.Join(reader.Directory, "key-*.pem"))
	require.NoError(t, err)
	require.Len(t, pendingPaths, 1)
	newKey, err := os.ReadFile(pendingPaths[0])
	require.NoError(t, err)
	repeatJoin := func() {
		require.NoError(t, enrollment.JoinAlliance(t.Context(), reader.Directory, invitation, nil))
		require.NoError(t, callOnce(t, cluster, cluster.OpenClient("reader")))
		require.NoFileExists(t, pendingPaths[0])
	}
	repeatJoin()

	require.NoError(t, os.Remove(filepath.Join(reader.Directory, "profile.json")))
	repeatJoin()
	for _, installedKey := range [][]byte{revokedKey, newKey} {
		require.NoError(t, os.WriteFile(pendingPaths[0], newKey, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(reader.Directory, "key.pem"), installedKey, 0o600))
		repeatJoin()
	}
}

func TestStolenAuthorityCannotReplaceTheKeyOfAStorageNode(t *testing.T) {
	t.Parallel()
	e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 1, 3)}, t}
	stopStorageNode := e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	peer := protocol.Peer{Name: e.StorageNodes[0].Name, Role: protocol.RoleStorage}
	e.waitForStorageConfirmation()
	stopStorageNode()

	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	impostor := openImpostor(t, e.Cluster, issuer, peer)
	_, err = rpc.Call(t.Context(), impostor, e.Coordinators[0].Address, protocol.ConfirmGeneration, protocol.Empty{})
	require.ErrorContains(t, err, "must answer a coordinator at")
	rotateAndRetire(t, e.OperatorClient)

	request, err := impostor.Identity.CreateReissueRequest()
	require.NoError(t, err)
	_, err = rpc.CallLeader(t.Context(), openAnonymousClient(t, e.Cluster), protocol.ReissueCertificate, request)
	require.False(t, err != nil && protocol.IsTransient(err), "%v", err)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}

func TestJoinWithANewKeyCanBeRepeated(t *testing.T) {
	e := startExchange(t, 1, 7)
	reader := e.JoinMember("rekeyed", protocol.RoleReader).Identity
	invitation := e.OperatorClient.Identity.NewInvitation(reader.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	// The caller is interrupted after this call has saved the certificate.
	require.NoError(t, enrollment.JoinAlliance(t.Context(), reader.Directory, invitation, nil))
	err := enrollment.JoinAlliance(t.Context(), reader.Directory, invitation, nil)
	require.NoError(t, err)
}

func TestRotationIsRefusedAfterARemovalDuringItsDelivery(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	operator := cluster.OperatorClient
	secrets, err := operator.Identity.CreateGeneration()
	require.NoError(t, err)
	for _, node := range cluster.Coordinators {
		_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.Empty, error) {
			return rpc.Call(ctx, operator, node.Address, protocol.StoreSecrets, secrets)
		})
		require.NoError(t, err)
	}
	change := protocol.ChangeKeysRequest{
		Change: secrets.Introduction, Coordinators: protocol.ListNames(cluster.Coordinators),
	}
	coordinatortest.Call(t, operator, protocol.RemoveCoordinator, cluster.Coordinators[2])

	// The leader must refuse either the introduction or its repeat.
	if _, err = rpc.CallLeader(t.Context(), operator, protocol.ChangeKeys, change); err == nil {
		err = enrollment.RotateKeys(t.Context(), operator)
	}
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
}
