// Package transfer moves files to and from storage nodes, and fails over between the nodes.
package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	// demotionPeriod is how long a failed node is tried last.
	demotionPeriod = 5 * time.Second
	// maxDeclineCount is the number of nodes that may decline a transfer because they are busy.
	maxDeclineCount = 4
	// initialStallTimeout ends an attempt that makes no progress. It doubles each time that one
	// transfer stalls at the same node, so that slow nodes cannot cause a loop of abandoned attempts.
	initialStallTimeout = time.Second
	// minTransferStallTimeout applies once a node has answered. It outlasts TCP retransmissions,
	// because another node would have to assemble the file and send it from the start.
	minTransferStallTimeout = 4 * time.Second
	maxStallTimeout         = 16 * time.Second
)

var errStalled = errors.New("the storage node made no progress")

// Nodes is a client of all storage nodes. It is safe for concurrent use.
type Nodes struct {
	client *rpc.Client
	// cacheClient is nil unless the profile names a cache.
	cacheClient *rpc.Client

	mutex        sync.Mutex
	addresses    []string
	demotedUntil map[string]time.Time
}

// NewNodes returns a client that knows no storage node until SetAddresses is called.
func NewNodes(client *rpc.Client) *Nodes {
	nodes := &Nodes{client: client, demotedUntil: map[string]time.Time{}}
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

// routing selects the order in which servers are tried.
type routing struct {
	// key orders the nodes by rendezvous hashing, so that one node assembles and caches each file.
	key digest.Digest
	// preferredAddress, if set, is tried first.
	preferredAddress string
}

// computeReleaseKey returns the routing key that a batch's upload and its reads share.
func computeReleaseKey(site, releaseID string) digest.Digest {
	return digest.Sum([]byte(site + "/" + releaseID))
}

// routeRead prefers the hospital's cache.
func (n *Nodes) routeRead(key digest.Digest) routing { return routing{key, n.client.Identity.Cache} }

func (n *Nodes) rankAddresses(route routing) []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	addresses := slices.Clone(n.addresses)
	if route.preferredAddress != "" && !slices.Contains(addresses, route.preferredAddress) {
		addresses = append(addresses, route.preferredAddress)
	}
	now := time.Now()
	ranks := make(map[string][]byte, len(addresses))
	for _, address := range addresses {
		rank := digest.Sum(append(route.key[:], address...))
		switch {
		case now.Before(n.demotedUntil[address]):
			rank[0] = 2
		case address == route.preferredAddress:
			rank[0] = 0
		default:
			rank[0] = 1
		}
		ranks[address] = rank[:]
	}
	slices.SortFunc(addresses, func(a, b string) int { return bytes.Compare(ranks[a], ranks[b]) })
	return addresses
}

// attempt is one request to one server.
type attempt struct {
	client         *rpc.Client
	address        string
	stallTimeout   time.Duration
	stallTimer     *time.Timer
	hasAlternative bool
}

// extendHeader returns a copy of header that tells the node whether it may decline.
func (a *attempt) extendHeader(header http.Header) http.Header {
	extended := http.Header{}
	maps.Copy(extended, header)
	if a.hasAlternative {
		extended.Set(protocol.AlternativeHeader, "1")
	}
	return extended
}

func (a *attempt) reportProgress() { a.stallTimer.Reset(max(a.stallTimeout, minTransferStallTimeout)) }

// runWithFailover tries the servers in order, and repeats that until one gives a final answer.
func runWithFailover[Result any](
	ctx context.Context, nodes *Nodes, route routing, send func(context.Context, *attempt) (Result, error),
) (Result, error) {
	stallTimeouts := map[string]time.Duration{}
	var remaining []string
	attemptCount := 0
	return rpc.RetryTransient(ctx, func(ctx context.Context) (result Result, err error) {
		if len(remaining) == 0 {
			if remaining = nodes.rankAddresses(route); len(remaining) == 0 {
				return result, protocol.NewError(protocol.CodeUnavailable, "no coordinator has listed the storage nodes yet")
			}
		}
		attemptContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stallTimeout := cmp.Or(stallTimeouts[remaining[0]], initialStallTimeout)
		attemptCount++
		stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
		current := &attempt{nodes.client, remaining[0], stallTimeout, stallTimer, attemptCount <= maxDeclineCount}
		defer current.stallTimer.Stop()
		if remaining = remaining[1:]; current.address == nodes.client.Identity.Cache {
			current.client = nodes.cacheClient
		}

		if result, err = send(attemptContext, current); protocol.IsTransient(err) && ctx.Err() == nil {
			if !protocol.ConvertError(err).IsDeclined {
				nodes.demoteNode(current.address)
			}
			if errors.Is(context.Cause(attemptContext), errStalled) {
				stallTimeouts[current.address] = min(2*stallTimeout, maxStallTimeout)
			}
		}
		return result, err
	})
}

func (n *Nodes) demoteNode(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.demotedUntil[address] = time.Now().Add(demotionPeriod)
}
