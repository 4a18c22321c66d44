package fitter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/kind/course"
	"cirrus.example/cirrus/internal/kind/tabular"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// testPool drives a history and a schedule as a maintainer does, with a simulated clock.
type testPool struct {
	directory        *protocol.Directory
	entries          []*protocol.Entry
	history          *history
	schedule         *schedule
	now              time.Time
	defense          kind.Defense
	revotes          map[string]revote
	areRevotesPaused bool
}

// newTestPool returns a pool whose model has one batch of each of its sites.
func newTestPool(t *testing.T, siteCount int) *testPool {
	p := &testPool{
		directory: &protocol.Directory{ColluderCount: 1, ClusterVersion: protocol.LatestClusterVersion},
		history:   newHistory(),
		schedule:  newSchedule(),
		now:       time.Now(),
		defense:   tabular.Kind{},
	}
	for index := range siteCount {
		p.directory.Members = append(p.directory.Members, protocol.Member{Peer: protocol.Peer{Name: fmt.Sprint(index)}})
		p.publishBatch(index, 0)
	}
	require.Len(t, p.fitIfDue(0), siteCount)
	return p
}

func (p *testPool) appendEntry(entry protocol.Entry) int64 {
	entry.Index = int64(len(p.entries))
	entry.Table = "labs"
	p.entries = append(p.entries, &entry)
	p.history.addEntry(&entry)
	return entry.Index
}

func (p *testPool) publishBatch(site int, generator byte) int64 {
	return p.appendEntry(protocol.Entry{
		Kind:        protocol.EntryBatch,
		Site:        fmt.Sprint(site),
		GeneratorID: digest.Digest{1, generator},
		ReleaseID: fmt.Sprint(
			len(p.entries),
		),
		RowCount:      batch.DefaultRowCount,
		GeneratorCost: budget.Budget{MicroEpsilon: 1},
	})
}

func (p *testPool) getPlan() *plan { return p.updatePlan(nil) }

func (p *testPool) updatePlan(earlier *plan) *plan {
	h := p.history.getTable("labs")
	var sources []*protocol.Entry
	if h.LastFitted != nil {
		for _, index := range h.LastFitted.SourceIndexes {
			sources = append(sources, p.entries[index])
		}
	}
	return newPlan(
		p.directory,
		&protocol.Table{Name: "labs"},
		p.defense,
		h,
		newModelSources(sources, p.entries),
		earlier,
	)
}

func (p *testPool) finishRevotes() {
	current := p.getPlan()
	p.revotes = map[string]revote{}
	for _, index := range selectRevotes(current, nil) {
		p.revotes[current.publishers[index].site] = revote{generators: current.publishers[index].complete}
	}
}

// fitIfDue returns the sources of the model that is registered after delay, or nil.
func (p *testPool) fitIfDue(delay time.Duration) []int64 {
	p.now = p.now.Add(delay)
	if !p.areRevotesPaused {
		p.finishRevotes()
	}
	selected := p.schedule.selectSources(p.getPlan(), p.revotes, p.now)
	if !p.schedule.isDue(selected, false, false, p.now) {
		return nil
	}
	p.schedule.recordFit(selected, p.now, p.now)
	indexes := newRegistration(selected, new(aggregate.Result)).SourceIndexes
	p.appendEntry(
		protocol.Entry{Kind: protocol.EntryModel, SourceIndexes: indexes, ColluderCount: p.directory.ColluderCount},
	)
	return indexes
}

func TestMoreSamplesCauseTwoRefitsAndBoundedState(t *testing.T) {
	p := newTestPool(t, 5)
	var sourceCounts []int
	for range 100 {
		p.publishBatch(0, 0)
		if sources := p.fitIfDue(time.Hour); sources != nil {
			sourceCounts = append(sourceCounts, len(sources)-4)
		}
	}
	require.Equal(t, []int{4, 10}, sourceCounts)
	require.Len(t, p.history.getTable("labs").Sites["0"][0].Batches, minBatchCount)
}

