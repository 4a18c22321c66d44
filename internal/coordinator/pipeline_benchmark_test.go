package coordinator_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var (
	pipelineRates     = flag.String("rates", "60000,200000", "releases a minute in each phase of BenchmarkPipeline")
	pipelineDuration  = flag.Duration("phase", 15*time.Second, "duration of each phase")
	pipelineNodeCount = flag.Int("nodes", 15, "number of storage nodes")
	nodeDirectory     = flag.String(
		"node-directory",
		"",
		"parent of the storage nodes' data (default: the coordinators')",
	)
	profileDirectory = flag.String("profiles", "", "directory for the coordinators' CPU and heap profiles")
)

const (
	// maxOpenReleaseCount stands for the storage nodes' credits.
	maxOpenReleaseCount = 2000
	// sealDelay lets the leader seal most of the last phase.
	sealDelay = 8 * time.Second
)

// pipelineNode is a storage node without files. Its archive, catalog, scheduler and calls are the product's.
type pipelineNode struct {
	b           *testing.B
	cluster     *coordinatortest.Cluster
	client      *rpc.Client
	address     string
	checks      *batcher.Batcher[pipelineItem]
	submissions *batcher.Batcher[pipelineItem]
	// latestVersion is the newest one that a reader has received from this node.
	latestVersion  atomic.Int64
	versionChanged coalesce.Signal

	mutex    sync.Mutex
	panels   *panelSimulator
	policies map[uint64]*protocol.Policy
}

// pipelineItem receives the outcome of a check or a registration.
type pipelineItem struct {
	protocol.BlockItem
	isAccepted chan bool
}

func startPipeline(b *testing.B, delay time.Duration, nodeCount int) (*processGroup, []*pipelineNode) {
	listeners, addresses := make([]net.Listener, nodeCount), make([]string, nodeCount)
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		addresses[index] = listeners[index].Addr().String()
	}
	group := startProcessGroup(b, delay, addresses...)
	cluster := coordinatortest.Connect(b, group.directory)
	var nodes []*pipelineNode
	for index, member := range cluster.StorageNodes {
		n := &pipelineNode{
			b: b, cluster: cluster, client: cluster.OpenClient(member.Name), address: member.Address,
			policies: map[uint64]*protocol.Policy{},
		}
		config := batcher.Config[pipelineItem]{Interval: 10 * time.Millisecond, MaxSize: 128 << 10, MaxFlushCount: 8}
		config.Flush = n.checkUploads
		n.checks = batcher.New(config)
		config.Flush, config.BurstCount = n.submitBlock, 2
		n.submissions = batcher.New(config)
		n.panels = newPanelSimulator(uint64(index), time.Now(), func(scores protocol.ScoreSet) {
			item := protocol.BlockItem{Scores: &scores}
			n.submissions.Add(pipelineItem{BlockItem: item}, item.EstimateSize())
		})
		cluster.StartServer(n.run, listeners[index])
		nodes = append(nodes, n)
	}
	return group, nodes
}

func (n *pipelineNode) run(ctx context.Context, listener net.Listener) error {
	directory, err := os.MkdirTemp(cmp.Or(*nodeDirectory, n.cluster.Directory), "node")
	if err != nil {
		return err
	}
	defer func() { assert.NoError(n.b, os.RemoveAll(directory)) }()
	members := membership.NewTracker(n.client, filepath.Join(directory, "directory"))
	mirror, err := catalog.Open(filepath.Join(directory, "catalog"), n.client, members, func(protocol.Attempt) {})
	if err != nil {
		return err
	}
	defer func() { assert.NoError(n.b, mirror.Close()) }()
	follower := archive.New(filepath.Join(directory, "archive"), n.client, mirror.GetPosition)
	router := rpc.NewRouter(members.Authorize)
	follower.RegisterRoutes(router)
	mirror.RegisterRoutes(router)
	// The leader reads each tile back, from the node that has stored it.
	var tiles sync.Map
	rpc.Handle(
		router,
		protocol.StoreTile,
		func(_ context.Context, _ protocol.Peer, file []byte) (protocol.Layout, error) {
			layout := ledgertest.NewRegistration(
				members.GetSnapshot().Directory,
				protocol.Signed[protocol.Manifest]{},
			).Layout
			layout.FileDigest, layout.FileSize = digest.Sum(file), int64(len(file))
			tiles.Store(layout.FileDigest, file)
			return layout, nil
		},
	)
	rpc.Handle(
		router,
		protocol.ReadTile,
		func(_ context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
			stored, _ := tiles.Load(layout.FileDigest)
			file, _ := stored.([]byte)
			return file, nil
		},
	)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, task := range []func(context.Context){
		members.Run, mirror.Run, follower.Run, n.checks.Run, n.submissions.Run, n.runPanels, n.renewLeases, n.followVersions,
	} {
		tasks.Go(func() { task(ctx) })
	}
	return rpc.Serve(ctx, listener, n.client.Identity.NewServerTLSConfig(), router)
}

