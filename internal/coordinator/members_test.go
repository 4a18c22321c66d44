package coordinator_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestExpiredSiteRejoinsAndKeepsItsAccount(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	expected := coordinatortest.Call(t, site.Client, protocol.GetAccount, protocol.Empty{})
	e.writeCertificate(t, site.Client.Identity, -pki.CertificateLifetime-time.Hour)

	invitation := e.OperatorClient.Identity.NewInvitation(site.Client.Identity.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal = true
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.Invite,
		invitation.NewRequest(ledgertest.SiteCap.Add(ledgertest.SiteCap)),
	)
	require.ErrorContains(
		t,
		enrollment.JoinAlliance(t.Context(), t.TempDir(), invitation, ledgertest.GetPublicKey("other")),
		"another signing key",
	)
	signingKey := site.SigningKey.Public().(ed25519.PublicKey)
	require.ErrorContains(
		t,
		enrollment.JoinAlliance(t.Context(), e.GetProfileDirectory(e.Sites[1].Name), invitation, signingKey),
		"already holds a profile",
	)
	require.NoError(t, enrollment.JoinAlliance(t.Context(), e.GetProfileDirectory(site.Name), invitation, signingKey))
	require.ErrorContains(
		t,
		enrollment.JoinAlliance(t.Context(), t.TempDir(), invitation, signingKey),
		"already redeemed",
	)

	require.Equal(t, expected, coordinatortest.Call(t, e.OpenClient(site.Name), protocol.GetAccount, protocol.Empty{}))
	e.VerifyTrail()
}

func TestSiteThatLostItsKeysKeepsItsAccount(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.StartValidators(e.Sites[1:], nil)
	site := e.Sites[0]
	directory := t.TempDir()
	e.PublishRelease(site, "before")
	expected := coordinatortest.Call(t, site.Client, protocol.GetAccount, protocol.Empty{})

	invitation := e.OperatorClient.Identity.NewInvitation(site.Client.Identity.Peer, e.OperatorClient.GetCoordinators())
	request := invitation.NewRequest(ledgertest.SiteCap)
	request.IsRenewal = true
	request.AllowsNewKey = true
	coordinatortest.Call(t, e.OperatorClient, protocol.Invite, request)
	require.NoError(t, enrollment.JoinAlliance(t.Context(), directory, invitation, ledgertest.GetPublicKey("new")))
	client, err := rpc.OpenClient(directory)
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, expected, coordinatortest.Call(t, client, protocol.GetAccount, protocol.Empty{}))

	manifest := protocol.Sign(ledgertest.GetSigningKey("new"), ledgertest.NewManifest(site.Name, site.Table, "after"))
	_, err = e.Registrar.SubmitRegistration(t.Context(), ledgertest.NewRegistration(e.GetDirectory(), manifest))
	require.NoError(t, err)
	e.PublishRelease(site, "admitted-under-the-old-key")
	_, releases := e.VerifyTrail()
	require.Contains(t, releases, "before")
}

func TestMemberCannotRenewItsCertificateForAnotherKey(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	clients := []*rpc.Client{cluster.OperatorClient, cluster.JoinMember("auditor", protocol.RoleAuditor)}
	for index, client := range clients {
		certificateRequest, err := clients[1-index].Identity.CreateCertificateRequest()
		require.NoError(t, err)
		request := protocol.RenewRequest{CertificateRequest: certificateRequest}
		_, err = rpc.CallLeader(t.Context(), client, protocol.RenewCertificate, request)
		require.ErrorContains(t, err, "another key")
	}
}

func generatePoolKey() string {
	return pki.FormatPoolKey(pki.GeneratePoolID(), protocol.KeyChange{PoolKey: make([]byte, ed25519.PublicKeySize)})
}

