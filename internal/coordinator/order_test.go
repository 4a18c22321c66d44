package coordinator_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// orderedRequest is an operator's request whose attempts a test sends one by one.
type orderedRequest struct {
	path  string
	body  []byte
	order protocol.RequestOrder
}

func newOrderedRequest[Request, Response any](
	endpoint protocol.Endpoint[Request, Response], request Request,
) *orderedRequest {
	return &orderedRequest{endpoint.Path, codec.Marshal(request), protocol.RequestOrder{RequestID: rand.Text()}}
}

func (e *exchange) sendAttempt(request *orderedRequest) (body []byte, _ error) {
	header := http.Header{}
	if request.order.RequestID != "" {
		header.Set(protocol.OrderHeader, rpc.EncodeHeader(request.order))
	}
	response, err := e.OperatorClient.Send(
		e.t.Context(), http.MethodPost, e.Coordinators[0].Address, request.path, header, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	defer func() { require.NoError(e.t, response.Body.Close()) }()
	return io.ReadAll(response.Body)
}

// fetchRevision sends the first attempt of request, after which the next one can take effect.
func (e *exchange) fetchRevision(request *orderedRequest) *orderedRequest {
	_, err := e.sendAttempt(request)
	require.Equal(e.t, protocol.CodeOutdatedRequest, protocol.GetCode(err), "%s: %v", request.path, err)
	request.order.Revision = protocol.ConvertError(err).OrderRevision
	return request
}

func (e *exchange) completeRequest(request *orderedRequest) {
	_, err := e.sendAttempt(e.fetchRevision(request))
	require.NoError(e.t, err, request.path)
}

// requireNoEffect relies on the audit trail, which every change by an operator enters.
func (e *exchange) requireNoEffect(request *orderedRequest) (body []byte, _ error) {
	head := coordinatortest.Call(e.t, e.Auditor, protocol.GetTrailHead, protocol.Empty{})
	body, err := e.sendAttempt(request)
	require.Equal(e.t, head, coordinatortest.Call(e.t, e.Auditor, protocol.GetTrailHead, protocol.Empty{}),
		"a delayed copy of %s took effect", request.path)
	return body, err
}

// listOrderedRequests returns, for each ordered route, a request and a later one that it could undo.
func (e *exchange) listOrderedRequests() [][2]*orderedRequest {
	site := e.Sites[0]
	e.InviteMember("invited", protocol.RoleReader)
	invite := func(endpoint protocol.Endpoint[protocol.InviteRequest, protocol.Empty], name string) *orderedRequest {
		return newOrderedRequest(endpoint, protocol.InviteRequest{
			Peer: protocol.Peer{Name: name, Role: protocol.RoleReader}, TokenDigest: ledgertest.MakeDigest(rand.Text()),
		})
	}
	setQuota := func(quotaBytes int64) *orderedRequest {
		return newOrderedRequest(protocol.SetLimits, protocol.Limits{Site: site.Name, QuotaBytes: quotaBytes})
	}
	suspend := func(isSuspended bool) *orderedRequest {
		return newOrderedRequest(protocol.SetSuspension,
			protocol.Suspension{Name: "reader", IsSuspended: isSuspended, Reason: "test"})
	}
	setColluders := func(count int) *orderedRequest {
		return newOrderedRequest(protocol.SetColluderCount, protocol.Tolerance{ColluderCount: count})
	}
	setZone := func(zone string) *orderedRequest {
		return newOrderedRequest(protocol.SetZones, protocol.Zones{"storage-1": zone})
	}
	var siteNames []string
	for _, member := range e.Sites {
		siteNames = append(siteNames, member.Name)
	}
	setTable := func(request protocol.TableMembershipRequest) *orderedRequest {
		request.Table = site.Table
		return newOrderedRequest(protocol.SetTableMembership, request)
	}
	var altered map[string]any
	require.NoError(e.t, json.Unmarshal([]byte(simulator.LabSchema().Document()), &altered))
	addColumn := func(name string) *orderedRequest {
		column := map[string]any{"name": name, "type": "float", "min": 0, "max": 1}
		altered["columns"] = append(altered["columns"].([]any), column)
		document, err := json.Marshal(altered)
		require.NoError(e.t, err)
		return newOrderedRequest(protocol.AlterTable, protocol.AlterTableRequest{Schema: string(document)})
	}
	storageNode := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	newCoordinator := func(name string) protocol.Node { return protocol.Node{Name: name, Address: "127.0.0.1:2"} }
	return [][2]*orderedRequest{
		{setQuota(1 << 40), setQuota(1 << 30)},
		{suspend(true), suspend(false)},
		{setColluders(2), setColluders(1)},
		{setZone("east"), setZone("west")},
		{invite(protocol.Invite, "new"), invite(protocol.Invite, "new")},
		{invite(protocol.ReplaceKey, "reader"), invite(protocol.ReplaceKey, "reader")},
		{newOrderedRequest(protocol.CancelInvitation, "invited"), invite(protocol.Invite, "invited")},
		{
			setTable(protocol.TableMembershipRequest{Members: siteNames}),
			setTable(protocol.TableMembershipRequest{IsOpen: true}),
		},
		{
			newOrderedRequest(protocol.ChangeStorageNodes, protocol.StorageChange{Add: []protocol.Node{storageNode}}),
			newOrderedRequest(protocol.ChangeStorageNodes, protocol.StorageChange{Remove: []string{storageNode.Name}}),
		},
		{
			newOrderedRequest(protocol.AddCoordinator, newCoordinator("first")),
			newOrderedRequest(protocol.RemoveCoordinator, newCoordinator("first")),
		},
		{setQuota(1 << 40), newOrderedRequest(protocol.AddCoordinator, newCoordinator("second"))},
		{newOrderedRequest(protocol.RemoveCoordinator, newCoordinator("second")), setQuota(1 << 30)},
		{
			newOrderedRequest(protocol.AddTable, protocol.AddTableRequest{Schema: simulator.ScanSchema().Document()}),
			setQuota(1 << 31),
		},
		{
			newOrderedRequest(protocol.Recall, protocol.RecallRequest{RequestID: "1", Site: site.Name, Reason: "test"}),
			setQuota(1 << 32),
		},
		{addColumn("first"), addColumn("second")},
		{newOrderedRequest(protocol.ChangeKeys, e.newKeyIntroduction()), setQuota(1 << 33)},
		{newOrderedRequest(protocol.AbandonFiles, []protocol.Attempt{}), setQuota(1 << 34)},
		{newOrderedRequest(protocol.AbandonLostFiles, []protocol.Abandonment{}), setQuota(1 << 35)},
	}
}

func (e *exchange) newKeyIntroduction() protocol.ChangeKeysRequest {
	secrets, err := e.OperatorClient.Identity.CreateGeneration()
	require.NoError(e.t, err)
	coordinatortest.Call(e.t, e.OperatorClient, protocol.StoreSecrets, secrets)
	return protocol.ChangeKeysRequest{Change: secrets.Introduction, Coordinators: protocol.ListNames(e.Coordinators)}
}

func TestEveryOperatorRouteIsOrderedOrCannotUndoAnother(t *testing.T) {
	unordered := []string{
		// These only add to a restored ledger. A later restore ends every connection.
		"catch-up", "restore-tile",
		// The first is filed under its own digest. The second is valid only while the named voters are silent.
		"store-secrets", "declare-lost",
		"backup", "count-tiles", "verify-pool", "continue-without",
		// The first only reads. The second stores files that the ledger has, and that never change.
		"export-files", "import-files",
	}
	for _, route := range protocol.ListRoutes() {
		name := strings.TrimPrefix(route.Path, "/v1/")
		isRead := strings.HasPrefix(name, "get-") || strings.HasPrefix(name, "list-")
		if slices.Equal(route.Roles, []protocol.Role{protocol.RoleOperator}) && !isRead {
			require.Equal(t, !slices.Contains(unordered, name), route.IsOrdered, name)
		}
	}
}

func TestDelayedCopyOfCompletedRequestHasNoEffect(t *testing.T) {
	e := startExchange(t, 1, 10)
	testedPaths := map[string]bool{}
	for _, pair := range e.listOrderedRequests() {
		first, successor := pair[0], pair[1]
		testedPaths[first.path] = true
		expected, err := e.sendAttempt(e.fetchRevision(first))
		require.NoError(t, err, first.path)
		e.completeRequest(successor)
		actual, err := e.requireNoEffect(first)
		if strings.HasSuffix(first.path, "-coordinator") {
			require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err))
		} else {
			require.NoError(t, err, first.path)
			require.Equal(t, expected, actual, first.path)
		}
	}
	for _, route := range protocol.ListRoutes() {
		require.Equal(t, route.IsOrdered, testedPaths[route.Path], route.Path)
	}
}

