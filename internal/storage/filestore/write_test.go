package filestore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

func TestSlowOrSilentNodeIsAnOutlierButGeneralSlownessIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fast, distant shardLatency
		for range 50 {
			finishFast, finishDistant := fast.startWrite(), distant.startWrite()
			time.Sleep(10 * time.Millisecond)
			finishFast()
			time.Sleep(80 * time.Millisecond)
			finishDistant()
		}
		require.True(t, hasOutlier([]time.Duration{distant.getEstimate(), fast.getEstimate(), fast.getEstimate()}))
		require.False(t, hasOutlier([]time.Duration{distant.getEstimate(), distant.getEstimate(), fast.getEstimate()}))

		var paused shardLatency
		paused.startWrite()
		require.False(t, hasOutlier([]time.Duration{paused.getEstimate(), fast.getEstimate()}))
		time.Sleep(60 * time.Millisecond)
		require.True(t, hasOutlier([]time.Duration{paused.getEstimate(), fast.getEstimate()}))
	})
}

func TestWriteMeterReportsOnlyALastingExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter writeMeter
		countExcessWrites := func(byteCount int) (excessCount int) {
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				if meter.addBytes(byteCount); meter.getRate() > 1000 {
					excessCount++
				}
			}
			return excessCount
		}
		meter.addBytes(5000)
		require.Equal(t, 500, meter.getRate(), "one large shard is no rate")
		time.Sleep(writeMeterSeconds * time.Second)
		require.Zero(t, meter.getRate())
		require.Zero(t, countExcessWrites(90))
		require.InDelta(t, 187, countExcessWrites(200), 5)
		require.InDelta(t, 48, countExcessWrites(10), 5)
	})
}

const testInterval = 90 * time.Millisecond

// packFor offers a file of 100 bytes after each result of drawPause. It returns the longest wait, and the number of
// files in each write.
func packFor(fileCount, maxSize int, drawPause func() time.Duration) (maxWait time.Duration, writeSizes []int) {
	var mutex sync.Mutex
	recordWrite := func(_ context.Context, file StoredFile) (*protocol.Layout, error) {
		mutex.Lock()
		defer mutex.Unlock()
		writeSizes = append(writeSizes, len(file.SplitFiles()))
		return nil, nil
	}
	p := &packer{writeFile: recordWrite}
	limits := stripeLimits{interval: testInterval, maxSize: maxSize}
	var uploads sync.WaitGroup
	for index := range fileCount {
		time.Sleep(drawPause())
		file := StoredFile{File: filecache.File{
			Content: make([]byte, 100), Digest: digest.Digest{byte(index), byte(index >> 8)},
		}}
		joinTime, joined := time.Now(), p.joinStripe("site", file, limits)
		if joined == nil {
			_, _ = recordWrite(context.Background(), file)
			continue
		}
		uploads.Go(func() {
			<-joined.done
			mutex.Lock()
			defer mutex.Unlock()
			maxWait = max(maxWait, time.Since(joinTime))
		})
	}
	uploads.Wait()
	return maxWait, writeSizes
}

func TestBatchesWaitForAStripeOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		drawPauses := func(mean time.Duration) func() time.Duration {
			return func() time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
		}
		maxWait, writeSizes := packFor(1000, 1e6, drawPauses(3*testInterval))
		require.Zero(t, maxWait)
		require.Len(t, writeSizes, 1000)

		maxWait, writeSizes = packFor(1000, 1e6, drawPauses(testInterval/10))
		require.LessOrEqual(t, maxWait, testInterval)
		require.InDelta(t, 100+stripeBurstCount, len(writeSizes), 10)

		for maxSize, expectedCount := range map[int]int{350: 3, 1e6: protocol.MaxPackedFileCount} {
			maxWait, writeSizes = packFor(stripeBurstCount+1+2*expectedCount, maxSize, drawPauses(0))
			require.Zero(t, maxWait, "a full stripe starts at once")
			require.Equal(t, []int{expectedCount, expectedCount}, writeSizes[stripeBurstCount+1:])
		}
	})
}

// newDegradedStore returns 15 storage nodes, of which the last two are down, and the plan of a write to them.
func newDegradedStore() (store *Store, plan WritePlan, nodes []*Peer) {
	store = &Store{peers: &peerSet{peers: map[string]*Peer{}}}
	plan = WritePlan{WritableCount: 13, DataShardCount: 6, FaultCount: 7}
	for index := range 15 {
		node := &Peer{name: fmt.Sprint("storage-", index)}
		node.isUnwritable.Store(index >= plan.WritableCount)
		store.peers.peers[node.name] = node
		nodes, plan.Nodes = append(nodes, node), append(plan.Nodes, node.name)
	}
	return store, plan, nodes
}

// addBacklog makes node late with maxLatePendingCount shards, and returns the function that acknowledges one.
func addBacklog(node *Peer) (finishWrite func()) {
	node.lateTime.Store(new(time.Now()))
	for range maxLatePendingCount {
		finishWrite = node.shardLatency.startWrite()
	}
	return finishWrite
}

func TestLateNodeGetsNoShardWhileItHasABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, normalPlan, nodes := newDegradedStore()
		late, busy := nodes[0], nodes[1]
		finishWrite := addBacklog(late)
		addBacklog(busy)
		busy.lateTime.Store(nil)
		plan := store.excludeLateNodes(normalPlan)
		require.Equal(t, 5, plan.DataShardCount)
		require.Equal(t, 12, plan.getQuorum())
		require.False(t, plan.includesPeer(late))
		require.True(t, plan.includesPeer(busy), "pending shards alone do not make a node late")

		finishWrite()
		plan = store.excludeLateNodes(normalPlan)
		require.Equal(t, 5, plan.DataShardCount)
		require.True(t, plan.includesPeer(late))

		addBacklog(late)
		time.Sleep(latePeriod)
		require.Equal(t, normalPlan, store.excludeLateNodes(normalPlan))
	})
}

func TestLateNodesGetShardsIfThePromptOnesAreNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, normalPlan, nodes := newDegradedStore()
		for _, node := range nodes[:5] {
			addBacklog(node)
		}
		plan := store.excludeLateNodes(normalPlan)
		require.Equal(t, 1, plan.DataShardCount)
		require.Len(t, plan.backloggedNodes, 5)

		addBacklog(nodes[5])
		require.Equal(t, normalPlan, store.excludeLateNodes(normalPlan))
	})
}

func TestHedgeUsesAnOmittedNodeThatHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, normalPlan, nodes := newDegradedStore()
		addBacklog(nodes[0])
		first := store.excludeLateNodes(normalPlan)
		require.False(t, first.canOvertake(first))

		addBacklog(nodes[1])
		require.True(t, store.excludeLateNodes(normalPlan).canOvertake(first))

		nodes[0].lateTime.Store(nil)
		hedge := store.excludeLateNodes(normalPlan)
		require.Equal(t, first.DataShardCount, hedge.DataShardCount)
		require.True(t, hedge.canOvertake(first))
	})
}
