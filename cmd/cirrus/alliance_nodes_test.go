package main

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// prepareDelayedChange returns a function that sends change with the order revision of the time of this call.
func prepareDelayedChange(t *testing.T, c *coordinatortest.Cluster, change protocol.StorageChange) func() error {
	order := protocol.RequestOrder{RequestID: "delayed"}
	sendChange := func() error {
		header := http.Header{protocol.OrderHeader: {rpc.EncodeHeader(order)}}
		body := bytes.NewReader(codec.Marshal(change))
		response, err := c.OperatorClient.Send(
			t.Context(), http.MethodPost, c.Coordinators[0].Address, protocol.ChangeStorageNodes.Path, header, body)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	err := sendChange()
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err), "%v", err)
	order.Revision = protocol.ConvertError(err).OrderRevision
	return sendChange
}

func TestRefusedRemoveNodeEndsADelayedAddNode(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	added := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	require.False(t, c.GetDirectory().HasStorageNode(added.Name))
	sendAddition := prepareDelayedChange(t, c, protocol.StorageChange{Add: []protocol.Node{added}})

	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{
		"alliance", "remove-node", "--profile", c.GetProfileDirectory(c.Operator), "--name", added.Name,
	})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "is not a node")

	err := sendAddition()
	isMember := c.GetDirectory().HasStorageNode(added.Name)
	require.False(t, isMember, "the delayed attempt returned the error %v", err)
}

func TestRefusedAddNodeEndsADelayedRemoveNode(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	node := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	addition := protocol.StorageChange{Add: []protocol.Node{node}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, addition)
	sendRemoval := prepareDelayedChange(t, c, protocol.StorageChange{Remove: []string{node.Name}})

	profile := profilestore.Profile{
		Peer:    protocol.Peer{Name: node.Name, Role: protocol.RoleStorage},
		Address: "127.0.0.1:2",
	}
	require.ErrorContains(
		t,
		operator.AddNode(t.Context(), c.OperatorClient, profile, t.TempDir()),
		"is already the name",
	)

	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(sendRemoval()))
	require.Contains(t, c.GetDirectory().GetTargetNodes(), node)
}
