package runner

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// jobDuration is the mean time for which a sampling reader keeps one version pinned.
	jobDuration = 10 * time.Second
	// followInterval is the time that one event of a following reader covers.
	followInterval = time.Second
	idleDelay      = 100 * time.Millisecond
	// maxMissCount is the number of consecutive random entries of other tables after which a
	// sampling reader pins a newer version.
	maxMissCount = 1000
	// windowBatchCount is that of the Python client's shuffle.
	windowBatchCount = 8
)

// reader is one training job, with its own connections.
type reader struct {
	*recorder
	workload.ReaderGroup
	pool   *client.Client
	random *rand.Rand
	buffer []byte
	// loadContext ends with the load. A download in progress still finishes or fails.
	loadContext context.Context
	// firstIndex is the first entry of the run. Earlier ones may be preloaded, and have no files.
	firstIndex int64
	// nextIndex is the first entry that a following reader has not read.
	nextIndex int64
	// openTime is when the reader opened its version, or zero once it has the first batch.
	openTime time.Duration
	current  history.Read
	// view is the consensus view of the version that the reader last read.
	view *client.View
	// readyTime is when a capped reader may ask for its next batch.
	readyTime time.Duration
}

func (r *recorder) runReader(ctx, loadContext context.Context, run *history.Run, assigned readerJob) error {
	group := assigned.Group
	index := assigned.Index
	// Each job saves its versions in a profile of its own, as a job on another machine does.
	profileDirectory, err := os.MkdirTemp("", "cirrus-reader")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(profileDirectory) }()
	if err := os.CopyFS(profileDirectory, os.DirFS(assigned.ProfileDirectory)); err != nil {
		return err
	}
	if r.SleepUntil(loadContext, group.StartS.Duration()) != nil {
		return nil
	}
	pool, err := client.Open(profileDirectory)
	if err != nil {
		return err
	}
	defer pool.Close()
	job := &reader{
		recorder: r, ReaderGroup: group, pool: pool, loadContext: loadContext,
		random: run.Workload.NewRandom(workload.StreamReader, index), firstIndex: run.FirstVersion, nextIndex: -1,
		readyTime: group.StartS.Duration(),
	}
	if group.StartS == 0 {
		job.nextIndex = job.firstIndex
	}
	readBatches := map[string]func(context.Context) error{
		workload.ModeFollow: job.followLog, workload.ModeSnapshot: job.readSnapshot, workload.ModeSample: job.readSamples,
	}[group.Mode]
	for loadContext.Err() == nil {
		job.current = history.Read{Interval: history.Interval{Start: r.GetTime()}, Reader: index}
		err := readBatches(ctx)
		job.current.Interval = r.EndInterval(job.current.Start)
		// The part of the last batch that exceeds the cap does not count toward the load's bytes.
		job.current.End = max(job.current.End, job.readyTime)
		if ctx.Err() == nil {
			job.current.Outcome = classifyReadError(err)
		}
		if job.current.Code != "" || job.current.BatchCount > 0 {
			r.RecordEvent(job.current)
		}
		if err != nil || (job.current.BatchCount == 0 && group.Mode != workload.ModeFollow) {
			_ = rpc.Sleep(loadContext, idleDelay) // The loop condition checks the context.
		}
	}
	return nil
}

