package replication

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

var stateMiB = flag.Int("state-mib", 4096, "the size of the state in BenchmarkLargeState")

// generateState yields incompressible pairs of 256 bytes.
func generateState(yield func(*core.ArchiveChunk) bool) {
	const keySize, valueSize, pairsPerMiB = 16, 240, 4096
	random := rand.NewChaCha8([32]byte{})
	for chunkIndex := range *stateMiB {
		pairs := make([]core.Pair, pairsPerMiB)
		for index := range pairs {
			pairs[index] = core.Pair{
				Key:   fmt.Appendf(nil, "%0*d", keySize, chunkIndex*pairsPerMiB+index),
				Value: make([]byte, valueSize),
			}
			_, _ = random.Read(pairs[index].Value)
		}
		if !yield(&core.ArchiveChunk{Pairs: pairs}) {
			return
		}
	}
}

// BenchmarkLargeState times the copy to a new member, and then a restart of both members.
func BenchmarkLargeState(b *testing.B) {
	group := newTestGroup(b, 1, 0)
	founder := group.members[0]
	group.commitCommands(0, 1)
	founder.stop()
	replica, err := Open(group.makeConfig(founder))
	require.NoError(b, err)
	for chunk := range generateState {
		replica.store.Update(false, func(transaction core.Transaction) {
			state := core.NewStateWriter(transaction)
			for _, pair := range chunk.Pairs {
				state.Set(pair.Key, pair.Value)
			}
		})
	}
	require.NoError(b, core.DiscardAppliedEntries(replica.store))
	require.NoError(b, replica.Close())
	group.startMember(founder)
	group.waitForLeader()

	start := time.Now()
	added := group.startNewMember()
	require.NoError(
		b,
		group.callLeader(
			func(ctx context.Context, leader *Replica) error { return leader.AddMember(ctx, added.self, "") },
		),
	)
	var maxLatency time.Duration
	count := uint64(1)
	for ; !added.readStatus().IsRecovered; count++ {
		commandStart := time.Now()
		group.commitCommands(count, count+1)
		maxLatency = max(maxLatency, time.Since(commandStart))
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(*stateMiB)/time.Since(start).Seconds(), "copy-MiB/s")
	b.ReportMetric(float64(maxLatency.Milliseconds()), "max-commit-ms")

	added.stop()
	founder.stop()
	start = time.Now()
	group.startMember(founder)
	group.startMember(added)
	group.commitCommands(count, count+1)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "restart-ms")
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-rss-MiB")
}

// BenchmarkPropose commits 300-byte commands on five replicas.
func BenchmarkPropose(b *testing.B) {
	for _, clientCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			group := newTestGroup(b, 5, 0)
			group.waitForFollower()
			leader := group.waitForLeader()
			var sequence atomic.Int64
			var clients errgroup.Group
			b.ResetTimer()
			for range clientCount {
				clients.Go(func() (err error) {
					for number := sequence.Add(1); err == nil && number <= int64(b.N); number = sequence.Add(1) {
						_, err = leader.Propose(b.Context(), fmt.Appendf(nil, "%-300d", number))
					}
					return err
				})
			}
			require.NoError(b, clients.Wait())
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}