func TestCourseVoteGrowsToAllOfItsRows(t *testing.T) {
	p := newTestPool(t, 5)
	p.defense = course.Kind{}
	var sourceCounts []int
	for range 40 {
		changeVersion := p.getPlan().changeVersion
		p.publishBatch(0, 0)
		if p.getPlan().changeVersion == changeVersion {
			continue // A planner keeps its last plan.
		}
		if sources := p.fitIfDue(time.Hour); sources != nil {
			sourceCounts = append(sourceCounts, len(sources)-4)
		}
	}
	require.Equal(t, []int{5, p.defense.GetVoteRowCount() / batch.DefaultRowCount}, sourceCounts)
}

func TestNewGeneratorJoinsTheEarlierOne(t *testing.T) {
	p := newTestPool(t, 5)
	index := p.publishBatch(0, 1)
	require.False(t, p.getPlan().isAwaited(math.MaxInt64), "one site must not keep readers waiting")
	require.Equal(t, []int64{0, 1, 2, 3, 4, index}, p.fitIfDue(generatorPause))
	require.Nil(t, p.fitIfDue(time.Hour))
}

func TestSiteWithEndlessGeneratorsDelaysOnlyItself(t *testing.T) {
	p := newTestPool(t, 5)
	fitCount := 0
	var lastIndex int64
	for generator := range byte(50) {
		lastIndex = p.publishBatch(0, 1+generator)
		if p.fitIfDue(generatorPause) != nil {
			fitCount++
		}
	}
	require.Equal(t, maxGeneratorChangeBurst, fitCount)
	index := p.publishBatch(1, 1)
	sources := p.fitIfDue(generatorPause)
	require.Contains(t, sources, index)
	require.NotContains(t, sources, lastIndex)
	require.Contains(t, p.fitIfDue(generatorChangeInterval), lastIndex)
}

func TestFitAfterARecallComputesNoNewVote(t *testing.T) {
	p := newTestPool(t, 6)
	index := p.publishBatch(1, 1)
	earlier := p.getPlan()
	p.appendEntry(protocol.Entry{Kind: protocol.EntryRecall, Site: "0"})
	require.True(t, p.getPlan().invalidates(earlier))
	require.Equal(t, []int64{1, 2, 3, 4, 5}, p.fitIfDue(0))
	require.Contains(t, p.fitIfDue(generatorPause), index)
}

func TestRecalledReleaseIsReplacedByTheNextBatch(t *testing.T) {
	p := newTestPool(t, 5)
	index := p.publishBatch(0, 0)
	p.appendEntry(protocol.Entry{Kind: protocol.EntryRecall, Site: "0", ReleaseID: "0"})
	require.Equal(t, []int64{1, 2, 3, 4, index}, p.fitIfDue(0))
}

func TestSuspensionInvalidatesAFitAndReinstatementIsAwaited(t *testing.T) {
	p := newTestPool(t, 6)
	earlier := p.getPlan()
	p.publishBatch(1, 1)
	require.False(t, p.getPlan().invalidates(earlier))
	p.directory.Members[0].IsSuspended = true
	require.True(t, p.getPlan().invalidates(earlier))
	require.NotContains(t, p.fitIfDue(0), int64(0))
	p.directory.Members[0].IsSuspended = false
	require.True(t, p.getPlan().isAwaited(1))
	require.Contains(t, p.fitIfDue(0), int64(0))
}

func TestRevotesAreSpreadOverFits(t *testing.T) {
	p := newTestPool(t, 20)
	for site := range 3 * 20 {
		p.publishBatch(site%20, 0)
	}
	require.Nil(t, p.fitIfDue(generatorPause))
	for _, revoteCount := range []int{8, 16, 20} {
		require.Len(t, p.fitIfDue(minRowPause), 20+3*revoteCount)
	}
}

