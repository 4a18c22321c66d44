package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestAcknowledgedFilesSurviveEveryMinority(t *testing.T) {
	c := startCluster(t, 5)
	// With one node down, the files have no more shards than an acknowledgement requires.
	c.Storage[4].Stop()
	c.publishBatches(c.Storage[0], 2)
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(c.Storage[2], c.Storage[3])

	_, err := c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[2].Address)
	requireCode(t, protocol.CodeUnavailable, err)

	c.Storage[4].Restart()
	c.publishBatches(c.Storage[2], 2)
	c.Storage[2].Stop()
	c.Storage[3].Stop()
	c.Storage[0].Restart()
	c.Storage[1].Restart()
	c.requireAllFiles(c.Storage[0], c.Storage[1], c.Storage[4])
}

// makePausable restarts nodes behind a proxy, so that a pause stops their own calls too. A node
// that could still call out would count itself as writable, and re-encode files during the pause.
func (c *testCluster) makePausable(nodes ...*testNode) (setPaused func(bool)) {
	network := netfault.NewNetwork()
	host := netfault.NewHost(netfault.Link{CanFail: true})
	c.t.Cleanup(network.Close)
	for _, member := range slices.Concat(c.Coordinators, c.StorageNodes) {
		network.AddDestination(member.Address, netfault.NewHost(netfault.Link{}))
	}
	proxy, err := network.StartProxy(host)
	require.NoError(c.t, err)
	for _, node := range nodes {
		directory := c.GetProfileDirectory(node.Name)
		profile, err := profilestore.Load(directory)
		require.NoError(c.t, err)
		profile.Proxy = proxy
		require.NoError(c.t, profilestore.Save(directory, profile))
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
	return func(isPaused bool) {
		host.SetPartitioned(isPaused)
		for _, node := range nodes {
			node.IsPaused.Store(isPaused)
		}
	}
}

func TestPausedNodesDegradeLayoutsUntilTheyResume(t *testing.T) {
	c := startCluster(t, 5)
	setPaused := c.makePausable(c.Storage[2:4]...)
	setPaused(true)
	c.publishBatches(c.Storage[0], 1)
	c.requireAllFiles(c.Storage[1])
	degraded := c.listLayouts()[len(c.acknowledged)-1]
	require.Equal(t, 1, degraded.DataShardCount)
	require.False(t, c.getStatus(t, c.Storage[0]).IsFullyRedundant)

	setPaused(false)
	c.waitForFullRedundancy(c.Storage...)
	for _, layout := range c.listLayouts() {
		require.Equal(t, 2, layout.DataShardCount)
	}
	c.waitForDeletion(c.Storage[0], degraded.Attempt)
	c.requireAllFiles(c.Storage...)
}

// The paused nodes can still call out, so they may re-encode the file meanwhile.
func TestFileSurvivesAMinorityAfterNodesReceivedNothing(t *testing.T) {
	c := startCluster(t, 5)
	c.Storage[3].IsPaused.Store(true)
	c.Storage[4].IsPaused.Store(true)
	c.publishBatches(c.Storage[0], 1)
	c.requireAllFiles(c.Storage[1])
	require.False(t, c.getStatus(t, c.Storage[0]).IsFullyRedundant)

	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.Storage[3].IsPaused.Store(false)
	c.Storage[4].IsPaused.Store(false)
	c.requireAllFiles(c.Storage[2:]...)
}

// uploadShard sends shard to node, in a request that names receiver.
func (c *testCluster) uploadShard(node *testNode, receiver string, attempt protocol.Attempt, shard []byte) error {
	header := http.Header{protocol.ShardHeader: {fmt.Sprintf("%s %016x", receiver, erasure.ComputeShardDigest(shard))}}
	path := rpc.ExpandPath(protocol.ShardRoute, attempt.FileDigest, attempt.AttemptID)
	client := c.OpenClient(c.Storage[0].Name)
	response, err := client.Send(c.t.Context(), http.MethodPut, node.Address, path, header, bytes.NewReader(shard))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (c *testCluster) downloadShard(node *testNode, attempt protocol.Attempt) ([]byte, error) {
	path := rpc.ExpandPath(protocol.ShardRoute, attempt.FileDigest, attempt.AttemptID)
	return downloadPath(c.t.Context(), c.OpenClient(node.Name), node.Address, path, "")
}

func (c *testCluster) waitForDeletion(node *testNode, attempt protocol.Attempt) {
	c.WaitUntil(func(t *assert.CollectT) {
		_, err := c.downloadShard(node, attempt)
		requireCode(t, protocol.CodeUnavailable, err)
		require.Positive(t, c.getStatus(t, node).CollectedShardCount)
	})
}

// flipBits corrupts every file under directory about once in 2 kB.
func flipBits(t *testing.T, directory string) {
	random := rand.New(rand.NewPCG(1, 2))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for range (len(content) + 1999) / 2000 {
			content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		}
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	}))
}

