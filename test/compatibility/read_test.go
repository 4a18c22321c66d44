package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// runOnEachRelease passes run a stopped copy of the alliance that each release stored.
func runOnEachRelease(t *testing.T, run func(t *testing.T, a *alliance, expected storedContent)) {
	t.Parallel()
	archivePaths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			a, expected := openRelease(t, archivePath)
			run(t, a, expected)
		})
	}
}

func openRelease(t *testing.T, archivePath string) (_ *alliance, expected storedContent) {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	document, err := os.ReadFile(strings.TrimSuffix(archivePath, ".zip") + ".json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(document, &expected))
	return openAlliance(t, directory), expected
}

func TestStoredAllianceServesItsPoolAndAcceptsReleases(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		// The first start of this release waits for every voter.
		a.startNodes(storageNames)
		coordinatortest.Call(t, a.openClient(pki.OperatorName), protocol.VerifyPool, protocol.VerifyPoolRequest{})
		a.stopStorageNodes(storageNames[3:]) // Files are then decoded from parity shards.
		require.Equal(t, expected, a.readContent(expected))

		a.startValidators(siteNames[1:])
		control := a.startAgent()
		for _, stored := range expected.Releases {
			request := agent.PublishRequest{Table: stored.Table, ReleaseID: stored.ReleaseID, RowCount: stored.RowCount}
			repeated, err := control.PublishBatch(a.ctx, request)
			require.NoError(t, err)
			require.Equal(t, stored, repeated)
			request.ReleaseID += "-new"
			release, err := control.PublishBatch(a.ctx, request)
			require.NoError(t, err)
			a.requireVerdict(release, protocol.StateAccepted)
		}

		var export bytes.Buffer
		auditor := a.openClient(localcluster.AuditorName)
		_, err := audit.Export(a.ctx, auditor, &export)
		require.NoError(t, err)
		_, err = audit.Verify(&export, auditor.Identity.PoolVerifier, nil)
		require.NoError(t, err)
		requireContinuedExport(t, a, auditor)
	})
}

// requireContinuedExport makes the stored export the first part of an incremental one.
func requireContinuedExport(t *testing.T, a *alliance, auditor *rpc.Client) {
	directory := t.TempDir()
	checkpointDirectory := t.TempDir()
	stored, err := os.ReadFile(a.getPath(auditFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "000000000000.jsonl"), stored, 0o600))
	first, err := audit.VerifyParts(directory, checkpointDirectory, auditor.Identity.PoolVerifier, io.Discard)
	require.NoError(t, err)
	openTrail := func() (audit.Trail, error) { return audit.OpenTrail(a.ctx, auditor) }
	part, err := audit.WritePart(directory, openTrail, io.Discard)
	require.NoError(t, err)
	resumed, err := audit.VerifyParts(directory, checkpointDirectory, auditor.Identity.PoolVerifier, io.Discard)
	require.NoError(t, err)
	require.Equal(t, part.Head, resumed.Head)
	require.Equal(t, first.EventCount, resumed.ResumedEventCount)
	require.Greater(t, resumed.ReleaseCount, first.ReleaseCount)
}

// The releases before cluster version 2 stored models of four publishers.
func TestStoredViewsAreServedOnlyWithEnoughPublishers(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		a.startValidators(siteNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		for _, table := range commonTables {
			a.waitUntil(func(t *assert.CollectT) {
				model := findLastModel(a.ctx, t, pool, table)
				require.True(
					t,
					model.IsWithdrawal() || model.PublisherCount >= protocol.GetMinPublisherCount(1),
					"%+v",
					model,
				)
			})
			a.publishSamples(table, siteNames[4:], protocol.Manifest{ReleaseID: table + "-new"}, protocol.StateAccepted)
			a.waitUntil(func(t *assert.CollectT) {
				model := findLastModel(a.ctx, t, pool, table)
				require.True(t, model.HasModel())
				file, err := pool.ReadFile(a.ctx, model, nil)
				require.NoError(t, err)
				fitVersion, err := aggregate.ReadFitVersion(file)
				require.NoError(t, err)
				require.Equal(t, aggregate.FitVersion, fitVersion)
			})
		}
		require.Equal(t, expected.Pool, a.readPool(expected.Pool.Version))
	})
}

func findLastModel(ctx context.Context, t require.TestingT, pool *client.Client, table string) (model *client.Entry) {
	latest, err := pool.GetLatest(ctx)
	require.NoError(t, err)
	for entry, err := range latest.ListEntries(ctx, 0) {
		require.NoError(t, err)
		if entry.Kind == client.EntryModel && entry.Table == table {
			model = entry
		}
	}
	return model
}