func TestRevotesNeitherDelayNewGeneratorsNorStarve(t *testing.T) {
	p := newTestPool(t, 5)
	p.areRevotesPaused = true
	var lastIndex int64
	for range 3 {
		lastIndex = p.publishBatch(0, 0)
		p.publishBatch(1, 0)
	}
	require.Nil(t, p.fitIfDue(time.Hour), "no fit computes a revote")
	p.publishBatch(1, 1)
	require.Len(t, p.fitIfDue(generatorPause), 6)
	p.finishRevotes()
	p.publishBatch(2, 1)
	require.Contains(t, p.fitIfDue(generatorPause), lastIndex)
}

func TestNewGeneratorEntersWithItsFirstRowsAndThenGetsAll(t *testing.T) {
	p := newTestPool(t, 5)
	for range 12 {
		p.publishBatch(0, 1)
	}
	require.Len(t, p.fitIfDue(generatorPause), 5+1)
	require.Len(t, p.fitIfDue(minRowPause), 5+10)
	for range 3 {
		p.publishBatch(1, 1)
	}
	require.Len(t, p.fitIfDue(generatorPause), 5+10+3, "too few rows for a later revote all enter at once")
}

func TestRevoteOutlastsMoreRowsButNotARecall(t *testing.T) {
	p := newTestPool(t, 5)
	p.areRevotesPaused = true
	var recalledIndex int64
	for range 4 {
		p.publishBatch(0, 0)
		recalledIndex = p.publishBatch(1, 0)
	}
	p.finishRevotes()
	p.publishBatch(0, 0)
	p.appendEntry(protocol.Entry{Kind: protocol.EntryRecall, Site: "1", ReleaseID: fmt.Sprint(recalledIndex)})
	require.Equal(t, []int64{0, 1, 2, 3, 4, 6, 8, 10, 12}, p.fitIfDue(minRowPause))
	require.Nil(t, p.fitIfDue(time.Hour), "a revote is taken up once")
}

func TestRevotesWithTheLargestGainAreFirstUnlessTheyHaveFailed(t *testing.T) {
	p := newTestPool(t, 5)
	for site, batchCount := range []int{3, 9, 5, 9} {
		for range batchCount {
			p.publishBatch(site, 0)
		}
	}
	require.Equal(t, []int{3, 2, 0, 1}, selectRevotes(p.getPlan(), map[string]int{"1": 1}))
}

func TestFitIsUselessOnceItCoversTooFewPublishers(t *testing.T) {
	p := newTestPool(t, 9)
	earlier := p.getPlan()
	for site, isCovered := range []bool{true, false} {
		p.directory.Members = append(
			p.directory.Members,
			protocol.Member{Peer: protocol.Peer{Name: fmt.Sprint(9 + site)}},
		)
		p.publishBatch(9+site, 0)
		require.Equal(t, isCovered, p.getPlan().isCoveredBy(earlier))
	}
}

func TestUpdatedPlanEqualsANewOneAndSharesItsUnchangedPublishers(t *testing.T) {
	p := newTestPool(t, 8)
	random := rand.New(rand.NewPCG(1, 2))
	updated := p.getPlan()
	p.publishBatch(0, 0)
	require.Same(t, &updated.publishers[1].current[0], &p.updatePlan(updated).publishers[1].current[0])
	for range 600 {
		switch site := random.IntN(8); random.IntN(12) {
		case 0:
			p.fitIfDue(time.Hour)
		case 1:
			p.directory.Members[site].IsSuspended = random.IntN(4) == 0
		case 2:
			if entry := p.entries[random.IntN(len(p.entries))]; entry.Kind == protocol.EntryBatch {
				p.appendEntry(protocol.Entry{Kind: protocol.EntryRecall, Site: entry.Site, ReleaseID: entry.ReleaseID})
				p.publishBatch(site, 0)
			}
		default:
			p.publishBatch(site, byte(random.IntN(4)))
		}
		updated = p.updatePlan(updated)
		require.Equal(t, p.getPlan(), updated)
	}
}

func TestFitsForNewGeneratorsAreRarerInALargePool(t *testing.T) {
	p := newTestPool(t, 1600)
	p.publishBatch(0, 1)
	require.Nil(t, p.fitIfDue(7*time.Second))
	require.Len(t, p.fitIfDue(time.Second), 1601)
}

