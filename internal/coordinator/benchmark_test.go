package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/gclimit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/leader"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The load of workloads/scale_1000.json.
const (
	applyStorageNodeCount = 15
	releasesPerBlock      = 24
	// maxScoreDelayTicks spreads the answers of a panel over several blocks.
	maxScoreDelayTicks = 2
)

var siteCount = flag.Int("sites", 1000, "number of sites in the benchmarks, a tenth of which collude")

// panelSimulator runs a node's panels with the product's scheduler. Its validators answer within a few ticks, and
// its colluders fail every batch.
type panelSimulator struct {
	*scheduler.Scheduler
	random *rand.Rand
	now    time.Time
	// invited names the validators that may have a new assignment.
	invited []string
	// answers holds the scores that arrive during each of the next ticks.
	answers [maxScoreDelayTicks + 1][]func()
}

func newPanelSimulator(seed uint64, now time.Time, commitScores func(protocol.ScoreSet)) *panelSimulator {
	s := &panelSimulator{random: rand.New(rand.NewPCG(seed, 0)), now: now}
	s.Scheduler = scheduler.NewScheduler(scheduler.Hooks{
		NotifyValidator: func(name string) { s.invited = append(s.invited, name) },
		CommitScores:    commitScores,
	}, now)
	return s
}

func isColluder(site string) bool { return strings.HasSuffix(site, "0") }

func (s *panelSimulator) startScores(validator string) {
	s.RecordContact(validator, s.now)
	var taken []uint64
	isTaken := func(sequence uint64) bool { return slices.Contains(taken, sequence) }
	for {
		assignment := s.TakeAssignment(validator, isTaken, s.now)
		if assignment == nil {
			return
		}
		taken = append(taken, assignment.Sequence)
		statistics := ledgertest.NewStatistics(len(assignment.Policy.ReferenceThresholds), !isColluder(validator))
		for index := 1; index < len(statistics); index++ {
			statistics[index] = s.random.Float64() / 2
		}
		delay := s.random.IntN(len(s.answers))
		s.answers[delay] = append(s.answers[delay], func() {
			if s.NeedsScore(validator, assignment) {
				signer := ledgertest.Ledger{IsSigned: true}
				score := signer.NewSummaryScore(&assignment.State, validator, statistics, assignment.Seed)
				s.AddScore(assignment.Sequence, score, s.now)
			}
		})
	}
}

func (s *panelSimulator) advanceTime(now time.Time) {
	s.now = now
	invited := slices.Compact(slices.Sorted(slices.Values(s.invited)))
	s.invited = nil
	for _, validator := range invited {
		s.startScores(validator)
	}
	for _, answer := range s.answers[0] {
		answer()
	}
	copy(s.answers[:], s.answers[1:])
	s.answers[maxScoreDelayTicks] = nil
	s.CheckTimeouts(now)
}

// blockSource produces the blocks of a large alliance.
type blockSource struct {
	fixtures  *ledgertest.Ledger
	directory *protocol.Directory
	panels    *panelSimulator
	leader    *leader.State

	block        ledger.Block
	releaseCount int
}

func newBlockSource() *blockSource {
	fixtures := &ledgertest.Ledger{ReadWriter: kv.NewMemory(), TimeMs: 1_800_000_000_000}
	genesis := &protocol.Genesis{Operator: ledgertest.Operator.Name, ClusterVersion: protocol.LatestClusterVersion}
	for number := 1; number <= applyStorageNodeCount; number++ {
		genesis.StorageNodes = append(genesis.StorageNodes, protocol.Node{Name: fmt.Sprint("storage-", number)})
	}
	ledger.Initialize(fixtures, genesis)
	ledgertest.MustExecute(fixtures, ledgertest.Operator, ledger.AddTable{
		Name: ledgertest.TableName, Schema: "{}",
		ReferenceChecks: table.ListReferenceChecks(), InspectionChecks: table.ListInspectionChecks(),
	})
	for index := range *siteCount {
		fixtures.AddSite(ledgertest.GetSiteName(index), ledgertest.TableName)
	}
	fixtures.CalibrateTable()
	fixtures.IsSigned = true
	s := &blockSource{fixtures: fixtures, directory: ledger.GetDirectory(fixtures), leader: leader.NewState(func() {})}
	s.panels = newPanelSimulator(1, time.UnixMilli(fixtures.TimeMs), s.addScores)
	return s
}

