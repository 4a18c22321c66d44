// Package storage is the server that stores and serves the pool's files.
//
// Any node takes an upload, codes it over all nodes and registers it in the ledger, and any node
// serves any file. The ledger alone says which files exist and where their shards belong; a node
// never concludes anything from what its own disk lacks.
//
// This package only connects the jobs of a node, and reports their state. Packages ingest, download, view,
// repair, panels and fitter do those jobs, on top of filestore, catalog and admission.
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

	"cirrus.example/cirrus/internal/base/diskprobe"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/download"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/fitter"
	"cirrus.example/cirrus/internal/storage/ingest"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/storage/repair"
	"cirrus.example/cirrus/internal/storage/view"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/profilestore"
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
	// WideCodeRate is filestore.Config.WideCodeRate.
	WideCodeRate int
	// RepairQueueSize and OrphanCheckRate are as in repair.Config.
	RepairQueueSize int
	OrphanCheckRate float64
	// FitMemoryLimit is the memory of each process that fits a consensus model, in bytes.
	FitMemoryLimit int64
	// FitHedgeDelay is fitter.Config.HedgeDelay. The default follows the duration of earlier fits.
	FitHedgeDelay time.Duration
}

// Node is one storage node.
type Node struct {
	name   string
	client *rpc.Client
	lock   *flock.Flock
	router *rpc.Router

	members   *membership.Tracker
	catalog   *catalog.Catalog
	archive   *archive.Archive
	reserve   *filestore.MetadataReserve
	disk      *filestore.Disk
	store     *filestore.Store
	admission *admission.Controller
	diskProbe diskprobe.Probe

	ingest *ingest.Service
	panels *panels.Runner
	repair *repair.Service
	fitter *fitter.Fitter

	readiness readiness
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
	dataDirectory := filepath.Join(directory, profilestore.DataDirectory)
	n := &Node{
		name:      client.Identity.Name,
		client:    client,
		lock:      flock.New(filepath.Join(dataDirectory, "lock")),
		members:   membership.NewTracker(client, filepath.Join(dataDirectory, "directory")),
		admission: admission.NewController(),
	}
	if err := n.openData(dataDirectory, options); err != nil {
		return nil, errors.Join(err, n.lock.Close())
	}
	n.archive = archive.New(filepath.Join(dataDirectory, "archive"), client, n.catalog.GetPosition)
	n.panels = panels.NewRunner(client, n.members, client.Identity.GetExchangeKey())
	n.panels.HasPeerChange = n.store.HasPeerChange
	n.panels.FindUnreadableFiles = n.repair.FindUnreadableFiles
	n.fitter = fitter.New(fitter.Config{
		Node: fitterNode{n}, Client: client, Members: n.members, Catalog: n.catalog,
		MemoryLimit: cmp.Or(options.FitMemoryLimit, fitter.DefaultMemoryLimit), HedgeDelay: options.FitHedgeDelay,
	})
	files := filecache.New(cmp.Or(options.CacheSize, DefaultCacheSize))
	n.ingest = ingest.New(ingest.Config{
		Client: client, Members: n.members, Admission: n.admission, Store: n.store, Disk: n.disk, Files: files,
		Panels: n.panels,
	})
	n.registerRoutes(files)
	return n, nil
}

// openData locks directory, and opens the disk, the catalog and what maintains them.
func (n *Node) openData(directory string, options Options) (err error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	if isLocked, err := n.lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another storage node is using %s; stop it first", directory))
	}
	if err := n.checkClusterVersion(); err != nil {
		return err
	}
	n.reserve = filestore.OpenMetadataReserve(filepath.Join(directory, "reserve"))
	if err := n.client.Identity.BindDataDirectory(n.members.GetSnapshot().Directory); err != nil {
		return err
	}
	garbage := repair.NewGarbageQueue(options.CollectionDelay)
	n.disk, err = filestore.OpenDisk(filepath.Join(directory, "shards"), options.DiskCapacity, garbage.AddCandidate)
	if err != nil {
		return err
	}
	n.catalog, err = catalog.Open(filepath.Join(directory, "catalog"), n.client, n.members, garbage.AddCandidate)
	if err != nil {
		return errors.Join(err, n.disk.Close())
	}
	n.store = filestore.New(filestore.Config{
		Client: n.client, Members: n.members, Catalog: n.catalog, Disk: n.disk, WideCodeRate: options.WideCodeRate,
		OnUnreadable: func(layout *protocol.Layout, err error) { n.repair.ReportUnreadableShard(layout, err) },
	})
	n.admission.HasFailedPeer = n.store.HasUnwritableNode
	n.admission.GetContention = new(admission.ContentionMeter).GetContention
	n.admission.GetPeerRoundTrip = n.getPeerRoundTrip
	n.admission.CountNodes = func() int { return len(n.members.GetSnapshot().GetTargetNodes()) }
	n.repair, err = repair.New(repair.Config{
		Client: n.client, Members: n.members, Catalog: n.catalog, Admission: n.admission,
		Store: n.store, Disk: n.disk, Garbage: garbage, IsResponsible: n.isResponsibleForFile,
		QueueSize: options.RepairQueueSize, OrphanCheckRate: options.OrphanCheckRate,
		HasOtherLineage: func(lineage uint64) bool { return n.archive.HasOtherLineage(lineage) },
	})
	if err != nil {
		return errors.Join(err, n.catalog.Close(), n.disk.Close())
	}
	return nil
}