func TestEmptyOldAndCorruptDisksAreRepaired(t *testing.T) {
	c := startCluster(t, 5)
	wiped := c.Storage[3]
	restored := c.Storage[4]
	oldDisk := filepath.Join(t.TempDir(), "old")
	restored.Stop()
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(restored.DataDirectory)))
	restored.Restart()
	c.publishBatches(c.Storage[0], 6)

	wiped.Stop()
	restored.Stop()
	require.NoError(
		t,
		errors.Join(
			os.RemoveAll(wiped.DataDirectory),
			os.RemoveAll(restored.DataDirectory),
			os.Rename(oldDisk, restored.DataDirectory),
		),
	)
	wiped.Restart()
	restored.Restart()
	c.requireAllFiles(wiped, restored)
	c.waitForFullRedundancy(c.Storage...)

	wiped.Stop()
	flipBits(t, wiped.DataDirectory)
	wiped.Restart()
	c.requireAllFiles(c.Storage[0])
	c.waitForFullRedundancy(c.Storage...)
	require.Positive(t, c.getStatus(t, wiped).CorruptShardCount)

	// Only the repaired shards remain.
	for _, node := range c.Storage[:3] {
		node.Stop()
	}
	c.requireAllFiles(wiped, restored)
}

func TestPinnedReadsNeedNoCoordinator(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	c.Storage[2].Stop()
	release := c.publishBatches(c.Storage[0], 2)
	request := protocol.PageRequest{Version: release.Version}
	expected, err := rpc.Call(t.Context(), c.Reader, c.Storage[0].Address, protocol.GetPage, request)
	require.NoError(t, err)
	require.Equal(t, coordinatortest.Call(t, c.Reader, protocol.GetPage, request), expected)

	c.StopCoordinator(0)
	c.Storage[0].Restart()
	c.Storage[2].Restart()
	for _, node := range []*testNode{c.Storage[0], c.Storage[2]} {
		c.WaitUntil(func(collect *assert.CollectT) {
			page, err := rpc.Call(t.Context(), c.Reader, node.Address, protocol.GetPage, request)
			require.NoError(collect, err)
			require.Equal(collect, expected, page)
		})
		require.NoError(t, c.downloadFile(c.Reader, node.Address, release.FileDigest, ""))
	}
	requireCode(t, protocol.CodeUnavailable, c.downloadFile(c.Auditor, c.Storage[0].Address, digest.Sum(nil), ""))
}

func TestOnlyTheLedgerMakesAShardGarbage(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	shard := []byte("unregistered shard")
	orphan := protocol.Attempt{FileDigest: digest.Sum(shard), AttemptID: protocol.AttemptID{1}}
	putShard := func(receiver string) error { return c.uploadShard(node, receiver, orphan, shard) }
	c.StopCoordinator(0)
	requireCode(t, protocol.CodeInvalid, putShard("another-node"))
	require.NoError(t, putShard(node.Name))
	c.waitForBackgroundPasses()
	_, err := c.downloadShard(node, orphan)
	require.NoError(t, err)

	node.Restart()
	c.RestartCoordinator(0)
	c.waitForDeletion(node, orphan)
	c.requireAllFiles(node)
}

func TestEveryNodeIsReplacedWhileServing(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 6)
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(t, err)
	change := protocol.StorageChange{Remove: protocol.ListNames(c.StorageNodes)}
	for index := range 5 {
		listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
		require.NoError(t, err)
		profile := c.OpenClient(c.Storage[0].Name).Identity.Profile
		profile.Name, profile.Address = fmt.Sprint("new-", index), listener.Addr().String()
		require.NoError(t, issuer.CreateProfile(c.GetProfileDirectory(profile.Name), profile))
		change.Add = append(change.Add, protocol.Node{Name: profile.Name, Address: profile.Address})
		c.AddStorageNode(change.Add[index], listener)
	}
	c.Storage[2].Stop()
	c.startChange(change)
	c.publishBatches(c.Storage[3], 6)
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, change.Add, c.GetDirectory().StorageNodes) })

	// A removed node sends sites elsewhere, instead of passing on the ledger's refusal of itself.
	_, err = c.NewUpload(c.Sites[0]).SendOnce(c.t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeUnavailable, err)
	for _, node := range c.Storage[:5] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[5:]...)
}

func TestSegmentsThatDisappearUnderARunningNodeAreRepaired(t *testing.T) {
	c := startCluster(t, 5)
	c.publishBatches(c.Storage[0], 3)
	c.waitForFullRedundancy(c.Storage...)
	damageSegments := func(node *testNode, damage func(path string) error) {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shards", "*.segment"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, damage(path))
		}
	}
	damageSegments(c.Storage[3], os.Remove)
	damageSegments(c.Storage[4], func(path string) error { return os.Truncate(path, 0) })
	c.publishBatches(c.Storage[0], 3)
	c.waitForFullRedundancy(c.Storage...)

	for _, node := range c.Storage {
		node.Stop()
	}
	c.Storage[3].Restart()
	c.Storage[4].Restart()
	c.requireAllFiles(c.Storage[3], c.Storage[4])
}
