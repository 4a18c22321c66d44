package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// commitLargeRefusal adds about 1 MB to the log, as 600 releases do, and leaves the directory unchanged.
func (c *testCluster) commitLargeRefusal() {
	var values, columns []string
	for index := range 250 {
		values = append(values, fmt.Sprintf("v%060d", index))
	}
	for index := range 55 {
		columns = append(
			columns, fmt.Sprintf("{name: c%d, type: category, values: [%s]}", index, strings.Join(values, ",")))
	}
	request := protocol.AddTableRequest{Schema: fmt.Sprintf(
		"{name: %s, kind: table, one_row_per_patient: true, label: c0, columns: [%s]}",
		c.GetDirectory().Tables[0].Name, strings.Join(columns, ","))}
	_, err := rpc.CallLeader(c.t.Context(), c.OperatorClient, protocol.AddTable, request)
	requireCode(c.t, protocol.CodeConflict, err)
}

// See journal/bugs/storage/storage-catch-up-over-a-slow-link.md.
func TestStorageNodeCatchesUpOverASlowLink(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	slow := c.Storage[2]
	network := netfault.NewNetwork()
	t.Cleanup(network.Close)
	for _, member := range slices.Concat(c.Coordinators, c.StorageNodes) {
		network.AddDestination(member.Address, netfault.NewHost(netfault.Link{}))
	}
	directory := c.GetProfileDirectory(slow.Name)
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	profile.Proxy, err = network.StartProxy(netfault.NewHost(netfault.Link{MbitS: 1}))
	require.NoError(t, err)
	slow.Stop()
	require.NoError(t, pki.SaveProfile(directory, profile))
	slow.Restart()
	c.waitForFullRedundancy(slow)

	slow.Stop()
	c.commitLargeRefusal()
	slow.Restart()
	client := c.OpenClient(c.Coordinators[0].Name)
	isCaughtUp := func() bool {
		status, err := rpc.Call(t.Context(), client, slow.Address, protocol.GetStorageStatus, protocol.Empty{})
		return err == nil && status.IsFullyRedundant
	}
	require.Eventually(t, isCaughtUp, waitTimeout/2, waitInterval)
}
