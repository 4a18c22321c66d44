package e2e

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestLeakedConnectionsLeaveANodeItsDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 400
	a := alliance{startCluster(t, "--coordinators", "1", "--storage-nodes", "1", "--sites", "1")}
	local, err := localcluster.Open(a.directory)
	require.NoError(t, err)
	reader, err := pki.LoadIdentity(a.getPath("reader"))
	require.NoError(t, err)
	dialer := &net.Dialer{Timeout: 30 * time.Second}

	for _, node := range local.ListProcesses(protocol.NodeRoles...) {
		limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
		require.NoError(t, unix.Prlimit(node.GetPID(), unix.RLIMIT_NOFILE, &limit, nil))
		for index := range descriptorLimit {
			silent, err := dialer.Dial("tcp", node.Address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = silent.Close() })

			idle, err := tls.DialWithDialer(dialer, "tcp", node.Address, reader.NewClientTLSConfig(pki.NodeServerName))
			require.NoError(t, err, "connection %d to %s", index, node.Name)
			t.Cleanup(func() { _ = idle.Close() })
			request, err := http.NewRequest(
				http.MethodPost,
				"https://node"+protocol.GetLatest.Path,
				strings.NewReader("{}"),
			)
			require.NoError(t, err)
			require.NoError(t, request.Write(idle))
			_, err = http.ReadResponse(bufio.NewReader(idle), request)
			require.NoError(t, err)
		}
	}
	a.runAsOperator(t, "suspend", "--name", "reader", "--reason", "leaks connections")
	a.waitUntilHealthy(t)
}
