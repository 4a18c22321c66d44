package coordinator_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// runStorageNode starts the first storage node, also after an earlier run.
func (e *exchange) runStorageNode() (stop func()) { return e.runStorageNodeAt(0) }

func (e *exchange) runStorageNodeAt(index int) (stop func()) {
	node, err := storage.Open(e.GetProfileDirectory(e.StorageNodes[index].Name), storage.Options{})
	require.NoError(e.t, err)
	listener := e.TakeStorageListener(index)
	ctx, cancel := context.WithCancel(context.Background())
	runError := make(chan error, 1)
	go func() { runError <- node.Run(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(e.t, <-runError)
	})
	e.t.Cleanup(stop)
	return stop
}

// waitForArchive returns once the first storage node has archived every committed command.
func (e *exchange) waitForArchive() {
	client := e.OpenClient(e.Coordinators[0].Name)
	require.Eventually(e.t, func() bool {
		end, err := rpc.Call(
			e.t.Context(),
			client,
			e.StorageNodes[0].Address,
			protocol.GetArchivePosition,
			protocol.Empty{},
		)
		if err != nil {
			return false
		}
		response, err := rpc.CallLeader(
			e.t.Context(),
			e.registrar.Client,
			protocol.PollArchive,
			protocol.ArchiveRequest{Archive: end},
		)
		return err == nil && !response.NeedsSnapshot && response.Frame == nil
	}, time.Minute, 10*time.Millisecond)
}

// deleteArchive leaves the stopped storage node as a release without archives would.
func (e *exchange) deleteArchive() {
	require.NoError(e.t, os.RemoveAll(filepath.Join(e.GetProfileDirectory(e.StorageNodes[0].Name), "data", "archive")))
}

// laterChanges describes one change of each kind that is newer than the backup.
type laterChanges struct {
	lateSite, suspendedReader, revokedReader *rpc.Client
	editedSchema                             string
	accounts                                 map[string]protocol.Account
	directory                                *protocol.Directory
}

func (e *exchange) listAccounts() map[string]protocol.Account {
	accounts := map[string]protocol.Account{}
	for _, member := range e.GetDirectory().Members {
		if member.Role == protocol.RoleSite {
			account := coordinatortest.Call(e.t, e.OperatorClient, protocol.GetSiteAccount, member.Name)
			account.RestoreID = 0
			accounts[member.Name] = account
		}
	}
	return accounts
}

func (e *exchange) makeLaterChanges() laterChanges {
	t := e.t
	operator := e.OperatorClient
	changes := laterChanges{
		lateSite:        e.JoinMember("late", protocol.RoleSite),
		suspendedReader: e.JoinMember("suspended", protocol.RoleReader),
		revokedReader:   e.JoinMember("revoked", protocol.RoleReader),
	}
	coordinatortest.Call(
		t,
		operator,
		protocol.SetSuspension,
		protocol.Suspension{Name: "suspended", IsSuspended: true, Reason: "test"},
	)
	coordinatortest.Call(t, operator, protocol.ReplaceKey, protocol.InviteRequest{
		Peer: changes.revokedReader.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key"),
	})

	labs := simulator.LabSchema()
	lateTable, err := schema.Parse([]byte(strings.Replace(labs.Document(), `"`+labs.Name+`"`, `"late"`, 1)))
	require.NoError(t, err)
	e.AddTable(lateTable)
	changes.editedSchema = strings.Replace(lateTable.Document(), `"`+labs.Columns[0].Name+`"`, `"edited"`, 1)

	generator := ledgertest.NewCharge("late", "late", protocol.ArtifactGenerator)
	coordinatortest.Call(t, changes.lateSite, protocol.ChargeArtifact, generator)
	coordinatortest.Call(t, operator, protocol.Recall, protocol.RecallRequest{
		RequestID: "recall", Site: "late", GeneratorID: generator.ArtifactID, Reason: "test",
	})

	stopValidators := e.StartValidators(e.sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return assignment.Publisher != e.sites[1].Name
	})
	require.Equal(t, protocol.StateAccepted, e.publishRelease(e.sites[0], "accepted").State)
	require.Equal(t, protocol.StateRejected, e.publishRelease(e.sites[1], "rejected").State)
	stopValidators()
	e.waitForArchive()
	changes.accounts = e.listAccounts()
	changes.directory = e.GetDirectory()
	return changes
}

func (e *exchange) requireLaterChanges(changes laterChanges) {
	t := e.t
	for _, reader := range []*rpc.Client{changes.suspendedReader, changes.revokedReader} {
		require.Equal(
			t,
			protocol.CodeForbidden,
			getRefusal(t, reader, protocol.GetCheckpoint, protocol.CheckpointRequest{}),
		)
	}
	edited := protocol.AddTableRequest{Schema: changes.editedSchema}
	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.AddTable, edited))

	require.Empty(t, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}).NewPoolKey)
	require.Equal(t, changes.accounts, e.listAccounts())
	require.NotEmpty(t, changes.accounts["late"].BlockedGenerators)
	require.Equal(t, changes.directory.Members, e.GetDirectory().Members)
	require.Equal(t, changes.directory.Tables, e.GetDirectory().Tables)

	e.confirmCharges(e.sites[1])
	reused := ledgertest.NewManifest(e.sites[1].Name, e.sites[1].Table, "rejected")
	reused.ContentDigest = ledgertest.MakeDigest("new content")
	_, err := e.registrar.RegisterRelease(t.Context(), reused)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))

	report, releases := e.verifyTrail()
	require.Zero(t, report.RecoveredCount, "the scores survive too")
	require.Equal(t, protocol.StateAccepted, releases["accepted"].Verdict.State)
}

