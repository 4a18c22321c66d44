package coordinator_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/cache"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func computeFileDigests(t *testing.T, directory string) map[string]digest.Digest {
	digests := map[string]digest.Digest{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		digests[path] = digest.Sum(content)
		return err
	}))
	return digests
}

// startWithStoppedArchives archives releases and readerCount joins on three storage nodes, and stops those.
func startWithStoppedArchives(t *testing.T, readerCount int) *exchange {
	cluster := coordinatortest.StartWithoutStorage(t, 1, 3)
	e := &exchange{Cluster: cluster, t: t, auditor: cluster.JoinMember("auditor", protocol.RoleAuditor)}
	e.sites = e.AddSites(simulator.LabSchema(), 7)
	stopValidators := e.StartValidators(e.sites, nil)
	e.CalibrateTable(e.sites)
	e.registrar = e.NewRegistrar()
	require.Equal(t, protocol.StateAccepted, e.publishRelease(e.sites[0], e.auditor.Identity.PoolVerifier.Name()).State)
	stopValidators()
	for index := range readerCount {
		e.JoinMember(fmt.Sprint("reader-", index), protocol.RoleReader)
	}
	var stopFunctions []func()
	for index := range e.StorageNodes {
		stopFunctions = append(stopFunctions, e.runStorageNodeAt(index))
	}
	for index, stop := range stopFunctions {
		e.waitForArchiveAndCatalog(index)
		stop()
	}
	return e
}

func (e *exchange) waitForArchiveAndCatalog(index int) {
	node := e.StorageNodes[index]
	require.Eventually(e.t, func() bool {
		_, err := rpc.Call(e.t.Context(), e.auditor, node.Address, protocol.GetPage, protocol.PageRequest{Version: 1})
		return err == nil && !e.getArchiveEnd(index).IsZero()
	}, time.Minute, 10*time.Millisecond)
}

func (e *exchange) copyDataFrom(source *exchange, name string) {
	require.NoError(e.t, os.RemoveAll(e.getDataDirectory(name)))
	require.NoError(e.t, os.CopyFS(e.getDataDirectory(name), os.DirFS(source.getDataDirectory(name))))
}

// copyUnidentifiedDataFrom keeps the marker, as a node writes it beside data from before 0.6.0 that names no alliance.
func (e *exchange) copyUnidentifiedDataFrom(source *exchange, name string) {
	markerPath := filepath.Join(e.getDataDirectory(name), "alliance")
	marker, err := os.ReadFile(markerPath)
	require.NoError(e.t, err)
	e.copyDataFrom(source, name)
	require.NoError(e.t, os.WriteFile(markerPath, marker, 0o600))
}

func TestNodesRefuseForeignDataAndLeaveItUnchanged(t *testing.T) {
	t.Parallel()
	trial, e := startWithStoppedArchives(t, 0), startWithStoppedArchives(t, 0)
	for _, alliance := range []*exchange{trial, e} {
		alliance.JoinMember("cache", protocol.RoleCache)
		alliance.StopCoordinator(0)
	}
	_, err := cache.Open(trial.GetProfileDirectory("cache"), cache.Options{})
	require.NoError(t, err)
	for name, open := range map[string]func(profileDirectory string) (any, error){
		"cache":         func(directory string) (any, error) { return cache.Open(directory, cache.Options{}) },
		"storage-1":     func(directory string) (any, error) { return storage.Open(directory, storage.Options{}) },
		"coordinator-1": func(directory string) (any, error) { return coordinator.Open(directory, nil) },
	} {
		e.copyDataFrom(trial, name)
		expected := computeFileDigests(t, e.getDataDirectory(name))
		_, err := open(e.GetProfileDirectory(name))
		require.ErrorContains(t, err, "holds the data of another alliance", name)
		require.Equal(t, expected, computeFileDigests(t, e.getDataDirectory(name)), name)
	}
}

func TestUnmarkedDataOpensOnlyInItsAlliance(t *testing.T) {
	t.Parallel()
	trial, e := startWithStoppedArchives(t, 0), startWithStoppedArchives(t, 0)
	require.NoError(t, trial.OperatorClient.RotateKeys(t.Context()))
	trial.StopCoordinator(0)
	e.StopCoordinator(0)
	for _, name := range []string{"storage-1", "coordinator-1"} {
		require.NoError(t, os.Remove(filepath.Join(trial.getDataDirectory(name), "alliance")))
		e.copyDataFrom(trial, name)
	}
	_, err := storage.Open(e.GetProfileDirectory("storage-1"), storage.Options{})
	require.ErrorContains(t, err, "no authority of this alliance has signed")
	_, err = coordinator.Open(e.GetProfileDirectory("coordinator-1"), nil)
	require.ErrorContains(t, err, "its key history names")

	trial.RestartCoordinator(0)
	trial.runStorageNode()
	for _, name := range []string{"storage-1", "coordinator-1"} {
		require.FileExists(t, filepath.Join(trial.getDataDirectory(name), "alliance"))
	}
}

func (e *exchange) describeRestoreProblems() string {
	return fmt.Sprint(coordinatortest.Call(e.t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).Problems)
}

func TestRestoreDoesNotAdoptUnidentifiedForeignArchive(t *testing.T) {
	for _, hasLedger := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLedger=", hasLedger), func(t *testing.T) {
			t.Parallel()
			trial, e := startWithStoppedArchives(t, 20), startWithStoppedArchives(t, 0)
			expectedNames := e.listMemberNames()
			e.StopCoordinator(0)
			if !hasLedger {
				e.wipeCoordinators()
			}
			e.copyUnidentifiedDataFrom(trial, "storage-3")
			e.runStorageNodeAt(0)
			e.runStorageNodeAt(1)
			stopForeignNode := e.runStorageNodeAt(2)
			for index := range e.StorageNodes {
				e.waitForArchiveAndCatalog(index)
			}
			e.loseAndRestore(nil)
			require.Contains(t, e.describeRestoreProblems(), "storage-3: its pool log differs from the first entry on")

			stopForeignNode()
			e.runEmptyStorageNode(2)
			e.resumeUnderSamePoolID()
			require.Equal(t, expectedNames, e.listMemberNames())
		})
	}
}

func TestRestoreOfUnidentifiedForeignLedgerReplacesNoArchive(t *testing.T) {
	t.Parallel()
	trial, e := startWithStoppedArchives(t, 20), startWithStoppedArchives(t, 0)
	e.wipeCoordinators()
	e.copyUnidentifiedDataFrom(trial, "storage-3")
	e.runStorageNodeAt(2)
	e.waitForArchiveAndCatalog(2)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory("coordinator-1"), nil))
	for index := range 2 {
		e.runStorageNodeAt(index)
		e.waitForArchiveAndCatalog(index)
	}
	expectedEnd := e.getArchiveEnd(0)
	e.RestartCoordinator(0)
	// The foreign ledger has other addresses, so only the profile lists this node.
	require.Contains(t, e.describeRestoreProblems(), e.StorageNodes[0].Address+": its pool log differs")
	require.Equal(t, expectedEnd, e.getArchiveEnd(0))
}
