package shardstore

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkPut writes lab and scan shards to five stores on one disk, from four writers each.
func BenchmarkPut(b *testing.B) {
	for _, shardSize := range []int{300_000, 7_850_000} {
		b.Run(fmt.Sprint(shardSize), func(b *testing.B) {
			stores := make([]*Store, 5)
			shard := make([]byte, shardSize)
			rand.Read(shard)
			for index := range stores {
				stores[index] = openStore(b, b.TempDir())
			}
			var group errgroup.Group
			group.SetLimit(4 * len(stores))
			b.SetBytes(int64(shardSize))
			b.ResetTimer()
			startSeconds := getCPUSeconds(b)
			for number := range b.N {
				group.Go(func() error { return stores[number%len(stores)].Put(makeAttempt(number), shard, 0) })
			}
			require.NoError(b, group.Wait())
			b.StopTimer()
			b.ReportMetric(1e3*(getCPUSeconds(b)-startSeconds)/float64(b.N), "cpu_ms/op")
		})
	}
}