func TestRestoreUndoesNothingNewerThanTheBackup(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.runStorageNode()
	backup := e.downloadBackup()
	changes := e.makeLaterChanges()
	e.loseAndRestore(backup)
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	e.requireLaterChanges(changes)

	// The archive follows the new epoch, so a second loss is survived too, without any backup.
	e.waitForArchive()
	e.wipeCoordinators()
	require.NoError(t, coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(e.Coordinators[0].Name), nil))
	e.RestartCoordinator(0)
	e.requireLaterChanges(changes)
}

func TestRestoredLedgerServesNobodyUntilTheStorageNodesAnswer(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	reader := e.JoinMember("reader", protocol.RoleReader)
	backup := e.downloadBackup()
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: "reader", IsSuspended: true, Reason: "test"},
	)
	changes := e.makeLaterChanges()
	stopStorageNode()
	e.loseAndRestore(backup)

	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}))
	address := e.Coordinators[0].Address
	_, err := rpc.Call(t.Context(), reader, address, protocol.GetCheckpoint, protocol.CheckpointRequest{})
	require.ErrorContains(t, err, "serves no member")
	_, err = rpc.Call(
		t.Context(),
		e.OperatorClient,
		address,
		protocol.AddTable,
		protocol.AddTableRequest{Schema: changes.editedSchema},
	)
	require.ErrorContains(t, err, "serves no member")

	e.runStorageNode()
	e.requireLaterChanges(changes)
}

func (e *exchange) wipeCoordinators() {
	for index, node := range e.Coordinators {
		e.StopCoordinator(index)
		require.NoError(e.t, os.RemoveAll(filepath.Join(e.GetProfileDirectory(node.Name), pki.DataDirectory)))
	}
}

func (e *exchange) waitForLossReport() {
	require.Eventually(e.t, func() bool {
		_, err := rpc.Call(
			e.t.Context(),
			e.OperatorClient,
			e.Coordinators[0].Address,
			protocol.GetStatus,
			protocol.Empty{},
		)
		return err != nil && strings.Contains(err.Error(), "holds committed changes that the coordinators lack")
	}, time.Minute, 10*time.Millisecond)
}

func TestCoordinatorsFromUnusedProfilesSignNothing(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			e := startExchange(t, 1, 7)
			stopStorageNode := e.runStorageNode()
			changes := e.makeLaterChanges()
			stopStorageNode()
			if !hasArchive {
				e.deleteArchive()
			}
			e.wipeCoordinators()
			directory := e.GetProfileDirectory(e.Coordinators[0].Name)
			require.NoError(t, os.Remove(filepath.Join(directory, "replica-started")))
			e.RestartCoordinator(0)
			e.GetDirectory()
			_, err := rpc.Call(
				t.Context(),
				e.OperatorClient,
				e.Coordinators[0].Address,
				protocol.GetLatest,
				protocol.LatestRequest{},
			)
			require.ErrorContains(t, err, "storage nodes must confirm")

			e.runStorageNode()
			require.Equal(
				t,
				protocol.CodeNotReady,
				getRefusal(t, e.OperatorClient, protocol.GetLatest, protocol.LatestRequest{}),
			)
			e.waitForLossReport()
			if hasArchive {
				e.loseAndRestore(nil)
				e.requireLaterChanges(changes)
			}
		})
	}
}

func TestMajorityOfOldDisksIsDetectedAndRestored(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	dataDirectory := filepath.Join(e.GetProfileDirectory(e.Coordinators[0].Name), pki.DataDirectory)
	oldDirectory := t.TempDir()
	e.StopCoordinator(0)
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	e.RestartCoordinator(0)
	changes := e.makeLaterChanges()

	e.wipeCoordinators()
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(oldDirectory)))
	for range 3 { // The old disk reaches a higher term than the archive's.
		e.RestartCoordinator(0)
		e.waitForLossReport()
	}
	e.loseAndRestore(nil)
	e.requireLaterChanges(changes)
}

func TestResumeWithoutArchivesRefusesToDropALateSite(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	backup := e.downloadBackup()
	e.makeLaterChanges()
	stopStorageNode()
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()
	_, err := rpc.CallLeader(
		t.Context(),
		e.OperatorClient,
		protocol.Resume,
		protocol.ResumeRequest{AllowsNewPoolID: true},
	)
	require.ErrorContains(t, err, "site late is in the pool log")
}

func TestLostVoterIsNamedAndDeclaredLost(t *testing.T) {
	e := startExchange(t, 5, 7)
	e.StartValidators(e.sites, nil)
	last := e.publishRelease(e.sites[0], "before")
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
	for index := range 4 {
		e.RestartCoordinator(index)
	}
	lostName := e.Coordinators[4].Name
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := rpc.CallLeader(ctx, e.OperatorClient, protocol.GetStatus, protocol.Empty{})
		require.Error(t, err)
		return strings.Contains(err.Error(), "declare-lost --name "+lostName+"'")
	}, time.Minute, 10*time.Millisecond)

	require.ErrorContains(
		t,
		coordinator.DeclareLost(t.Context(), e.OperatorClient, []string{e.Coordinators[0].Name}),
		"is not among",
	)
	require.Error(t, coordinator.DeclareLost(t.Context(), e.auditor, []string{lostName}))
	e.runStorageNode() // It must confirm that the disks are not old.
	for range 2 {
		require.NoError(t, coordinator.DeclareLost(t.Context(), e.OperatorClient, []string{lostName}))
	}
	require.Equal(t, e.Coordinators[:4], e.GetDirectory().Coordinators)
	require.Equal(t, last.Version+1, e.publishRelease(e.sites[0], "after").Version)
}
