package coordinator_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// listOpenRoutes returns the coordinator routes that admit client. It sends a malformed body,
// so an admitted call fails with another code than protocol.CodeForbidden and has no effect.
func listOpenRoutes(t *testing.T, client *rpc.Client) (names []string) {
	for _, route := range protocol.ListRoutes() {
		isOpen := false
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
			response, err := client.Send(
				t.Context(),
				method,
				client.GetCoordinators()[0],
				route.Path,
				nil,
				strings.NewReader("\xff"),
			)
			if err == nil {
				require.NoError(t, response.Body.Close())
			}
			isServed := err == nil || !strings.Contains(err.Error(), "with status 40")
			isOpen = isOpen || (isServed && protocol.GetCode(err) != protocol.CodeForbidden)
		}
		if isOpen {
			require.Contains(t, route.Roles, client.Identity.Role, route.Path)
			names = append(names, strings.TrimPrefix(route.Path, "/v1/"))
		}
	}
	return names
}

func TestEachRoleReachesOnlyItsRoutes(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	memberRoutes := []string{
		"watch-leader",
		"get-directory",
		"get-reader-directory",
		"renew-certificate",
		"confirm-generation",
		"get-latest",
		"get-checkpoint",
		"get-page",
		"get-log-index",
	}
	roleRoutes := map[protocol.Role][]string{
		protocol.RoleReader: nil,
		protocol.RoleCache:  {"copy-directory"},
		protocol.RoleSite: {
			"charge-artifact",
			"charge-artifact-within-cap",
			"get-account",
			"get-publishing-problems",
			"get-account-page",
			"get-release",
			"list-releases",
			"confirm-charges",
		},
		protocol.RoleAuditor: {
			"get-status", "get-node-report", "list-members", "get-key-status", "get-trail-head", "list-events",
		},
	}
	for role, routes := range roleRoutes {
		member := cluster.JoinMember(string(role), role)
		require.ElementsMatch(t, slices.Concat(memberRoutes, routes), listOpenRoutes(t, member), role)
		coordinatortest.Call(
			t,
			cluster.OperatorClient,
			protocol.SetSuspension,
			protocol.Suspension{Name: string(role), IsSuspended: true, Reason: "test"},
		)
		require.Empty(t, listOpenRoutes(t, member), "suspended %s", role)
	}
	for name, ownRoute := range map[string]string{cluster.Operator: "invite", cluster.StorageNodes[0].Name: "submit-block", cluster.Coordinators[0].Name: "replication-stream"} {
		open := listOpenRoutes(t, cluster.OpenClient(name))
		for _, route := range append(roleRoutes[protocol.RoleSite], "list-events", "invite", "submit-block", "replication-stream") {
			isOwnRoute := route == ownRoute || (route == "get-account-page" && name == cluster.Operator)
			require.Equal(t, isOwnRoute, slices.Contains(open, route), "%s calls %s", name, route)
		}
	}
	identity, err := pki.PrepareIdentity(t.TempDir(), cluster.InviteMember("invited", protocol.RoleSite))
	require.NoError(t, err)
	identity.Role = protocol.RoleAnonymous
	anonymous := rpc.NewClient(identity)
	defer anonymous.Close()
	require.ElementsMatch(
		t,
		[]string{"watch-leader", "join", "exchange-key-history", "reissue-certificate"},
		listOpenRoutes(t, anonymous),
	)
}

func TestCertificateWithoutMembershipIsRefused(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.JoinMember("reader", protocol.RoleReader)
	issuer, err := pki.LoadIssuer(cluster.GetProfileDirectory(cluster.Operator))
	require.NoError(t, err)
	for _, name := range []string{"unknown", "reader"} {
		profile := cluster.OperatorClient.Identity.Profile
		profile.Name = name
		require.NoError(t, issuer.CreateProfile(cluster.GetProfileDirectory(name+"-operator"), profile))
		// A leader waits for no node, so that route refuses everyone before it looks up the caller.
		require.Equal(t, []string{"continue-without"}, listOpenRoutes(t, cluster.OpenClient(name+"-operator")))
	}
}

func TestSiteCannotReadAnotherSitesRelease(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.registerRelease(e.Sites[0], "batch")
	require.Equal(
		t,
		protocol.CodeNotFound,
		getRefusal(t, e.Sites[1].Client, protocol.GetRelease, protocol.ReleaseRequest{ReleaseID: "batch"}),
	)
}

func TestEveryOperatorActionIsInTheTrail(t *testing.T) {
	e := startExchange(t, 1, 7)
	site := e.Sites[0].Name
	coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, protocol.Limits{Site: site, QuotaBytes: 12345})
	coordinatortest.Call(t, e.OperatorClient, protocol.SetColluderCount, protocol.Tolerance{ColluderCount: 2})
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.Recall,
		protocol.RecallRequest{RequestID: "1", Site: site, Reason: "backdoor"},
	)
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: site, IsSuspended: true, Reason: "collusion"},
	)
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.ChangeStorageNodes,
		protocol.StorageChange{Add: []protocol.Node{{Name: "storage-2", Address: "storage.invalid:7200"}}},
	)
	report, _ := e.VerifyTrail()
	var descriptions []string
	for _, action := range report.Actions {
		if action.Actor == e.Operator {
			descriptions = append(descriptions, action.Description)
		}
	}
	for _, expected := range []string{"founded", "added table", "invited auditor", "12345", "count to 2", "backdoor", "collusion", "storage-2"} {
		require.Contains(t, strings.Join(descriptions, "\n"), expected)
	}
}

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
