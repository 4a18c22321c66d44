package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// reportRecall applies the recall that selectRecall builds from the newest accepted batch, and returns the row
// of that batch's generator, and its site.
func reportRecall(
	t *testing.T, selectRecall func(batch *protocol.Manifest) ledger.Recall,
) (*audit.ArtifactReport, *audit.SiteReport) {
	store := runWorkload(1, 400).(kv.ReadWriter)
	var batch *protocol.Manifest
	for sequence := range ledger.GetLastSequence(store) {
		if release := ledger.GetRelease(store, sequence+1); release.State == protocol.StateAccepted {
			batch = &release.Manifest
		}
	}
	require.NotNil(t, batch)
	recall := selectRecall(batch)
	recall.RequestID, recall.Site, recall.Reason = "last", batch.Site, "poison"
	events := listEvents(store)
	command := ledger.EncodeCommand(ledgertest.Operator, events[len(events)-1].TimeMs, recall)
	ledgertest.NewSignedWorkload(1, 12).Apply(store, command)
	key := newPoolKey(t)
	report, err := audit.Verify(bytes.NewReader(key.signExport(t, store, listEvents(store))), key.verifier,
		func(*audit.Release) {})
	require.NoError(t, err)
	require.True(t, report.SelectSite(batch.Site))
	site := report.Sites[0]
	return site.Artifacts[slices.IndexFunc(site.Artifacts, func(artifact *audit.ArtifactReport) bool {
		return artifact.ArtifactID == batch.GeneratorID
	})], site
}

func TestGeneratorCountsRecallsOfItsSiteAndTable(t *testing.T) {
	for _, selectRecall := range []func(*protocol.Manifest) ledger.Recall{
		func(*protocol.Manifest) ledger.Recall { return ledger.Recall{} },
		func(batch *protocol.Manifest) ledger.Recall { return ledger.Recall{Table: batch.Table} },
	} {
		generator, _ := reportRecall(t, selectRecall)
		require.Positive(t, generator.RecalledCount)
		require.Equal(t, generator.AcceptedCount, generator.RecalledCount)
	}
}

func TestGeneratorCountsARecallByReleaseID(t *testing.T) {
	generator, site := reportRecall(t, func(batch *protocol.Manifest) ledger.Recall {
		return ledger.Recall{ReleaseID: batch.ReleaseID}
	})
	require.Len(t, site.RecalledReleaseIDs, 1)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 1, generator.RecalledCount) })
}
