package storage_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

const (
	waitTimeout  = time.Minute
	waitInterval = 50 * time.Millisecond
	// minPublisherCount is that of a consensus view at one colluder.
	minPublisherCount = 5
)

var testSchema = schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
	{name: age, type: integer, min: 0, max: 110}, {name: lactate, type: float, min: 0.1, max: 30},
	{name: label, type: category, values: ["0", "1"]}]}`)

// testCluster is one coordinator, real storage nodes, and sites that score without reading.
type testCluster struct {
	*coordinatortest.Exchange
	t *testing.T
	// acknowledged lists the files that must never be lost.
	acknowledged []digest.Digest
}

type testNode = coordinatortest.StorageNode

func startCluster(t *testing.T, nodeCount int) *testCluster {
	return startClusterWithSites(t, nodeCount, 6)
}

// startClusterWithSites leaves the nodes no cache, so that every read assembles shards from disks.
func startClusterWithSites(t *testing.T, nodeCount, siteCount int) *testCluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	config := coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: nodeCount, StorageMode: coordinatortest.FullStorage,
		StorageOptions: storage.Options{CacheSize: 1, CollectionDelay: time.Second},
	}
	c := &testCluster{Exchange: coordinatortest.StartExchange(t, config, testSchema, siteCount), t: t}
	for _, layout := range c.listLayouts() {
		c.acknowledged = append(c.acknowledged, layout.FileDigest)
	}
	return c
}

// publishUpload returns the release once it has its verdict.
func (c *testCluster) publishUpload(node *testNode, u *coordinatortest.Upload) protocol.Release {
	release := c.PublishUpload(node, u)
	c.acknowledged = append(c.acknowledged, release.FileDigest)
	return release
}

// publishBatches has each of the first siteCount sites publish, and returns the last release.
func (c *testCluster) publishBatches(node *testNode, siteCount int) (release protocol.Release) {
	for _, site := range c.Sites[:siteCount] {
		release = c.publishUpload(node, c.NewUpload(site))
		require.Equal(c.t, protocol.StateAccepted, release.State, release.Reason)
	}
	return release
}

func downloadPath(ctx context.Context, client *rpc.Client, address, path, ticket string) ([]byte, error) {
	response, err := client.Send(ctx, http.MethodGet, address, path, http.Header{protocol.TicketHeader: {ticket}}, nil)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(response.Body)
	return content, errors.Join(err, response.Body.Close())
}

// downloadFile makes one attempt, and fails the test if it returns the wrong content.
func (c *testCluster) downloadFile(client *rpc.Client, address string, fileDigest digest.Digest, ticket string) error {
	content, err := downloadPath(c.t.Context(), client, address, rpc.ExpandPath(protocol.FileRoute, fileDigest), ticket)
	if err == nil {
		assert.Equal(c.t, fileDigest, digest.Sum(content))
	}
	return err
}

// requireAllFiles reads every acknowledged file from each of nodes. A node may be unavailable
// for a while, but must never deny that a file exists.
func (c *testCluster) requireAllFiles(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		for _, fileDigest := range c.acknowledged {
			_, err := rpc.RetryTransient(c.t.Context(), func(context.Context) (any, error) {
				return nil, c.downloadFile(c.Auditor, node.Address, fileDigest, "")
			})
			require.NoError(c.t, err)
		}
	}
}

func (c *testCluster) getStatus(t require.TestingT, node *testNode) protocol.StorageStatus {
	status, err := rpc.Call(c.t.Context(), c.OperatorClient, node.Address, protocol.GetStorageStatus, protocol.Empty{})
	require.NoError(t, err)
	return status
}

func (c *testCluster) waitForFullRedundancy(nodes ...*testNode) {
	c.t.Helper()
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range nodes {
			status := c.getStatus(t, node)
			require.True(t, status.IsFullyRedundant && status.ScrubPassCount > 0, "%+v", status)
		}
	})
}

// waitForStoredBytes returns the node's StoredBytes once they are only those of the ledger's layouts. A write that was
// slow enough to be hedged leaves the shards of its other attempt until they are collected.
func (c *testCluster) waitForStoredBytes(node *testNode) (storedBytes int64) {
	c.t.Helper()
	const headerSize, blockSize = 88, 4096
	c.WaitUntil(func(t *assert.CollectT) {
		storedBytes = 0
		for _, layout := range c.listLayouts() {
			if slices.Contains(layout.Nodes, node.Name) {
				storedBytes += int64(headerSize+erasure.GetShardSize(&layout)+blockSize-1) / blockSize * blockSize
			}
		}
		require.Equal(t, storedBytes, c.getStatus(t, node).StoredBytes)
	})
	return storedBytes
}

func (c *testCluster) listLayouts() []protocol.Layout {
	client := c.OpenClient(c.Coordinators[0].Name)
	return coordinatortest.Call(c.t, client, protocol.GetCatalogChanges, protocol.CatalogRequest{}).Layouts
}

func requireCode(t require.TestingT, expected protocol.Code, err error) {
	require.Equal(t, expected, protocol.GetCode(err), "%v", err)
}
