package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

// cluster has three coordinators and three storage nodes. Host i runs the node of each tier at index i.
type cluster struct {
	*coordinatortest.Cluster
	t *testing.T
	// readers names the members whose joins were acknowledged.
	readers []string
}

func startCluster(t *testing.T) *cluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := &cluster{Cluster: coordinatortest.Start(t, 3, 3), t: t}
	c.waitUntilRecovered(0, 1, 2)
	return c
}

// commitCommand changes the directory.
func (c *cluster) commitCommand() {
	name := fmt.Sprintf("reader-%d", len(c.readers)+1)
	c.JoinMember(name, protocol.RoleReader)
	c.readers = append(c.readers, name)
}

// requireService checks that the exchange accepts a command, and has kept every earlier one.
func (c *cluster) requireService() {
	c.t.Helper()
	c.commitCommand()
	var names []string
	for _, member := range c.GetDirectory().Members {
		names = append(names, member.Name)
	}
	require.Subset(c.t, names, c.readers)
}

func (c *cluster) startHosts(indexes ...int) {
	for _, index := range indexes {
		c.RestartCoordinator(index)
		c.Storage[index].Restart()
	}
}

func (c *cluster) listHostNames(index int) []string {
	return []string{c.Coordinators[index].Name, c.StorageNodes[index].Name}
}

func (c *cluster) waitForReport(
	node protocol.Node,
	isExpected func(protocol.LogReport) bool,
) (report protocol.LogReport) {
	client := c.OpenClient(c.Coordinators[0].Name)
	c.WaitUntil(func(t *assert.CollectT) {
		var err error
		report, err = rpc.CallNode(c.t.Context(), client, node, protocol.Promise, protocol.PromiseRequest{})
		require.NoError(t, err)
		require.True(t, isExpected(report), "%+v", report)
	})
	return report
}

// waitUntilRecovered returns once the nodes of the hosts have caught up, and know their ends to be acknowledged.
func (c *cluster) waitUntilRecovered(indexes ...int) {
	for _, index := range indexes {
		for _, node := range []protocol.Node{c.Coordinators[index], c.StorageNodes[index]} {
			c.waitForReport(node, func(report protocol.LogReport) bool {
				return report.IsRecovered && !report.Acknowledged.IsBefore(report.End)
			})
		}
	}
}

// waitForRefusal returns once a coordinator's refusal contains text.
func (c *cluster) waitForRefusal(text string) {
	c.t.Helper()
	c.WaitUntil(func(t *assert.CollectT) {
		var refusals []error
		for _, node := range c.Coordinators {
			_, err := rpc.CallNode(c.t.Context(), c.OperatorClient, node, protocol.GetKeyStatus, protocol.Empty{})
			refusals = append(refusals, err)
		}
		require.ErrorContains(t, errors.Join(refusals...), text)
	})
}

func (c *cluster) getEpoch() uint64 {
	return recovery.GetEpoch(
		coordinatortest.Call(c.t, c.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Term,
	)
}

func (c *cluster) listDiscardedFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory(name), "discarded", "*"))
	require.NoError(c.t, err)
	return paths
}

func TestRestartOfAMinorityKeepsTheEpoch(t *testing.T) {
	c := startCluster(t)
	epoch := c.getEpoch()
	for index := range 3 {
		c.commitCommand()
		c.StopCoordinator(index)
		c.Storage[index].Stop()
		for _, name := range c.listHostNames(index) {
			c.EraseDisk(name)
		}
		c.startHosts(index)
		c.waitUntilRecovered(index)
	}
	c.requireService()
	require.Equal(t, epoch, c.getEpoch())
}

func TestPowerCutFromWhichAllReturnNeedsNoOperator(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.StopAll()
	c.startHosts(0, 1, 2)
	c.requireService()
	for index := range 3 {
		for _, name := range c.listHostNames(index) {
			require.Empty(t, c.listDiscardedFiles(name))
		}
	}
}

