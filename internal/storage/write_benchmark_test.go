package storage_test

import (
	"context"
	"encoding/binary"
	"flag"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
)

var (
	benchmarkNodeCount   = flag.Int("nodes", 5, "the number of storage nodes in BenchmarkStoreFile")
	benchmarkWriterCount = flag.Int("writers", 40, "the number of concurrent writes in BenchmarkStoreFile")
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func encodeLabFile(b *testing.B) []byte {
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
	require.NoError(b, err)
	fitted, err := kind.FitGenerator(simulator.Simulate(simulator.LabSchema(), 1, 1, 50_000), accountant)
	require.NoError(b, err)
	return batchfile.Encode(fitted.Sample([32]byte{}, batch.DefaultRowCount))
}

// BenchmarkStoreFile measures what all nodes together spend on making one lab file durable.
func BenchmarkStoreFile(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	cluster := coordinatortest.StartWithConfig(b, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: *benchmarkNodeCount, StorageMode: coordinatortest.FullStorage,
		StorageOptions: storage.Options{CollectionDelay: time.Hour},
	})
	cluster.GetDirectory()
	var nodes []*storage.Node
	for _, node := range cluster.Storage {
		nodes = append(nodes, node.Server)
	}
	cluster.WaitUntil(func(t *assert.CollectT) {
		for _, node := range nodes {
			require.Len(t, node.GetStore().GetHealth().ReachableNodes, len(nodes))
		}
	})
	file := filecache.NewFile(encodeLabFile(b))

	var startedCount, shardBytes atomic.Int64
	countBytes := func(_ context.Context, layout protocol.Layout) (isRepeat bool, _ error) {
		shardBytes.Add(layout.ListFiles()[0].GetStoredSize() * int64(len(layout.Nodes)) / int64(layout.DataShardCount))
		return false, nil
	}
	var compressor batchfile.Compressor
	var writers sync.WaitGroup
	b.ResetTimer()
	startCPUTime := getCPUTime(b)
	for range *benchmarkWriterCount {
		writers.Go(func() {
			for index := startedCount.Add(1); index <= int64(b.N); index = startedCount.Add(1) {
				node := nodes[int(index)%len(nodes)]
				// A stripe holds each digest once.
				written := filestore.Batch{File: file, Compressor: &compressor, Register: countBytes}
				binary.BigEndian.PutUint64(written.File.Digest[1:], uint64(index))
				assert.NoError(b, node.GetStore().StoreBatch(b.Context(), written))
			}
		})
	}
	writers.Wait()
	b.StopTimer()
	b.ReportMetric(1e3*(getCPUTime(b)-startCPUTime).Seconds()/float64(b.N), "cpu_ms/op")
	b.ReportMetric(float64(shardBytes.Load())/float64(b.N), "shard_bytes/op")
}