func (n *pipelineNode) runPanels(ctx context.Context) {
	for tickCount := 0; rpc.Sleep(ctx, scheduler.TickInterval) == nil; tickCount++ {
		n.mutex.Lock()
		for index := tickCount % 25; index < *siteCount; index += 25 {
			n.panels.RecordContact(ledgertest.GetSiteName(index), time.Now())
		}
		n.panels.advanceTime(time.Now())
		n.mutex.Unlock()
	}
}

func (n *pipelineNode) renewLeases(ctx context.Context) {
	var claim protocol.PanelClaim
	for index := range *siteCount {
		claim.ConnectedSites = append(claim.ConnectedSites, ledgertest.GetSiteName(index))
	}
	for ctx.Err() == nil {
		n.mutex.Lock()
		claim.RunningSequences, claim.StalledSequences = n.panels.ListPanels()
		n.mutex.Unlock()
		grant, _ := rpc.CallLeader(ctx, n.client, protocol.ClaimPanels, claim) // The next claim repeats a failed one.
		for _, granted := range grant.Panels {
			n.updatePanel(ctx, &granted, true)
		}
	}
}

// followVersions stands for all readers of the node, since they share its calls to the leader.
func (n *pipelineNode) followVersions(ctx context.Context) {
	for ctx.Err() == nil {
		request := protocol.LatestRequest{MinVersion: n.latestVersion.Load() + 1}
		response, _ := rpc.Call(ctx, n.cluster.OperatorClient, n.address, protocol.GetLatest, request)
		if tree, err := poollog.ParseCheckpoint(response.Note); err == nil {
			n.latestVersion.Store(tree.N)
			n.versionChanged.Broadcast()
		} else {
			_ = rpc.Sleep(ctx, scheduler.TickInterval) // The loop's condition handles cancellation.
		}
	}
}

func (n *pipelineNode) checkUploads(ctx context.Context, queued []pipelineItem) {
	var manifests []protocol.Manifest
	for _, item := range queued {
		manifests = append(manifests, item.Registration.Manifest.Statement)
	}
	admitted, err := rpc.CallLeader(ctx, n.client, protocol.AdmitUploads, manifests)
	for index, item := range queued {
		item.isAccepted <- err == nil && admitted[index]
	}
}

func (n *pipelineNode) submitBlock(ctx context.Context, queued []pipelineItem) {
	var items []protocol.BlockItem
	for _, item := range queued {
		items = append(items, item.BlockItem)
	}
	outcomes, err := rpc.CallLeader(ctx, n.client, protocol.SubmitBlock, items)
	for index, item := range queued {
		if item.Registration != nil {
			item.isAccepted <- err == nil && outcomes[index].Refusal == nil
		}
		if err == nil && outcomes[index].Panel != nil {
			n.updatePanel(ctx, outcomes[index].Panel, item.Registration != nil)
		} else if item.Scores != nil {
			n.mutex.Lock()
			n.panels.ClosePanel(item.Scores.Sequence)
			n.mutex.Unlock()
		}
	}
}

func (n *pipelineNode) updatePanel(ctx context.Context, committed *protocol.Panel, isNew bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := committed.Submission.PolicyIndex
	if n.policies[index] == nil {
		policy, err := rpc.CallLeader(ctx, n.client, protocol.GetPolicy, index)
		if err != nil {
			return // The lease ends, and another node resumes the panel.
		}
		n.policies[index] = &policy
	}
	if isNew || n.panels.HasPanel(committed.Submission.Sequence) {
		n.panels.UpdatePanel(panel.State{
			Submission: committed.Submission, Policy: n.policies[index],
			InvitedCount: committed.InvitedCount, Scores: committed.Scores,
		}, nil, time.Now())
	}
}

// publishRelease returns the end of each step, or nil after a refusal. Colluders veto a few releases.
func (n *pipelineNode) publishRelease(
	site *coordinatortest.Site, directory *protocol.Directory, leaderAddress string, manifest protocol.Manifest,
) (endTimes []time.Time) {
	registration := ledgertest.NewRegistration(directory, protocol.Sign(site.SigningKey, manifest))
	item := pipelineItem{protocol.BlockItem{Registration: &registration}, make(chan bool, 1)}
	for _, queue := range []*batcher.Batcher[pipelineItem]{n.checks, n.submissions} {
		if queue.Add(item, item.EstimateSize()); !<-item.isAccepted {
			return nil
		}
		endTimes = append(endTimes, time.Now())
	}
	request := protocol.ReleaseRequest{ReleaseID: manifest.ReleaseID, WaitForVerdict: true}
	release := protocol.Release{State: protocol.StatePending}
	for release.State == protocol.StatePending {
		var err error
		release, err = rpc.Call(n.b.Context(), site.Client, leaderAddress, protocol.GetRelease, request)
		assert.NoError(n.b, err)
	}
	endTimes = append(endTimes, time.Now())
	for changed := n.versionChanged.Subscribe(); n.latestVersion.Load() < release.Version; {
		<-changed
		changed = n.versionChanged.Subscribe()
	}
	return append(endTimes, time.Now())
}