func (s *blockSource) addScores(set protocol.ScoreSet) {
	s.block = append(
		s.block,
		ledger.BlockEntry{Node: ledgertest.StorageNode.Name, Scores: (*ledger.RecordScores)(&set)},
	)
}

func (s *blockSource) addRegistration() {
	s.releaseCount++
	site := ledgertest.GetSiteName(s.panels.random.IntN(*siteCount))
	manifest := ledgertest.NewManifest(site, ledgertest.TableName, fmt.Sprint(s.releaseCount))
	registration := ledgertest.NewRegistration(s.directory, protocol.Sign(ledgertest.GetSigningKey(site), manifest))
	s.block = append(s.block, ledger.BlockEntry{
		Node:         ledgertest.StorageNode.Name,
		Registration: &ledger.RegisterRelease{ReleaseRegistration: registration, Seed: manifest.ContentDigest},
	})
}

func (s *blockSource) makeBlock() ledger.Block {
	for range releasesPerBlock {
		s.addRegistration()
	}
	s.panels.advanceTime(s.panels.now.Add(scheduler.TickInterval))
	block := s.block
	s.block = nil
	s.leader.PrepareScores(block)
	return block
}

func (s *blockSource) handleResults(b *testing.B, block ledger.Block, results []ledger.BlockResult) {
	for index, result := range results {
		require.NoError(b, result.Err)
		if result.Panel != nil {
			s.panels.UpdatePanel(*result.Panel, nil, s.panels.now)
		} else if scores := block[index].Scores; scores != nil {
			s.panels.ClosePanel(scores.Sequence)
		}
	}
}

// recordBlocks returns the state at the start, and blockCount commands that follow it.
func recordBlocks(b *testing.B, blockCount int) (start *kv.Memory, commands [][]byte) {
	source := newBlockSource()
	start = source.fixtures.ReadWriter.(*kv.Memory).Clone()
	entryCount := 0
	for range blockCount {
		block := source.makeBlock()
		entryCount += len(block)
		command := ledger.EncodeCommand(ledgertest.Coordinator, source.panels.now.UnixMilli(), block)
		commands = append(commands, command)
		result := ledger.ApplyUnsigned(source.fixtures, command)
		source.leader.HandleResult(result)
		source.handleResults(b, block, result.Value.([]ledger.BlockResult))
	}
	b.ReportMetric(float64(entryCount)/float64(source.releaseCount), "entries/release")
	return start, commands
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApplyBlocks replays blocks on a replica's store. It reports, for each release, the time of the
// one goroutine that applies them, and the CPU time of the process with signatures and garbage collection.
// Set the number of blocks with -benchtime=500x.
func BenchmarkApplyBlocks(b *testing.B) {
	start, commands := recordBlocks(b, b.N)
	store, err := pebblestore.Open(b.TempDir(), func(err error) { panic(err) })
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	store.Update(true, func(transaction core.Transaction) {
		state := core.NewStateWriter(transaction)
		for key, value := range start.Scan(nil, []byte{math.MaxUint8}) {
			state.Set(key, value)
		}
	})
	keys := map[string]ed25519.PublicKey{}
	for _, member := range ledger.GetDirectory(start).Members {
		keys[member.Name] = member.SigningKey
	}
	signingKeys := ledger.SigningKeys{
		Revision: ledger.GetRevision(start),
		GetKey:   func(site string) ed25519.PublicKey { return keys[site] },
	}
	prefetcher := ledger.NewPrefetcher(ledger.PrefetchConfig{
		LoadKeys:  func() ledger.SigningKeys { return signingKeys },
		OpenState: func() kv.Reader { return core.NewStateReader(store.NewPrefetchReader()) },
		Start:     func(task func()) { task() },
	})

	var applyTime time.Duration
	size := 0
	startProcessTime := getProcessTime(b)
	for _, command := range commands {
		prefetcher.Prefetch(command)
		startTime := time.Now()
		var result *ledger.Result
		store.Update(false, func(transaction core.Transaction) {
			state := core.NewStateWriter(transaction)
			result = prefetcher.Apply(state, command)
			ledger.GetStateHash(state)
		})
		applyTime += time.Since(startTime)
		size += len(command)
		for _, entry := range result.Value.([]ledger.BlockResult) {
			require.NoError(b, entry.Err)
		}
	}
	startTime := time.Now()
	store.NewSnapshot().Close() // It waits for the last commit.
	applyTime += time.Since(startTime)
	releaseCount := float64(releasesPerBlock * len(commands))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applyTime.Microseconds())/releaseCount, "apply-us/release")
	b.ReportMetric(float64((getProcessTime(b)-startProcessTime).Microseconds())/releaseCount, "cpu-us/release")
	b.ReportMetric(float64(size)/releaseCount, "bytes/release")
	b.ReportMetric(float64(measureSeals(b, store, prefetcher).Microseconds())/releaseCount, "seal-us/release")
}

