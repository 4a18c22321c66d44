package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// BenchmarkLargeAlliance reports the mean time to apply the commands that concern many of 1,800 sites, on a store in
// memory. Run it with -benchtime=1x.
func BenchmarkLargeAlliance(b *testing.B) {
	const siteCount, batchesPerSite, effectsPerSite, recallCount = 1800, 10, 30, 50
	random := rand.New(rand.NewPCG(1, 0))
	l := ledgertest.NewLedger(siteCount, false)
	directory, prefetcher := ledger.GetDirectory(l), newPrefetcher(l, nil)
	var applyTime time.Duration
	applyCommand := func(command []byte) any {
		startTime := time.Now()
		result := prefetcher.Apply(l, command)
		applyTime += time.Since(startTime)
		require.NoError(b, result.Err)
		return result.Value
	}
	reportTime := func(name string, count int) {
		b.ReportMetric(1e3*applyTime.Seconds()/float64(count), name+"-ms")
		applyTime = 0
	}
	applyEntry := func(entry ledger.BlockEntry) ledger.BlockResult {
		entry.Node, entry.VerifiedRevision = ledgertest.StorageNode.Name, ledger.GetRevision(l)
		command := ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, ledger.Block{entry})
		result := applyCommand(command).([]ledger.BlockResult)[0]
		require.NoError(b, result.Err)
		return result
	}
	publishBatches := func(releaseID string, isCalibration bool, start, end int) {
		for index := start; index < end; index++ {
			manifest := ledgertest.NewManifest(ledgertest.GetSiteName(index), ledgertest.TableName, releaseID)
			manifest.IsCalibration = isCalibration
			registration := ledgertest.NewRegistration(
				directory,
				protocol.Signed[protocol.Manifest]{Statement: manifest},
			)
			statistics := passing
			if isCalibration {
				statistics = check.Statistics{3 * random.Float64(), 3 * random.Float64()}
				for _, column := range random.Perm(2 * effectsPerSite)[:effectsPerSite] {
					registration.Effects = append(registration.Effects,
						check.Effect{Association: check.Association{Column: column}, Strength: 1 + random.IntN(9)})
				}
			}
			state := applyEntry(ledger.BlockEntry{
				Registration: &ledger.RegisterRelease{ReleaseRegistration: registration, Seed: manifest.ContentDigest},
			}).Panel
			scores := ledger.RecordScores{Sequence: state.Sequence}
			for _, validator := range state.ListValidators(200) {
				if state.DecideState() == protocol.StatePending {
					scores.InvitedCount++
					scores.Scores = append(scores.Scores, l.NewScore(state, validator, statistics))
					state.InvitedCount, state.Scores = scores.InvitedCount, scores.Scores
				}
			}
			result := applyEntry(ledger.BlockEntry{Scores: &scores, ContentDigest: &manifest.ContentDigest})
			require.True(b, result.Panel == nil)
		}
	}
	publishBatches("calibration", true, 0, siteCount)
	reportTime("calibration", siteCount)

	const earlySiteCount = siteCount - 100
	for round := range batchesPerSite {
		publishBatches(fmt.Sprint(round), false, 0, earlySiteCount)
	}
	reportTime("batch", batchesPerSite*earlySiteCount)
	model := ledger.RegisterModel{
		Table: ledgertest.TableName, ColluderCount: directory.ColluderCount, PreviousModelIndex: -1,
		Layout: ledgertest.NewLayout(directory, ledgertest.MakeDigest("model"), ledgertest.MakeDigest("attempt")),
	}
	for index := range poollog.GetVersion(l) {
		model.SourceIndexes = append(model.SourceIndexes, index)
	}
	publishBatches("recalled", false, 0, recallCount)
	for tiles := (ledgertest.Tiles{}); ; {
		seal := tiles.PlanSeal(l, protocol.TileLeaves, ledger.MaxTileRecordCount)
		if seal == nil {
			break
		}
		applyCommand(ledger.EncodeCommand(ledgertest.Coordinator, l.TimeMs, *seal))
	}
	applyTime = 0
	applyCommand(ledger.EncodeCommand(ledgertest.StorageNode, l.TimeMs, model))
	reportTime("model", 1)

	publishBatches("first", false, earlySiteCount, siteCount)
	reportTime("new-publisher", siteCount-earlySiteCount)
	for index := range recallCount {
		recall := ledger.Recall{
			RequestID: fmt.Sprint(index), Site: ledgertest.GetSiteName(index), ReleaseID: "recalled", Reason: "lost",
		}
		applyCommand(ledger.EncodeCommand(ledgertest.Operator, l.TimeMs, recall))
	}
	reportTime("recall", recallCount)
	b.ReportMetric(0, "ns/op")
}
