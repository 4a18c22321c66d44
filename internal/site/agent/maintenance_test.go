package agent

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

func TestAnnouncementOfAReplacementHidesTheFitDuration(t *testing.T) {
	start := time.Date(2027, 1, 8, 2, 0, 0, 0, time.UTC)
	labs := state.ArtifactInfo{Table: "labs", Kind: protocol.ArtifactGenerator}
	scans := state.ArtifactInfo{Table: "scans", Kind: protocol.ArtifactGenerator}
	active := map[digest.Digest]*activation{{1}: {artifact: labs, isCharged: true}}
	for _, end := range []time.Time{start.Add(3 * time.Second), start.Add(40 * time.Second)} {
		require.Equal(t, start.Add(time.Minute), newActivation(labs, active, end).nextAttempt)
		require.Equal(t, end, newActivation(scans, active, end).nextAttempt)
	}
}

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
		references.active.Clear()
		time.Sleep(reconcileInterval)
		require.Equal(t, activeID, references.getActiveID("labs"), "the periodic activation stopped")
		time.Sleep(state.ReplacementInterval - reconcileInterval)
		require.Equal(t, replacementID, references.getActiveID("labs"))
	})
}

func TestAnnouncementTimeIsIndependentOfTheFitDuration(t *testing.T) {
	for _, duration := range []time.Duration{22 * time.Second, 220 * time.Second, 5 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			site, err := state.Create(t.TempDir(), state.GetDefaultCap())
			require.NoError(t, err)
			announcement := time.Now().Add(6 * time.Hour)
			require.ErrorContains(t, site.SetAnnounceAt("6 am"), "expected HH:MM")
			require.NoError(t, site.SetAnnounceAt(announcement.Local().Format("15:04")))
			time.Sleep(duration)
			artifact := createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost)
			// The file system does not use the simulated clock.
			headerPath := filepath.Join(site.Directory(), "artifacts", artifact.ID.String()+".header")
			require.NoError(t, os.Chtimes(headerPath, time.Now(), time.Now()))
			references := newModelCache(t.Context(), nil, protocol.ArtifactReference, kind.LoadReference)
			references.models.Add(artifact.ID, &chargedModel[screen.Reference]{ArtifactInfo: artifact})

			time.Sleep(time.Until(announcement) - time.Second)
			// An explicit use sends no request either, for which this registry has no exchange.
			require.ErrorContains(
				t,
				(&chargeRegistry{site: site}).reconcileLedgers(t.Context(), artifact),
				"--announce-at",
			)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go (&session{site: site, validator: &validator{references: references}}).maintainArtifacts(ctx)
			time.Sleep(time.Second - time.Millisecond)
			require.Zero(t, references.getActiveID("labs"))
			time.Sleep(artifactScanInterval)
			require.Equal(t, artifact.ID, references.getActiveID("labs"))
		})
	}
}

func TestCorruptHeaderActivatesNoReplacedArtifact(t *testing.T) {
	for corruptIndex, name := range []string{"replaced", "newest"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, err := state.Create(t.TempDir(), state.GetDefaultCap())
				require.NoError(t, err)
				artifacts := []state.ArtifactInfo{
					createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost),
					createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost),
				}
				require.NoError(t, site.SaveReceipts([]protocol.Charge{newCharge(artifacts[0])}))
				path := filepath.Join(site.Directory(), "artifacts", artifacts[corruptIndex].ID.String()+".header")
				require.NoError(t, os.WriteFile(path, []byte{0}, 0o600))
				intact := artifacts[1-corruptIndex]
				registry := &chargeRegistry{site: site}
				references := newModelCache(t.Context(), registry, protocol.ArtifactReference, kind.LoadReference)
				references.models.Add(intact.ID, &chargedModel[screen.Reference]{ArtifactInfo: intact})

				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go (&session{site: site, validator: &validator{references: references}}).maintainArtifacts(ctx)
				synctest.Wait()
				_, err = references.getModel("labs", references.getActiveID("labs"))
				if name == "replaced" {
					require.NoError(t, err)
					require.Equal(t, intact.ID, references.getActiveID("labs"))
				} else {
					require.ErrorContains(t, err, path)
					require.Equal(t, digest.Digest{}, references.getActiveID("labs"))
				}
			})
		})
	}
}