func TestAbandonedRequestHasNoEffectAfterItsSuccessor(t *testing.T) {
	e := startExchange(t, 1, 10)
	quota := protocol.Limits{Site: e.Sites[0].Name, QuotaBytes: 1 << 29}
	successors := []func(){
		func() { coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, quota) },
		func() {
			refused := protocol.Limits{Site: "unknown"}
			require.Equal(t, protocol.CodeNotFound, getRefusal(t, e.OperatorClient, protocol.SetLimits, refused))
		},
		func() {
			_, err := rpc.Call(t.Context(), e.OperatorClient, e.Coordinators[0].Address, protocol.SetLimits, quota)
			require.NoError(t, err, "a request without an order")
		},
	}
	for _, pair := range e.listOrderedRequests() {
		for _, runSuccessor := range successors {
			e.fetchRevision(pair[0])
			runSuccessor()
			_, err := e.requireNoEffect(pair[0])
			require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err), pair[0].path)
		}
	}
}

func TestDelayedCopyOfRefusedRequestHasNoEffect(t *testing.T) {
	e := startExchange(t, 1, 7)
	invitation := e.InviteMember("invited", protocol.RoleReader)
	request := e.fetchRevision(
		newOrderedRequest(
			protocol.SetSuspension,
			protocol.Suspension{Name: "invited", IsSuspended: true, Reason: "test"},
		),
	)
	_, err := e.sendAttempt(request)
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err))
	require.NoError(t, enrollment.JoinAlliance(t.Context(), e.GetProfileDirectory("invited"), invitation, nil))
	_, err = e.requireNoEffect(request)
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err))
}

