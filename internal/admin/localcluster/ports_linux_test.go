package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/testing/local-clusters-share-a-port.md. Independent draws would share six ports on average.
func TestClustersDoNotChooseEachOthersUnboundPorts(t *testing.T) {
	first, err := ChooseAddresses(200)
	require.NoError(t, err)
	second, err := ChooseAddresses(200)
	require.NoError(t, err)
	for _, address := range second {
		require.NotContains(t, first, address)
	}

	listener, err := net.Listen("tcp", first[0])
	require.NoError(t, err, "a node must be able to bind its reserved port")
	require.NoError(t, listener.Close())
}
