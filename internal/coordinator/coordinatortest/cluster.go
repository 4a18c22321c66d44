// Package coordinatortest runs an alliance inside a test, on loopback addresses: real coordinators, storage
// nodes or only their ledger archives, and sites without data. Package localcluster runs real processes.
package coordinatortest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	waitTimeout  = time.Minute
	waitInterval = 20 * time.Millisecond
)

// Config describes a Cluster.
type Config struct {
	CoordinatorCount, StorageCount int
	// Version is the founding cluster version, or zero for the latest.
	Version protocol.ClusterVersion
	// StorageMode and StorageOptions are the initial settings of each StorageNode.
	StorageMode    StorageMode
	StorageOptions storage.Options
	// ConfigureCoordinator, if not nil, sets the timeouts and policies of a coordinator before each start.
	ConfigureCoordinator func(*coordinator.Server)
}

// Cluster is an alliance whose nodes run in this process until the test ends.
type Cluster struct {
	*protocol.Genesis
	// Config applies from a node's next start.
	Config Config
	// Directory holds each member's profile directory, under the member's name.
	Directory string
	// OperatorClient calls as the founding operator.
	OperatorClient *rpc.Client
	// SealPolicy applies from a coordinator's next start.
	SealPolicy tiles.SealPolicy
	// Servers holds the last started server of each founding coordinator, by index.
	Servers []*coordinator.Server
	// Storage holds the founding storage nodes, and then those of AddStorageNode.
	Storage []*StorageNode

	t             testing.TB
	stopFunctions []func()
}

// Start founds an alliance, and runs its coordinators and the archives of its storage nodes.
func Start(t testing.TB, coordinatorCount, storageCount int) *Cluster {
	return StartWithConfig(t, Config{CoordinatorCount: coordinatorCount, StorageCount: storageCount})
}

// StartWithConfig founds an alliance and starts its nodes.
func StartWithConfig(t testing.TB, config Config) *Cluster {
	coordinatorCount := config.CoordinatorCount
	c := &Cluster{Config: config, Directory: t.TempDir(), t: t, stopFunctions: make([]func(), coordinatorCount)}
	c.Servers = make([]*coordinator.Server, coordinatorCount)
	c.SealPolicy = tiles.DefaultSealPolicy
	listeners := make([]net.Listener, coordinatorCount+config.StorageCount)
	addresses := make([]string, len(listeners))
	for index := range listeners {
		listeners[index] = c.OpenListener(DrawAddress())
		addresses[index] = listeners[index].Addr().String()
	}
	var err error
	c.Genesis, err = pki.CreateAlliance(c.Directory, addresses[:coordinatorCount], addresses[coordinatorCount:])
	require.NoError(t, err)
	if config.Version != 0 && config.Version != c.ClusterVersion {
		c.setFoundingVersion(config.Version)
	}
	for index := range coordinatorCount {
		c.runCoordinator(index, listeners[index])
	}
	t.Cleanup(c.StopAll)
	for index, node := range c.StorageNodes {
		c.AddStorageNode(node, listeners[coordinatorCount+index])
	}
	c.OperatorClient = c.OpenClient(c.Operator)
	return c
}

// StopAll stops every node at once.
func (c *Cluster) StopAll() {
	var group sync.WaitGroup
	for _, stop := range c.stopFunctions {
		group.Go(stop)
	}
	for _, node := range c.Storage {
		group.Go(node.Stop)
	}
	group.Wait()
}

func (c *Cluster) setFoundingVersion(version protocol.ClusterVersion) {
	c.ClusterVersion = version
	for _, node := range c.Coordinators {
		profile, err := profilestore.Load(c.GetProfileDirectory(node.Name))
		require.NoError(c.t, err)
		profile.Genesis.ClusterVersion = version
		require.NoError(c.t, profilestore.Save(c.GetProfileDirectory(node.Name), profile))
	}
}

// Connect returns the alliance that 'cirrus alliance init' wrote to directory, whose coordinators
// run as other processes. They cannot be stopped through the result.
func Connect(t testing.TB, directory string) *Cluster {
	profile, err := profilestore.Load(filepath.Join(directory, ledgertest.Coordinator.Name))
	require.NoError(t, err)
	c := &Cluster{Genesis: profile.Genesis, Directory: directory, t: t}
	c.OperatorClient = c.OpenClient(c.Operator)
	return c
}

