// Package cache is a read-only server through which a hospital's jobs fetch each file once.
// Clients verify its checkpoints, pages and published files, and render consensus views from verified models.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/diskcache"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
	"cirrus.example/cirrus/internal/viewrender"
)

const (
	maxResponseCount = 1024
	noExpiry         = 0
	// A forwarded query waits for a round trip, and not for a processor.
	maxQueryCount = 64
	// The readers share fewer forwarded calls than a storage node takes from one member.
	sharedForwardCount, minForwardCount = 3072, 8
	// forwardCancelDelay outlasts a long poll.
	forwardCancelDelay = protocol.PollTimeout + time.Second
)

// Options hold the capacities of a cache, in bytes.
type Options struct{ MemorySize, DiskSize int64 }

// Server is one cache.
type Server struct {
	client       *rpc.Client
	members      *membership.Tracker
	nodes        *transfer.Nodes
	memory       *filecache.Cache
	disk         *diskcache.Cache
	renderer     *viewrender.Renderer
	entries      *expirable.LRU[digest.Digest, *protocol.Entry]
	forwardSlots *quota.Pool
}

// Open loads the cache whose profile is in directory. The caller must then call Run.
func Open(directory string, options Options) (*Server, error) {
	client, err := rpc.OpenClient(directory)
	if err != nil {
		return nil, err
	}
	if role := client.Identity.Role; role != protocol.RoleCache {
		return nil, fmt.Errorf(
			"%s holds the profile of a %s; ask the operator for an invitation with role cache",
			directory,
			role,
		)
	}
	// A cache that named itself as its cache would wait for itself.
	client.Identity.Cache = ""
	dataDirectory := filepath.Join(directory, profilestore.DataDirectory)
	if err := durable.MakeDirectory(dataDirectory); err != nil {
		return nil, err
	}
	members := membership.NewTracker(client, filepath.Join(dataDirectory, "directory"))
	if err := client.Identity.BindDataDirectory(members.GetSnapshot().Directory); err != nil {
		return nil, err
	}
	s := &Server{
		client:       client,
		members:      members,
		nodes:        transfer.NewNodes(client),
		memory:       filecache.New(options.MemorySize),
		disk:         diskcache.New(filepath.Join(dataDirectory, "files-v2"), options.DiskSize),
		entries:      expirable.NewLRU[digest.Digest, *protocol.Entry](maxResponseCount, nil, noExpiry),
		forwardSlots: quota.NewPool(sharedForwardCount, minForwardCount),
	}
	s.renderer = viewrender.New(func(ctx context.Context, entry *protocol.Entry) ([]byte, error) {
		return s.readFile(ctx, entry.FileDigest)
	})
	earlierFiles := filepath.Join(dataDirectory, "files-v1")
	return s, errors.Join(
		os.RemoveAll(earlierFiles),
		s.disk.EvictFiles(options.DiskSize),
	)
}

// Run serves on listener until ctx ends.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	router := rpc.NewRouter(s.members.Authorize)
	router.SetMaxQueryCount(maxQueryCount)
	router.HandleRoute(http.MethodGet, protocol.FileRoute, s.limitTransfers(s.serveFile))
	router.HandleRoute(http.MethodGet, protocol.ViewRoute, s.limitTransfers(s.serveView))
	rpc.ServeKeyHistory(router, s.client.Identity)
	// These are not stored, because a node that has missed a new pool ID answers for the earlier pool.
	rpc.Handle(router, protocol.GetPage, newForwarder(s, protocol.GetPage))
	rpc.Handle(router, protocol.DescribeModel, newForwarder(s, protocol.DescribeModel))
	// These change: the signing key after a restore, the pending models, the directory and the recalls.
	rpc.Handle(router, protocol.GetCheckpoint, newForwarder(s, protocol.GetCheckpoint))
	rpc.Handle(router, protocol.ListPendingModels, newForwarder(s, protocol.ListPendingModels))
	rpc.Handle(router, protocol.GetLogIndex, newForwarder(s, protocol.GetLogIndex))
	rpc.Handle(router, protocol.GetLatest, newForwarder(s, protocol.GetLatest))
	rpc.Handle(router, protocol.GetReaderDirectory, newForwarder(s, protocol.GetReaderDirectory))
	rpc.Handle(router, protocol.FindEntry, newForwarder(s, protocol.FindEntry))
	rpc.Handle(router, protocol.DescribeBatches, newForwarder(s, protocol.DescribeBatches))
	rpc.Handle(router, protocol.SummarizeTable, newForwarder(s, protocol.SummarizeTable))
	// Jobs rarely repeat these.
	rpc.Handle(router, protocol.GetEntries, newForwarder(s, protocol.GetEntries))
	rpc.Handle(router, protocol.LocateBatches, newForwarder(s, protocol.LocateBatches))

	refreshError := s.members.CatchUp(ctx)
	slog.Info("cache started", "address", listener.Addr().String(), "has_current_directory", refreshError == nil)
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { s.members.Run(ctx) })
	background.Go(func() { enrollment.MaintainCertificate(ctx, s.client) })
	err := rpc.Serve(ctx, listener, s.client.Identity.NewServerTLSConfig(), router)
	cancel()
	background.Wait()
	s.client.Close()
	return err
}

