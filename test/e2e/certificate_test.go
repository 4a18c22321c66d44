package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// backdateCertificate makes a member's certificate due for renewal, and valid for remainingTime.
func (a alliance) backdateCertificate(t *testing.T, member string, remainingTime time.Duration) {
	authority, err := tls.LoadX509KeyPair(a.getPath("operator/ca.pem"), a.getPath("operator/ca-key.pem"))
	require.NoError(t, err)
	path := a.getPath(member + "/certificate.pem")
	current, err := tls.LoadX509KeyPair(path, a.getPath(member+"/key.pem"))
	require.NoError(t, err)
	current.Leaf.NotBefore = time.Now().Add(-2 * time.Hour)
	current.Leaf.NotAfter = time.Now().Add(remainingTime)
	encoded, err := x509.CreateCertificate(
		rand.Reader,
		current.Leaf,
		authority.Leaf,
		current.Leaf.PublicKey,
		authority.PrivateKey,
	)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestConnectionThatOutlivesItsCertificateIsReplaced(t *testing.T) {
	a := alliance{startCluster(t, "--coordinators", "1", "--storage-nodes", "1", "--sites", "0")}
	a.backdateCertificate(t, "reader", 6*time.Second)
	reader, err := rpc.OpenClient(a.getPath("reader"))
	require.NoError(t, err)
	defer reader.Close()
	oldExpiry := reader.Identity.GetExpiry()
	require.NoError(t, enrollment.RenewCertificateIfDue(t.Context(), reader))
	require.Greater(t, reader.Identity.GetExpiry(), oldExpiry)

	time.Sleep(time.Until(oldExpiry))
	_, err = reader.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
}

// The subtests share an alliance, because its training takes longer than both.
func TestCredentialsChangeWhileTheExchangeRuns(t *testing.T) {
	a := startTrainedAlliance(t)
	t.Run("certificates renew while a release is pending", a.testRenewal)
	t.Run("key rotation", a.testKeyRotation)
}

func (a alliance) testRenewal(t *testing.T) {
	validators := localcluster.ListSiteNames(siteCount)[1:]
	for _, site := range validators {
		a.runAtSite(site, "pause").requireExitStatus(t, 0)
	}
	request := agent.PublishRequest{Table: "labs", ReleaseID: "pending"}
	pending, err := agent.Control{Directory: a.getPath("site-1")}.PublishBatch(t.Context(), request)
	require.NoError(t, err)
	timedOut := a.runAtSite(
		"site-1",
		"publish",
		"--table",
		"labs",
		"--release-id",
		"pending",
		"--timeout",
		"1s",
		"--json",
	)
	require.Equal(t, protocol.StatePending, decodeOutput[[]protocol.Release](t, timedOut, 1)[0].State)
	budget := a.runAtSite("site-1", "budget").requireExitStatus(t, 0).stdout

	// The restart only loads the backdated certificate. Each process then renews it while running.
	for _, member := range []string{"site-1", "storage-1", "coordinator-1"} {
		killProcess(t, a.directory, member)
		a.backdateCertificate(t, member, time.Hour)
		a.startStoppedProcesses(t)
		require.Eventually(t, func() bool {
			identity, err := pki.LoadIdentity(a.getPath(member))
			return err == nil && !identity.IsRenewalDue()
		}, waitTimeout, pollInterval, member)
	}
	for _, site := range validators {
		a.runAtSite(site, "resume").requireExitStatus(t, 0)
	}
	require.Equal(t, pending.ContentDigest, a.publishBatch(t, "site-1", "pending").ContentDigest)
	a.publishBatch(t, "site-1", "renewed")
	require.Equal(t, budget, a.runAtSite("site-1", "budget").stdout)
}

func TestNewKeyRevokesAStolenCopy(t *testing.T) {
	a := alliance{startCluster(t, "--coordinators", "1", "--storage-nodes", "1", "--sites", "1")}
	require.NoError(t, os.CopyFS(a.getPath("copy"), os.DirFS(a.getPath("site-1"))))
	storageNode, err := profilestore.Load(a.getPath("storage-1"))
	require.NoError(t, err)
	waitForCode := func(member string, expected protocol.Code) {
		t.Helper()
		caller, err := rpc.OpenClient(a.getPath(member))
		require.NoError(t, err)
		defer caller.Close()
		_, err = rpc.CallLeader(t.Context(), caller, protocol.GetAccount, protocol.Empty{})
		require.Equal(t, expected, protocol.GetCode(err))
		require.Eventually(t, func() bool {
			_, err := rpc.Call(
				t.Context(),
				caller,
				storageNode.Address,
				protocol.GetCheckpoint,
				protocol.CheckpointRequest{},
			)
			return protocol.GetCode(err) == expected
		}, waitTimeout, pollInterval)
	}
	waitForCode("copy", "")

	a.runAsOperator(t, "suspend", "--name", "site-1", "--reason", "host compromised")
	for _, name := range []string{"superseded", "invitation"} {
		a.runAsOperator(t, "invite", "--name", "site-1", "--new-key", "--output", a.getPath(name))
	}
	a.runAsOperator(t, "suspend", "--name", "site-1", "--reason", "host rebuilt", "--lift")
	waitForCode("copy", protocol.CodeForbidden)
	// With egress stopped, the invitation is not redeemed.
	a.runAtSite("site-1", "stop-egress").requireExitStatus(t, 0)
	a.runAtSite("site-1", "join", "--invitation", a.getPath("invitation")).requireExitStatus(t, 1)
	a.runAtSite("site-1", "resume").requireExitStatus(t, 0)
	a.runAtSite("site-1", "join", "--invitation", a.getPath("invitation")).requireExitStatus(t, 0)
	// A repeat or a refused join must leave the accepted key in place. A repeat with any other key is refused.
	acceptedKey, err := os.ReadFile(a.getPath("site-1/key.pem"))
	require.NoError(t, err)
	a.runAtSite("site-1", "join", "--invitation", a.getPath("invitation")).requireExitStatus(t, 0)
	a.runAtSite("site-1", "join", "--invitation", a.getPath("superseded")).requireExitStatus(t, 1)
	currentKey, err := os.ReadFile(a.getPath("site-1/key.pem"))
	require.NoError(t, err)
	require.Equal(t, acceptedKey, currentKey)
	refusal := a.runAtSite("copy", "join", "--invitation", a.getPath("invitation")).requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "already redeemed with other keys")
	waitForCode("site-1", "")
	waitForCode("copy", protocol.CodeForbidden)

	a.runAs("auditor", "audit", "export", "--output", a.getPath("trail")).requireExitStatus(t, 0)
	report := a.runAs("auditor", "audit", "report", "--site", "site-1", a.getPath("trail")).requireExitStatus(t, 0)
	require.Contains(t, report.stdout, "revoked the certificates of site-1")
}
