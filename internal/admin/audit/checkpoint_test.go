package audit

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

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
