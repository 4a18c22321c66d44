// Package storage is the server that stores and serves the pool's files.
//
// Any node takes an upload, codes it over all nodes and registers it in the ledger, and any node
// serves any file. The ledger alone says which files exist and where their shards belong; a node
// never concludes anything from what its own disk lacks.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filecache"
	"cirrus.example/cirrus/internal/storage/fitter"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// DefaultCacheSize is the default of Options.CacheSize.
const DefaultCacheSize = 512 << 20

// Options configure a node. The zero value of each field selects its default.
type Options struct {
	// CacheSize is the memory for assembled files, in bytes.
	CacheSize int64
	// CollectionDelay is the time that an upload has to register its shards before they are garbage.
	CollectionDelay time.Duration
	// DiskCapacity is the space for shards, in bytes. The default is the whole file system.
	DiskCapacity int64
	// FitMemoryLimit is the memory of each process that fits a consensus model, in bytes.
	FitMemoryLimit int64
}

// Node is one storage node.
type Node struct {
	name        string
	client      *rpc.Client
	exchangeKey pki.ExchangeKey
	lock        *flock.Flock
	router      *rpc.Router

	members *membership.Tracker
	catalog *catalog.Catalog
	archive *archive.Archive
	disk    *disk
	panels  *panels.Runner
	peers   *peerSet
	files   *filecache.Cache

	admission   *admission.Controller
	checker     *uploadChecker
	progress    uploadProgress
	inspections *inspectionCache
	compressors *lru.Cache[compressorKey, *batchfile.Compressor]
	reads       readLimits
	views       *viewRenderer
	repairs     *repairQueue
	presence    presenceCursor
	lostFiles   *lostFileSet
	garbage     *garbageQueue
	counters    counters

	fitter *fitter.Fitter
}

// Open loads the storage node whose profile is in directory. The caller must then call Run.
func Open(directory string, options Options) (*Node, error) {
	client, err := rpc.OpenClient(directory)
	if err != nil {
		return nil, err
	}
	if role := client.Identity.Role; role != protocol.RoleStorage {
		return nil, fmt.Errorf("%s holds the profile of a %s, not of a storage node", directory, role)
	}
	dataDirectory := filepath.Join(directory, pki.DataDirectory)
	n := &Node{
		name:        client.Identity.Name,
		client:      client,
		exchangeKey: client.Identity.GetExchangeKey(),
		lock:        flock.New(filepath.Join(dataDirectory, "lock")),
		members:     membership.NewTracker(client, filepath.Join(dataDirectory, "directory")),
		files:       filecache.New(cmp.Or(options.CacheSize, DefaultCacheSize)),
		admission:   admission.NewController(),
		inspections: newInspectionCache(),
		compressors: newLRU[compressorKey, *batchfile.Compressor](maxCompressorCount),
		reads:       newReadLimits(),
		repairs:     newRepairQueue(),
		lostFiles:   &lostFileSet{files: map[protocol.Attempt]lostFile{}},
		garbage:     &garbageQueue{delay: cmp.Or(options.CollectionDelay, defaultCollectionDelay)},
	}
	if err := n.openData(dataDirectory, options.DiskCapacity); err != nil {
		return nil, errors.Join(err, n.lock.Close())
	}
	n.archive = archive.New(filepath.Join(dataDirectory, "archive"), client, n.catalog.GetPosition)
	n.panels = panels.NewRunner(client, n.members, n.exchangeKey)
	n.checker = newUploadChecker(client, n.members)
	n.peers = newPeerSet(client, n.members, n.disk)
	n.fitter = fitter.New(fitter.Config{
		Node: fitterNode{n}, Client: client, Members: n.members, Catalog: n.catalog,
		MemoryLimit: cmp.Or(options.FitMemoryLimit, fitter.DefaultMemoryLimit),
	})
	n.views = n.newViewRenderer()
	n.registerRoutes()
	return n, nil
}

