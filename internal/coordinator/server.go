// Package coordinator is the server that replicates the ledger and serves it to members.
//
// routes.go lists its endpoints.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/diskprobe"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/handover"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const checkpointCacheSize = 1024

// Server is one coordinator.
type Server struct {
	// SealPolicy may be changed before Run.
	SealPolicy tiles.SealPolicy
	// SilentNodeTimeout, if not zero, is the silence after which an epoch change takes a voter's disk for failed. It
	// may be changed before Run.
	SilentNodeTimeout time.Duration

	client      *rpc.Client
	exchangeKey pki.ExchangeKey
	replica     *replication.Replica
	router      *rpc.Router
	// background holds the goroutines that must end before the replica closes.
	isStopping atomic.Bool
	background sync.WaitGroup

	// leadership is set while this coordinator leads.
	leadership atomic.Pointer[leadership]
	// changes wakes the long polls on a topic.
	changes notifier

	blocks *batcher.Batcher[*blockPart]
	// verifications is a semaphore. It leaves threads for replication, since Go has no priorities.
	verifications chan struct{}

	limits      memberLimits
	directory   directoryCache
	checkpoints *lru.Cache[checkpointKey, protocol.CheckpointResponse]
	// archivedVersion is the highest pool version for which a leader is known to have waited for the archives.
	archivedVersion atomic.Int64
	handover        handover.Monitor
	diskProbe       diskprobe.Probe
	// storageChangeMutex keeps two removals from each counting on the other's node.
	storageChangeMutex sync.Mutex
	// announcedNodes maps the name of a storage node to its announcedNode.
	announcedNodes sync.Map

	tiles *tiles.Store
}

type topic int

const (
	topicDirectory topic = iota
	// topicSiteFields reports a new protocol.Directory.ComputeSiteDigest.
	topicSiteFields
	topicVersion
	// topicPanels reports a pending panel without a lease.
	topicPanels
)

// Open loads the coordinator whose profile is in directory. The caller must then call Run.
// For onFatal, which may be nil, see replication.Config.
func Open(directory string, onFatal func(error)) (*Server, error) {
	client, err := rpc.OpenClient(directory)
	if err != nil {
		return nil, err
	}
	if role := client.Identity.Role; role != protocol.RoleCoordinator {
		return nil, fmt.Errorf("%s holds the profile of a %s, not of a coordinator", directory, role)
	}
	s := &Server{client: client, SealPolicy: tiles.DefaultSealPolicy}
	s.tiles = tiles.NewStore(client, func() *protocol.Directory { return s.loadDirectory().Directory })
	s.blocks, s.verifications = s.newBlockBatcher(), make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	s.exchangeKey = client.Identity.GetExchangeKey()
	// During a rotation, the operator can still deliver the missing keys.
	if err := client.Identity.CheckSecrets(); err != nil && !client.Identity.GetKeyHistory().IsRotating() {
		return nil, err
	}
	if s.checkpoints, err = lru.New[checkpointKey, protocol.CheckpointResponse](checkpointCacheSize); err != nil {
		return nil, err
	}
	if err := s.openReplica(filepath.Join(directory, profilestore.DataDirectory), onFatal); err != nil {
		return nil, err
	}
	s.router = rpc.NewRouter(s.authorizeCaller)
	s.replica.RegisterRoutes(s.router)
	s.registerRoutes()
	s.openHandover()
	return s, nil
}

func (s *Server) openReplica(directory string, onFatal func(error)) (err error) {
	// Opening the database rewrites its files.
	if err := s.client.Identity.CheckAllianceMarker(); err != nil {
		return err
	}
	prefetcher := ledger.NewPrefetcher(ledger.PrefetchConfig{
		LoadKeys: s.loadSigningKeys, OpenState: func() kv.Reader { return s.replica.NewPrefetchReader() },
		Start: s.background.Go,
	})
	applyCommand := func(store kv.ReadWriter, command []byte) any {
		startTime := time.Now()
		prefetcher.WaitForPrefetch(command)
		defer replication.RecordStage("apply", replication.RecordStage("prefetch", startTime))
		return prefetcher.Apply(store, command)
	}
	s.replica, err = replication.Open(replication.Config{
		Directory: directory,
		Client:    s.client,
		Machine: replication.StateMachine{
			Initialize:       func(store kv.ReadWriter) { ledger.Initialize(store, s.client.Identity.Genesis) },
			Apply:            applyCommand,
			Prefetch:         prefetcher.Prefetch,
			SetMembers:       ledger.SetCoordinators,
			CheckFormat:      ledger.CheckFormat,
			GetStateHash:     ledger.GetStateHash,
			ListStorageNodes: ledger.ListStorageNodes,
		},
		CheckState: func(store kv.Reader) error {
			if err := ledger.CheckFormat(store); err != nil {
				return err
			}
			return s.client.Identity.BindDataDirectory(ledger.GetDirectory(store))
		},
		OnApplied:  s.handleResults,
		OnSnapshot: s.invalidateCaches,
		OnFatal:    onFatal,
	})
	if err != nil {
		return err
	}
	// An empty store has now taken the cluster version of the profile's genesis.
	if err := readLocal(s, ledger.CheckFormat); err != nil {
		return errors.Join(err, s.replica.Close())
	}
	return nil
}

// GetAddress returns the address at which other members reach this coordinator.
func (s *Server) GetAddress() string { return s.client.Identity.Address }

// Run serves on listener until ctx ends, hands over leadership, and closes the server.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	slog.Info("coordinator started", "name", s.client.Identity.Name, "address", listener.Addr().String())
	s.replica.SetSilentNodeTimeout(s.SilentNodeTimeout)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { s.isStopping.Store(true) })
	// The handover needs the HTTP server, so that stops last.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopServing()
		// An epoch change would keep the earlier release from resuming.
		if readLocal(s, ledger.IsRestoring) {
			return ledger.ErrRestoring
		}
		return s.replica.Run(ctx)
	})
	group.Go(func() error {
		return rpc.Serve(
			serveContext,
			listener,
			s.client.Identity.NewServerTLSConfig(),
			limitRequestSize(http.HandlerFunc(s.serveGuarded)),
		)
	})
	s.background.Go(func() { s.blocks.Run(serveContext) })
	s.background.Go(func() { s.followLeadership(serveContext) })
	s.background.Go(func() { s.notifySiteWatchers(ctx) })
	s.background.Go(func() { s.followKeyHistory(ctx) })
	s.background.Go(func() { s.followCoordinators(ctx) })
	s.background.Go(func() { s.runHandover(ctx) })
	s.background.Go(func() { enrollment.MaintainCertificate(serveContext, s.client) })
	err := group.Wait()
	s.background.Wait()
	s.client.Close()
	return errors.Join(err, s.replica.Close())
}

// invalidateCaches follows a replacement of the state, which may have discarded unacknowledged changes.
func (s *Server) invalidateCaches() {
	s.checkpoints.Purge()
	s.invalidateDirectory()
}

// handleResults runs on every replica after it has applied commands.
func (s *Server) handleResults(results []any) {
	hasNewVersion := false
	for _, untyped := range results {
		result, isCommand := untyped.(*ledger.Result)
		if !isCommand {
			result = &ledger.Result{HasNewDirectory: true} // The coordinators changed.
		}
		if result.HasNewDirectory {
			s.invalidateDirectory()
		}
		if current := s.leadership.Load(); current != nil && len(result.Panels)+len(result.Decided) > 0 {
			current.HandleResult(result)
		}
		hasNewVersion = hasNewVersion || result.HasNewVersion
	}
	if hasNewVersion {
		s.changes.notify(topicVersion)
	}
}