func (r *reader) followLog(ctx context.Context) error {
	for r.GetTime() < r.current.Start+followInterval {
		version, err := r.readLatest(r.loadContext, r.pool, r.nextIndex+1)
		if r.loadContext.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		r.current.Version = version.Number
		if r.nextIndex < 0 {
			r.nextIndex = version.Number
		}
		if r.buffer == nil {
			r.openTime = r.GetTime()
		}
		if err := r.readRemainingEntries(ctx, version); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readSnapshot(ctx context.Context) error {
	version, err := r.pinVersion(ctx)
	if err != nil {
		return err
	}
	r.nextIndex = r.firstIndex
	return r.readRemainingEntries(ctx, version)
}

func (r *reader) readRemainingEntries(ctx context.Context, version *client.Version) error {
	for ; r.nextIndex < version.Number && r.loadContext.Err() == nil; r.nextIndex++ {
		if _, err := r.readEntry(ctx, version, r.nextIndex); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readSamples(ctx context.Context) error {
	version, err := r.pinVersion(ctx)
	if err != nil || version.Number <= r.firstIndex {
		return err
	}
	end := r.GetTime() + time.Duration((0.5+r.random.Float64())*float64(jobDuration))
	if r.View == workload.ViewConsensus {
		return r.readViewSamples(ctx, version, end)
	}
	for missCount := 0; missCount < maxMissCount && r.GetTime() < end && r.loadContext.Err() == nil; missCount++ {
		isBatch, err := r.readEntry(ctx, version, r.firstIndex+r.random.Int64N(version.Number-r.firstIndex))
		if err != nil {
			return err
		} else if isBatch {
			missCount = 0
		}
	}
	return nil
}

// readViewSamples reads as a shuffled training job does: it looks up the batches of one window at a time.
func (r *reader) readViewSamples(ctx context.Context, version *client.Version, end time.Duration) error {
	if err := r.openView(ctx, version); err != nil || r.view.BatchCount == 0 {
		return err
	}
	var window []client.Batch
	for ; r.GetTime() < end && r.loadContext.Err() == nil; window = window[1:] {
		if len(window) == 0 {
			positions := make([]int64, windowBatchCount)
			for index := range positions {
				positions[index] = r.random.Int64N(r.view.BatchCount)
			}
			var err error
			if window, err = r.view.GetBatches(ctx, positions); err != nil {
				return err
			}
		}
		r.recordEntry(window[0].Entry)
		if err := r.consumeBatch(ctx, version, window[0].Entry); err != nil {
			return err
		}
	}
	return nil
}

// pinVersion ranks versions from the newest. Without version_zipf, it pins the newest.
func (r *reader) pinVersion(ctx context.Context) (*client.Version, error) {
	r.openTime = r.GetTime()
	version, err := r.readLatest(ctx, r.pool, 0)
	if err != nil {
		return nil, err
	}
	r.current.Version = version.Number
	if r.VersionZipf > 0 && version.Number > r.firstIndex {
		r.current.Version -= drawZipfRank(r.random, r.VersionZipf, version.Number-r.firstIndex) - 1
	}
	if r.current.Version == version.Number {
		return version, nil
	}
	return r.pool.OpenVersion(ctx, r.current.Version)
}

// drawZipfRank returns a rank from 1 to count by inverting a continuous power law. Unlike
// rand.Zipf, it accepts exponents of 1 and below.
func drawZipfRank(random *rand.Rand, exponent float64, count int64) int64 {
	power := cmp.Or(1-exponent, 1e-9)
	rank := math.Pow(1+random.Float64()*(math.Pow(float64(count+1), power)-1), 1/power)
	return min(max(int64(rank), 1), count)
}

// readEntry downloads the entry at index if it is a batch of the reader's table.
func (r *reader) readEntry(ctx context.Context, version *client.Version, index int64) (isBatch bool, err error) {
	entry, err := version.GetEntry(ctx, index)
	if err != nil {
		return false, err
	}
	r.recordEntry(entry)
	if entry.Kind != protocol.EntryBatch || entry.Table != r.Table {
		return false, nil
	}
	return true, r.consumeBatch(ctx, version, entry)
}

// consumeBatch reads and counts a batch, and then waits as the reader's cap requires.
func (r *reader) consumeBatch(ctx context.Context, version *client.Version, entry *protocol.Entry) error {
	file, err := r.readBatch(ctx, version, entry)
	if err != nil {
		return err
	}
	if r.openTime != 0 {
		r.current.FirstBatch = r.GetTime() - r.openTime
		r.openTime = 0
	}
	r.buffer = file
	r.current.BatchCount++
	r.current.ByteCount += int64(len(file))
	if r.MaxMbitS > 0 {
		transferTime := workload.Seconds(float64(len(file)) * 8 / 1e6 / r.MaxMbitS)
		// A late batch earns no credit, so the reader never exceeds its cap to catch up.
		r.readyTime = max(r.readyTime+transferTime.Duration(), r.GetTime())
		_ = r.SleepUntil(r.loadContext, r.readyTime) // The callers check the context.
	}
	return nil
}

func (r *reader) openView(ctx context.Context, version *client.Version) (err error) {
	if r.view == nil || r.view.Version != version {
		r.view, err = version.OpenView(ctx, r.Table, client.ViewConsensus)
	}
	return err
}

func (r *reader) readBatch(
	ctx context.Context,
	version *client.Version,
	entry *protocol.Entry,
) (file []byte, err error) {
	if r.View != workload.ViewConsensus {
		return r.pool.ReadFile(ctx, entry, r.buffer)
	}
	if err := r.openView(ctx, version); err != nil {
		return nil, err
	}
	return r.view.ReadBatch(ctx, client.Batch{Entry: entry}, r.buffer)
}
