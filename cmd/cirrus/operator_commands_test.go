//go:build unix

package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func executeAllianceCommand(t *testing.T, c *coordinatortest.Cluster, name string, flags ...string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(append([]string{"alliance", name, "--profile", c.GetProfileDirectory(c.Operator)}, flags...))
	return root.ExecuteContext(t.Context())
}

func TestRetireKeysWithoutARotationEndsADelayedRotation(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	require.Empty(t, c.GetDirectory().KeyHistory)
	secrets, err := c.OperatorClient.Identity.CreateGeneration()
	require.NoError(t, err)
	coordinatortest.Call(t, c.OperatorClient, protocol.StoreSecrets, secrets)
	request := protocol.ChangeKeysRequest{
		Change: secrets.Introduction, Coordinators: protocol.ListNames(c.Coordinators),
	}
	order := protocol.RequestOrder{RequestID: "delayed"}
	sendRotation := func() error {
		header := http.Header{protocol.OrderHeader: {rpc.EncodeHeader(order)}}
		body := bytes.NewReader(codec.Marshal(request))
		response, err := c.OperatorClient.Send(
			t.Context(), http.MethodPost, c.Coordinators[0].Address, protocol.ChangeKeys.Path, header, body)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	err = sendRotation()
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err), "%v", err)
	order.Revision = protocol.ConvertError(err).OrderRevision

	require.NoError(t, executeAllianceCommand(t, c, "retire-keys", "--force"))
	err = sendRotation()
	require.Error(t, err)
}

func TestInviteWritesToTheTargetOfASymbolicLink(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	targetPath, linkPath := filepath.Join(t.TempDir(), "ada.invitation"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	require.NoError(t, os.Symlink(targetPath, linkPath))

	require.NoError(t,
		executeAllianceCommand(t, c, "invite", "--name", "ada", "--role", "reader", "--output", linkPath))
	_, err := pki.LoadInvitation(targetPath)
	require.NoError(t, err)
}