func TestCalibrationIsRepeatedUntilOneIsScored(t *testing.T) {
	generatorID := digest.Digest{1}
	firstID := GetCalibrationReleaseID(generatorID)
	states := map[string]protocol.ReleaseState{}
	uploadedIDs := map[string]bool{}
	account := protocol.Account{BlockedGenerators: map[string]string{}}
	c := &calibration{
		generatorID: generatorID,
		getAccount:  func(context.Context) (protocol.Account, error) { return account, nil },
		getRelease: func(_ context.Context, releaseID string) (protocol.Release, error) {
			if states[releaseID] == "" {
				return protocol.Release{}, protocol.NewError(protocol.CodeNotFound, "no such release")
			}
			return protocol.Release{State: states[releaseID]}, nil
		},
		publishBatch: func(_ context.Context, releaseID string) error {
			if uploadedIDs[releaseID] {
				return protocol.NewError(protocol.CodeConflict, "already published")
			}
			uploadedIDs[releaseID] = true
			states[releaseID] = protocol.StatePending
			return nil
		},
	}
	round := 0
	requireProgress := func(expectedSettled bool, expectedUploadCount int) {
		t.Helper()
		isSettled, err := c.advance(t.Context(), round)
		require.NoError(t, err)
		require.Equal(t, expectedSettled, isSettled)
		require.Len(t, uploadedIDs, expectedUploadCount)
	}
	requireProgress(false, 1)
	requireProgress(false, 1)

	states[firstID] = protocol.StateRejected
	account.BlockedGenerators[generatorID.String()] = "recalled"
	requireProgress(true, 1)
	clear(account.BlockedGenerators)
	requireProgress(false, 2)
	states[firstID+"-2"] = protocol.StateCalibrated
	requireProgress(true, 2)

	clear(states) // A restore without archives.
	_, err := c.advance(t.Context(), round)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	requireProgress(false, 3)

	round++
	requireProgress(false, 4)
	require.True(t, uploadedIDs[firstID+"-r1"])
}

func TestRequestUsesNoReplacementBeforeTheNextFullMinute(t *testing.T) {
	// The simulated clock starts at a full minute.
	synctest.Test(t, func(t *testing.T) {
		site, err := state.Create(t.TempDir(), state.GetDefaultCap())
		require.NoError(t, err)
		registry := &chargeRegistry{site: site}
		references := newModelCache(t.Context(), registry, protocol.ArtifactReference, kind.LoadReference)
		createReference := func() state.ArtifactInfo {
			artifact := createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost)
			// The file system does not use the simulated clock.
			headerPath := filepath.Join(site.Directory(), "artifacts", artifact.ID.String()+".header")
			require.NoError(t, os.Chtimes(headerPath, time.Now(), time.Now()))
			references.models.Add(artifact.ID, &chargedModel[screen.Reference]{ArtifactInfo: artifact})
			return artifact
		}
		active, startTime := createReference(), time.Now()
		require.NoError(t, site.SaveReceipts([]protocol.Charge{newCharge(active)}))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go (&session{site: site, validator: &validator{references: references}}).maintainArtifacts(ctx)
		time.Sleep(time.Second + artifactScanInterval/2)

		replacement := createReference()
		time.Sleep(state.ReplacementInterval / 2)
		require.Equal(t, active.ID, references.getActiveID("labs"))
		// The first use charges an artifact, which shows the exchange that its fit has ended.
		used, err := references.getModel("labs", digest.Digest{})
		require.NoError(t, err)
		require.Equal(t, active.Sequence, used.Sequence, "the request used the replacement")

		// A request that names the replacement waits for it.
		used, err = references.getModel("labs", replacement.ID)
		require.NoError(t, err)
		require.Equal(t, replacement.ID, used.ID)
		require.Equal(t, state.ReplacementInterval, time.Since(startTime))
		used, err = references.getModel("labs", digest.Digest{})
		require.NoError(t, err)
		require.Equal(t, replacement.ID, used.ID)
	})
}