func (g *processGroup) fetchMonitorPage(name, path string) []byte {
	request, err := http.NewRequestWithContext(
		g.b.Context(),
		http.MethodGet,
		"http://"+g.monitorAddresses[name]+path,
		nil,
	)
	require.NoError(g.b, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.b, err)
	defer func() { _ = response.Body.Close() }()
	page, err := io.ReadAll(response.Body)
	require.NoError(g.b, err)
	return page
}

// readMetrics sums each series over the leader, and over the followers with the prefix "follower ".
func (g *processGroup) readMetrics(leader string) map[string]float64 {
	metrics := map[string]float64{}
	for name, process := range g.processes {
		statistics, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.Process.Pid)) // Only Linux has it.
		for line := range strings.Lines(string(statistics) + string(g.fetchMonitorPage(name, "/metrics"))) {
			series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if name != leader {
				series = "follower " + series
			}
			value, _ := strconv.ParseFloat(text, 64) // A comment counts as zero.
			metrics[series] += value
		}
	}
	return metrics
}

// BenchmarkPipeline loads five coordinators of 8 threads each with the calls of a large alliance, at each of -rates.
// Latency runs from the scheduled start of a release until a reader gets its version.
func BenchmarkPipeline(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	group, nodes := startPipeline(b, 0, *pipelineNodeCount)
	cluster := nodes[0].cluster
	sites := cluster.AddSites(simulator.LabSchema(), *siteCount)
	cluster.CalibrateTable(sites)
	directory := cluster.GetDirectory()
	leader := coordinatortest.Call(b, cluster.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Leader
	for _, site := range sites {
		// One process cannot hold every site's connections to the followers too.
		site.Client.Close()
		site.Client = rpc.NewClient(site.Client.Identity)
		go func() {
			request := protocol.DirectoryRequest{KnownRevision: directory.Revision}
			for err := rpc.Sleep(b.Context(), rand.N(protocol.PollTimeout)); err == nil; {
				_, err = rpc.Call(b.Context(), site.Client, leader.Address, protocol.GetDirectory, request)
			}
		}()
	}
	time.Sleep(protocol.PollTimeout)
	releaseIDs := map[string][]string{}
	for rate := range strings.SplitSeq(*pipelineRates, ",") {
		b.Run(rate, func(b *testing.B) {
			releasesPerMinute, err := strconv.Atoi(rate)
			require.NoError(b, err)
			before, startTime, startProcessTime := group.readMetrics(leader.Name), time.Now(), getProcessTime(b)
			waitForProfiles := group.startProfiles(leader.Name, rate)
			latencies, refusedCount := offerReleases(
				nodes,
				sites,
				directory,
				leader.Address,
				releasesPerMinute,
				releaseIDs,
			)
			elapsed, releaseCount := time.Since(startTime), float64(len(latencies[0]))
			after := group.readMetrics(leader.Name)
			getIncrease := func(series string) float64 { return after[series] - before[series] }
			waitForProfiles()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(releaseCount/elapsed.Minutes(), "releases/min")
			b.ReportMetric(float64(refusedCount), "refused")
			for index, step := range []string{"check", "registration", "verdict", "visibility", "total"} {
				slices.Sort(latencies[index])
				b.ReportMetric(latencies[index][len(latencies[index])/2], step+"-p50-ms")
			}
			b.ReportMetric(latencies[4][len(latencies[4])*99/100], "total-p99-ms")
			for _, stage := range []string{"verification", "queue", "replication", "acknowledgment"} {
				label := `{stage="` + stage + `"}`
				b.ReportMetric(1e3*getIncrease("cirrus_commit_stage_seconds_sum"+label)/
					max(1, getIncrease("cirrus_commit_stage_seconds_count"+label)), stage+"-mean-ms")
			}
			for _, stage := range []string{"prefetch", "apply"} {
				series := `cirrus_commit_stage_seconds_sum{stage="` + stage + `"}`
				b.ReportMetric(100*getIncrease(series)/elapsed.Seconds(), stage+"-busy-%")
			}
			b.ReportMetric(1e3*getIncrease("process_cpu_seconds_total")/releaseCount, "leader-cpu-ms")
			b.ReportMetric(1e3*getIncrease("follower process_cpu_seconds_total")/releaseCount/4, "follower-cpu-ms")
			b.ReportMetric(after["process_resident_memory_bytes"]/(1<<20), "leader-resident-MiB")
			b.ReportMetric(getIncrease("go_memstats_alloc_bytes_total")/releaseCount/1e3, "leader-allocated-kB")
			b.ReportMetric(1e3*(getProcessTime(b)-startProcessTime).Seconds()/releaseCount, "driver-cpu-ms")
			b.ReportMetric((getIncrease("wchar:")-getIncrease("write_bytes:"))/releaseCount/1e3, "leader-sent-kB")
			b.ReportMetric(getIncrease("write_bytes:")/releaseCount/1e3, "leader-disk-kB")
		})
	}
	b.Run("statuses", func(b *testing.B) {
		time.Sleep(sealDelay)
		measureStatuses(b, sites, leader.Address, releaseIDs)
	})
}

// measureStatuses reads, site by site, the status of each release that the phases have registered.
func measureStatuses(
	b *testing.B,
	sites []*coordinatortest.Site,
	leaderAddress string,
	releaseIDs map[string][]string,
) {
	var readers errgroup.Group
	readers.SetLimit(64)
	readCount, startTime := 0, time.Now()
	for _, site := range sites {
		for _, releaseID := range releaseIDs[site.Name] {
			readCount++
			readers.Go(func() error {
				request := protocol.ReleaseRequest{ReleaseID: releaseID}
				_, err := rpc.Call(b.Context(), site.Client, leaderAddress, protocol.GetRelease, request)
				return err
			})
		}
		if time.Since(startTime) > *pipelineDuration {
			break
		}
	}
	require.NoError(b, readers.Wait())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(readCount)/time.Since(startTime).Seconds(), "statuses/s")
}

