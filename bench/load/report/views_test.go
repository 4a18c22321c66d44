package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestViewLagEndsAtTheFirstModelThatCoversAGenerator(t *testing.T) {
	f := newFixture(t)
	f.Sites[0].PublishedGeneratorIDs = []digest.Digest{{9}}
	appendEntry := func(seconds time.Duration, entry protocol.Entry) {
		entry.Index = int64(len(f.Entries))
		entry.Table = workload.TableLabs
		f.Entries = append(f.Entries, history.Entry{Time: seconds * time.Second, Entry: entry})
	}
	appendEntry(0, protocol.Entry{Kind: protocol.EntryBatch, Site: "0", GeneratorID: digest.Digest{9}})
	appendEntry(1, protocol.Entry{Kind: protocol.EntryBatch, Site: "0", GeneratorID: digest.Digest{1}})
	appendEntry(2, protocol.Entry{Kind: protocol.EntryBatch, Site: "1", GeneratorID: digest.Digest{2}})
	appendEntry(5, protocol.Entry{Kind: protocol.EntryModel, SourceIndexes: []int64{0, 2}})
	require.Equal(
		t,
		Latency{
			3000,
			convertToMilliseconds(infinity),
			convertToMilliseconds(infinity),
			convertToMilliseconds(infinity),
			2,
		},
		MeasureViewLag(f.History)["labs"],
	)

	appendEntry(9, protocol.Entry{Kind: protocol.EntryModel, SourceIndexes: []int64{1, 2}})
	require.Equal(t, Latency{3000, 8000, 8000, 8000, 2}, MeasureViewLag(f.History)["labs"])
}

func TestServedShareCountsOnlyCappedSamplingReaders(t *testing.T) {
	f := newFixture(t)
	f.Runs[0].Workload.Readers = []workload.ReaderGroup{
		{Count: 1, Mode: workload.ModeSample},
		{Count: 2, Mode: workload.ModeSample, MaxMbitS: 8, StartS: 100},
	}
	interval := history.Interval{Start: 100 * time.Second, End: 1100 * time.Second}
	f.Reads = []history.Read{
		{Interval: interval, Reader: 0, ByteCount: 5e9},
		{Interval: interval, Reader: 2, ByteCount: 5e8},
	}
	require.InDelta(t, 0.25, float64(Build(f.History, 0).Read.ServedShare), 1e-9)
}