// measureSeals seals the whole history of store, and returns the time of the goroutine that applies the seals.
func measureSeals(b *testing.B, store *pebblestore.Store, prefetcher *ledger.Prefetcher) (applyTime time.Duration) {
	for _, kind := range protocol.TileKinds {
		for {
			seal := ledgertest.Tiles{}.PlanSeal(core.NewStateReader(store), kind, ledger.MaxTileRecordCount)
			if seal == nil || seal.End-seal.Start < 100 {
				break
			}
			command := ledger.EncodeCommand(ledgertest.Coordinator, 0, *seal)
			prefetcher.Prefetch(command)
			startTime := time.Now()
			store.Update(false, func(transaction core.Transaction) {
				require.NoError(b, prefetcher.Apply(core.NewStateWriter(transaction), command).Err)
			})
			applyTime += time.Since(startTime)
		}
	}
	return applyTime
}

// The environment variables of a coordinator process.
const (
	directoryVariable = "CIRRUS_TEST_COORDINATOR"
	delayVariable     = "CIRRUS_TEST_DELAY"
)

// delayingListener delays every byte that a server receives.
type delayingListener struct {
	net.Listener
	delay time.Duration
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.delay == 0 {
		return connection, err
	}
	serverSide, networkSide := net.Pipe()
	deliveries := make(chan func(), 4096)
	go func() {
		defer close(deliveries)
		for buffer := make([]byte, 1<<16); err == nil; {
			var size int
			size, err = connection.Read(buffer)
			data := slices.Clone(buffer[:size])
			due := time.After(l.delay)
			deliveries <- func() {
				<-due
				_, _ = networkSide.Write(data)
			}
		}
	}()
	go func() {
		for deliver := range deliveries {
			deliver()
		}
		_ = networkSide.Close()
	}()
	go func() {
		_, _ = io.Copy(connection, networkSide)
		_ = connection.Close()
	}()
	return serverSide, nil
}

// TestCoordinatorProcess is the main function of the processes of a processGroup.
func TestCoordinatorProcess(t *testing.T) {
	delay, err := time.ParseDuration(os.Getenv(delayVariable))
	if err != nil {
		t.Skip("not a child process")
	}
	ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	defer stop()
	gclimit.Coordinator.Apply()
	server, err := coordinator.Open(os.Getenv(directoryVariable), replication.RestartProcess)
	require.NoError(t, err)
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	require.NoError(t, err)
	monitorListener, err := net.FileListener(os.NewFile(4, "monitor"))
	require.NoError(t, err)
	monitor := http.NewServeMux()
	monitor.Handle("/metrics", promhttp.Handler())
	monitor.HandleFunc("/profile", pprof.Profile)
	monitor.Handle("/heap", pprof.Handler("heap"))
	go func() { _ = rpc.Serve(ctx, monitorListener, nil, monitor) }()
	require.NoError(t, server.Run(ctx, delayingListener{listener, delay}))
}

// processGroup is five coordinators, each in its own process.
type processGroup struct {
	b         *testing.B
	directory string
	delay     time.Duration
	operator  *rpc.Client
	addresses map[string]string
	// monitorAddresses serve /metrics and /profile.
	monitorAddresses map[string]string
	processes        map[string]*exec.Cmd
}

