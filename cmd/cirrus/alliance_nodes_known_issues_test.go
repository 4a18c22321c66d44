package main

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRefusedRemoveNodeEndsADelayedAddNode(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	added := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	require.False(t, c.GetDirectory().HasStorageNode(added.Name))
	order := protocol.RequestOrder{RequestID: "delayed"}
	sendAddition := func() error {
		header := http.Header{protocol.OrderHeader: {rpc.EncodeHeader(order)}}
		body := bytes.NewReader(codec.Marshal(protocol.StorageChange{Add: []protocol.Node{added}}))
		response, err := c.OperatorClient.Send(
			t.Context(), http.MethodPost, c.Coordinators[0].Address, protocol.ChangeStorageNodes.Path, header, body)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	err := sendAddition()
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err), "%v", err)
	order.Revision = protocol.ConvertError(err).OrderRevision

	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{
		"alliance", "remove-node", "--profile", c.GetProfileDirectory(c.Operator), "--name", added.Name,
	})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "is not a node")

	err = sendAddition()
	isMember := c.GetDirectory().HasStorageNode(added.Name)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, isMember, "the delayed attempt returned the error %v", err)
	})
}
