package runner

import (
	"context"
	"errors"
	"fmt"
	"net"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/cache"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// A runner's caches share the default memory and disk space of one 'cirrus cache'.
const cacheMemorySize, cacheDiskSize = 1 << 30, 20 << 30

// countReaderProfiles returns the number of profiles that the readers use besides the observer's.
func (r *runner) countReaderProfiles() int {
	if r.CacheCount > 0 || r.isExternal() {
		return max(0, r.CacheCount)
	}
	return len(r.Workload.Cluster.Zones)
}

func (r *runner) getReaderZone(readerIndex int) string {
	return r.Workload.Cluster.GetZone(protocol.RoleReader, readerIndex)
}

// prepareReaders joins a reader profile for each of CacheCount hospital caches, which it runs inside the runner, or
// else for each zone.
func (r *runner) prepareReaders(ctx context.Context) error {
	for index := range r.countReaderProfiles() {
		server := protocol.Peer{Name: fmt.Sprintf("bench-cache-%d-%d", r.RunnerIndex, index), Role: protocol.RoleCache}
		client := protocol.Peer{Name: r.getReaderName(index * r.RunnerCount), Role: protocol.RoleReader}
		peers := []protocol.Peer{client}
		if r.CacheCount > 0 {
			peers = append(peers, server)
		}
		for _, peer := range peers {
			if err := r.cluster.JoinMember(ctx, r.operator, peer, budget.Budget{}); err != nil {
				return err
			}
			if err := r.injector.AddClient(
				r.cluster.GetProfileDirectory(peer.Name),
				r.getReaderZone(index),
			); err != nil {
				return err
			}
		}
		if r.CacheCount <= 0 {
			continue
		}
		err := r.startCache(ctx, r.cluster.GetProfileDirectory(server.Name), r.cluster.GetProfileDirectory(client.Name))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) startCache(ctx context.Context, cacheDirectory, readerDirectory string) error {
	profile, err := profilestore.Load(readerDirectory)
	if err != nil {
		return err
	}
	server, err := cache.Open(
		cacheDirectory,
		cache.Options{MemorySize: cacheMemorySize / int64(r.CacheCount), DiskSize: cacheDiskSize / int64(r.CacheCount)},
	)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	profile.Cache = listener.Addr().String()
	if err := profilestore.Save(readerDirectory, profile); err != nil {
		return errors.Join(err, listener.Close())
	}
	r.caches.Go(func() error { return server.Run(ctx, listener) })
	return nil
}

// getReaderName returns the profile of the reader at readerIndex. The observer's index is negative.
func (r *runner) getReaderName(readerIndex int) string {
	if r.countReaderProfiles() == 0 || readerIndex < 0 {
		return r.readerName
	}
	return fmt.Sprintf("%s-%d", r.readerName, readerIndex/r.RunnerCount%r.countReaderProfiles())
}