func (n *Node) openData(directory string, diskCapacity int64) (err error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	if isLocked, err := n.lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another storage node is using %s; stop it first", directory))
	}
	if n.disk, err = openDisk(filepath.Join(directory, "shards"), diskCapacity, n.garbage.addCandidate); err != nil {
		return err
	}
	if n.catalog, err = catalog.Open(filepath.Join(directory, "catalog"), n.client, n.members, n.garbage.addCandidate); err != nil {
		return errors.Join(err, n.disk.Close())
	}
	if err := n.loadPresenceCursor(); err != nil {
		return errors.Join(err, n.catalog.Close(), n.disk.Close())
	}
	return nil
}

func (n *Node) registerRoutes() {
	n.router = rpc.NewRouter(n.members.Authorize)
	n.router.HandleRoute(http.MethodPost, protocol.UploadRoute, n.handleUpload)
	n.router.HandleRoute(http.MethodGet, protocol.ScoreStream, n.panels.ServeStream)
	n.router.HandleRoute(http.MethodGet, protocol.FileRoute, n.serveFile)
	n.router.HandleRoute(http.MethodGet, protocol.ViewRoute, n.serveView)
	n.router.HandleRoute(http.MethodGet, protocol.ShardRoute, n.serveShard)
	n.router.HandleRoute(http.MethodPut, protocol.ShardRoute, n.receiveShard)
	n.router.HandleRoute(http.MethodGet, protocol.ShardStreamRoute, n.serveShardStream)
	n.router.HandleRoute(http.MethodGet, protocol.RebuiltShardRoute, n.serveRebuiltShard)
	rpc.Handle(n.router, protocol.GetWriteProblem, n.getWriteProblem)
	rpc.Handle(n.router, protocol.StoreTile, n.storeTile)
	rpc.Handle(n.router, protocol.ReadTile, n.readTile)
	rpc.Handle(n.router, protocol.ListPresentShards, n.listPresentShards)
	rpc.Handle(n.router, protocol.GetStorageHealth, n.getHealth)
	rpc.Handle(n.router, protocol.ListPendingModels, n.fitter.ListPendingModels)
	rpc.Handle(n.router, protocol.DescribeModel, n.describeModel)
	rpc.Handle(n.router, protocol.GetStorageStatus, n.getStatus)
	rpc.Handle(n.router, protocol.ListLostSuspensions, n.members.ListLostSuspensions)
	rpc.Handle(n.router, protocol.CopyDirectory, n.members.CopyDirectory)
	n.archive.RegisterRoutes(n.router)
	n.catalog.RegisterRoutes(n.router)
	rpc.ServeKeyHistory(n.router, n.client.Identity)
}

// GetAddress returns the address at which other members reach this node.
func (n *Node) GetAddress() string { return n.client.Identity.Address }

// Run serves on listener until ctx ends, and closes the node.
func (n *Node) Run(ctx context.Context, listener net.Listener) error {
	refreshError := n.members.CatchUp(ctx)
	slog.Info("storage node started", "name", n.name, "address", listener.Addr().String(), "has_current_directory", refreshError == nil)

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	for _, task := range []func(context.Context){
		n.panels.Run, n.checker.queue.Run,
		n.client.MaintainCertificate, n.members.Run, n.catalog.Run, n.archive.Run, n.peers.monitorPeers, n.disk.monitorDisk,
		n.disk.monitorSegments, n.monitorLostFiles, n.savePresenceCursor,
		n.repairShards, n.scrubShards, n.reencodeFiles, n.collectGarbage, n.fitter.Run,
	} {
		background.Go(func() { task(ctx) })
	}
	err := rpc.Serve(ctx, listener, n.client.Identity.NewServerTLSConfig(), n.router)
	cancel()
	background.Wait()
	n.client.Close()
	return errors.Join(err, n.catalog.Close(), n.disk.Close(), n.lock.Close())
}

// runPeriodically calls step after each interval, until ctx ends. It logs a failure at most
// every ten seconds.
func runPeriodically(ctx context.Context, taskName string, interval time.Duration, step func(context.Context) error) {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for rpc.Sleep(ctx, interval) == nil {
		if err := step(ctx); err != nil && ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn(taskName+" failed and will be retried", "error", err) })
		}
	}
}