func (s *Server) getNodes() *transfer.Nodes {
	s.nodes.SetAddresses(rpc.ListAddresses(s.members.GetSnapshot().StorageNodes))
	return s.nodes
}

func newForwarder[Request, Response any](
	s *Server, endpoint protocol.Endpoint[Request, Response],
) func(context.Context, protocol.Peer, Request) (Response, error) {
	return func(ctx context.Context, caller protocol.Peer, request Request) (response Response, _ error) {
		slots := s.forwardSlots.GetAccount(caller.Name)
		if err := slots.Acquire(ctx, 1); err != nil {
			return response, err
		}
		defer slots.Release(1)
		// A storage node would charge the cache for the calls that one of its readers abandons.
		forwarded, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(forwardCancelDelay, cancel) })()
		return transfer.CallAny(forwarded, s.getNodes(), endpoint, request)
	}
}

// limitTransfers precedes the lookup of a file's entry, which is a call to a storage node.
func (s *Server) limitTransfers(handler rpc.RouteHandler) rpc.RouteHandler {
	return func(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
		finish, err := s.memory.StartTransfer(writer, request, caller.Name, http.StatusContinue)
		if err != nil {
			return err
		}
		defer finish()
		return handler(writer, request, caller)
	}
}

// readFile needs no check of its own, because storage nodes give a cache only files of the pool.
func (s *Server) readFile(ctx context.Context, fileDigest digest.Digest) ([]byte, error) {
	if content, isCached := s.disk.LoadFile(fileDigest, nil); isCached {
		return content, nil
	}
	content, err := s.getNodes().DownloadFile(ctx, fileDigest, nil)
	if err == nil {
		if err := s.disk.SaveFile(fileDigest, content); err != nil {
			slog.Warn("a file was not cached on disk", "error", err)
		}
	}
	return content, err
}

func (s *Server) serveFile(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	fileDigest, err := rpc.ParsePathDigest(request, "digest")
	if err != nil {
		return err
	}
	load := func(ctx context.Context) (filecache.File, error) {
		content, err := s.readFile(ctx, fileDigest)
		return filecache.File{Content: content, Digest: fileDigest}, err
	}
	size, err := s.findFileSize(request.Context(), writer, fileDigest)
	if err != nil {
		return err
	}
	writer = progressWriter{writer, s.nodes, time.Now()}
	file := filecache.Request{Key: fileDigest, Size: size, Member: caller.Name, Load: load, DetectsStalls: true}
	return s.memory.ServeFile(writer, request, file)
}

// findFileSize returns the memory to reserve for a file. It asks a storage node only for one that is not cached.
func (s *Server) findFileSize(
	ctx context.Context,
	writer http.ResponseWriter,
	fileDigest digest.Digest,
) (int64, error) {
	if size, isCached := s.memory.GetSize(fileDigest); isCached {
		return size, nil
	}
	if size, isCached := s.disk.GetFileSize(fileDigest); isCached {
		return size, nil
	}
	// This extends the reader's stall timeout for the call, which may share a slow link with downloads.
	writer.WriteHeader(http.StatusContinue)
	entry, err := s.findEntry(ctx, fileDigest)
	if err != nil {
		return 0, err
	}
	return entry.FileSize, nil
}
