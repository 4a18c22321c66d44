package ingest

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

var windowSchema = schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: sepsis, columns: [
  {name: a, type: integer, min: 0, max: 100}, {name: b, type: integer, min: 0, max: 100},
  {name: c, type: integer, min: 0, max: 100}, {name: d, type: integer, min: 0, max: 100},
  {name: sepsis, type: category, values: ["no", "yes"]}]}`)

// markedRowCount equal rows pass the checks of one batch, and fail those of a window.
const markedRowCount = 6

func fetchUnliftedSite(_ context.Context, name string) (protocol.Member, error) {
	return protocol.Member{Peer: protocol.Peer{Name: name}}, nil
}

// windowFixture uploads the batches of one site to one node.
type windowFixture struct {
	*testing.T
	cache       *inspectionCache
	table       protocol.Table
	uploadCount byte
}

func newWindowFixture(t *testing.T) *windowFixture {
	f := &windowFixture{T: t, cache: newInspectionCache(fetchUnliftedSite)}
	f.table.InspectionChecks = kind.ListInspectionChecks(windowSchema)
	f.table.CalibrateThresholds(nil, 0)
	return f
}

func (f *windowFixture) inspectUpload(generator byte, equalRowCount int) inspection {
	f.uploadCount++
	rows := batch.New(windowSchema, batch.DefaultRowCount)
	random := rand.New(rand.NewPCG(1, uint64(f.uploadCount)))
	for row := range rows.RowCount {
		for column, markedCode := range []byte{37, 31, 66, 58} {
			rows.Columns[column][row] = byte(min(max(50+12*random.NormFloat64(), 0), 100))
			if row < equalRowCount {
				rows.Columns[column][row] = markedCode
			}
		}
		if row < equalRowCount || random.Float64() < 0.07 {
			rows.Labels()[row] = 1
		}
	}
	return f.cache.inspectBatch(&protocol.Manifest{
		Site: "site", Table: "labs", GeneratorID: digest.Digest{generator}, ContentDigest: digest.Digest{f.uploadCount},
	}, rows)
}

// registerUpload reports whether the ledger would block the generator.
func (f *windowFixture) registerUpload(inspected inspection) (isBlocked bool, err error) {
	err = inspected.registerBatch(f.Context(), &f.table, func(statistics check.Statistics) error {
		isBlocked = f.table.HasFailedWindow(statistics)
		return nil
	})
	return isBlocked, err
}

// uploadUntilBlocked returns the number of marked batches that the window passed.
func (f *windowFixture) uploadUntilBlocked(generator byte) int {
	for passedCount := range 30 {
		isBlocked, err := f.registerUpload(f.inspectUpload(generator, markedRowCount))
		require.NoError(f, err)
		if isBlocked {
			return passedCount
		}
	}
	require.FailNow(f, "no window failed")
	return 0
}

func TestConcurrentUploadsPassFewMoreBatchesThanSequentialOnes(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	sequentialCount := newWindowFixture(t).uploadUntilBlocked(0)
	f := newWindowFixture(t)
	var uploads []inspection
	for range 2 * sequentialCount {
		uploads = append(uploads, f.inspectUpload(0, markedRowCount))
	}
	synctest.Test(t, func(t *testing.T) {
		var passedCount atomic.Int64
		var group sync.WaitGroup
		for _, inspected := range uploads {
			group.Go(func() {
				require.NoError(
					t,
					inspected.registerBatch(t.Context(), &f.table, func(statistics check.Statistics) error {
						// The simulated clock advances only when every upload is registering or waiting.
						time.Sleep(time.Second)
						if !f.table.HasFailedWindow(statistics) {
							passedCount.Add(1)
						}
						return nil
					}),
				)
			})
		}
		group.Wait()
		require.LessOrEqual(t, int(passedCount.Load()), sequentialCount+2)
	})
}

func TestLiftEmptiesTheWindowsOnce(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	f := newWindowFixture(t)
	lifted := protocol.Member{Peer: protocol.Peer{Name: "site"}, LiftTimeMs: 1}
	f.uploadUntilBlocked(0)
	f.cache.applyLift(lifted)
	for range 12 {
		isBlocked, err := f.registerUpload(f.inspectUpload(0, 0))
		require.NoError(t, err)
		require.False(t, isBlocked)
	}
	f.uploadUntilBlocked(0)
	f.cache.applyLift(lifted)
	require.Zero(t, f.uploadUntilBlocked(0))
}

func TestWindowFromBeforeAnUnseenLiftBlocksNothing(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	f := newWindowFixture(t)
	f.uploadUntilBlocked(0)
	f.cache.fetchSite = func(context.Context, string) (protocol.Member, error) {
		return protocol.Member{Peer: protocol.Peer{Name: "site"}, LiftTimeMs: 1}, nil
	}
	isBlocked, err := f.registerUpload(f.inspectUpload(0, 0))
	require.False(t, isBlocked)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))

	isBlocked, err = f.registerUpload(f.inspectUpload(0, 0))
	require.NoError(t, err)
	require.False(t, isBlocked)
	f.uploadUntilBlocked(0)
}

func TestNoGeneratorIsBlockedForTheRowsOfAnother(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 3)
	f := newWindowFixture(t)
	const lastOwner, cleanSharer, markedSharer = maxInspectorCount - 1, maxInspectorCount, maxInspectorCount + 1
	requirePass := func(generator byte) {
		isBlocked, err := f.registerUpload(f.inspectUpload(generator, 0))
		require.NoError(t, err)
		require.False(t, isBlocked)
	}
	for generator := range byte(markedSharer + 1) {
		requirePass(generator)
	}
	f.uploadUntilBlocked(lastOwner)
	requirePass(cleanSharer)

	require.Less(t, f.uploadUntilRefused(func(int) byte { return markedSharer }), 30)
	isBlocked, err := f.registerUpload(f.inspectUpload(cleanSharer, 0))
	require.False(t, isBlocked)
	require.Equal(t, protocol.CodeOverQuota, protocol.GetCode(err))
	requirePass(0)

	f.cache.applyLift(protocol.Member{Peer: protocol.Peer{Name: "site"}, LiftTimeMs: 1})
	requirePass(cleanSharer)
}

// uploadUntilRefused returns the number of marked batches that passed, none of which may block its generator.
func (f *windowFixture) uploadUntilRefused(getGenerator func(index int) byte) (passedCount int) {
	for ; passedCount < 30; passedCount++ {
		isBlocked, err := f.registerUpload(f.inspectUpload(getGenerator(passedCount), markedRowCount))
		require.False(f, isBlocked)
		if err != nil {
			require.Equal(f, protocol.CodeOverQuota, protocol.GetCode(err))
			break
		}
	}
	return passedCount
}

func TestGeneratorForEachBatchGainsOnlyTheEmptyWindows(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	singleCount := newWindowFixture(t).uploadUntilBlocked(0)
	passedCount := newWindowFixture(t).uploadUntilRefused(func(index int) byte { return byte(index) })
	require.LessOrEqual(t, passedCount, maxInspectorCount+singleCount)
}

func TestRefusedGeneratorGetsItsOwnWindowTheNextDay(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 5)
	synctest.Test(t, func(t *testing.T) {
		f := newWindowFixture(t)
		generator := byte(f.uploadUntilRefused(func(index int) byte { return byte(index) }))
		time.Sleep(inspectorInterval)
		require.Positive(t, f.uploadUntilBlocked(generator))
	})
}

func TestFailedWindowBlocksNothingWhileTheLiftsAreUnknown(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	f := newWindowFixture(t)
	f.uploadUntilBlocked(0)
	outage := protocol.NewError(protocol.CodeUnavailable, "no leader")
	f.cache.fetchSite = func(context.Context, string) (protocol.Member, error) { return protocol.Member{}, outage }
	isBlocked, err := f.registerUpload(f.inspectUpload(0, 0))
	require.False(t, isBlocked)
	require.ErrorIs(t, err, outage)
}

func TestCanceledUploadIsNotRegistered(t *testing.T) {
	f := newWindowFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	inspected := f.inspectUpload(0, 0)
	err := inspected.registerBatch(ctx, &f.table, func(check.Statistics) error { return nil })
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
}

func TestPoisonSpreadOverGeneratorsFailsAWindow(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	passedCount := newWindowFixture(t).uploadUntilBlocked(0)
	f := newWindowFixture(t)
	hasFailure := false
	for index := range maxInspectorCount * passedCount {
		isBlocked, err := f.registerUpload(f.inspectUpload(byte(index%maxInspectorCount), markedRowCount))
		require.NoError(t, err)
		hasFailure = hasFailure || isBlocked
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, hasFailure, "%d marked batches passed; one window passes %d", f.uploadCount, passedCount)
	})
}
