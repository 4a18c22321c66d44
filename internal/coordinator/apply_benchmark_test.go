package coordinator_test

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/panel/scheduler"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/protocol"
)

// The load of workloads/scale_1000.json.
const (
	applySiteCount        = 1000
	applyColluderCount    = 100
	applyStorageNodeCount = 15
	releasesPerBlock      = 24
	// maxScoreDelayBlocks spreads the answers of a panel over several blocks.
	maxScoreDelayBlocks = 2
)

// blockSource produces the blocks of a large alliance, with the product's scheduler. Its colluders fail
// every batch.
type blockSource struct {
	fixtures  *ledgertest.Ledger
	directory *protocol.Directory
	random    *rand.Rand
	panels    *scheduler.Scheduler
	now       time.Time

	block        ledger.Block
	releaseCount int
	// invited names the validators that may have a new assignment.
	invited []string
	// answers holds the scores that arrive during each of the next blocks.
	answers [maxScoreDelayBlocks + 1][]func()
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
	for index := range applySiteCount {
		fixtures.AddSite(ledgertest.GetSiteName(index), ledgertest.TableName)
	}
	fixtures.CalibrateTable()
	fixtures.IsSigned = true
	s := &blockSource{
		fixtures: fixtures, directory: ledger.GetDirectory(fixtures),
		random: rand.New(rand.NewPCG(1, 0)), now: time.UnixMilli(fixtures.TimeMs),
	}
	s.panels = scheduler.NewScheduler(scheduler.Hooks{
		NotifyValidator: func(name string) { s.invited = append(s.invited, name) },
		CommitScores:    s.addScores,
	}, s.now)
	return s
}

func (s *blockSource) addScores(set protocol.ScoreSet) {
	release := ledger.GetRelease(s.fixtures, set.Sequence)
	s.block = append(s.block, ledger.BlockEntry{
		Node: ledgertest.StorageNode.Name, Scores: (*ledger.RecordScores)(&set), ContentDigest: &release.ContentDigest,
	})
}

func (s *blockSource) addRegistration() {
	s.releaseCount++
	site := ledgertest.GetSiteName(s.random.IntN(applySiteCount))
	manifest := ledgertest.NewManifest(site, ledgertest.TableName, fmt.Sprint(s.releaseCount))
	registration := ledgertest.NewRegistration(s.directory, protocol.Sign(ledgertest.GetSigningKey(site), manifest))
	s.block = append(s.block, ledger.BlockEntry{
		Node:         ledgertest.StorageNode.Name,
		Registration: &ledger.RegisterRelease{ReleaseRegistration: registration, Seed: manifest.ContentDigest},
	})
}

func (s *blockSource) startScores(validator string) {
	s.panels.RecordContact(validator, s.now)
	var taken []uint64
	isTaken := func(sequence uint64) bool { return slices.Contains(taken, sequence) }
	for {
		assignment := s.panels.TakeAssignment(validator, isTaken, s.now)
		if assignment == nil {
			return
		}
		taken = append(taken, assignment.Sequence)
		isHonest := validator >= ledgertest.GetSiteName(applyColluderCount)
		statistics := ledgertest.NewStatistics(len(assignment.Policy.ReferenceThresholds), isHonest)
		for index := 1; index < len(statistics); index++ {
			statistics[index] = s.random.Float64() / 2
		}
		delay := s.random.IntN(len(s.answers))
		s.answers[delay] = append(s.answers[delay], func() {
			if s.panels.NeedsScore(validator, assignment) {
				score := s.fixtures.NewSummaryScore(&assignment.State, validator, statistics, assignment.Seed)
				s.panels.AddScore(assignment.Sequence, score, s.now)
			}
		})
	}
}

func (s *blockSource) makeBlock() ledger.Block {
	s.now = s.now.Add(scheduler.TickInterval)
	for range releasesPerBlock {
		s.addRegistration()
	}
	invited := slices.Compact(slices.Sorted(slices.Values(s.invited)))
	s.invited = nil
	for _, validator := range invited {
		s.startScores(validator)
	}
	for _, answer := range s.answers[0] {
		answer()
	}
	copy(s.answers[:], s.answers[1:])
	s.answers[maxScoreDelayBlocks] = nil
	s.panels.CheckTimeouts(s.now)
	block := s.block
	s.block = nil
	return block
}

func (s *blockSource) handleResults(b *testing.B, block ledger.Block, results []ledger.BlockResult) {
	for index, result := range results {
		require.NoError(b, result.Err)
		if result.Panel != nil {
			s.panels.UpdatePanel(*result.Panel, nil, s.now)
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
		command := ledger.EncodeCommand(ledgertest.Coordinator, source.now.UnixMilli(), block)
		commands = append(commands, command)
		source.handleResults(b, block, ledger.ApplyUnsigned(source.fixtures, command).Value.([]ledger.BlockResult))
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
	prefetcher := ledger.NewPrefetcher(func() ledger.SigningKeys { return signingKeys }, func(task func()) { task() })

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
	releaseCount := float64(releasesPerBlock * len(commands))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applyTime.Microseconds())/releaseCount, "apply-us/release")
	b.ReportMetric(float64((getProcessTime(b)-startProcessTime).Microseconds())/releaseCount, "cpu-us/release")
	b.ReportMetric(float64(size)/releaseCount, "bytes/release")
}