func TestRestartsDuringAZoneOutageNeedNoOperator(t *testing.T) {
	c := startCluster(t)
	c.StopCoordinator(2)
	c.Storage[2].Stop()
	c.commitCommand()
	c.RestartCoordinator(0)
	c.requireService()
	c.Storage[1].Restart()
	c.requireService()
}

func TestEitherTierAlonePreservesTheLedger(t *testing.T) {
	for _, erasesCoordinators := range []bool{true, false} {
		t.Run(fmt.Sprint("erasesCoordinators=", erasesCoordinators), func(t *testing.T) {
			c := startCluster(t)
			c.commitCommand()
			c.StopAll()
			nodes := c.StorageNodes
			if erasesCoordinators {
				nodes = c.Coordinators
			}
			for _, node := range nodes {
				c.EraseDisk(node.Name)
			}
			c.startHosts(0, 1, 2)
			c.requireService()
		})
	}
}

func TestOldDisksOnEveryCoordinatorLoseNothing(t *testing.T) {
	c := startCluster(t)
	c.StopAll()
	var rollbacks []func()
	for _, node := range c.Coordinators {
		rollbacks = append(rollbacks, c.SaveDisk(node.Name))
	}
	c.startHosts(0, 1, 2)
	c.commitCommand()
	c.StopAll()
	for _, rollBack := range rollbacks {
		rollBack()
	}
	c.startHosts(0, 1, 2)
	c.requireService()
}

func TestEmptyDisksInBothTiersAreNoNewAlliance(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.StopAll()
	for index := range 3 {
		for _, name := range c.listHostNames(index) {
			c.EraseDisk(name)
		}
	}
	c.startHosts(0, 1, 2)
	c.waitForRefusal("have lost their data")
}

func TestPowerCutThatDestroysAZoneWaitsForTheDeclaration(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.StopAll()
	c.startHosts(0, 1)
	names := c.listHostNames(2)
	c.waitForRefusal("cirrus alliance declare-lost --name " + strings.Join(names, ","))
	require.ErrorContains(t, operator.DeclareLost(t.Context(), c.OperatorClient, names[:1]), "does not answer either")
	require.NoError(t, operator.DeclareLost(t.Context(), c.OperatorClient, names))
	c.requireService()
	require.Len(t, c.GetDirectory().Coordinators, 3)
	require.Len(t, c.GetDirectory().StorageNodes, 3)
	c.startHosts(2)
	c.waitUntilRecovered(2)
	require.NoError(t, operator.DeclareLost(t.Context(), c.OperatorClient, names))
}

// copyWithDelay writes each chunk of source to destination after delay, until source ends.
func copyWithDelay(destination io.Writer, source io.Reader, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for {
			buffer := make([]byte, 16<<10)
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{buffer[:size], time.Now().Add(delay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // The caller closes source once destination fails.
	}
}

// startLatencyProxy returns the URL of an HTTP CONNECT proxy that simulates a link with roundTripTime.
func startLatencyProxy(t *testing.T, roundTripTime time.Duration) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(roundTripTime) // The TCP handshake.
		rpctest.ServeTunnel(writer, request.Host, func(client io.Writer, server io.Reader) (int64, error) {
			copyWithDelay(client, server, roundTripTime)
			return 0, nil
		})
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestDeclarationIsAcceptedOverALinkWithHighLatency(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.StopAll()
	proxyURL := startLatencyProxy(t, 350*time.Millisecond)
	for _, name := range slices.Concat(c.listHostNames(0), c.listHostNames(1)) {
		profile, err := profilestore.Load(c.GetProfileDirectory(name))
		require.NoError(t, err)
		profile.Proxy = proxyURL
		require.NoError(t, profilestore.Save(c.GetProfileDirectory(name), profile))
	}
	c.startHosts(0, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	require.NoError(t, operator.DeclareLost(ctx, c.OperatorClient, c.listHostNames(2)))
	c.requireService()
}

func TestSilentNodeTimeoutReplacesTheDeclaration(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.StopAll()
	c.Config.ConfigureCoordinator = func(server *coordinator.Server) { server.SilentNodeTimeout = time.Second }
	c.startHosts(0, 1)
	c.requireService()
}

// Only a storage node's archive holds the suspension, because the coordinators' disks predate it.
func TestSuspendedOperatorCannotDeclareNodesLost(t *testing.T) {
	c := startCluster(t)
	suspended := c.JoinMember("operator-2", protocol.RoleOperator)
	c.StopAll()
	rollbacks := []func(){c.SaveDisk(c.Coordinators[0].Name), c.SaveDisk(c.Coordinators[1].Name)}
	c.startHosts(0, 1, 2)
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: "operator-2", IsSuspended: true, Reason: "stolen key"},
	)
	c.StopAll()
	for _, rollBack := range rollbacks {
		rollBack()
	}
	c.startHosts(0, 1)
	c.waitForRefusal("declare-lost")
	err := operator.DeclareLost(t.Context(), suspended, c.listHostNames(2))
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err), err)
	c.waitForRefusal("declare-lost")
}