// startProfiles profiles the leader and one follower during a phase, if -profiles is set.
func (g *processGroup) startProfiles(leader, phase string) (wait func()) {
	var profiles sync.WaitGroup
	names := map[string]string{}
	for name := range g.processes {
		names[map[bool]string{true: "leader", false: "follower"}[name == leader]] = name
	}
	for role, name := range names {
		if *profileDirectory != "" {
			profiles.Go(func() {
				profile := g.fetchMonitorPage(name, fmt.Sprintf("/profile?seconds=%.0f", pipelineDuration.Seconds()))
				assert.NoError(g.b, os.WriteFile(filepath.Join(*profileDirectory, role+"-"+phase), profile, 0o600))
				heap := g.fetchMonitorPage(name, "/heap?gc=1")
				assert.NoError(g.b, os.WriteFile(filepath.Join(*profileDirectory, role+"-heap-"+phase), heap, 0o600))
			})
		}
	}
	return profiles.Wait
}

// offerReleases returns the milliseconds of each step and of the whole, for the releases of one phase. It drops those
// that it could not start within the phase, and adds the others to releaseIDs.
func offerReleases(
	nodes []*pipelineNode, sites []*coordinatortest.Site, directory *protocol.Directory, leaderAddress string,
	releasesPerMinute int, releaseIDs map[string][]string,
) (latencies [5][]float64, refusedCount int) {
	var mutex sync.Mutex
	var releases sync.WaitGroup
	credits := make(chan struct{}, maxOpenReleaseCount)
	for index, phaseStart := 0, time.Now(); time.Since(phaseStart) < *pipelineDuration; index++ {
		scheduled := phaseStart.Add(time.Minute * time.Duration(index) / time.Duration(releasesPerMinute))
		time.Sleep(time.Until(scheduled))
		credits <- struct{}{}
		releases.Go(func() {
			defer func() { <-credits }()
			site, startTime := sites[rand.IntN(len(sites))], time.Now()
			manifest := ledgertest.NewManifest(site.Name, site.Table, fmt.Sprint(rand.Uint64()))
			endTimes := nodes[index%len(nodes)].publishRelease(site, directory, leaderAddress, manifest)
			mutex.Lock()
			defer mutex.Unlock()
			if endTimes == nil {
				refusedCount++
				return
			}
			releaseIDs[site.Name] = append(releaseIDs[site.Name], manifest.ReleaseID)
			for step, endTime := range endTimes {
				latencies[step] = append(latencies[step], 1e3*endTime.Sub(startTime).Seconds())
				startTime = endTime
			}
			latencies[4] = append(latencies[4], 1e3*startTime.Sub(scheduled).Seconds())
		})
	}
	releases.Wait()
	return latencies, refusedCount
}