// checkClusterVersion refuses the formats of a later release, which this one would misread.
func (n *Node) checkClusterVersion() error {
	if version := n.members.GetSnapshot().ClusterVersion; version > protocol.LatestClusterVersion {
		return fmt.Errorf("the alliance has cluster version %d, but this release supports up to version %d; "+
			"upgrade this node", version, protocol.LatestClusterVersion)
	}
	return nil
}

func (n *Node) registerRoutes(files *filecache.Cache) {
	downloads := download.New(download.Config{
		Catalog: n.catalog, Admission: n.admission, Store: n.store, Files: files,
		ExchangeKey: n.client.Identity.GetExchangeKey(),
	})
	views := view.New(view.Config{
		Members: n.members, Catalog: n.catalog, Store: n.store, Files: files, Downloads: downloads,
	})
	n.router = rpc.NewRouter(n.members.Authorize)
	n.ingest.RegisterRoutes(n.router)
	downloads.RegisterRoutes(n.router)
	views.RegisterRoutes(n.router)
	n.store.RegisterRoutes(n.router)
	n.repair.RegisterRoutes(n.router)
	n.router.HandleRoute(http.MethodGet, protocol.ScoreStream, n.panels.ServeStream)
	rpc.Handle(n.router, protocol.GetStorageHealth, n.getHealth)
	rpc.Handle(n.router, protocol.ListPendingModels, n.fitter.ListPendingModels)
	rpc.Handle(n.router, protocol.ComputeVotes, n.fitter.ComputeVotes)
	rpc.Handle(n.router, protocol.ListVotes, n.fitter.ListVotes)
	rpc.Handle(n.router, protocol.GetVotes, n.fitter.GetVotes)
	rpc.Handle(n.router, protocol.GetStorageStatus, n.getStatus)
	rpc.Handle(n.router, protocol.CopyDirectory, n.members.CopyDirectory)
	n.archive.RegisterRoutes(n.router)
	n.catalog.RegisterRoutes(n.router)
	rpc.Handle(n.router, protocol.GetNodeReport, n.getReport)
	rpc.ServeKeyHistory(n.router, n.client.Identity)
	rpc.ServeCoordinatorAddresses(n.router, n.client)
}

// StoreFile makes file durable and passes its layout to register, without any screening.
func (n *Node) StoreFile(
	ctx context.Context, file filecache.File, register func(context.Context, protocol.Layout) error,
) error {
	return n.store.StoreFile(ctx, file, register)
}

// GetAddress returns the address at which other members reach this node.
func (n *Node) GetAddress() string { return n.client.Identity.Address }

// Run serves on listener until ctx ends or the cluster version exceeds this release, and closes the node.
func (n *Node) Run(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	n.members.OnChange = func() {
		if n.checkClusterVersion() != nil {
			cancel()
		}
	}
	refreshError := n.members.CatchUp(ctx)
	slog.Info("storage node started",
		"name", n.name, "address", listener.Addr().String(), "has_current_directory", refreshError == nil)

	var background sync.WaitGroup
	background.Go(func() {
		periodic.RunAll(
			ctx,
			func(ctx context.Context) { enrollment.MaintainCertificate(ctx, n.client) },
			n.members.Run,
			n.catalog.Run,
			n.archive.Run,
			n.reserve.Run,
			func(ctx context.Context) { n.store.Run(ctx, n.describeHealth) },
			n.repair.Run,
			n.ingest.Run,
			n.panels.Run,
			n.fitter.Run,
			n.probeDisk,
		)
	})
	err := rpc.Serve(ctx, listener, n.client.Identity.NewServerTLSConfig(), n.router)
	cancel()
	background.Wait()
	n.client.Close()
	return errors.Join(err, n.checkClusterVersion(), n.catalog.Close(), n.disk.Close(), n.lock.Close())
}