func TestConcurrentRequestsDoNotOutdateEachOther(t *testing.T) {
	e := startExchange(t, 1, 7)
	var requests []*orderedRequest
	for index := range int64(4) {
		limits := protocol.Limits{Site: e.Sites[index].Name, QuotaBytes: 1 << 30}
		requests = append(requests, e.fetchRevision(newOrderedRequest(protocol.SetLimits, limits)))
	}
	for _, index := range []int{0, 1, 3} {
		_, err := e.sendAttempt(requests[index])
		require.NoError(t, err)
	}
	_, err := e.requireNoEffect(requests[2])
	require.Equal(t, protocol.CodeOutdatedRequest, protocol.GetCode(err))
}

func TestConcurrentOperatorsAllSucceed(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	const clientCount = 8
	group, ctx := errgroup.WithContext(context.Background())
	for range clientCount {
		client := cluster.OpenClient(cluster.Operator)
		for range 2 {
			group.Go(func() error {
				peer := protocol.Peer{Name: rand.Text(), Role: protocol.RoleReader}
				_, err := enrollment.InviteMember(ctx, client, peer, ledgertest.SiteCap)
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	list := coordinatortest.Call(t, cluster.OperatorClient, protocol.ListMembers, protocol.Empty{})
	require.Len(t, list.Invitations, 2*clientCount)
}
