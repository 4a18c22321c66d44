// Package cache is a read-only server through which a hospital's jobs fetch each file once.
// Clients verify its checkpoints, pages and published files, but must trust it for consensus views.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/storage/filecache"
	"cirrus.example/cirrus/internal/storage/membership"
	"cirrus.example/cirrus/internal/transfer"
)

const (
	maxResponseCount = 1024
	// reservedFileSize is reserved for a download, whose size is unknown. It fits a scan batch.
	reservedFileSize = 16 << 20
	// viewKeyPrefix skips the views that release 0.3.0 saved, which declare that they have no nulls.
	viewKeyPrefix = "view 2"
)

// Options hold the capacities of a cache, in bytes.
type Options struct{ MemorySize, DiskSize int64 }

// Server is one cache.
type Server struct {
	client  *rpc.Client
	members *membership.Tracker
	nodes   *transfer.Nodes
	memory  *filecache.Cache
	disk    *diskCache
}

// Open loads the cache whose profile is in directory. The caller must then call Run.
func Open(directory string, options Options) (*Server, error) {
	client, err := rpc.OpenClient(directory)
	if err != nil {
		return nil, err
	}
	if role := client.Identity.Role; role != protocol.RoleCache {
		return nil, fmt.Errorf("%s holds the profile of a %s; ask the operator for an invitation with role cache", directory, role)
	}
	// A cache that named itself as its cache would wait for itself.
	client.Identity.Cache = ""
	disk, err := openDiskCache(filepath.Join(directory, pki.DataDirectory, "files-v1"), options.DiskSize)
	if err != nil {
		return nil, err
	}
	members := membership.NewTracker(client, filepath.Join(directory, pki.DataDirectory, "directory"))
	return &Server{client, members, transfer.NewNodes(client), filecache.New(options.MemorySize), disk}, nil
}

// Run serves on listener until ctx ends.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	router := rpc.NewRouter(s.members.Authorize)
	router.HandleRoute(http.MethodGet, protocol.FileRoute, s.serveFile)
	router.HandleRoute(http.MethodGet, protocol.ViewRoute, s.serveView)
	forwardImmutable(s, router, protocol.GetPage)
	forwardImmutable(s, router, protocol.DescribeModel)
	// These change: the signing key after a restore, the pending models, and the list of recalls.
	rpc.Handle(router, protocol.GetCheckpoint, newForwarder(s, protocol.GetCheckpoint))
	rpc.Handle(router, protocol.ListPendingModels, newForwarder(s, protocol.ListPendingModels))
	rpc.Handle(router, protocol.GetLogIndex, newForwarder(s, protocol.GetLogIndex))

	refreshError := s.members.CatchUp(ctx)
	slog.Info("cache started", "address", listener.Addr().String(), "has_current_directory", refreshError == nil)
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { s.members.Run(ctx) })
	background.Go(func() { s.client.MaintainCertificate(ctx) })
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
	return func(ctx context.Context, _ protocol.Peer, request Request) (Response, error) {
		return transfer.CallAny(ctx, s.getNodes(), endpoint, request)
	}
}

func forwardImmutable[Request comparable, Response any](s *Server, router *rpc.Router, endpoint protocol.Endpoint[Request, Response]) {
	const noExpiry = 0
	responses, forward := expirable.NewLRU[Request, Response](maxResponseCount, nil, noExpiry), newForwarder(s, endpoint)
	rpc.Handle(router, endpoint, func(ctx context.Context, caller protocol.Peer, request Request) (Response, error) {
		if response, isCached := responses.Get(request); isCached {
			return response, nil
		}
		response, err := forward(ctx, caller, request)
		if err == nil {
			responses.Add(request, response)
		}
		return response, err
	})
}

// serveFile needs no check of its own, because storage nodes give a cache only files of the pool.
func (s *Server) serveFile(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	fileDigest, err := rpc.ParsePathDigest(request, "digest")
	if err != nil {
		return err
	}
	return s.serveCached(writer, request, fileDigest, func(ctx context.Context) (filecache.File, error) {
		content, err := s.getNodes().DownloadFile(ctx, fileDigest, nil)
		return filecache.File{Content: content, Digest: fileDigest}, err
	})
}

func (s *Server) serveView(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	modelDigest, modelError := rpc.ParsePathDigest(request, "model")
	fileDigest, fileError := rpc.ParsePathDigest(request, "digest")
	if err := errors.Join(modelError, fileError); err != nil {
		return err
	}
	return s.serveCached(writer, request, digest.Sum(slices.Concat([]byte(viewKeyPrefix), modelDigest[:], fileDigest[:])), func(ctx context.Context) (filecache.File, error) {
		content, err := s.getNodes().DownloadView(ctx, modelDigest, fileDigest, nil)
		return filecache.NewFile(content), err
	})
}

func (s *Server) serveCached(writer http.ResponseWriter, request *http.Request, key digest.Digest, download func(context.Context) (filecache.File, error)) error {
	load := func(ctx context.Context) (filecache.File, error) {
		if file, isCached := s.disk.loadFile(key); isCached {
			return file, nil
		}
		file, err := download(ctx)
		if err == nil {
			s.disk.saveFile(key, file)
		}
		return file, err
	}
	return s.memory.ServeFile(writer, request, filecache.Request{Key: key, Size: reservedFileSize, Load: load})
}