func TestDeclarationFromAnEarlierWaitHasNoEffect(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	sendDeclaration := func(request protocol.Declaration) protocol.Declaration {
		response, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.Declaration, error) {
			return rpc.CallNode(ctx, c.OperatorClient, c.Coordinators[0], protocol.DeclareLost, request)
		})
		require.NoError(t, err)
		return response
	}
	request := protocol.Declaration{Names: c.listHostNames(2)}
	for range 2 {
		c.StopAll()
		c.startHosts(0, 1)
		c.waitForRefusal("declare-lost")
		response := sendDeclaration(request)
		require.NotEqual(t, request.WaitID, response.WaitID)
		request = response
	}
	c.waitForRefusal("declare-lost")
}

// startFork leaves hosts 0 and 1 serving from old disks, after a wrong declaration. Host 2 is stopped.
func (c *cluster) startFork() {
	c.commitCommand()
	c.StopAll()
	var rollbacks []func()
	for _, name := range slices.Concat(c.listHostNames(0), c.listHostNames(1)) {
		rollbacks = append(rollbacks, c.SaveDisk(name))
	}
	c.startHosts(0, 1, 2)
	c.JoinMember("lost-reader", protocol.RoleReader)
	c.waitUntilRecovered(2)
	c.StopAll()
	for _, rollBack := range rollbacks {
		rollBack()
	}
	c.startHosts(0, 1)
	require.NoError(c.t, operator.DeclareLost(c.t.Context(), c.OperatorClient, c.listHostNames(2)))
	// The fork must outrank the lost epoch, whose number has the same counter.
	c.RestartCoordinator(0)
	c.requireService()
}

func TestNodeWithALostAcknowledgedEntryStopsTheExchange(t *testing.T) {
	for tier, role := range []protocol.Role{protocol.RoleCoordinator, protocol.RoleStorage} {
		t.Run(string(role), func(t *testing.T) {
			c := startCluster(t)
			c.startFork()
			start, stop := func() { c.RestartCoordinator(2) }, func() { c.StopCoordinator(2) }
			if role == protocol.RoleStorage {
				start, stop = c.Storage[2].Restart, c.Storage[2].Stop
			}
			name := c.listHostNames(2)[tier]
			start()
			c.waitForRefusal(name + " knows of acknowledged changes that the ledger lacks")
			// Erasing the node gives those changes up.
			stop()
			c.EraseDisk(name)
			start()
			c.waitForReport(
				[]protocol.Node{c.Coordinators[2], c.StorageNodes[2]}[tier],
				func(report protocol.LogReport) bool {
					return report.IsRecovered
				},
			)
			c.requireService()
		})
	}
}

func TestDiscardedTailOfAnArchiveIsMovedAside(t *testing.T) {
	c := startCluster(t)
	c.startFork()
	directory := filepath.Join(c.Storage[2].DataDirectory, "archive")
	original, err := os.ReadFile(filepath.Join(directory, "ledger"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, "acknowledged")))
	c.Storage[2].Restart()
	c.waitForReport(c.StorageNodes[2], func(report protocol.LogReport) bool { return report.IsRecovered })
	paths := c.listDiscardedFiles(c.StorageNodes[2].Name)
	require.Len(t, paths, 1)
	saved, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, original, saved)
}