// getRenewedPoolKey returns the pool_key that a renewal with invitationKey selects for a profile with profileKey.
func (e *exchange) getRenewedPoolKey(name, profileKey, invitationKey string) string {
	member := e.JoinMember(name, protocol.RoleReader).Identity
	invitation := e.OperatorClient.Identity.NewInvitation(member.Peer, e.OperatorClient.GetCoordinators())
	profile := member.Profile
	invitation.IsRenewal, invitation.Profile.PoolKey, profile.PoolKey = true, invitationKey, profileKey
	require.NoError(e.t, profilestore.Save(member.Directory, profile))
	renewed, err := pki.PrepareIdentity(member.Directory, invitation)
	require.NoError(e.t, err)
	return renewed.PoolKey
}

func TestRenewalCorrectsAnOutdatedOrDamagedPoolKey(t *testing.T) {
	e := startExchange(t, 1, 7)
	foundingKey, secondKey, thirdKey := e.OperatorClient.Identity.PoolKey, generatePoolKey(), generatePoolKey()
	require.Equal(t, secondKey, e.getRenewedPoolKey("first", foundingKey, secondKey))
	require.Equal(t, thirdKey, e.getRenewedPoolKey("second", secondKey, thirdKey))
	require.Equal(t, foundingKey, e.getRenewedPoolKey("damaged", secondKey[1:], foundingKey))
}

// writeCertificate saves in identity's profile a certificate from an issuer whose clock is wrong by offset.
func (e *exchange) writeCertificate(t *testing.T, identity *pki.Identity, offset time.Duration) {
	authority, err := pki.LoadAuthority(e.GetProfileDirectory(pki.OperatorName))
	require.NoError(t, err)
	encoded, err := identity.CreateCertificateRequest()
	require.NoError(t, err)
	request, err := pki.ParseCertificateRequest(encoded)
	require.NoError(t, err)
	issueTime := time.Now().Add(offset)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		issued, err := authority.IssueCertificate(identity.Peer, "", request.PublicKey)
		require.NoError(t, err)
		path := filepath.Join(identity.Directory, "certificate.pem")
		require.NoError(t, os.WriteFile(path, []byte(issued.PEM), 0o600))
	})
}

func TestMemberReplacesAFutureCertificate(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	e.writeCertificate(t, site.Client.Identity, 2*pki.CertificateLifetime)
	restarted := e.OpenClient(site.Name)
	require.NoError(t, enrollment.RenewCertificateIfDue(t.Context(), restarted))
	coordinatortest.Call(t, restarted, protocol.GetAccount, protocol.Empty{})
}

// The leader cannot tell these certificates from correct ones that it sees with a clock that is behind.
func TestReplacementKeepsALaterExpiry(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]

	e.writeCertificate(t, site.Client.Identity, 2*pki.CertificateLifetime)
	restarted := e.OpenClient(site.Name)
	expected := restarted.Identity.GetExpiry()
	require.NoError(t, enrollment.RenewCertificateIfDue(t.Context(), restarted))
	require.True(t, restarted.Identity.HasValidCertificate())
	require.Equal(t, expected, restarted.Identity.GetExpiry(), "after reissue-certificate")

	request, err := restarted.Identity.CreateCertificateRequest()
	require.NoError(t, err)
	renewal := protocol.RenewRequest{CertificateRequest: request}
	renewed := coordinatortest.Call(t, restarted, protocol.RenewCertificate, renewal)
	require.NoError(t, restarted.Identity.InstallCertificate(renewed))
	require.Equal(t, expected, restarted.Identity.GetExpiry(), "after renew-certificate")
}

func TestExpiredCertificateGetsAFinalRefusal(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	e.writeCertificate(t, site.Client.Identity, -pki.CertificateLifetime-time.Hour)
	restarted := e.OpenClient(site.Name)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(enrollment.RenewCertificateIfDue(t.Context(), restarted)))
	_, err := rpc.CallLeader(t.Context(), restarted, protocol.GetAccount, protocol.Empty{})
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	require.ErrorContains(t, err, "expired certificate")
}
