package storage_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestInvalidUploadsLeaveNothingBehind(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	first := c.NewUpload(c.Sites[0])
	c.publishUpload(node, first)
	before := c.getStatus(t, node)
	for name, test := range map[string]struct {
		expected protocol.Code
		change   func(*coordinatortest.Upload)
	}{
		"truncated body": {protocol.CodeInvalid, func(u *coordinatortest.Upload) { u.Content = u.Content[1:] }},
		"wrong digest":   {protocol.CodeInvalid, func(u *coordinatortest.Upload) { u.Content[100] ^= 1 }},
		"negative rows":  {protocol.CodeInvalid, func(u *coordinatortest.Upload) { u.RowCount = -1 }},
		"too many rows":  {protocol.CodeTooLarge, func(u *coordinatortest.Upload) { u.RowCount = batch.MaxRowCount + 1 }},
		"oversized body": {protocol.CodeTooLarge, func(u *coordinatortest.Upload) { u.Content = make([]byte, 1<<20) }},
		"unknown table":  {protocol.CodeNotFound, func(u *coordinatortest.Upload) { u.Table = "unknown" }},
		"uncharged":      {protocol.CodeUncharged, func(u *coordinatortest.Upload) { u.GeneratorID = c.Sites[1].GeneratorID }},
		"reused ID":      {protocol.CodeConflict, func(u *coordinatortest.Upload) { u.ReleaseID = first.ReleaseID }},
		"unknown code": {protocol.CodeInvalid, func(u *coordinatortest.Upload) {
			u.Content[100] = 255
			u.ContentDigest = digest.Sum(u.Content)
		}},
		"wrong signature": {protocol.CodeForbidden, func(u *coordinatortest.Upload) {
			u.Publisher = &coordinatortest.Site{Client: c.Sites[0].Client, SigningKey: c.Sites[1].SigningKey}
		}},
		"another site's manifest": {protocol.CodeForbidden, func(u *coordinatortest.Upload) {
			u.Publisher = &coordinatortest.Site{Client: c.Sites[1].Client, SigningKey: c.Sites[0].SigningKey}
		}},
	} {
		invalid := c.NewUpload(c.Sites[0])
		test.change(invalid)
		_, err := invalid.Send(c.t.Context(), node.Address)
		require.Equal(t, test.expected, protocol.GetCode(err), "%s: %v", name, err)
	}
	after := c.getStatus(t, node)
	require.Equal(t, before.StoredBytes, after.StoredBytes)
	require.Equal(t, before.CatalogPosition, after.CatalogPosition)
}

func TestConcurrentRepeatsShareOneOutcome(t *testing.T) {
	c := startCluster(t, 3)
	repeated := c.NewUpload(c.Sites[0])
	sequences := make([]uint64, 6)
	var group sync.WaitGroup
	for index := range sequences {
		group.Go(func() {
			release, err := repeated.Send(c.t.Context(), c.Storage[index%3].Address)
			assert.NoError(t, err)
			sequences[index] = release.Sequence
		})
	}
	group.Wait()
	release := c.publishUpload(c.Storage[0], repeated)
	require.Equal(t, protocol.StateAccepted, release.State)
	require.Equal(t, []uint64{release.Sequence}, slices.Compact(sequences))
	require.Len(t, c.listLayouts(), len(c.acknowledged))
	c.requireAllFiles(c.Storage...)
}

func TestEveryRouteAdmitsOnlyItsRoles(t *testing.T) {
	c := startCluster(t, 1)
	anonymous, err := pki.PrepareIdentity(t.TempDir(), c.InviteMember("invited", protocol.RoleReader))
	require.NoError(t, err)
	clients := map[protocol.Role]*rpc.Client{
		protocol.RoleAnonymous: rpc.NewClient(
			anonymous,
		),
		protocol.RoleSite:     c.Sites[0].Client,
		protocol.RoleReader:   c.Reader,
		protocol.RoleAuditor:  c.Auditor,
		protocol.RoleOperator: c.OperatorClient,
		protocol.RoleCache:    c.JoinMember("cache", protocol.RoleCache),
		protocol.RoleStorage: c.OpenClient(
			c.Storage[0].Name,
		),
		protocol.RoleCoordinator: c.OpenClient(c.Coordinators[0].Name),
	}
	file := c.publishBatches(c.Storage[0], 1).FileDigest
	storageOnly := []protocol.Role{protocol.RoleStorage}
	shardPath := rpc.ExpandPath(protocol.ShardRoute, file, protocol.AttemptID{})
	for _, route := range []struct {
		method, path string
		roles        []protocol.Role
	}{
		{http.MethodPost, protocol.UploadRoute.Path, []protocol.Role{protocol.RoleSite}},
		{http.MethodGet, rpc.ExpandPath(protocol.FileRoute, file), protocol.MemberRoles},
		{http.MethodGet, rpc.ExpandPath(protocol.ViewRoute, file, file), protocol.MemberRoles},
		{http.MethodGet, shardPath, storageOnly},
		{http.MethodPut, shardPath, storageOnly},
		{http.MethodPost, protocol.GetStorageHealth.Path, storageOnly},
		{http.MethodPost, protocol.GetCatalogChanges.Path, protocol.NodeRoles},
		{http.MethodPost, protocol.GetStorageStatus.Path, append([]protocol.Role{protocol.RoleOperator, protocol.RoleAuditor}, protocol.NodeRoles...)},
		{http.MethodPost, protocol.CopyDirectory.Path, append([]protocol.Role{protocol.RoleCache}, protocol.NodeRoles...)},
		{http.MethodPost, protocol.GetPage.Path, protocol.MemberRoles},
		{http.MethodPost, protocol.GetCheckpoint.Path, protocol.MemberRoles},
		{http.MethodPost, protocol.ListPendingModels.Path, protocol.MemberRoles},
		{http.MethodPost, protocol.DescribeModel.Path, protocol.MemberRoles},
		{http.MethodPost, protocol.GetLogIndex.Path, protocol.MemberRoles},
	} {
		for role, client := range clients {
			response, err := client.Send(t.Context(), route.method, c.Storage[0].Address, route.path, nil, nil)
			if err == nil {
				require.NoError(t, response.Body.Close())
			}
			require.Equal(
				t,
				!slices.Contains(route.roles, role),
				protocol.GetCode(err) == protocol.CodeForbidden,
				"%s at %s: %v",
				role,
				route.path,
				err,
			)
		}
	}
}

