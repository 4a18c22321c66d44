//go:build unix

package agent

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const closedAddress = "127.0.0.1:1"

// startIdleAgent joins a site, applies edit to its profile, and starts a session. Only the caller applies the mode.
func startIdleAgent(t *testing.T, cluster *coordinatortest.Cluster, edit func(*pki.Profile)) (*agent, pki.Profile) {
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	original, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	edited := original
	edit(&edited)
	require.NoError(t, pki.SaveProfile(directory, edited))
	site, err := state.Open(directory)
	require.NoError(t, err)
	running := &agent{ctx: t.Context(), site: site, chargeLock: semaphore.NewWeighted(1)}
	t.Cleanup(running.waitForTasks)
	_, err = running.applyMode(modeChange{})
	require.NoError(t, err)
	return running, original
}

// requireConnection applies the mode, as 'cirrus site status' does, and then calls the exchange.
func requireConnection(t *testing.T, running *agent) {
	_, err := running.applyMode(modeChange{})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	_, err = running.session.exchange.GetAccount(ctx)
	require.NoError(t, err)
}

func TestAgentFollowsAnEditedProfile(t *testing.T) {
	for name, edit := range map[string]func(*pki.Profile){
		"proxy":        func(profile *pki.Profile) { profile.Proxy = "http://" + closedAddress },
		"coordinators": func(profile *pki.Profile) { profile.Coordinators = []string{closedAddress} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running, original := startIdleAgent(t, coordinatortest.Start(t, 1, 1), edit)
			require.NoError(t, pki.SaveProfile(running.site.Directory(), original))
			requireConnection(t, running)
		})
	}
}

func TestAgentFollowsAJoinWithANewKey(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	running, profile := startIdleAgent(t, cluster, func(*pki.Profile) {})
	operator := cluster.OperatorClient
	invitation := operator.Identity.NewInvitation(profile.Peer, operator.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	_, err := rpc.CallLeader(t.Context(), operator, protocol.Invite, invitation.NewRequest(state.GetDefaultCap()))
	require.NoError(t, err)
	require.NoError(t, JoinAlliance(t.Context(), running.site.Directory(), invitation))
	requireConnection(t, running)
	document, err := running.session.exchange.RPC.Identity.CreateCertificateRequest()
	require.NoError(t, err)
	request, err := x509.ParseCertificateRequest(document)
	require.NoError(t, err)
	saved, err := tls.LoadX509KeyPair(filepath.Join(running.site.Directory(), "certificate.pem"),
		filepath.Join(running.site.Directory(), "key.pem"))
	require.NoError(t, err)
	require.Equal(t, saved.Leaf.RawSubjectPublicKeyInfo, request.RawSubjectPublicKeyInfo)
}

func TestSessionOutlivesAnUnreadableProfile(t *testing.T) {
	running, _ := startIdleAgent(t, coordinatortest.Start(t, 1, 1), func(*pki.Profile) {})
	first := running.session
	requireConnection(t, running)
	for _, name := range []string{"certificate.pem", "profile.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(running.site.Directory(), name), []byte("{"), 0o600))
		requireConnection(t, running)
	}
	require.Same(t, first, running.session)
}
