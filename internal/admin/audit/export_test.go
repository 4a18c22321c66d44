package audit

import (
	"encoding/binary"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// LimitKeyBuffer makes the verifier move its keys to disk after keyCount, until the test ends.
func LimitKeyBuffer(t *testing.T, keyCount int) {
	previous := maxBufferedKeyCount
	maxBufferedKeyCount = keyCount
	t.Cleanup(func() { maxBufferedKeyCount = previous })
}

func listUnsavedFields(saved reflect.Type) (names []string) {
	switch saved.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return listUnsavedFields(saved.Elem())
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(saved) {
			isSkipped := field.Tag.Get("json") == "-" && field.Tag.Get("cbor") == ""
			if field.IsExported() && !isSkipped {
				names = append(names, listUnsavedFields(field.Type)...)
			} else if field.Name != "_" {
				names = append(names, field.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestCheckpointSavesEveryFieldThatIsNotRebuilt(t *testing.T) {
	expected := []string{"artifactsByID", "isPolicyChecked", "pending"}
	require.Equal(t, expected, listUnsavedFields(reflect.TypeFor[savedState]()))
	// A savedRelease has every field but the policy.
	require.Equal(t, reflect.TypeFor[panel.State]().NumField()-1, reflect.TypeFor[savedRelease]().NumField())
}

// WriteRelease5State gives a checkpoint the format of Cirrus 0.5.0, which counted no recalls.
func WriteRelease5State(t *testing.T, directory string) {
	c, state, err := openCheckpoint(directory)
	require.NoError(t, err)
	for _, site := range state.Sites {
		site.RecalledReleaseIDs = nil
		for _, artifact := range site.Artifacts {
			artifact.RecalledCount = 0
		}
	}
	format := codec.Format{Name: "cirrus audit checkpoint", Version: 1}
	require.NoError(t, c.database.Set([]byte(stateKey), format.Marshal(savedState{State: state}), pebble.Sync))
	require.NoError(t, c.close())
}

// DowngradeCheckpoint gives the state an earlier format version, and deletes the keys of accepted batches.
func DowngradeCheckpoint(t *testing.T, directory string, version int) {
	c, state, err := openCheckpoint(directory)
	require.NoError(t, err)
	iterator, err := c.database.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if len(iterator.Value()) > attemptIDSize {
			require.NoError(t, c.database.Delete(iterator.Key(), pebble.NoSync))
		}
	}
	require.NoError(t, iterator.Close())
	format := codec.Format{Name: stateFormat.Name, Version: version}
	require.NoError(t, c.database.Set([]byte(stateKey), format.Marshal(savedState{State: state}), pebble.Sync))
	require.NoError(t, c.close())
}

// BenchmarkCheckpointKeys adds the keys of b.N accepted releases, and then those of one more day, after a restart.
func BenchmarkCheckpointKeys(b *testing.B) {
	const dailyReleaseCount = 30_000
	directory := b.TempDir()
	addReleases := func(start, end uint64) {
		c, state, err := openCheckpoint(directory)
		require.NoError(b, err)
		c.startAttempt()
		for index := 2 * start; index < 2*end && err == nil; index++ {
			err = c.addKey(digest.Sum(binary.BigEndian.AppendUint64(nil, index)), index/2)
		}
		release := &Release{State: panel.State{Submission: new(protocol.Submission)}}
		for sequence := start; sequence < end && err == nil; sequence++ {
			release.Manifest.ReleaseID = strconv.FormatUint(sequence, 10)
			err = c.addBatch(release, acceptedBatch{Ordinal: int64(sequence) + 1})
		}
		require.NoError(b, err)
		require.NoError(b, c.checkKeys())
		state.Parts = append(state.Parts, verifiedPart{AttemptID: c.attemptID})
		require.NoError(b, c.saveState(&state))
		require.NoError(b, c.close())
	}
	addReleases(0, uint64(b.N))
	b.StopTimer()
	start := time.Now()
	addReleases(uint64(b.N), uint64(b.N)+dailyReleaseCount)
	b.ReportMetric(time.Since(start).Seconds(), "s/day")
}
