package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
	require.NoError(t, restarted.RenewCertificateIfDue(t.Context()))
	coordinatortest.Call(t, restarted, protocol.GetAccount, protocol.Empty{})
}

// The leader cannot tell these certificates from correct ones that it sees with a clock that is behind.
func TestReplacementKeepsALaterExpiry(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]

	e.writeCertificate(t, site.Client.Identity, 2*pki.CertificateLifetime)
	restarted := e.OpenClient(site.Name)
	expected := restarted.Identity.GetExpiry()
	require.NoError(t, restarted.RenewCertificateIfDue(t.Context()))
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
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(restarted.RenewCertificateIfDue(t.Context())))
	_, err := rpc.CallLeader(t.Context(), restarted, protocol.GetAccount, protocol.Empty{})
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	require.ErrorContains(t, err, "expired certificate")
}