func TestFilesOutsideThePoolNeedATicket(t *testing.T) {
	c := startCluster(t, 1)
	address := c.Storage[0].Address
	accepted := c.publishBatches(c.Storage[0], 1)
	c.StopValidators()
	stopRejecting := c.StartValidators(c.Sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	rejected := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1]))
	require.Equal(t, protocol.StateRejected, rejected.State)
	stopRejecting()
	pending, err := c.NewUpload(c.Sites[0]).Send(c.t.Context(), c.Storage[0].Address)
	require.NoError(t, err)

	key := c.OperatorClient.Identity.GetExchangeKey()
	validator := c.Sites[2]
	expiry := time.Now().Add(time.Hour)
	for _, file := range []digest.Digest{pending.FileDigest, rejected.FileDigest, c.acknowledged[0]} {
		ticket := key.IssueTicket(validator.Name, file.String(), expiry)
		require.NoError(t, c.downloadFile(validator.Client, address, file, ticket))
		require.NoError(t, c.downloadFile(c.Auditor, address, file, ""))
		for _, client := range []*rpc.Client{c.Sites[0].Client, c.Reader, c.OperatorClient} {
			requireCode(t, protocol.CodeForbidden, c.downloadFile(client, address, file, ticket))
		}
		for _, invalid := range []string{
			"", key.IssueTicket(validator.Name, accepted.FileDigest.String(), expiry), key.IssueTicket(validator.Name, file.String(), time.Unix(1, 0)),
		} {
			requireCode(t, protocol.CodeForbidden, c.downloadFile(validator.Client, address, file, invalid))
		}
	}

	require.NoError(t, c.downloadFile(validator.Client, address, accepted.FileDigest, ""))
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: validator.Name, IsSuspended: true, Reason: "test"},
	)
	c.WaitUntil(func(t *assert.CollectT) {
		requireCode(t, protocol.CodeForbidden, c.downloadFile(validator.Client, address, accepted.FileDigest, ""))
	})
}

func TestBatchAboveTheQuotaIsRefusedBeforeItsShardsAreWritten(t *testing.T) {
	c := startCluster(t, 3)
	site := c.Sites[len(c.Sites)-1]
	fileSize := c.publishUpload(c.Storage[0], c.NewUpload(site)).FileSize
	limits := protocol.Limits{Site: site.Name, QuotaBytes: 2*fileSize + fileSize/2}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetLimits, limits)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], c.NewUpload(site)).State)

	// No write can succeed now.
	c.Storage[1].Stop()
	c.Storage[2].Stop()
	_, err := c.NewUpload(site).Send(c.t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeOverQuota, err)
}

// See journal/bugs/keys/shared-profile-blocks-pinned-reads.md.
func TestPinnedVersionNeedsNoNodeWithAnotherClientsVersion(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isStale atomic.Bool
	pool := c.openPoolThroughNode(func(path string, body []byte) []byte {
		var response protocol.CheckpointResponse
		if isStale.Load() && strings.Contains(path, "get-checkpoint") &&
			codec.Unmarshal(body, &response) == nil && len(response.Proof) > 0 {
			// A node with only version 1 cannot supply this proof. The cancellation replaces the client's timeout.
			cancel()
			return nil
		}
		return body
	})
	_, err := pool.OpenVersion(ctx, 1)
	require.NoError(t, err)
	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1]))
	isStale.Store(true)
	_, err = pool.OpenVersion(ctx, 1)
	require.NoError(t, err)

	latest, err := c.openPool().GetLatest(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, latest.Number)

	_, err = pool.OpenVersion(ctx, 1)
	require.NoError(t, err)
}

func TestReorderedBatchDrawsNoNewPanel(t *testing.T) {
	c := startCluster(t, 1)
	original, reordered := c.NewUpload(c.Sites[0]), c.NewUpload(c.Sites[0])
	rows, err := batch.Parse(testSchema, slices.Clone(original.Content))
	require.NoError(t, err)
	for _, codes := range rows.Columns {
		slices.Reverse(codes)
	}
	reordered.Content, reordered.ContentDigest = rows.Bytes(), digest.Sum(rows.Bytes())
	require.NotEqual(t, original.ContentDigest, reordered.ContentDigest)
	c.StopValidators()
	c.StartValidators(c.Sites, func(*coordinatortest.Site, protocol.Assignment) bool { return false })
	require.Equal(t, protocol.StateRejected, c.PublishUpload(c.Storage[0], original).State)

	_, err = reordered.Send(t.Context(), c.Storage[0].Address)
	require.Contains(t, []protocol.Code{"", protocol.CodeConflict}, protocol.GetCode(err), err)
	_, releases := c.VerifyTrail()
	firstSeed := releases[original.ReleaseID].Seed
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if second, isRegistered := releases[reordered.ReleaseID]; isRegistered {
			require.Equal(t, firstSeed.String(), second.Seed.String(), "the same rows got a new panel seed")
		}
	})
}
