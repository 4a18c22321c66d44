package coordinator_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// getStorageCheckpoint waits until the storage node has copied version.
func (e *exchange) getStorageCheckpoint(version int64) string {
	return e.getStorageCheckpointResponse(version).Note
}

func (e *exchange) getStorageCheckpointResponse(version int64) protocol.CheckpointResponse {
	response, err := rpc.RetryTransient(e.t.Context(), func(ctx context.Context) (protocol.CheckpointResponse, error) {
		return rpc.Call(
			ctx,
			e.auditor,
			e.StorageNodes[0].Address,
			protocol.GetCheckpoint,
			protocol.CheckpointRequest{Version: version},
		)
	})
	require.NoError(e.t, err)
	return response
}

func (e *exchange) getLatestCheckpoint() string {
	return coordinatortest.Call(e.t, e.auditor, protocol.GetLatest, protocol.LatestRequest{}).Note
}

func (e *exchange) downloadBackup() io.Reader {
	backup := new(bytes.Buffer)
	require.NoError(e.t, coordinator.DownloadBackup(e.t.Context(), e.OperatorClient, backup))
	return backup
}

// loseAndRestore empties the coordinators' disks, except the first one's if backup is nil.
func (e *exchange) loseAndRestore(backup io.Reader) {
	for index, node := range e.Coordinators {
		e.StopCoordinator(index)
		if index > 0 || backup != nil {
			require.NoError(e.t, os.RemoveAll(filepath.Join(e.GetProfileDirectory(node.Name), pki.DataDirectory)))
		}
	}
	require.NoError(
		e.t,
		coordinator.RestoreLedger(e.t.Context(), e.GetProfileDirectory(e.Coordinators[0].Name), backup),
	)
	e.RestartCoordinator(0)
}

func (e *exchange) confirmCharges(site *coordinatortest.Site) {
	account := coordinatortest.Call(e.t, site.Client, protocol.GetAccount, protocol.Empty{})
	coordinatortest.Call(
		e.t,
		site.Client,
		protocol.ConfirmCharges,
		protocol.ChargeConfirmation{RestoreID: account.RestoreID},
	)
}

func (e *exchange) getRegistrationRefusal(site *coordinatortest.Site, releaseID string) protocol.Code {
	_, err := e.registrar.RegisterRelease(e.t.Context(), ledgertest.NewManifest(site.Name, site.Table, releaseID))
	return protocol.GetCode(err)
}

// publishPastTheCap raises the cap of site, and publishes from a generator that needs the raise.
func (e *exchange) publishPastTheCap(site *coordinatortest.Site) protocol.Charge {
	coordinatortest.Call(
		e.t,
		e.OperatorClient,
		protocol.SetLimits,
		protocol.Limits{Site: site.Name, Cap: ledgertest.SiteCap.Add(ledgertest.SiteCap)},
	)
	charge := protocol.Charge{
		ArtifactID: ledgertest.MakeDigest("costly"),
		Kind:       protocol.ArtifactGenerator,
		Table:      site.Table,
		Cost:       ledgertest.SiteCap,
	}
	coordinatortest.Call(e.t, site.Client, protocol.ChargeArtifact, charge)
	manifest := ledgertest.NewManifest(site.Name, site.Table, "costly")
	manifest.GeneratorID = charge.ArtifactID
	_, err := e.registrar.RegisterRelease(e.t.Context(), manifest)
	require.NoError(e.t, err)
	_, err = site.WaitForVerdict(e.t.Context(), manifest.ReleaseID)
	require.NoError(e.t, err)
	return charge
}

func TestOldBackupCatchesUpFromTheCatalogsWithoutArchives(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	site := e.sites[0]
	e.registerRelease(site, "pending-accepted")
	e.registerRelease(e.sites[1], "pending-rejected")
	backup := e.downloadBackup()
	stopValidators := e.StartValidators(e.sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return assignment.Publisher != e.sites[1].Name
	})
	e.publishRelease(site, "pending-accepted")
	e.publishRelease(e.sites[1], "rejected")
	charge := e.publishPastTheCap(site)
	last := e.publishRelease(site, "accepted")
	checkpoint := e.getStorageCheckpoint(last.Version)
	stopValidators()
	stopStorageNode()
	e.deleteArchive()

	e.loseAndRestore(backup)
	e.runStorageNode()
	e.StartValidators(e.sites, nil)
	attempts := []protocol.Attempt{
		ledgertest.NewRegistration(
			e.GetDirectory(),
			protocol.Signed[protocol.Manifest]{Statement: last.Manifest},
		).Layout.Attempt,
	}
	require.Equal(t, protocol.CodeNotReady, getRefusal(t, e.registrar.Client, protocol.AbortAttempts, attempts))
	require.Equal(t, protocol.CodeNotReady, getRefusal(t, e.auditor, protocol.GetLatest, protocol.LatestRequest{}))
	e.confirmCharges(e.sites[1])
	require.Equal(t, protocol.CodeNotReady, e.getRegistrationRefusal(e.sites[1], "early"))

	resumed := coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.Resume,
		protocol.ResumeRequest{Checkpoints: []string{checkpoint}},
	)
	require.Empty(t, resumed.NewPoolKey)
	require.Len(t, resumed.UnconfirmedSites, len(e.sites)-1)
	require.Equal(t, checkpoint, e.getLatestCheckpoint())
	require.Empty(t, coordinatortest.Call(t, e.registrar.Client, protocol.AbortAttempts, attempts).Aborted)
	require.Contains(t, coordinatortest.Call(t, site.Client, protocol.GetAccount, protocol.Empty{}).Charges, charge)
	require.Equal(t, protocol.CodeNotReady, e.getRegistrationRefusal(site, "new"))
	e.confirmCharges(site)
	require.Equal(t, protocol.CodeConflict, e.getRegistrationRefusal(site, "accepted"))
	require.Equal(t, protocol.CodeConflict, e.getRegistrationRefusal(e.sites[1], "rejected"))
	require.Equal(t, last.Version+1, e.publishRelease(site, "new").Version)
	require.Equal(t, e.getLatestCheckpoint(), e.getStorageCheckpoint(last.Version+1))

	report, releases := e.verifyTrail()
	require.EqualValues(t, 3, report.RecoveredCount)
	require.Equal(t, protocol.StateAccepted, releases["pending-accepted"].Verdict.State)
	require.Equal(t, protocol.StateRejected, releases["pending-rejected"].Verdict.State)
}

