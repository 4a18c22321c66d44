// Package filestore codes files over all storage nodes, and assembles them again. It holds this node's
// disk, its view of the other nodes, and both ends of the routes that carry shards.
package filestore

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Config holds what a Store uses.
type Config struct {
	Client  *rpc.Client
	Members *membership.Tracker
	Catalog *catalog.Catalog
	Disk    *Disk
	// WideCodeRate is the write rate of a disk, in bytes a second, from which batches get the wide code.
	WideCodeRate int
	// OnUnreadable is called when this node's shard of a layout is absent or corrupt.
	OnUnreadable func(*protocol.Layout, error)
}

// Store is safe for concurrent use.
type Store struct {
	name         string
	client       *rpc.Client
	members      *membership.Tracker
	catalog      *catalog.Catalog
	disk         *Disk
	peers        *peerSet
	wideCodeRate int
	onUnreadable func(*protocol.Layout, error)
	packer       *packer
	// getShard is Peer.GetShard, which tests replace.
	getShard func(*Peer, context.Context, *protocol.Layout, int, *Progress) ([]byte, error)
	// batchSizes maps a site to the int64 size of its last upload.
	batchSizes sync.Map
	// minAttemptTimeMs follows the ledger's last answer, so that no wrong clock stops the writes.
	minAttemptTimeMs atomic.Int64
}

// New returns a store. The caller must then call Run.
func New(config Config) *Store {
	s := &Store{
		name:         config.Client.Identity.Name,
		client:       config.Client,
		members:      config.Members,
		catalog:      config.Catalog,
		disk:         config.Disk,
		peers:        newPeerSet(config.Client, config.Members, config.Disk),
		wideCodeRate: cmp.Or(config.WideCodeRate, DefaultWideCodeRate),
		onUnreadable: config.OnUnreadable,
		getShard:     (*Peer).GetShard,
	}
	s.packer = &packer{writeFile: s.writeBatches, balances: map[string]int64{}}
	return s
}

// RegisterRoutes serves shards, tiles and the reason why a write would fail.
func (s *Store) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodGet, protocol.ShardRoute, s.serveShard)
	router.HandleRoute(http.MethodPut, protocol.ShardRoute, s.receiveShard)
	router.HandleRoute(http.MethodGet, protocol.ShardStreamRoute, s.serveShardStream)
	rpc.Handle(router, protocol.GetWriteProblem, s.getWriteProblem)
	rpc.Handle(router, protocol.StoreTile, s.storeTile)
	rpc.Handle(router, protocol.ReadTile, s.readTile)
}

// Run monitors the disk and the other nodes until ctx ends. describeHealth returns the answer to a heartbeat.
func (s *Store) Run(ctx context.Context, describeHealth func() protocol.StorageHealth) {
	periodic.RunAll(ctx, func(ctx context.Context) { s.peers.monitorPeers(ctx, describeHealth) },
		s.disk.monitorDisk, s.disk.monitorStalls, s.disk.monitorSegments)
}

// GetPeer returns the named storage node, which may be this one.
func (s *Store) GetPeer(name string) *Peer { return s.peers.getPeer(name) }

// HasUnwritableNode reports whether any target node is presumed to take no shards.
func (s *Store) HasUnwritableNode() bool {
	return len(s.peers.listUnwritable(s.members.GetSnapshot().GetTargetNodes())) > 0
}

// GetHealth fills in the fields that describe the disk and the other nodes.
func (s *Store) GetHealth() protocol.StorageHealth {
	health := s.disk.getHealth(s.name)
	directory := s.members.GetSnapshot()
	health.UnwritableNodes = s.peers.listUnwritable(directory.GetTargetNodes())
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	health.ReachableNodes = s.peers.listReachable(nodes)
	return health
}

// HasBrokenLink reports whether the named node is unreachable from this one, but may be running: it still
// sends heartbeats, or another node reaches it, or the first heartbeat to another node is pending.
func (s *Store) HasBrokenLink(name string) bool {
	target := s.GetPeer(name)
	if !target.IsUnreachable() {
		return false
	}
	directory := s.members.GetSnapshot()
	nodes := slices.Concat(directory.StorageNodes, directory.NextStorageNodes)
	return target.hasRecentIncomingHeartbeat() || slices.ContainsFunc(nodes, func(node protocol.Node) bool {
		health := s.GetPeer(node.Name).GetHealth()
		return health == nil || slices.Contains(health.ReachableNodes, name)
	})
}
