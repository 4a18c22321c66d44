package coordinator_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// openRequest returns once the coordinator has admitted the request. The result sends the body.
func (e *exchange) openRequest(client *rpc.Client, route protocol.Route, request any) (finish func() error) {
	body := codec.Marshal(request)
	reader, writer := io.Pipe()
	failure := make(chan error, 1)
	go func() {
		header := http.Header{"Expect": {"100-continue"}}
		response, err := client.Send(
			e.t.Context(),
			http.MethodPost,
			e.Coordinators[0].Address,
			route.Path,
			header,
			reader,
		)
		if err == nil {
			err = response.Body.Close()
		}
		failure <- err
	}()
	_, err := writer.Write(body[:1])
	require.NoError(e.t, err)
	return func() error {
		// The coordinator may have closed the connection.
		_, _ = writer.Write(body[1:])
		_ = writer.Close()
		return <-failure
	}
}

func TestRequestThatWasOpenAtARevocationHasNoEffect(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	learner := protocol.Node{Name: "learner", Address: "127.0.0.1:1"}
	coordinatortest.Call(t, e.OperatorClient, protocol.AddCoordinator, learner)
	account := coordinatortest.Call(t, e.OperatorClient, protocol.GetSiteAccount, site.Name)
	charge := ledgertest.NewCharge(site.Name, site.Table, protocol.ArtifactGenerator)
	charge.ArtifactID = ledgertest.MakeDigest("stolen")

	requests := []func() error{
		e.openRequest(site.Client, protocol.ChargeArtifact.Route, charge),
		e.openRequest(site.Client, protocol.GetAccount.Route, protocol.Empty{}),
		e.openRequest(deputy, protocol.RemoveCoordinator.Route, learner),
	}
	for _, revoked := range []*rpc.Client{site.Client, deputy} {
		coordinatortest.Call(
			t,
			e.OperatorClient,
			protocol.ReplaceKey,
			protocol.InviteRequest{Peer: revoked.Identity.Peer},
		)
	}
	for index, finish := range requests {
		require.Error(t, finish(), "request %d", index)
	}
	require.Equal(t, account.Spent, coordinatortest.Call(t, e.OperatorClient, protocol.GetSiteAccount, site.Name).Spent)
	require.Contains(t, e.GetDirectory().Coordinators, learner)
}
