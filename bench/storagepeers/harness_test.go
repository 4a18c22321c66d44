// Package storagebench measures storage nodes beside NATS JetStream and a plain file server.
// It is a separate module so that the product does not depend on NATS.
//
// All servers and clients of a benchmark share one process and one disk, and use mutual TLS over
// loopback, so the process's CPU time is the whole cost of an operation.
package storagebench

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

// nodeCount lets both systems survive two failures.
const nodeCount = 5

// narrowSchema makes a 0.5 MB batch of few columns, whose inspection costs little.
var narrowSchema = schema.MustParse(`{name: narrow, kind: table, one_row_per_patient: true, label: label, columns: [
	{name: a, type: integer, min: 0, max: 254}, {name: b, type: integer, min: 0, max: 254},
	{name: c, type: integer, min: 0, max: 254}, {name: d, type: integer, min: 0, max: 254},
	{name: e, type: integer, min: 0, max: 254}, {name: label, type: category, values: ["0", "1"]}]}`)

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	m.Run()
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClients performs b.N operations from clientCount goroutines, each of which calls
// newOperation once, and reports their rate, latency and CPU time.
func runClients(b *testing.B, clientCount int, newOperation func(clientIndex int) func(operationIndex int) error) {
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var group errgroup.Group
	b.ResetTimer()
	startCPUTime := getCPUTime(b)
	for clientIndex := range clientCount {
		group.Go(func() error {
			operation := newOperation(clientIndex)
			for index := int(startedCount.Add(1)) - 1; index < b.N; index = int(startedCount.Add(1)) - 1 {
				startTime := time.Now()
				if err := operation(index); err != nil {
					return err
				}
				latencies[index] = time.Since(startTime)
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(1e3*(getCPUTime(b)-startCPUTime).Seconds()/float64(b.N), "cpu_ms/op")
	b.ReportMetric(1e3*latencies[b.N/2].Seconds(), "p50_ms")
	b.ReportMetric(1e3*latencies[b.N*99/100].Seconds(), "p99_ms")
}

// exchange is five coordinators, five storage nodes, and sites that pass batches without reading them.
type exchange struct {
	*coordinatortest.Cluster
	sites          []*coordinatortest.Site
	template       *batch.Batch
	stopValidators func()
}

func startExchange(b *testing.B, siteCount int, options storage.Options) *exchange {
	cluster := coordinatortest.StartWithConfig(b, coordinatortest.Config{
		CoordinatorCount: nodeCount,
		StorageCount:     nodeCount,
		StorageMode:      coordinatortest.FullStorage,
		StorageOptions:   options,
	})
	e := &exchange{Cluster: cluster, template: newRandomBatch()}
	e.sites = e.AddSites(narrowSchema, siteCount)
	e.stopValidators = e.StartValidators(e.sites, nil)
	for index := range 2*e.GetDirectory().ColluderCount + 1 {
		release, err := e.newUploader(index)(-1-index, true)
		require.NoError(b, err)
		_, err = e.sites[index].WaitForVerdict(b.Context(), release.ReleaseID)
		require.NoError(b, err)
	}
	return e
}

func startServer(b *testing.B, run func(context.Context) error) {
	runError := make(chan error, 1)
	ctx := b.Context()
	go func() { runError <- run(ctx) }()
	b.Cleanup(func() { assert.NoError(b, <-runError) })
}

func newRandomBatch() *batch.Batch {
	random := rand.New(rand.NewPCG(1, 2))
	rows := batch.New(narrowSchema, batch.MaxRowCount)
	for index, codes := range rows.Columns {
		for row := range codes {
			codes[row] = byte(random.IntN(narrowSchema.Columns[index].LevelCount()))
		}
	}
	return rows
}

func (e *exchange) connectNodes(client *rpc.Client) *transfer.Nodes {
	nodes := transfer.NewNodes(client)
	nodes.SetAddresses(rpc.ListAddresses(e.StorageNodes))
	return nodes
}

// newUploader returns a function that uploads a different batch for each number.
func (e *exchange) newUploader(siteIndex int) func(number int, isCalibration bool) (protocol.Release, error) {
	site := e.sites[siteIndex]
	rows := batch.New(narrowSchema, e.template.RowCount)
	nodes := e.connectNodes(site.Client)
	return func(number int, isCalibration bool) (protocol.Release, error) {
		releaseID := fmt.Sprintf("release%08d", number)
		// Rotating each column separately gives new, independent rows at the cost of a copy.
		for index, codes := range e.template.Columns {
			offset := rand.IntN(len(codes))
			copy(rows.Columns[index][copy(rows.Columns[index], codes[offset:]):], codes)
		}
		return nodes.UploadBatch(context.Background(), protocol.Sign(site.SigningKey, protocol.Manifest{
			Site: site.Name, ReleaseID: releaseID, Table: site.Table, GeneratorID: site.GeneratorID,
			ContentDigest: digest.Sum(rows.Bytes()), RowCount: rows.RowCount, IsCalibration: isCalibration,
		}), rows.Bytes())
	}
}
