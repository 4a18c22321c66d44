package index

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
)

func appendRecord(t *testing.T, index *Index, number int) {
	require.NoError(t, index.Update(func(store kv.ReadWriter) error {
		store.Set(fmt.Appendf(nil, "k%04d", number), fmt.Append(nil, number))
		return nil
	}))
}

// countRecords fails the test unless the index holds a prefix of the appended records.
func countRecords(t *testing.T, index *Index) (int, error) {
	return Read(index, func(store kv.Reader) (recordCount int, err error) {
		for _, value := range store.Scan([]byte("k"), []byte("l")) {
			require.Equal(t, fmt.Sprint(recordCount), string(value))
			recordCount++
		}
		return recordCount, nil
	})
}

func openIndex(t *testing.T, directory, label string) *Index {
	index, err := Open(directory, label)
	require.NoError(t, err)
	return index
}

func TestBitFlipInAnyFileLeavesAPrefix(t *testing.T) {
	original := t.TempDir()
	index := openIndex(t, original, "label")
	for number := range 50 {
		appendRecord(t, index, number)
		if number%20 == 19 {
			require.NoError(t, index.database.Flush())
		}
	}
	require.NoError(t, index.Close())
	entries, err := os.ReadDir(original)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(original, entry.Name()))
		require.NoError(t, err)
		for range min(len(content), 8) {
			directory := t.TempDir()
			corrupt := slices.Clone(content)
			corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			require.NoError(t, os.WriteFile(filepath.Join(directory, entry.Name()), corrupt, 0o600))

			index := openIndex(t, directory, "label")
			recordCount, err := countRecords(t, index)
			if err != nil {
				recordCount, err = countRecords(t, index)
			}
			require.NoError(t, err, entry.Name())
			appendRecord(t, index, recordCount)
			require.NoError(t, index.Close())
		}
	}
}

func TestContentSurvivesOnlyUnderItsLabel(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct {
		label         string
		expectedCount int
	}{{"first", 0}, {"first", 1}, {"second", 0}} {
		index := openIndex(t, directory, step.label)
		recordCount, err := countRecords(t, index)
		require.NoError(t, err)
		require.Equal(t, step.expectedCount, recordCount)
		appendRecord(t, index, recordCount)
		require.NoError(t, index.Close())
	}
}
