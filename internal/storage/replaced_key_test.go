package storage_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestNodeThatMissedANewSigningKeyGivesNoFinalRefusal(t *testing.T) {
	c := startCluster(t, 3)
	node, site := c.Storage[0], *c.Sites[0]
	c.publishUpload(node, c.NewUpload(&site))
	node.Stop()

	invitation := c.OperatorClient.Identity.NewInvitation(site.Client.Identity.Peer, c.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, c.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	publicKey, signingKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	require.NoError(t, rpc.JoinAlliance(t.Context(), c.GetProfileDirectory("rebuilt"), invitation, publicKey))
	site.Client, site.SigningKey = c.OpenClient("rebuilt"), signingKey
	c.StopAll()
	node.Restart()

	_, err = c.NewUpload(&site).SendOnce(c.t.Context(), node.Address)
	requireCode(t, protocol.CodeUnavailable, err)
}