func startProcessGroup(b *testing.B, delay time.Duration, storageAddresses ...string) *processGroup {
	group := &processGroup{
		b: b, directory: b.TempDir(), delay: delay,
		addresses: map[string]string{}, monitorAddresses: map[string]string{}, processes: map[string]*exec.Cmd{},
	}
	listeners := make([]net.Listener, 5)
	addresses := make([]string, 5)
	for index := range listeners {
		listeners[index] = group.openListener("127.0.0.1:0")
		addresses[index] = listeners[index].Addr().String()
	}
	genesis, err := pki.CreateAlliance(group.directory, addresses, storageAddresses)
	require.NoError(b, err)
	for index, node := range genesis.Coordinators {
		group.addresses[node.Name] = node.Address
		group.startProcess(node.Name, listeners[index])
		b.Cleanup(func() { group.killProcess(node.Name) })
	}
	group.operator, err = rpc.OpenClient(filepath.Join(group.directory, genesis.Operator))
	require.NoError(b, err)
	b.Cleanup(group.operator.Close)
	return group
}

func (g *processGroup) openListener(address string) net.Listener {
	listener, err := rpc.RetryTransient(
		g.b.Context(),
		func(context.Context) (net.Listener, error) { return net.Listen("tcp", address) },
	)
	require.NoError(g.b, err)
	return listener
}

func (g *processGroup) startProcess(name string, listener net.Listener) {
	monitorListener := g.openListener("127.0.0.1:0")
	g.monitorAddresses[name] = monitorListener.Addr().String()
	process := exec.Command(os.Args[0], "-test.run=^TestCoordinatorProcess$")
	process.Env = []string{
		directoryVariable + "=" + filepath.Join(g.directory, name),
		delayVariable + "=" + g.delay.String(),
		"GOGC=" + os.Getenv("GOGC"), "GOMAXPROCS=8", "GODEBUG=" + os.Getenv("GODEBUG"),
	}
	for _, inherited := range []net.Listener{listener, monitorListener} {
		file, err := inherited.(*net.TCPListener).File()
		require.NoError(g.b, err)
		defer func() { require.NoError(g.b, errors.Join(file.Close(), inherited.Close())) }()
		process.ExtraFiles = append(process.ExtraFiles, file)
	}
	require.NoError(g.b, process.Start())
	g.processes[name] = process
}

func (g *processGroup) killProcess(name string) {
	_ = g.processes[name].Process.Kill() // The process may have exited already.
	_ = g.processes[name].Wait()
}

// commitFor commits commands back to back, and returns the longest latency.
func (g *processGroup) commitFor(duration time.Duration) (maxLatency time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		start := time.Now()
		coordinatortest.Call(
			g.b,
			g.operator,
			protocol.Invite,
			protocol.InviteRequest{
				Peer: protocol.Peer{Name: fmt.Sprint("reader-", rand.Uint64()), Role: protocol.RoleReader},
			},
		)
		maxLatency = max(maxLatency, time.Since(start))
	}
	return maxLatency
}

// BenchmarkFailover measures the stall that a client sees when the leader receives a signal.
// Each term beyond one for each fault is a split vote or a spurious election.
func BenchmarkFailover(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
		for _, fault := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
			b.Run(fault.String()+"/round_trip="+roundTrip.String(), func(b *testing.B) {
				group, _ := startPipeline(b, roundTrip/2, 3)
				getCoordinators := func() protocol.Coordinators {
					return coordinatortest.Call(b, group.operator, protocol.GetCoordinators, protocol.Empty{})
				}
				group.commitFor(2 * time.Second)
				firstTerm := getCoordinators().Term
				var stalls []time.Duration
				for b.Loop() {
					leader := getCoordinators().Leader.Name
					require.NoError(b, group.processes[leader].Process.Signal(fault))
					stalls = append(stalls, group.commitFor(500*time.Millisecond))
					group.killProcess(leader)
					group.startProcess(leader, group.openListener(group.addresses[leader]))
					group.commitFor(1500 * time.Millisecond)
				}
				slices.Sort(stalls)
				b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-stall-ms")
				b.ReportMetric(float64(slices.Max(stalls).Milliseconds()), "max-stall-ms")
				b.ReportMetric(float64(getCoordinators().Term-firstTerm)-float64(len(stalls)), "extra-terms")
			})
		}
	}
}