// The coordinators commit a command that no archive receives. Only one of them keeps its disk, and it returns late.
func TestUnacknowledgedCommandIsNeitherDisclosedNorDeleted(t *testing.T) {
	c := startCluster(t)
	c.commitCommand()
	c.waitUntilRecovered(0, 1, 2)
	revision := c.GetDirectory().Revision
	leader := c.Coordinators[c.FindLeader()]
	storageClient := c.OpenClient(c.StorageNodes[0].Name)
	invitation := c.InviteMember("unacknowledged", protocol.RoleReader)
	for _, node := range c.Storage {
		node.Stop()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, enrollment.JoinAlliance(ctx, c.GetProfileDirectory("unacknowledged"), invitation, nil))
	c.waitForReport(
		c.Coordinators[2],
		func(report protocol.LogReport) bool { return report.Acknowledged.IsBefore(report.End) },
	)
	_, err := rpc.CallNode(t.Context(), c.OperatorClient, leader, protocol.GetDirectory, protocol.DirectoryRequest{})
	require.ErrorContains(t, err, "no majority of the storage nodes has synced the ledger; start storage-1")
	_, err = rpc.CallNode(t.Context(), storageClient, c.Coordinators[2], protocol.CopyDirectory,
		protocol.DirectoryRequest{KnownRevision: revision})
	require.Error(t, err)

	c.StopAll()
	c.EraseDisk(c.Coordinators[0].Name)
	c.EraseDisk(c.Coordinators[1].Name)
	c.startHosts(0, 1)
	c.Storage[2].Restart()
	require.NoError(t, operator.DeclareLost(t.Context(), c.OperatorClient, []string{c.Coordinators[2].Name}))
	c.requireService()
	c.RestartCoordinator(2)
	c.waitUntilRecovered(2)
	require.Len(t, c.listDiscardedFiles(c.Coordinators[2].Name), 1)
	c.StopCoordinator(0)
	c.requireService()
	require.False(t, slices.ContainsFunc(c.GetDirectory().Members, func(member protocol.Member) bool {
		return member.Name == "unacknowledged"
	}))
}

func TestFoundingNeedsAStorageMajority(t *testing.T) {
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.NoStorage}
	c := &cluster{Cluster: coordinatortest.StartWithConfig(t, config), t: t}
	for index, silentNames := range []string{"storage-1,storage-2,storage-3;", "storage-2,storage-3;"} {
		c.waitForRefusal("no answer from " + silentNames)
		c.Storage[index].Mode = coordinatortest.ArchiveOnly
		c.Storage[index].Restart()
	}
	c.requireService()
}

// Storage node 3 misses a rotation. It is then needed for a majority, first of a leader and then of an epoch change.
func TestStorageNodeWithARetiredCertificateCompletesAMajority(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLeader=", hasLeader), func(t *testing.T) {
			c := startCluster(t)
			c.Storage[2].Stop()
			require.NoError(t, enrollment.RotateKeys(t.Context(), c.OperatorClient))
			c.WaitUntil(func(t *assert.CollectT) {
				for _, node := range c.StorageNodes[:2] {
					identity := c.OpenClient(node.Name).Identity
					require.True(t, identity.GetKeyHistory().IsRotating() && !identity.HasOutdatedCertificate())
				}
			})
			require.NoError(t, enrollment.RetireKeys(t.Context(), c.OperatorClient, true))
			c.commitCommand()
			c.Storage[1].Stop()
			if !hasLeader {
				for index := range 3 {
					c.RestartCoordinator(index)
				}
				c.waitForRefusal("no answer from")
			}
			c.Storage[2].Restart()
			if !hasLeader {
				c.waitForRefusal("declare-lost --name storage-2'")
				require.NoError(t, operator.DeclareLost(t.Context(), c.OperatorClient, []string{"storage-2"}))
			}
			c.requireService()
		})
	}
}
