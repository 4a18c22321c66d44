package coordinator_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var (
	allianceDirectory = flag.String(
		"alliance",
		"",
		"directory of a test alliance without sites whose coordinators are running (default: three in this process)",
	)
	loadSiteCount     = flag.Int("sites", 60, "number of sites")
	loadReaderCount   = flag.Int("readers", 10, "number of readers, each of which opens a random version every 5 s")
	releasesPerMinute = flag.Int("rate", 10_000, "releases per minute")
)

const (
	readInterval        = 5 * time.Second
	maxPendingPublishes = 512
)

type latencyLog struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencyLog) addSample(start time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, time.Since(start))
}

func (l *latencyLog) reportQuantiles(b *testing.B, name string) {
	slices.Sort(l.samples)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(
			l.samples[len(l.samples)*percentile/100].Seconds()*1000,
			fmt.Sprintf("%s-p%d-ms", name, percentile),
		)
	}
}

// openRandomVersion makes the calls with which a client opens a version and lists one page.
func openRandomVersion(ctx context.Context, reader *rpc.Client) error {
	latest, err := rpc.CallLeader(ctx, reader, protocol.GetLatest, protocol.LatestRequest{})
	if err != nil {
		return err
	}
	tree, err := poollog.OpenCheckpoint(latest.Note, reader.Identity.PoolVerifier)
	if err != nil || tree.N == 0 {
		return err
	}
	version := 1 + rand.N(tree.N)
	_, err = rpc.CallLeader(
		ctx,
		reader,
		protocol.GetCheckpoint,
		protocol.CheckpointRequest{Version: version, KnownVersion: tree.N},
	)
	if err != nil {
		return err
	}
	_, err = rpc.CallLeader(
		ctx,
		reader,
		protocol.GetPage,
		protocol.PageRequest{Version: version, Start: rand.N(version) / protocol.PageSize * protocol.PageSize},
	)
	return err
}

// BenchmarkReleases loads the coordinators and the panels alone: no file is stored, and validators answer at
// once. Latency runs from the scheduled start of a release to its verdict. Set the number of
// releases with -benchtime=5000x.
func BenchmarkReleases(b *testing.B) {
	var cluster *coordinatortest.Cluster
	if *allianceDirectory == "" {
		cluster = coordinatortest.Start(b, 3, 5)
	} else {
		cluster = coordinatortest.Connect(b, *allianceDirectory)
	}
	sites := cluster.AddSites(simulator.LabSchema(), *loadSiteCount)
	stopValidators := cluster.StartValidators(sites, nil)
	cluster.CalibrateTable(sites)
	stopValidators()
	var nodes []*coordinatortest.PanelNode
	var addresses []string
	for index := range cluster.StorageNodes {
		nodes = append(nodes, cluster.StartPanelNode(index))
		addresses = append(addresses, nodes[index].Address)
	}
	cluster.ConnectValidators(sites, nil, func() []string { return addresses })

	var publishLatencies, openLatencies latencyLog
	var readers, publishers errgroup.Group
	readContext, stopReaders := context.WithCancel(b.Context())
	for index := range *loadReaderCount {
		reader := rpc.NewClient(sites[index%len(sites)].Client.Identity)
		readers.Go(func() (err error) {
			defer reader.Close()
			for err == nil && rpc.Sleep(readContext, rand.N(2*readInterval)) == nil {
				start := time.Now()
				err = openRandomVersion(b.Context(), reader)
				openLatencies.addSample(start)
			}
			return err
		})
	}
	publishers.SetLimit(maxPendingPublishes)
	registrar := cluster.NewRegistrar()
	start := time.Now()
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, uint64(len(sites)-1))
	for index := 0; b.Loop(); index++ {
		site := sites[zipf.Uint64()]
		scheduled := start.Add(time.Minute * time.Duration(index) / time.Duration(*releasesPerMinute))
		time.Sleep(time.Until(scheduled))
		publishers.Go(func() error {
			defer publishLatencies.addSample(scheduled)
			manifest := ledgertest.NewManifest(site.Name, site.Table, fmt.Sprint(index))
			release, err := registrar.RegisterAtNode(b.Context(), nodes[index%len(nodes)], manifest)
			if err == nil {
				_, err = site.WaitForVerdict(b.Context(), release.ReleaseID)
			}
			return err
		})
	}
	require.NoError(b, publishers.Wait())
	b.ReportMetric(float64(b.N)/time.Since(start).Minutes(), "releases/min")
	stopReaders()
	require.NoError(b, readers.Wait())
	tables := coordinatortest.Call(b, cluster.OperatorClient, protocol.GetStatus, protocol.Empty{}).Tables
	require.EqualValues(b, b.N, tables[len(tables)-1].AcceptedCount)
	publishLatencies.reportQuantiles(b, "publish")
	openLatencies.reportQuantiles(b, "open")
}
