package coordinator_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

// startRelease5Proxy returns the address of a server that forwards caller's requests to target. Like 0.5.0,
// target then answers get-replica-directory as an unknown call.
func startRelease5Proxy(t *testing.T, caller, target *pki.Identity) string {
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: caller.NewClientTLSConfig(pki.NodeServerName)},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: target.Address})
			if request.Out.URL.Path == protocol.GetReplicaDirectory.Path {
				request.Out.URL.Path += "-unknown"
			}
		},
	})
	server.TLS = target.NewServerTLSConfig()
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// declareLostBesideAnEmptyDisk returns the last answer of an intact survivor to an operator who joined later.
func declareLostBesideAnEmptyDisk(t *testing.T, isUpgraded bool) error {
	const emptyIndex, lostIndex = 3, 4
	c := coordinatortest.Start(t, 5, 1)
	operator := c.JoinMember("second", protocol.RoleOperator)
	c.JoinMember("reader", protocol.RoleReader)
	for index := range c.Coordinators {
		c.StopCoordinator(index)
	}
	intact := c.OpenClient(c.Coordinators[0].Name).Identity
	empty := c.OpenClient(c.Coordinators[emptyIndex].Name).Identity
	require.NoError(t, os.RemoveAll(filepath.Join(empty.Directory, pki.DataDirectory)))
	if !isUpgraded {
		redirects := map[string]string{empty.Address: startRelease5Proxy(t, intact, empty)}
		saveProfileProxy(t, intact.Directory, startLatencyProxy(t, 0, redirects))
	}
	for index := range lostIndex {
		c.RestartCoordinator(index)
	}
	return retryDeclaration(t, operator, c.Coordinators[0], c.Coordinators[lostIndex].Name)
}

// See journal/declare-lost-during-an-upgrade.md.
func TestDeclarationIsAcceptedBesideAnEmptyCoordinatorOfRelease5(t *testing.T) {
	t.Parallel()
	require.NoError(t, declareLostBesideAnEmptyDisk(t, true))
	err := declareLostBesideAnEmptyDisk(t, false)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
