package coordinatortest

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// StorageMode selects what runs at the address of a storage node.
type StorageMode int

const (
	// ArchiveOnly runs the ledger archive, and follows the directory. Releases need no files.
	ArchiveOnly StorageMode = iota
	// FullStorage runs a storage.Node.
	FullStorage
	// NoStorage binds the address, and accepts no connection.
	NoStorage
)

// StorageNode is a storage node of a Cluster.
type StorageNode struct {
	protocol.Node
	DataDirectory string
	// Mode and Options apply from the next start.
	Mode    StorageMode
	Options storage.Options
	// Server is the last one that was started in the mode FullStorage.
	Server *storage.Node
	// IsPaused holds back the requests to the node while it is true.
	IsPaused atomic.Bool

	cluster   *Cluster
	stop      func()
	isRunning bool
}

// AddStorageNode runs a node whose profile exists, with the settings of c.Config. It changes no membership.
func (c *Cluster) AddStorageNode(member protocol.Node, listener net.Listener) *StorageNode {
	node := &StorageNode{Node: member, Mode: c.Config.StorageMode, Options: c.Config.StorageOptions, cluster: c}
	node.DataDirectory = c.GetDataDirectory(member.Name)
	c.Storage = append(c.Storage, node)
	node.Serve(listener)
	return node
}

// TakeStorageListener stops the storage node at index, and returns a listener at its address for the test to serve.
func (c *Cluster) TakeStorageListener(index int) net.Listener {
	node := c.Storage[index]
	node.Stop()
	listener := c.OpenListener(node.Address)
	node.stop = func() { _ = listener.Close() } // The test's server may have closed it.
	return listener
}

// Stop stops the node, if it is running.
func (n *StorageNode) Stop() {
	n.stop()
	n.isRunning = false
}

// IsRunning reports that the node was started, and not stopped since.
func (n *StorageNode) IsRunning() bool { return n.isRunning }

// Restart starts the node again, with its data directory.
func (n *StorageNode) Restart() {
	n.Stop()
	n.Serve(n.cluster.OpenListener(n.Address))
}

// Serve starts the stopped node on listener.
func (n *StorageNode) Serve(listener net.Listener) {
	n.isRunning = true
	c := n.cluster
	listener = pausableListener{listener, &n.IsPaused}
	switch n.Mode {
	case ArchiveOnly:
		n.stop = c.startServer(n.openArchive(), listener)
	case FullStorage:
		var err error
		n.Server, err = storage.Open(c.GetProfileDirectory(n.Name), n.Options)
		require.NoError(c.t, err)
		n.stop = c.startServer(n.Server.Run, listener)
	case NoStorage:
		n.stop = func() { _ = listener.Close() } // Stop may be repeated.
	}
}

// openArchive uses the paths of storage.Open, so that a node can change its mode.
func (n *StorageNode) openArchive() (run func(context.Context, net.Listener) error) {
	c := n.cluster
	client, err := rpc.OpenClient(c.GetProfileDirectory(n.Name))
	require.NoError(c.t, err)
	directory := c.GetDataDirectory(n.Name)
	require.NoError(c.t, os.MkdirAll(directory, 0o700))
	members := membership.NewTracker(client, filepath.Join(directory, "directory"))
	getCatalogPosition := func() (protocol.CatalogPosition, error) { return protocol.CatalogPosition{}, nil }
	follower := archive.New(filepath.Join(directory, "archive"), client, getCatalogPosition)
	router := rpc.NewRouter(members.Authorize)
	follower.RegisterRoutes(router)
	rpc.ServeKeyHistory(router, client.Identity)
	rpc.ServeCoordinatorAddresses(router, client)
	return func(ctx context.Context, listener net.Listener) error {
		defer client.Close()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { enrollment.MaintainCertificate(ctx, client) })
		tasks.Go(func() { members.Run(ctx) })
		tasks.Go(func() { follower.Run(ctx) })
		return rpc.Serve(ctx, listener, client.Identity.NewServerTLSConfig(), router)
	}
}

// GetDataDirectory returns the data directory of the named node.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.GetProfileDirectory(name), profilestore.DataDirectory)
}

// EraseDisk deletes the data of the named node, which must be stopped.
func (c *Cluster) EraseDisk(name string) {
	require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(name)))
}

// SaveDisk copies the data of the named node, which must be stopped now and when rollBack is called.
func (c *Cluster) SaveDisk(name string) (rollBack func()) {
	copyDirectory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(copyDirectory, os.DirFS(c.GetDataDirectory(name))))
	return func() {
		c.EraseDisk(name)
		require.NoError(c.t, os.CopyFS(c.GetDataDirectory(name), os.DirFS(copyDirectory)))
	}
}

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