func TestStoredAuditExportVerifies(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		export, err := os.ReadFile(a.getPath(auditFile))
		require.NoError(t, err)
		report, err := audit.Verify(
			bytes.NewReader(export),
			a.openClient(localcluster.AuditorName).Identity.PoolVerifier,
			nil,
		)
		require.NoError(t, err)
		require.Equal(t, expected.AuditHead, report.Head)
	})
}

func TestStoredReferencesPassTheStoredGenerators(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		for _, table := range a.listTables() {
			source, reference := a.loadModels(table)
			rows, err := generator.Sample(source.tableSchema, source.Generator, [32]byte{}, 1000)
			require.NoError(t, err)
			checks := kind.ListReferenceChecks(rows.Schema)
			score, checkIndex := reference.Measure(rows).ComputeScore(check.CalibrateThresholds(checks, nil, 0))
			require.LessOrEqual(t, score, 1.0, "%s: %s", table, checks[checkIndex].Name)
		}
	})
}

// The signed log holds the digest of each stored file, so only a client can correct one.
func TestClientCorrectsTheNullCountsOfRelease3(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		if !strings.HasSuffix(t.Name(), "/release-3.zip") {
			return
		}
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
		require.NoError(t, err)
		view, err := version.OpenView(a.ctx, labSchema.Name, client.ViewPublished)
		require.NoError(t, err)
		batches, err := view.GetBatches(a.ctx, []int64{0})
		require.NoError(t, err)
		served, err := pool.ReadFile(a.ctx, batches[0].Entry, nil)
		require.NoError(t, err)
		corrected, err := view.ReadBatch(a.ctx, batches[0], nil)
		require.NoError(t, err)
		require.Equal(t, batches[0].FileDigest, digest.Sum(served))
		require.False(t, bytes.Equal(corrected, served))
		file, err := parquet.OpenFile(bytes.NewReader(corrected), int64(len(corrected)))
		require.NoError(t, err)
		rows, err := view.ReadRows(a.ctx, batches[0])
		require.NoError(t, err)
		for index, codes := range rows.Columns {
			nullCount := bytes.Count(codes, []byte{view.Schema.Columns[index].MissingCode()})
			require.EqualValues(t, nullCount, file.Metadata().RowGroups[0].Columns[index].MetaData.Statistics.NullCount)
		}
	})
}

// Independent draws agree in a cell as often as neighboring rows of one draw do.
func TestSeedsAreIndependentDrawsOfEveryStoredModel(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
		require.NoError(t, err)
		for _, table := range commonTables {
			view, err := version.OpenView(a.ctx, table, client.ViewConsensus)
			require.NoError(t, err)
			hasSiteRows, err := view.HasSiteRows(a.ctx)
			require.NoError(t, err)
			if hasSiteRows {
				_, err := version.OpenSelection(a.ctx, client.Selection{Table: table, Seed: 1})
				require.ErrorContains(t, err, "draws no rows")
				continue
			}
			const rowCount = 4000
			var draws []*client.Rows
			for seed := range uint64(3) {
				view, err := version.OpenSelection(
					a.ctx,
					client.Selection{Table: table, DrawnRowCount: rowCount, Seed: seed},
				)
				require.NoError(t, err)
				batches, err := view.GetBatches(a.ctx, []int64{0})
				require.NoError(t, err)
				rows, err := view.ReadRows(a.ctx, batches[0])
				require.NoError(t, err)
				draws = append(draws, rows)
			}
			for index, rows := range draws {
				for column, cells := range rows.Columns {
					other := draws[(index+1)%len(draws)].Columns[column]
					chance := measureAgreement(cells[len(cells)/rowCount:], other)
					require.InDelta(t, chance, measureAgreement(cells, other), 0.05, "%s, column %d", table, column)
				}
			}
		}
	})
}

func measureAgreement(first, second []byte) (share float64) {
	for index, cell := range first {
		if cell == second[index] {
			share += 1 / float64(len(first))
		}
	}
	return share
}

// Releases 0.4.0 and 0.5.0 stored bounds that colluders can exceed.
func TestCardsOmitTheBoundsOfEarlierReleasesUntilTheRefit(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		var stored *client.Card
		a.waitUntil(func(t *assert.CollectT) {
			version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
			require.NoError(t, err)
			stored, err = version.BuildCard(a.ctx, "labs")
			require.NoError(t, err)
		})
		if path.Base(t.Name()) >= "release-6.zip" {
			require.Len(t, stored.ShiftBounds, 3)
			return
		}
		require.Empty(t, stored.ShiftBounds)
		if stored.ConsensusSiteCount < protocol.GetMinPublisherCount(1) {
			return
		}
		a.waitUntil(func(t *assert.CollectT) {
			latest, err := pool.GetLatest(a.ctx)
			require.NoError(t, err)
			card, err := latest.BuildCard(a.ctx, "labs")
			require.NoError(t, err)
			require.Len(t, card.ShiftBounds, 3)
		})
	})
}
