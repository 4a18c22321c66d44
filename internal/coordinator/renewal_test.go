package coordinator_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestExpiredSiteRejoinsAndKeepsItsAccount(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.sites[0]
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
		rpc.JoinAlliance(t.Context(), t.TempDir(), invitation, ledgertest.GetPublicKey("other")),
		"another signing key",
	)
	signingKey := site.SigningKey.Public().(ed25519.PublicKey)
	require.ErrorContains(
		t,
		rpc.JoinAlliance(t.Context(), e.GetProfileDirectory(e.sites[1].Name), invitation, signingKey),
		"already holds a profile",
	)
	require.NoError(t, rpc.JoinAlliance(t.Context(), e.GetProfileDirectory(site.Name), invitation, signingKey))
	require.ErrorContains(t, rpc.JoinAlliance(t.Context(), t.TempDir(), invitation, signingKey), "already redeemed")

	require.Equal(t, expected, coordinatortest.Call(t, e.OpenClient(site.Name), protocol.GetAccount, protocol.Empty{}))
	e.verifyTrail()
}

func TestSiteThatLostItsKeysKeepsItsAccount(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.StartValidators(e.sites[1:], nil)
	site := e.sites[0]
	directory := t.TempDir()
	e.publishRelease(site, "before")
	expected := coordinatortest.Call(t, site.Client, protocol.GetAccount, protocol.Empty{})

	invitation := e.OperatorClient.Identity.NewInvitation(site.Client.Identity.Peer, e.OperatorClient.GetCoordinators())
	request := invitation.NewRequest(ledgertest.SiteCap)
	request.IsRenewal = true
	request.AllowsNewKey = true
	coordinatortest.Call(t, e.OperatorClient, protocol.Invite, request)
	require.NoError(t, rpc.JoinAlliance(t.Context(), directory, invitation, ledgertest.GetPublicKey("new")))
	client, err := rpc.OpenClient(directory)
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, expected, coordinatortest.Call(t, client, protocol.GetAccount, protocol.Empty{}))

	manifest := protocol.Sign(ledgertest.GetSigningKey("new"), ledgertest.NewManifest(site.Name, site.Table, "after"))
	_, err = e.registrar.SubmitRegistration(t.Context(), ledgertest.NewRegistration(e.GetDirectory(), manifest))
	require.NoError(t, err)
	e.publishRelease(site, "admitted-under-the-old-key")
	_, releases := e.verifyTrail()
	require.Contains(t, releases, "before")
}
