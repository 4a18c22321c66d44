// Package transfer moves files to and from storage nodes, and hedges and fails over between the nodes.
// See journal/hedged-transfers.md.
package transfer

import (
	"bytes"
	"crypto/rand"
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// demotionPeriod is how long a node that failed or was overtaken is tried last.
const demotionPeriod = 5 * time.Second

// stalledCacheDemotionPeriod is longer, because an attempt at a cache is not hedged, and so delays its read.
const stalledCacheDemotionPeriod = time.Minute

// The least hedge delays. An acknowledgement's exceeds the node's own hedge of its shard writes.
const (
	minUploadStartDelay     = 100 * time.Millisecond
	minAcknowledgementDelay = 300 * time.Millisecond
	minReadDelay            = 250 * time.Millisecond
)

// acknowledgementTimePerByte extends the least delay for the node's work on a larger batch.
const acknowledgementTimePerByte = 100 * time.Nanosecond

// Nodes is a client of all storage nodes. It is safe for concurrent use.
type Nodes struct {
	// OnFailures is called at each failure of a transfer that has failed at every node, or
	// reportedFailureCount times. It must not block, and must be set before the first transfer.
	OnFailures func()
	// IsCompressionAllowed is set once every node takes protocol.UploadEncoding.
	IsCompressionAllowed atomic.Bool

	client *rpc.Client
	// cacheClient is nil unless the profile names a cache.
	cacheClient *rpc.Client
	// clientKey routes this client's calls to one node. They then share a connection, and none asks
	// a node about a version that it has yet to copy.
	clientKey digest.Digest

	uploadStarts, calls, downloadStarts latencyWindow
	downloadChunks                      latencyWindow
	isTrialPermitTaken                  atomic.Bool
	uploadDelayTime                     atomic.Pointer[time.Time]
	slowBodyTime                        atomic.Pointer[time.Time]
	progressTime                        atomic.Pointer[time.Time]
	downloads                           downloadLimit
	downloadConnections                 *semaphore.Weighted

	mutex        sync.Mutex
	addresses    []string
	demotedUntil map[string]time.Time
	// latencyWindows covers each size of upload, and each endpoint with long polls.
	latencyWindows map[string]*latencyWindow
}

// NewNodes returns a client that knows no storage node until SetAddresses is called.
func NewNodes(client *rpc.Client) *Nodes {
	nodes := &Nodes{
		OnFailures: func() {}, client: client, clientKey: digest.Sum([]byte(rand.Text())),
		demotedUntil: map[string]time.Time{}, latencyWindows: map[string]*latencyWindow{},
	}
	nodes.uploadStarts.minDelay = minUploadStartDelay
	connectionCount := maxDownloadConnectionCount
	if client.Identity.Role == protocol.RoleCache {
		connectionCount = maxCacheConnectionCount
	}
	nodes.downloadConnections, nodes.downloads.ceiling = semaphore.NewWeighted(
		int64(connectionCount),
	), connectionCount/2
	nodes.calls.minDelay = minReadDelay
	nodes.downloadStarts.minDelay = minReadDelay
	nodes.downloadChunks.minDelay = minReadDelay
	if client.Identity.Cache != "" {
		nodes.cacheClient = rpc.NewCacheClient(client.Identity)
	}
	return nodes
}

// Close releases the connections to the cache.
func (n *Nodes) Close() {
	if n.cacheClient != nil {
		n.cacheClient.Close()
	}
}

// SetAddresses replaces the list of storage nodes.
func (n *Nodes) SetAddresses(addresses []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addresses = addresses
}

func (n *Nodes) getAddresses() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addresses
}

// routing selects the order in which servers are tried.
type routing struct {
	// key orders the nodes by rendezvous hashing, so that one node assembles and caches each file.
	key digest.Digest
	// preferredAddress, if set, is tried first.
	preferredAddress string
	// startLatencies hedges the wait for a server's first answer, and finishLatencies the wait
	// after attempt.start. A stage without a window is not hedged.
	startLatencies, finishLatencies *latencyWindow
	// chunkLatencies replaces finishLatencies for a download, whose time follows its size.
	chunkLatencies *latencyWindow
	// isCall distinguishes a control call from the transfer of a file.
	isCall bool
	// limit applies only to downloads.
	limit *downloadLimit
}

// getDemotionKey keeps a failed call from demoting the cache for files. A cache answers a call only once it has crossed
// the hospital's link, and files that bypassed the cache would load that link further.
func (r routing) getDemotionKey(address string) string {
	if r.isCall && address == r.preferredAddress {
		return address + "/calls"
	}
	return address
}

// computeReleaseKey returns the routing key that a batch's upload and its reads share.
func computeReleaseKey(site, releaseID string) digest.Digest {
	return digest.Sum([]byte(site + "/" + releaseID))
}

// routeRead prefers the hospital's cache.
func (n *Nodes) routeRead(key digest.Digest) routing {
	return routing{
		key: key, preferredAddress: n.client.Identity.Cache, startLatencies: &n.downloadStarts, limit: &n.downloads,
		chunkLatencies: &n.downloadChunks,
	}
}

func (n *Nodes) routeUpload(key digest.Digest, size int) routing {
	// The node's work follows the size, so each power of two has its own window.
	minDelay := minAcknowledgementDelay + time.Duration(size)*acknowledgementTimePerByte
	acknowledgements := n.getLatencyWindow(strconv.Itoa(bits.Len(uint(size))), minDelay)
	return routing{key: key, startLatencies: &n.uploadStarts, finishLatencies: acknowledgements}
}

// getLatencyWindow returns the named window, which it creates with minDelay at its first use.
func (n *Nodes) getLatencyWindow(name string, minDelay time.Duration) *latencyWindow {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.latencyWindows[name] == nil {
		n.latencyWindows[name] = &latencyWindow{minDelay: minDelay}
	}
	return n.latencyWindows[name]
}

func (n *Nodes) rankAddresses(route routing) []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	addresses := slices.Clone(n.addresses)
	if route.preferredAddress != "" && !slices.Contains(addresses, route.preferredAddress) {
		addresses = append(addresses, route.preferredAddress)
	}
	now := time.Now()
	ranks := make(map[string][]byte, len(addresses))
	preferredCount, ordinaryCount := 0, 0
	for _, address := range addresses {
		rank := digest.Sum(append(route.key[:], address...))
		switch {
		case now.Before(n.demotedUntil[address]) || now.Before(n.demotedUntil[route.getDemotionKey(address)]):
			rank[0] = 2
		case address == route.preferredAddress:
			rank[0] = 0
			preferredCount++
		default:
			rank[0] = 1
			ordinaryCount++
		}
		ranks[address] = rank[:]
	}
	slices.SortFunc(addresses, func(a, b string) int { return bytes.Compare(ranks[a], ranks[b]) })
	ordinary := addresses[preferredCount:][:ordinaryCount]
	preferNear(ordinary, n.client.SelectNearAddresses(ordinary), route.key)
	return addresses
}

func (n *Nodes) demoteNode(address string) { n.demoteNodeFor(address, demotionPeriod) }

func (n *Nodes) demoteNodeFor(address string, period time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if until := time.Now().Add(period); until.After(n.demotedUntil[address]) {
		n.demotedUntil[address] = until
	}
}