func TestLostVersionsRequireANewPoolID(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.StartValidators(e.sites, nil)
	kept := e.publishRelease(e.sites[0], "kept")
	stopStorageNode := e.runStorageNode()
	e.getStorageCheckpoint(kept.Version)
	stopStorageNode()
	backup := e.downloadBackup()
	e.publishRelease(e.sites[0], "lost")
	request := protocol.ResumeRequest{Checkpoints: []string{e.getLatestCheckpoint()}}
	getPinnedCheckpoint := func() string {
		return coordinatortest.Call(
			t,
			e.auditor,
			protocol.GetCheckpoint,
			protocol.CheckpointRequest{Version: kept.Version},
		).Note
	}
	expected, err := poollog.OpenCheckpoint(getPinnedCheckpoint(), e.auditor.Identity.PoolVerifier)
	require.NoError(t, err)
	e.loseAndRestore(backup)

	require.Equal(
		t,
		protocol.CodeConflict,
		getRefusal(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}),
		"the storage node is down",
	)
	e.runStorageNode()
	e.getStorageCheckpoint(kept.Version)
	require.Equal(
		t,
		protocol.CodeConflict,
		getRefusal(t, e.OperatorClient, protocol.Resume, request),
		"a reader is ahead",
	)
	forged := protocol.ResumeRequest{Checkpoints: []string{"x" + request.Checkpoints[0]}, AllowsNewPoolID: true}
	require.Equal(t, protocol.CodeInvalid, getRefusal(t, e.OperatorClient, protocol.Resume, forged))

	request.AllowsNewPoolID = true
	verifier, err := pki.NewPoolVerifier(coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
	require.NoError(t, err)
	e.getStorageCheckpoint(kept.Version + 1)
	for _, response := range []protocol.CheckpointResponse{
		{Note: getPinnedCheckpoint()}, e.getStorageCheckpointResponse(kept.Version),
	} {
		_, err := poollog.OpenVersion(response.Note, response.Prefix, e.auditor.Identity.PoolVerifier)
		require.ErrorContains(t, err, "new pool ID")
		actual, err := poollog.OpenVersion(response.Note, response.Prefix, verifier)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSurvivorForcesAQuorumAndTheGroupIsRebuilt(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.runStorageNode()
	e.StartValidators(e.sites, nil)
	last := e.publishRelease(e.sites[0], "before")
	checkpoint := e.getStorageCheckpoint(last.Version)
	require.Eventually(t, func() bool {
		_, err := rpc.Call(
			t.Context(),
			e.auditor,
			e.Coordinators[0].Address,
			protocol.GetCheckpoint,
			protocol.CheckpointRequest{Version: last.Version},
		)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	e.StopCoordinator(0)
	require.ErrorContains(
		t,
		coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(e.Coordinators[0].Name), nil),
		"is running",
	)

	e.loseAndRestore(nil)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Equal(t, checkpoint, e.getLatestCheckpoint())
	e.RestartCoordinator(1)
	coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[2])
	require.Equal(t, e.Coordinators[:2], e.GetDirectory().Coordinators)
	require.Eventually(t, func() bool {
		group, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
		return err == nil && len(group.Learners) == 0
	}, time.Minute, 10*time.Millisecond)
	e.confirmCharges(e.sites[0])
	require.Equal(t, last.Version+1, e.publishRelease(e.sites[0], "after").Version)
}

func changeLedgerFormat(t *testing.T, backup io.Reader) io.Reader {
	decompressor, err := zstd.NewReader(backup)
	require.NoError(t, err)
	defer decompressor.Close()
	content, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	encodeVersion := func(version protocol.ClusterVersion) []byte { return append([]byte("FormatVersion"), byte(version)) }
	latest := protocol.LatestClusterVersion
	content = bytes.Replace(content, encodeVersion(latest), encodeVersion(latest+1), 1)
	return bytes.NewReader(zstd.EncodeTo(nil, content))
}

func TestRefusedBackupOfALaterFormatIsNotInstalled(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	laterBackup := changeLedgerFormat(t, e.downloadBackup())
	directory := e.GetProfileDirectory(e.Coordinators[0].Name)
	e.StopCoordinator(0)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))

	expectedMessage := fmt.Sprintf("cluster version %d", protocol.LatestClusterVersion+1)
	require.ErrorContains(t, coordinator.RestoreLedger(t.Context(), directory, laterBackup), expectedMessage)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), directory, backup))
}

func TestRestoreWithoutArchivesRecoversLaterSuspensions(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	site := e.sites[0]
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: site.Name, IsSuspended: true, Reason: "collusion"},
	)
	stopStorageNode := e.runStorageNode()
	e.getStorageCheckpoint(0)
	stopStorageNode()
	e.deleteArchive()

	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, site.Client, protocol.GetAccount, protocol.Empty{}))

	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: site.Name, Reason: "cleared"},
	)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	e.confirmCharges(site)
	e.verifyTrail()
}
