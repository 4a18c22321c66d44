package storage_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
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
	*coordinatortest.Cluster
	t               *testing.T
	nodes           []*testNode
	sites           []*coordinatortest.Site
	reader, auditor *rpc.Client
	stopValidators  func()

	uploadCount uint64
	// rowCount is that of new uploads, or zero for 2,000.
	rowCount int
	// acknowledged lists the files that must never be lost.
	acknowledged []digest.Digest
}

type testNode struct {
	protocol.Node
	dataDirectory  string
	diskCapacity   int64
	server         *storage.Node
	isPaused       atomic.Bool
	stop           func()
	isRunning      bool
	fitMemoryLimit int64
}

// pausableListener's connections deliver no request while the node is paused.
type pausableListener struct {
	net.Listener
	isPaused *atomic.Bool
}

type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.isPaused}, err
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	for err == nil && c.isPaused.Load() {
		time.Sleep(waitInterval)
	}
	return size, err
}

func startCluster(t *testing.T, nodeCount int) *testCluster {
	return startClusterWithSites(t, nodeCount, 6)
}

func startClusterWithSites(t *testing.T, nodeCount, siteCount int) *testCluster {
	t.Parallel()
	c := &testCluster{Cluster: coordinatortest.StartWithoutStorage(t, 1, nodeCount), t: t}
	for index, node := range c.StorageNodes {
		c.addNode(node, c.TakeStorageListener(index))
	}
	c.sites = c.AddSites(testSchema, siteCount)
	c.reader, c.auditor = c.JoinMember("reader", protocol.RoleReader), c.JoinMember("auditor", protocol.RoleAuditor)
	c.stopValidators = c.StartValidators(c.sites, nil)
	for _, site := range c.sites[:3] {
		calibration := c.newUpload(site)
		calibration.IsCalibration = true
		require.Equal(t, protocol.StateCalibrated, c.publishUpload(c.nodes[0], calibration).State)
	}
	return c
}

func (c *testCluster) addNode(member protocol.Node, listener net.Listener) {
	node := &testNode{Node: member, dataDirectory: filepath.Join(c.GetProfileDirectory(member.Name), pki.DataDirectory)}
	c.nodes = append(c.nodes, node)
	c.runNode(node, listener)
}

// runNode leaves the node no cache, so that every read assembles shards from disks.
func (c *testCluster) runNode(node *testNode, listener net.Listener) {
	server, err := storage.Open(c.GetProfileDirectory(node.Name), storage.Options{
		CacheSize:       1,
		CollectionDelay: time.Second,
		DiskCapacity:    node.diskCapacity,
		FitMemoryLimit:  node.fitMemoryLimit,
	})
	require.NoError(c.t, err)
	stopServer := c.startServer(server.Run, pausableListener{listener, &node.isPaused})
	node.server, node.isRunning = server, true
	node.stop = func() {
		stopServer()
		node.isRunning = false
	}
}

func (c *testCluster) startServer(run func(context.Context, net.Listener) error, listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	runError := make(chan error, 1)
	go func() { runError <- run(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(c.t, <-runError)
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *testCluster) restartNode(node *testNode) {
	node.stop()
	c.runNode(node, c.openListener(node.Address))
}

func (c *testCluster) openListener(address string) (listener net.Listener) {
	c.waitUntil(func(t *assert.CollectT) {
		var err error
		listener, err = net.Listen("tcp", address)
		require.NoError(t, err)
	})
	return listener
}

func (c *testCluster) waitUntil(condition func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, condition, waitTimeout, waitInterval)
}

type upload struct {
	protocol.Manifest
	site    *coordinatortest.Site
	content []byte
}

func (c *testCluster) newUpload(site *coordinatortest.Site) *upload {
	c.uploadCount++
	random := rand.New(rand.NewPCG(1, c.uploadCount))
	rows := batch.New(testSchema, cmp.Or(c.rowCount, 2000))
	for index, codes := range rows.Columns {
		for row := range codes {
			codes[row] = byte(random.IntN(testSchema.Columns[index].LevelCount()))
		}
	}
	return &upload{site: site, content: rows.Bytes(), Manifest: protocol.Manifest{
		Site: site.Name, ReleaseID: fmt.Sprint("release-", c.uploadCount), Table: site.Table,
		GeneratorID: site.GeneratorID, ContentDigest: digest.Sum(rows.Bytes()), RowCount: rows.RowCount,
	}}
}

func (c *testCluster) sendUploadOnce(node *testNode, u *upload) (release protocol.Release, err error) {
	header := http.Header{
		protocol.ManifestHeader: {rpc.EncodeHeader(protocol.Sign(u.site.SigningKey, u.Manifest))},
		"Expect":                {"100-continue"},
	}
	response, err := u.site.Client.Send(
		c.t.Context(),
		http.MethodPost,
		node.Address,
		protocol.UploadRoute.Path,
		header,
		bytes.NewReader(u.content),
	)
	if err == nil {
		err = rpc.ReadResponse(response, &release)
	}
	return release, err
}

func (c *testCluster) sendUpload(node *testNode, u *upload) (protocol.Release, error) {
	return rpc.RetryTransient(
		c.t.Context(),
		func(context.Context) (protocol.Release, error) { return c.sendUploadOnce(node, u) },
	)
}

// publishUpload returns the release once it has its verdict.
func (c *testCluster) publishUpload(node *testNode, u *upload) protocol.Release {
	release, err := c.sendUpload(node, u)
	require.NoError(c.t, err)
	c.acknowledged = append(c.acknowledged, release.FileDigest)
	release, err = u.site.WaitForVerdict(c.t.Context(), u.ReleaseID)
	require.NoError(c.t, err)
	return release
}

// publishBatches has each of the first siteCount sites publish, and returns the last release.
func (c *testCluster) publishBatches(node *testNode, siteCount int) (release protocol.Release) {
	for _, site := range c.sites[:siteCount] {
		release = c.publishUpload(node, c.newUpload(site))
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
				return nil, c.downloadFile(c.auditor, node.Address, fileDigest, "")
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
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range nodes {
			status := c.getStatus(t, node)
			require.True(t, status.IsFullyRedundant && status.ScrubPassCount > 0, "%+v", status)
		}
	})
}

func (c *testCluster) listLayouts() []protocol.Layout {
	client := c.OpenClient(c.nodes[len(c.nodes)-1].Name)
	return coordinatortest.Call(c.t, client, protocol.GetCatalogChanges, protocol.CatalogRequest{}).Layouts
}

func requireCode(t require.TestingT, expected protocol.Code, err error) {
	require.Equal(t, expected, protocol.GetCode(err), "%v", err)
}
