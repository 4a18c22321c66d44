//go:build unix

package agent

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

const (
	conditionTimeout  = time.Minute
	conditionInterval = 10 * time.Millisecond
)

// proxiedSite is a joined site whose connections go through a proxy that counts the open ones.
type proxiedSite struct {
	*state.Site
	control         Control
	connectionCount atomic.Int32
}

func joinProxiedSite(t *testing.T) *proxiedSite {
	site := &proxiedSite{control: Control{t.TempDir()}}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		site.connectionCount.Add(1)
		defer site.connectionCount.Add(-1)
		rpctest.ServeTunnel(writer, request.Host, io.Copy)
	}))
	t.Cleanup(proxy.Close)
	invitation := coordinatortest.Start(t, 1, 1).InviteMember("site", protocol.RoleSite)
	invitation.Profile.Proxy = proxy.URL
	require.NoError(t, JoinAlliance(t.Context(), site.control.Directory, invitation))
	var err error
	site.Site, err = state.Open(site.control.Directory)
	require.NoError(t, err)
	site.waitForConnections(t, false)
	return site
}

func (s *proxiedSite) waitForConnections(t *testing.T, isConnected bool) {
	t.Helper()
	require.Eventually(t, func() bool { return (s.connectionCount.Load() > 0) == isConnected },
		conditionTimeout, conditionInterval)
}

func (s *proxiedSite) startAgent(t *testing.T) {
	result := make(chan error, 1)
	go func() { result <- Run(t.Context(), s.Directory(), Options{}) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	s.waitForConnections(t, true)
}

func TestModeAppliesToAnAgentWhoseControlPortIsUnreachable(t *testing.T) {
	site := joinProxiedSite(t)
	site.startAgent(t)
	require.NoError(t, os.WriteFile(filepath.Join(site.Directory(), controlFile), []byte(`{"port":0}`), 0o600))
	for _, mode := range []egress.Mode{egress.ModePaused, egress.ModeEgressStopped} {
		require.NoError(t, site.control.SetMode(t.Context(), mode))
		site.waitForConnections(t, false)
		require.NoError(t, site.control.SetMode(t.Context(), egress.ModeActive))
		site.waitForConnections(t, true)
	}
}

func TestStopEgressDisconnectsRunningCommands(t *testing.T) {
	site := joinProxiedSite(t)
	client, err := exchangeclient.Open(site.Site)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.GetAccount(t.Context())
	require.NoError(t, err)

	require.NoError(t, site.control.SetMode(t.Context(), egress.ModeEgressStopped))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.GetAccount(ctx)
	require.Error(t, err)
	site.waitForConnections(t, false)
}

func TestStopEgressFailsWhileAProcessDoesNotConfirmIt(t *testing.T) {
	directory := t.TempDir()
	// A suspended process keeps its lock.
	lock, err := os.Create(filepath.Join(directory, "egress-stopped.lock"))
	require.NoError(t, err)
	defer func() { require.NoError(t, lock.Close()) }()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorContains(t, Control{directory}.SetMode(ctx, egress.ModeEgressStopped), "may still be sending")
}

func TestStopEgressDisconnectsTheAgentIfTheModeCannotBeSaved(t *testing.T) {
	site := joinProxiedSite(t)
	site.startAgent(t)
	// This directory reaches the same agent, but no rename can replace its mode file.
	unwritable := Control{t.TempDir()}
	require.NoError(t, os.Mkdir(filepath.Join(unwritable.Directory, "mode"), 0o700))
	require.NoError(t, os.Symlink(
		filepath.Join(site.Directory(), controlFile), filepath.Join(unwritable.Directory, controlFile)))

	require.ErrorContains(t, unwritable.SetMode(t.Context(), egress.ModeEgressStopped), "not saved")
	mode, err := site.control.ApplyMode(t.Context())
	require.NoError(t, err)
	require.Equal(t, egress.ModeEgressStopped, mode)
	site.waitForConnections(t, false)
	require.NoError(t, site.control.SetMode(t.Context(), egress.ModeActive))
	site.waitForConnections(t, true)
}

func TestStopEgressDisconnectsTheAgentWhileTheDiskIsStalled(t *testing.T) {
	site := joinProxiedSite(t)
	site.startAgent(t)
	ctx, cancel := context.WithCancel(t.Context())
	isSaving := make(chan struct{})
	result := make(chan error, 1)
	go func() {
		result <- site.control.changeMode(ctx, egress.ModeEgressStopped, func(string, egress.Mode) error {
			close(isSaving)
			<-t.Context().Done()
			return t.Context().Err()
		})
	}()
	<-isSaving
	site.waitForConnections(t, false)
	cancel()
	require.ErrorContains(t, <-result, "does not answer, so the mode is not saved")
}

func TestStopEgressDoesNotWaitForAHungMirror(t *testing.T) {
	slowtest.SkipIfShort(t)
	site := joinProxiedSite(t)
	mirrorPath := filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, site.SetMirror(mirrorPath))
	require.NoError(t, os.Remove(mirrorPath))
	require.NoError(t, syscall.Mkfifo(mirrorPath, 0o600))
	site.startAgent(t)
	// This returns once the agent has opened the FIFO, whose read then blocks until the test ends.
	writer, err := os.OpenFile(mirrorPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()

	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	require.NoError(t, site.control.SetMode(ctx, egress.ModeEgressStopped))
	site.waitForConnections(t, false)
}

func TestRemovalOfTheModeFileDoesNotResumeARunningSite(t *testing.T) {
	site := joinProxiedSite(t)
	site.startAgent(t)
	require.NoError(t, site.control.SetMode(t.Context(), egress.ModeEgressStopped))
	require.NoError(t, os.Remove(filepath.Join(site.Directory(), "mode")))
	mode, err := site.control.ApplyMode(t.Context())
	require.NoError(t, err)
	require.Equal(t, egress.ModeEgressStopped, mode)
}

const closedAddress = "127.0.0.1:1"

// startIdleAgent joins a site, applies edit to its profile, and starts a session. Only the caller applies the mode.
func startIdleAgent(
	t *testing.T,
	cluster *coordinatortest.Cluster,
	edit func(*profilestore.Profile),
) (*agent, profilestore.Profile) {
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	original, err := profilestore.Load(directory)
	require.NoError(t, err)
	edited := original
	edit(&edited)
	require.NoError(t, profilestore.Save(directory, edited))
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
	for name, edit := range map[string]func(*profilestore.Profile){
		"proxy":        func(profile *profilestore.Profile) { profile.Proxy = "http://" + closedAddress },
		"coordinators": func(profile *profilestore.Profile) { profile.Coordinators = []string{closedAddress} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running, original := startIdleAgent(t, coordinatortest.Start(t, 1, 1), edit)
			require.NoError(t, profilestore.Save(running.site.Directory(), original))
			requireConnection(t, running)
		})
	}
}

func TestAgentFollowsAJoinWithANewKey(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	running, profile := startIdleAgent(t, cluster, func(*profilestore.Profile) {})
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
	running, _ := startIdleAgent(t, coordinatortest.Start(t, 1, 1), func(*profilestore.Profile) {})
	first := running.session
	requireConnection(t, running)
	for _, name := range []string{"certificate.pem", "profile.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(running.site.Directory(), name), []byte("{"), 0o600))
		requireConnection(t, running)
	}
	require.Same(t, first, running.session)
}