// DrawAddress returns a listening address for a server that a test stops and restarts. On Linux it has a
// loopback host of its own, so no other socket takes its port meanwhile.
func DrawAddress() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1:0"
	}
	return fmt.Sprintf("127.%d.%d.%d:0", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(254))
}

// OpenListener retries, because an outbound connection can briefly hold a released port.
func (c *Cluster) OpenListener(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	for deadline := time.Now().Add(rpc.RetryTimeout); err != nil && time.Now().Before(deadline); {
		time.Sleep(waitInterval)
		listener, err = net.Listen("tcp", address)
	}
	require.NoError(c.t, err)
	return listener
}

func (c *Cluster) runCoordinator(index int, listener net.Listener) {
	server, err := coordinator.Open(c.GetProfileDirectory(c.Coordinators[index].Name), nil)
	require.NoError(c.t, err)
	server.SealPolicy = c.SealPolicy
	if c.Config.ConfigureCoordinator != nil {
		c.Config.ConfigureCoordinator(server)
	}
	c.Servers[index] = server
	c.stopFunctions[index] = c.startServer(server.Run, listener)
}

func (c *Cluster) startServer(run func(context.Context, net.Listener) error, listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	runError := make(chan error, 1)
	go func() { runError <- run(ctx, listener) }()
	return sync.OnceFunc(func() {
		cancel()
		assert.NoError(c.t, <-runError)
	})
}

// StartServer calls run until stop is called or the test ends.
func (c *Cluster) StartServer(run func(context.Context, net.Listener) error, listener net.Listener) (stop func()) {
	stop = c.startServer(run, listener)
	c.t.Cleanup(stop)
	return stop
}

// WaitUntil repeats condition until it passes, and fails the test after a minute.
func (c *Cluster) WaitUntil(condition func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, condition, waitTimeout, waitInterval)
}

// StopCoordinator stops the coordinator at index, if it is running.
func (c *Cluster) StopCoordinator(index int) { c.stopFunctions[index]() }

// RestartCoordinator starts the coordinator at index again, with its data directory.
func (c *Cluster) RestartCoordinator(index int) {
	c.StopCoordinator(index)
	c.runCoordinator(index, c.OpenListener(c.Coordinators[index].Address))
}

// FindLeader waits for a leader and returns its index.
func (c *Cluster) FindLeader() int {
	status := Call(c.t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
	return slices.IndexFunc(c.Coordinators, func(node protocol.Node) bool { return node.Name == status.Leader })
}

// GetProfileDirectory returns the profile directory of the named member.
func (c *Cluster) GetProfileDirectory(name string) string { return filepath.Join(c.Directory, name) }

// OpenClient returns a client that calls as the named member or node.
func (c *Cluster) OpenClient(name string) *rpc.Client {
	client, err := rpc.OpenClient(c.GetProfileDirectory(name))
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// InviteMember returns an invitation. A site gets the cap ledgertest.SiteCap.
func (c *Cluster) InviteMember(name string, role protocol.Role) pki.Invitation {
	invitation, err := enrollment.InviteMember(
		c.t.Context(), c.OperatorClient,
		protocol.Peer{Name: name, Role: role},
		ledgertest.SiteCap,
	)
	require.NoError(c.t, err)
	return invitation
}

// JoinMember invites and joins a member.
func (c *Cluster) JoinMember(name string, role protocol.Role) *rpc.Client {
	return c.RedeemInvitation(c.InviteMember(name, role))
}

// AddTable registers a schema, for batches of any size.
func (c *Cluster) AddTable(s *schema.Schema) {
	Call(c.t, c.OperatorClient, protocol.AddTable, protocol.AddTableRequest{Schema: s.Document(), MinRowCount: 1})
}

// GetDirectory returns the current directory.
func (c *Cluster) GetDirectory() *protocol.Directory {
	return new(Call(c.t, c.OperatorClient, protocol.GetDirectory, protocol.DirectoryRequest{}))
}

// Call calls the leader and fails the test on an error.
func Call[Request, Response any](
	t testing.TB,
	client *rpc.Client,
	endpoint protocol.Endpoint[Request, Response],
	request Request,
) Response {
	t.Helper()
	response, err := rpc.CallLeader(t.Context(), client, endpoint, request)
	require.NoError(t, err)
	return response
}
