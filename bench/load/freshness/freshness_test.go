package freshness

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	jobCount = 300
	// meanGeneratorInterval makes most new generators arrive during another's fit.
	meanGeneratorInterval = time.Second
	lagTimeout            = 5 * time.Minute
)

var (
	cacheDirectory = flag.String(
		"generator-cache",
		filepath.Join(os.TempDir(), "cirrus-freshness"),
		"directory of the trained generators",
	)
	batchesPerSite = flag.Int("batches", 1, "batches that each site publishes before the measurement")
	rowsPerBatch   = flag.Int("rows", batch.DefaultRowCount, "rows of those batches")
	generatorCount = flag.Int("generators", 30, "new generators, which arrive at random")
	recallCount    = flag.Int("recalls", 3, "recalls of a whole site")
	isVerbose      = flag.Bool("log", false, "show the nodes' logs")
)

func BenchmarkFreshness(b *testing.B) {
	if !*isVerbose {
		slog.SetLogLoggerLevel(slog.LevelError)
	}
	scanSchema := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), scanSchema} {
		for _, siteCount := range []int{60, 600} {
			b.Run(
				fmt.Sprintf("%s/%d", tableSchema.Name, siteCount),
				func(b *testing.B) { measureFreshness(b, tableSchema, siteCount) },
			)
		}
	}
}

func measureFreshness(b *testing.B, tableSchema *schema.Schema, siteCount int) {
	e := startExchange(b, tableSchema, siteCount)
	e.publishFromSites(
		2*e.GetDirectory().ColluderCount+1,
		1,
		protocol.Manifest{RowCount: *rowsPerBatch, IsCalibration: true},
	)
	e.publishFromSites(siteCount, *batchesPerSite, protocol.Manifest{RowCount: *rowsPerBatch})
	e.JoinMember("reader", protocol.RoleReader)
	jobs := make([]*client.Client, jobCount)
	for index := range jobs {
		var err error
		jobs[index], err = client.Open(e.GetProfileDirectory("reader"))
		require.NoError(b, err)
		defer jobs[index].Close()
	}
	e.openViews(jobs)

	var outages []time.Duration
	for index := range *recallCount {
		start := time.Now()
		recall := protocol.RecallRequest{
			RequestID: fmt.Sprint("recall-", index),
			Site:      e.sites[siteCount-1-index].Name,
			Reason:    "benchmark",
		}
		coordinatortest.Call(b, e.OperatorClient, protocol.Recall, recall)
		e.openViews(jobs)
		outages = append(outages, time.Since(start))
	}
	b.ReportMetric(0, "ns/op")
	reportDurations(b, "recall", outages)
	reportDurations(b, "generator", e.measureGeneratorLags(jobs[0]))
}

func reportDurations(b *testing.B, name string, durations []time.Duration) {
	if len(durations) > 0 {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds(), name+"_p50_s")
		b.ReportMetric(durations[len(durations)-1].Seconds(), name+"_max_s")
	}
}

// openViews returns once every job has opened the latest consensus view.
func (e *exchange) openViews(jobs []*client.Client) {
	table := e.sites[0].Table
	var opens errgroup.Group
	for _, job := range jobs {
		opens.Go(func() error {
			version, err := job.GetLatestWithModel(e.b.Context(), table)
			if err == nil {
				_, err = version.OpenView(e.b.Context(), table, client.ViewConsensus)
			}
			return err
		})
	}
	require.NoError(e.b, opens.Wait())
}

// measureGeneratorLags returns the time from each new generator's accepted batch until a reader
// sees a model with that batch. The arrivals do not wait for the models.
func (e *exchange) measureGeneratorLags(reader *client.Client) []time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	lags := make([]time.Duration, *generatorCount)
	var arrivals errgroup.Group
	for siteIndex := range lags {
		require.NoError(
			e.b,
			rpc.Sleep(e.b.Context(), time.Duration(random.ExpFloat64()*float64(meanGeneratorInterval))),
		)
		site := e.sites[siteIndex]
		charge := ledgertest.NewCharge(site.Name, site.Table, protocol.ArtifactGenerator)
		charge.ArtifactID = ledgertest.MakeDigest(site.Name, "second generator")
		coordinatortest.Call(e.b, site.Client, protocol.ChargeArtifact, charge)
		arrivals.Go(func() error {
			index, err := e.publishBatch(
				siteIndex,
				protocol.Manifest{GeneratorID: charge.ArtifactID, RowCount: batch.DefaultRowCount},
			)
			if err != nil {
				return err
			}
			start := time.Now()
			err = waitForSource(e.b.Context(), reader, index)
			lags[siteIndex] = time.Since(start)
			return err
		})
	}
	require.NoError(e.b, arrivals.Wait())
	return lags
}

func waitForSource(ctx context.Context, reader *client.Client, sourceIndex int64) error {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	for nextIndex := sourceIndex + 1; ; {
		version, err := reader.WaitForVersion(ctx, nextIndex+1)
		if err != nil {
			return err
		}
		for entry, err := range version.ListEntries(ctx, nextIndex) {
			if err != nil || slices.Contains(entry.SourceIndexes, sourceIndex) {
				return err
			}
		}
		nextIndex = version.Number
	}
}
