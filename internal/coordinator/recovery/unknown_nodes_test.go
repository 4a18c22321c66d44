package recovery_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

func startSingleHost(t *testing.T) *cluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	c := &cluster{Cluster: coordinatortest.StartWithConfig(t, config), t: t}
	c.commitCommand()
	return c
}

// saveFirstHost copies the profiles and disks of host 0, which must be stopped when rollBack is called.
func (c *cluster) saveFirstHost() (rollBack func()) {
	c.StopAll()
	copies := map[string]string{}
	for _, name := range c.listHostNames(0) {
		directory := c.GetProfileDirectory(name)
		copies[directory] = c.t.TempDir()
		require.NoError(c.t, os.CopyFS(copies[directory], os.DirFS(directory)))
	}
	c.startHosts(0)
	return func() {
		for directory, copyDirectory := range copies {
			require.NoError(c.t, os.RemoveAll(directory))
			require.NoError(c.t, os.CopyFS(directory, os.DirFS(copyDirectory)))
		}
	}
}

func (c *cluster) loadSavedDirectory(name string) *protocol.Directory {
	return membership.NewTracker(nil, filepath.Join(c.GetDataDirectory(name), "directory")).GetSnapshot().Directory
}

// addStorageNode returns once the node votes, and has saved a directory that lists it.
func (c *cluster) addStorageNode(name string) *coordinatortest.StorageNode {
	node := c.startStorageNode(name, coordinatortest.DrawAddress())
	change := protocol.StorageChange{Add: []protocol.Node{node.Node}}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.WaitUntil(func(t *assert.CollectT) {
		status := coordinatortest.Call(c.t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
		require.Contains(t, status.ArchiveVoters, name)
		require.True(t, c.loadSavedDirectory(name).HasStorageNode(name))
	})
	return node
}

// growAndRollBack adds two storage nodes, stops every node, and returns host 0 to its state before that.
func (c *cluster) growAndRollBack() {
	rollBack := c.saveFirstHost()
	c.addStorageNode("second")
	c.addStorageNode("third")
	c.commitCommand()
	end := c.waitForReport(c.Coordinators[0], func(protocol.LogReport) bool { return true }).End
	for _, node := range c.Storage {
		c.waitForReport(node.Node, func(report protocol.LogReport) bool { return !report.Acknowledged.IsBefore(end) })
	}
	c.StopAll()
	rollBack()
}

func TestRolledBackCoordinatorCopiesTheLogOfAnUnknownStorageNode(t *testing.T) {
	c := startSingleHost(t)
	c.growAndRollBack()
	c.Storage[1].Restart()
	c.Storage[2].Restart()
	end := c.waitForReport(c.Storage[1].Node, func(protocol.LogReport) bool { return true }).Acknowledged
	c.RestartCoordinator(0)
	c.waitForReport(c.Coordinators[0], func(report protocol.LogReport) bool { return !report.End.IsBefore(end) })
	c.Storage[0].Restart()
	c.requireService()
}

func TestUnknownStorageNodeStopsASecondHistory(t *testing.T) {
	for _, erasedHistory := range []string{"first", "second"} {
		t.Run("erase the "+erasedHistory, func(t *testing.T) {
			c := startSingleHost(t)
			c.growAndRollBack()
			c.startHosts(0)
			c.GetDirectory()
			witness := c.Storage[1]
			witness.Restart()
			c.waitForRefusal(witness.Name + " knows of acknowledged changes that the ledger lacks")

			if erasedHistory == "first" {
				witness.Stop()
				c.EraseDisk(witness.Name)
				witness.Restart()
				c.WaitUntil(func(t *assert.CollectT) {
					_, err := c.OperatorClient.GetDirectory(c.t.Context(), 0)
					require.NoError(t, err)
				})
				return
			}
			c.StopAll()
			for _, name := range c.listHostNames(0) {
				c.EraseDisk(name)
				// The recovery guide also deletes this record, which the second history may have written.
				require.NoError(t, os.RemoveAll(filepath.Join(c.GetProfileDirectory(name), "replica-voters")))
			}
			c.Storage[1].Restart()
			c.Storage[2].Restart()
			c.startHosts(0)
			c.requireService()
		})
	}
}

// replaceCoordinator stops the founding coordinator, after another one has taken its place.
func (c *cluster) replaceCoordinator() (stopReplacement func()) {
	listener := c.OpenListener(coordinatortest.DrawAddress())
	node := protocol.Node{Name: "replacement", Address: listener.Addr().String()}
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(c.t, err)
	profile := c.OperatorClient.Identity.Profile
	profile.Peer, profile.Address = protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}, node.Address
	require.NoError(c.t, issuer.CreateProfile(c.GetProfileDirectory(node.Name), profile))
	coordinatortest.Call(c.t, c.OperatorClient, protocol.AddCoordinator, node)
	startServer := func() (stop func()) {
		server, err := coordinator.Open(c.GetProfileDirectory(node.Name), nil)
		require.NoError(c.t, err)
		return c.StartServer(server.Run, listener)
	}
	stop := startServer()
	c.WaitUntil(func(t *assert.CollectT) {
		require.Empty(
			t,
			coordinatortest.Call(c.t, c.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners,
		)
	})
	c.GetDirectory()
	c.removeNode(c.Coordinators[0].Name)
	c.StopCoordinator(0)
	for _, name := range []string{node.Name, c.Storage[1].Name} {
		c.WaitUntil(func(t *assert.CollectT) {
			profile, err := profilestore.Load(c.GetProfileDirectory(name))
			require.NoError(t, err)
			require.Equal(t, []string{node.Address}, profile.Coordinators)
		})
	}
	// Until it restarts, a coordinator polls the addresses that its profile had.
	stop()
	listener = c.OpenListener(node.Address)
	stop = startServer()
	c.GetDirectory()
	return stop
}

func (c *cluster) removeNode(name string) {
	require.NoError(c.t, operator.RemoveNode(c.t.Context(), c.OperatorClient, name, operator.RemovalOptions{}))
}

// restartRemovedCoordinator starts host 0 from before its coordinator was replaced, beside a current storage node, and
// returns once that coordinator refuses requests. The result is the epoch of the copied disks.
func (c *cluster) restartRemovedCoordinator() (savedEpoch uint64) {
	savedEpoch = c.getEpoch()
	rollBack := c.saveFirstHost()
	c.addStorageNode("second")
	stopReplacement := c.replaceCoordinator()
	c.WaitUntil(func(t *assert.CollectT) {
		require.Equal(t, []string{"replacement"}, protocol.ListNames(c.loadSavedDirectory("second").Coordinators))
	})
	c.StopAll()
	stopReplacement()
	c.Storage[1].Restart()
	rollBack()
	c.startHosts(0)
	c.waitForRefusal("second knows of acknowledged changes that the ledger lacks")
	return savedEpoch
}

func TestStorageNodeStopsARemovedCoordinatorThatItsPeerFollows(t *testing.T) {
	startSingleHost(t).restartRemovedCoordinator()
}

// The peer refuses the heartbeat that prompts the announcement only after the removed coordinator has served it.
func TestRemovedCoordinatorBeginsNoEpochBesideACurrentStorageNode(t *testing.T) {
	c := startSingleHost(t)
	savedEpoch := c.restartRemovedCoordinator()
	report := c.waitForReport(c.Storage[0].Node, func(protocol.LogReport) bool { return true })
	epoch := recovery.GetEpoch(report.End.Term)
	require.GreaterOrEqual(t, epoch, savedEpoch)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, savedEpoch, epoch) })
}

