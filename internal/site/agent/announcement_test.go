package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/test/knownissue"
)

func TestActiveArtifactIsMaintainedUntilItsReplacementIsAnnounced(t *testing.T) {
	// The simulated clock starts at a full minute.
	synctest.Test(t, func(t *testing.T) {
		site, err := state.Create(t.TempDir(), state.GetDefaultCap())
		require.NoError(t, err)
		references := newModelCache(t.Context(), nil, protocol.ArtifactReference, kind.LoadReference)
		createReference := func() digest.Digest {
			artifact := createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost)
			references.models.Add(artifact.ID, &chargedModel[screen.Reference]{ArtifactInfo: artifact})
			return artifact.ID
		}
		activeID := createReference()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go (&session{site: site, validator: &validator{references: references}}).maintainArtifacts(ctx)
		time.Sleep(time.Second + artifactScanInterval/2)

		replacementID := createReference()
		references.activeIDs.Clear()
		time.Sleep(reconcileInterval)
		require.Equal(t, activeID, references.getActiveID("labs"), "the periodic activation stopped")
		time.Sleep(replacementInterval - reconcileInterval)
		require.Equal(t, replacementID, references.getActiveID("labs"))
	})
}

func TestAnnouncementTimeIsIndependentOfTheFitDuration(t *testing.T) {
	start := time.Date(2027, 1, 8, 2, 0, 0, 0, time.UTC)
	labs := state.ArtifactInfo{Table: "labs", Kind: protocol.ArtifactGenerator}
	for _, earlier := range []map[digest.Digest]*activation{nil, {{1}: {artifact: labs, isCharged: true}}} {
		short := newActivation(labs, earlier, start.Add(22*time.Second))
		long := newActivation(labs, earlier, start.Add(220*time.Second))
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, short.nextAttempt, long.nextAttempt) })
	}
}
