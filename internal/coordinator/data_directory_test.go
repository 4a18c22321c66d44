package coordinator_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/cache"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/enrollment"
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

// startWithSavedDirectory returns a cluster whose storage node has saved a directory.
func startWithSavedDirectory(t *testing.T) *coordinatortest.Cluster {
	c := coordinatortest.StartWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage,
	})
	c.JoinMember("cache", protocol.RoleCache)
	c.WaitUntil(func(t *assert.CollectT) {
		require.FileExists(t, filepath.Join(c.GetDataDirectory("storage-1"), "directory"))
	})
	return c
}

func copyData(t *testing.T, source, destination *coordinatortest.Cluster, name string) {
	destination.EraseDisk(name)
	require.NoError(t, os.CopyFS(destination.GetDataDirectory(name), os.DirFS(source.GetDataDirectory(name))))
}

func TestNodesRefuseForeignDataAndLeaveItUnchanged(t *testing.T) {
	t.Parallel()
	trial, e := startWithSavedDirectory(t), startWithSavedDirectory(t)
	trial.StopAll()
	e.StopAll()
	_, err := cache.Open(trial.GetProfileDirectory("cache"), cache.Options{})
	require.NoError(t, err)
	for name, open := range map[string]func(profileDirectory string) (any, error){
		"cache":         func(directory string) (any, error) { return cache.Open(directory, cache.Options{}) },
		"storage-1":     func(directory string) (any, error) { return storage.Open(directory, storage.Options{}) },
		"coordinator-1": func(directory string) (any, error) { return coordinator.Open(directory, nil) },
	} {
		copyData(t, trial, e, name)
		expected := computeFileDigests(t, e.GetDataDirectory(name))
		_, err := open(e.GetProfileDirectory(name))
		require.ErrorContains(t, err, "holds the data of another alliance", name)
		require.Equal(t, expected, computeFileDigests(t, e.GetDataDirectory(name)), name)
	}
}

func TestUnmarkedDataOpensOnlyInItsAlliance(t *testing.T) {
	t.Parallel()
	trial, e := startWithSavedDirectory(t), startWithSavedDirectory(t)
	require.NoError(t, enrollment.RotateKeys(t.Context(), trial.OperatorClient))
	trial.StopAll()
	e.StopAll()
	for _, name := range []string{"storage-1", "coordinator-1"} {
		require.NoError(t, os.Remove(filepath.Join(trial.GetDataDirectory(name), "alliance")))
		copyData(t, trial, e, name)
	}
	_, err := storage.Open(e.GetProfileDirectory("storage-1"), storage.Options{})
	require.ErrorContains(t, err, "another alliance")
	_, err = coordinator.Open(e.GetProfileDirectory("coordinator-1"), nil)
	require.ErrorContains(t, err, "its key history names")

	trial.RestartCoordinator(0)
	trial.Storage[0].Restart()
	for _, name := range []string{"storage-1", "coordinator-1"} {
		require.FileExists(t, filepath.Join(trial.GetDataDirectory(name), "alliance"))
	}
}
