package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
)

func TestPoolCommandsGiveExactlyTheirVersion(t *testing.T) {
	t.Parallel()
	a := startTrainedAlliance(t)
	a.publishBatch(t, "site-1", "first")
	number := strconv.FormatInt(a.publishBatch(t, "site-2", "first").Version, 10)
	selection := []string{"--table", "labs", "--view", "published", "--version", number}
	runPool := func(member string, arguments ...string) commandResult {
		return a.runAs(member, append(append([]string{"pool"}, arguments...), selection...)...)
	}
	countFiles := func(t *testing.T, directory string) int {
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(files)
	}

	t.Run("a repeated pull removes the files of a killed one", func(t *testing.T) {
		directory := t.TempDir()
		for _, name := range []string{".tmp-123456789", ".tmp-notes"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("PAR1"), 0o600))
		}
		runPool("reader", "pull", "--output", directory).requireExitStatus(t, 0)
		require.NoError(t, os.Remove(filepath.Join(directory, ".tmp-notes")))
		require.Equal(t, 2, countFiles(t, directory))
	})

	t.Run("concurrent pulls succeed only if they select the same files", func(t *testing.T) {
		for range 5 {
			directory := t.TempDir()
			results := make([]commandResult, 4)
			var pulls sync.WaitGroup
			for index := range results {
				site := "site-" + strconv.Itoa(1+index%2)
				pulls.Go(func() { results[index] = runPool("reader", "pull", "--output", directory, "--site", site) })
			}
			pulls.Wait()
			require.Equal(t, 1, countFiles(t, directory))
			status := results[0].exitStatus
			for index, result := range results {
				result.requireExitStatus(t, (status+index)%2)
			}
		}
	})

	t.Run("evaluate and urls print the citation", func(t *testing.T) {
		cards := decodeOutput[[]client.Card](t, a.runAs("reader", "pool", "show", "--version", number, "--json"), 0)
		require.Contains(t, runPool("reader", "urls").requireExitStatus(t, 0).stderr, cards[0].Citation)
		evaluation := runPool("reader", "evaluate", "--input", a.simulateRecords(t, "test-9"))
		require.Contains(t, evaluation.requireExitStatus(t, 0).stdout, cards[0].Citation)
	})

	t.Run("a new profile shows a pinned version without coordinators", func(t *testing.T) {
		invitation := filepath.Join(t.TempDir(), "invitation")
		a.runAs("operator", "alliance", "invite", "--role", "reader", "--name", "ada", "--output", invitation).
			requireExitStatus(t, 0)
		runCommand("cirrus", "join", "--invitation", invitation, "--dir", a.getPath("ada")).requireExitStatus(t, 0)
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			killProcess(t, a.directory, name)
		}
		a.runAs("ada", "pool", "show", "--version", number).requireExitStatus(t, 0)
	})
}
