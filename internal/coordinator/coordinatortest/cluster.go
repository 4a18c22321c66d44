// Package coordinatortest runs real coordinators inside a test, on loopback addresses.
package coordinatortest

import (
	"context"
	"crypto/ed25519"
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
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Cluster is an alliance whose coordinators run in this process until the test ends.
type Cluster struct {
	*protocol.Genesis
	// Directory holds each member's profile directory, under the member's name.
	Directory string
	// OperatorClient calls as the founding operator.
	OperatorClient *rpc.Client
	// StorageListeners are bound to the storage nodes' addresses, for a test that serves them.
	StorageListeners []net.Listener
	// SealPolicy applies from a coordinator's next start.
	SealPolicy coordinator.SealPolicy
	// Servers holds the last started server of each founding coordinator, by index.
	Servers []*coordinator.Server

	t             testing.TB
	stopFunctions []func()
}

// Start founds an alliance and starts its coordinators.
func Start(t testing.TB, coordinatorCount, storageCount int) *Cluster {
	return StartAtVersion(t, protocol.LatestClusterVersion, coordinatorCount, storageCount)
}

// StartAtVersion is Start with a founding cluster version, which the leader raises once the nodes answer.
func StartAtVersion(t testing.TB, version protocol.ClusterVersion, coordinatorCount, storageCount int) *Cluster {
	c := &Cluster{Directory: t.TempDir(), t: t, stopFunctions: make([]func(), coordinatorCount)}
	c.Servers = make([]*coordinator.Server, coordinatorCount)
	c.SealPolicy = coordinator.DefaultSealPolicy
	listeners := make([]net.Listener, coordinatorCount+storageCount)
	addresses := make([]string, coordinatorCount+storageCount)
	for index := range listeners {
		listeners[index] = c.openListener(DrawAddress())
		addresses[index] = listeners[index].Addr().String()
	}
	var err error
	c.Genesis, err = pki.CreateAlliance(c.Directory, addresses[:coordinatorCount], addresses[coordinatorCount:])
	require.NoError(t, err)
	c.StorageListeners = listeners[coordinatorCount:]
	if version != c.ClusterVersion {
		c.setFoundingVersion(version)
	}
	for index := range coordinatorCount {
		c.runCoordinator(index, listeners[index])
	}
	t.Cleanup(func() {
		var group sync.WaitGroup
		for _, stop := range c.stopFunctions {
			group.Go(stop)
		}
		group.Wait()
		for _, listener := range c.StorageListeners {
			// A storage node that the test ran has already closed it.
			_ = listener.Close()
		}
	})
	c.OperatorClient = c.OpenClient(c.Operator)
	return c
}

func (c *Cluster) setFoundingVersion(version protocol.ClusterVersion) {
	c.ClusterVersion = version
	for _, node := range c.Coordinators {
		profile, err := pki.LoadProfile(c.GetProfileDirectory(node.Name))
		require.NoError(c.t, err)
		profile.Genesis.ClusterVersion = version
		require.NoError(c.t, pki.SaveProfile(c.GetProfileDirectory(node.Name), profile))
	}
}

// Connect returns the alliance that 'cirrus alliance init' wrote to directory, whose coordinators
// run as other processes. They cannot be stopped through the result.
func Connect(t testing.TB, directory string) *Cluster {
	profile, err := pki.LoadProfile(filepath.Join(directory, ledgertest.Coordinator.Name))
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

// openListener retries, because an outbound connection can briefly hold a released port.
func (c *Cluster) openListener(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	for deadline := time.Now().Add(rpc.RetryTimeout); err != nil && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
		listener, err = net.Listen("tcp", address)
	}
	require.NoError(c.t, err)
	return listener
}

func (c *Cluster) runCoordinator(index int, listener net.Listener) {
	server, err := coordinator.Open(c.GetProfileDirectory(c.Coordinators[index].Name), nil)
	require.NoError(c.t, err)
	server.SealPolicy = c.SealPolicy
	c.Servers[index] = server
	ctx, cancel := context.WithCancel(context.Background())
	runError := make(chan error, 1)
	go func() { runError <- server.Run(ctx, listener) }()
	c.stopFunctions[index] = sync.OnceFunc(func() {
		cancel()
		assert.NoError(c.t, <-runError)
	})
}

// TakeStorageListener returns a new listener at the address of the storage node at index, which
// must not be running.
func (c *Cluster) TakeStorageListener(index int) net.Listener {
	_ = c.StorageListeners[index].Close() // An earlier run has closed it.
	c.StorageListeners[index] = c.openListener(c.StorageNodes[index].Address)
	return c.StorageListeners[index]
}

// StopCoordinator stops the coordinator at index, if it is running.
func (c *Cluster) StopCoordinator(index int) { c.stopFunctions[index]() }

// RestartCoordinator starts the coordinator at index again, with its data directory.
func (c *Cluster) RestartCoordinator(index int) {
	c.StopCoordinator(index)
	c.runCoordinator(index, c.openListener(c.Coordinators[index].Address))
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
	invitation, err := c.OperatorClient.InviteMember(
		c.t.Context(),
		protocol.Peer{Name: name, Role: role},
		ledgertest.SiteCap,
	)
	require.NoError(c.t, err)
	return invitation
}

// JoinMember invites and joins a member. A site gets the key ledgertest.GetSigningKey(name).
func (c *Cluster) JoinMember(name string, role protocol.Role) *rpc.Client {
	var signingKey ed25519.PublicKey
	if role == protocol.RoleSite {
		signingKey = ledgertest.GetPublicKey(name)
	}
	require.NoError(
		c.t,
		rpc.JoinAlliance(c.t.Context(), c.GetProfileDirectory(name), c.InviteMember(name, role), signingKey),
	)
	return c.OpenClient(name)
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