func TestReaderWithALaterCheckpointStopsARolledBackLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: age, type: integer, min: 0, max: 99}, {name: y, type: category, values: [a, b]}]}`)
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	e := coordinatortest.StartExchange(t, config, tableSchema, 6)
	c := &cluster{Cluster: e.Cluster, t: t}
	rollBack := c.saveFirstHost()
	e.PublishUpload(e.Storage[0], e.NewUpload(e.Sites[0]))
	reader, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.WaitForVersion(t.Context(), 1)
	require.NoError(t, err)

	c.StopAll()
	rollBack()
	c.startHosts(0)
	c.GetDirectory()
	// The reader refuses the older version, and retries until the timeout.
	readContext, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = reader.GetLatest(readContext)
	require.Error(t, err)
	_, err = rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.PoolReport, error) {
		return rpc.CallNode(ctx, c.OperatorClient, c.Coordinators[0], protocol.VerifyPool, protocol.VerifyPoolRequest{})
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

func TestRemovedHostWithOldProfilesAcknowledgesNothing(t *testing.T) {
	c := startSingleHost(t)
	rollBack := c.saveFirstHost()
	c.addStorageNode("second")
	c.replaceCoordinator()
	c.removeNode(c.Storage[0].Name)
	c.Storage[0].Stop()
	c.WaitUntil(func(t *assert.CollectT) {
		directory := c.loadSavedDirectory("second")
		require.Len(t, slices.Concat(directory.Coordinators, directory.StorageNodes), 2)
	})
	rollBack()
	c.startHosts(0)
	_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.PoolReport, error) {
		return rpc.CallNode(ctx, c.OperatorClient, c.Coordinators[0], protocol.VerifyPool, protocol.VerifyPoolRequest{})
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

// announceDirectory calls as the named node.
func (c *cluster) announceDirectory(name string, directory *protocol.Directory) error {
	announcement := protocol.Announcement{Revision: directory.Revision, Directory: directory}
	_, err := rpc.CallNode(
		c.t.Context(), c.OpenClient(name), c.Coordinators[0], protocol.AnnounceStorageNode, announcement)
	return err
}

func TestAnnouncementWithoutEvidenceOfALossStopsNothing(t *testing.T) {
	c := startSingleHost(t)
	backupPath := c.SaveBackup()
	stranger := c.startStorageNode("never-added", coordinatortest.DrawAddress())
	stranger.Stop()
	directory := c.GetDirectory()
	require.ErrorContains(t, c.announceDirectory(stranger.Name, directory), "does not prove")
	directory.StorageNodes = append(directory.StorageNodes, stranger.Node)
	require.ErrorContains(t, c.announceDirectory(stranger.Name, directory), "no signature")

	removed := c.addStorageNode("removed")
	directory = c.GetDirectory()
	c.removeNode(removed.Name)
	removed.Stop()
	require.ErrorContains(t, c.announceDirectory(removed.Name, directory), "was removed")
	c.requireService()

	// A new pool ID gives up the addition of that node.
	c.StopAll()
	c.EraseCoordinators()
	c.EraseDisk(c.Storage[0].Name)
	c.Storage[0].Restart()
	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	require.NoError(t, c.announceDirectory(removed.Name, directory))
	c.commitCommand()
}