func TestSavedHistoryGivesTheSamePlan(t *testing.T) {
	p := newTestPool(t, 5)
	p.publishBatch(0, 1)
	expected := p.getPlan()
	encoded := codec.Marshal(p.history)
	p.history = newHistory()
	require.NoError(t, codec.Unmarshal(encoded, p.history))
	require.Equal(t, expected, p.getPlan())
}

func TestRefusalIsReportedAndHoldsUntilItsSourcesChange(t *testing.T) {
	p := newTestPool(t, 5)
	p.appendEntry(protocol.Entry{
		Kind: protocol.EntryModel, SourceIndexes: []int64{0, 1, 2, 3, 4}, ColluderCount: 1, Reason: "one class remains",
	})
	require.Nil(t, p.fitIfDue(time.Hour))
	require.False(t, p.getPlan().isAwaited(math.MaxInt64))
	require.Equal(t, "there is no consensus view, because one class remains", describeProblem(p.getPlan(), ""))
	index := p.publishBatch(0, 1)
	require.Equal(t, []int64{0, 1, 2, 3, 4, index}, p.fitIfDue(generatorPause))
	require.Empty(t, describeProblem(p.getPlan(), ""))
}

type latestFormatKind struct{ tabular.Kind }

func (latestFormatKind) GetFitClusterVersion() protocol.ClusterVersion {
	return protocol.LatestClusterVersion
}

func TestNothingIsFittedDuringAnUpgrade(t *testing.T) {
	p := newTestPool(t, 5)
	p.defense = latestFormatKind{}
	p.directory.ClusterVersion = protocol.LatestClusterVersion - 1
	p.publishBatch(0, 1)
	require.Nil(t, p.fitIfDue(time.Hour))
	require.Empty(t, describeProblem(p.getPlan(), ""), "the earlier model is still served")
	p.appendEntry(protocol.Entry{Kind: protocol.EntryModel, Reason: "a batch was recalled"})
	require.Nil(t, p.fitIfDue(time.Hour))
	require.Contains(t, describeProblem(p.getPlan(), ""), "once every node runs this release")
	p.directory.ClusterVersion = protocol.LatestClusterVersion
	require.NotNil(t, p.fitIfDue(0))
}

func TestSiteVotesWithItsHighestRevision(t *testing.T) {
	require.Equal(
		t,
		[]int{1, 3},
		selectGenerators([]*generatorHistory{{}, {Revision: 3}, {Revision: 2}, {Revision: 3}, {}}),
	)
}

func TestGeneratorKeepsItsVoteUntilItsLastBatchIsRecalled(t *testing.T) {
	const batchCount = 2*minBatchCount + 3
	store := kv.NewMemory()
	for number := range batchCount {
		for _, site := range []string{"other", "recalled"} {
			poollog.AppendEntry(store, &protocol.Entry{
				Kind: protocol.EntryBatch, Table: "labs", Site: site, ReleaseID: fmt.Sprint(number),
				RowCount: batch.DefaultRowCount,
			})
		}
	}
	p := &planner{history: newHistory()}
	recallRelease := func(number int) {
		poollog.AppendEntry(
			store,
			&protocol.Entry{Kind: protocol.EntryRecall, Site: "recalled", ReleaseID: fmt.Sprint(number)},
		)
		require.NoError(t, p.advanceHistory(store))
	}
	// The history has skipped this release, and must not add it later.
	recallRelease(minBatchCount)
	for number := range batchCount {
		if number != minBatchCount {
			generators := p.history.getTable("labs").Sites["recalled"]
			require.Len(t, generators, 1, "release %d is not recalled", number)
			require.Equal(t, fmt.Sprint(number), generators[0].Batches[0].ReleaseID)
			recallRelease(number)
		}
		restarted := &planner{history: newHistory()}
		require.NoError(t, restarted.advanceHistory(store))
		require.Equal(t, p.history, restarted.history)
	}
	require.Empty(t, p.history.getTable("labs").Sites["recalled"])
}
