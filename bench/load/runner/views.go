package runner

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/report"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	concurrentFirstBatchCount = 8
	// maxFirstBatchAttemptCount allows for the rare rejection of an honest batch.
	maxFirstBatchAttemptCount = 3
	finalModelPollInterval    = 500 * time.Millisecond
)

// prepareViews returns once each consensus view that a reader uses covers the sites of all runners.
func (r *runner) prepareViews(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for _, table := range r.Workload.ListTables() {
		if !r.Workload.HasConsensusReaders(table) {
			continue
		}
		slog.Info("publishing a batch of every site", "table", table)
		err := applyConcurrently(
			ctx,
			slices.Collect(maps.Values(r.sites)),
			concurrentFirstBatchCount,
			func(ctx context.Context, local *site) error {
				return r.publishFirstBatch(ctx, local, table)
			},
		)
		if err == nil {
			err = r.waitForView(ctx, table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishFirstBatch publishes a clean batch, also for a colluder. A repeated run publishes nothing new.
func (r *runner) publishFirstBatch(ctx context.Context, publisher *site, table string) error {
	sampler, err := publisher.samplers[table]()
	if err != nil {
		return err
	}
	generator := publisher.generators[table][0]
	if _, err := publisher.exchange.ChargeArtifact(ctx, generator); err != nil {
		return err
	}
	var release protocol.Release
	for attempt := range maxFirstBatchAttemptCount {
		manifest := protocol.Manifest{
			ReleaseID:   fmt.Sprintf("first-%s-%d", table, attempt),
			GeneratorID: generator.ArtifactID,
		}
		upload := sampler.Sample(
			digest.Sum([]byte(publisher.name+"/"+manifest.ReleaseID)),
			r.Workload.Publish.RowsPerBatch,
		).EncodeUpload()
		release, err = publisher.exchange.UploadBatch(ctx, manifest, upload)
		for protocol.GetCode(err) == protocol.CodeOverloaded && rpc.Sleep(ctx, idleDelay) == nil {
			release, err = publisher.exchange.UploadBatch(ctx, manifest, upload)
		}
		if err == nil {
			release, err = publisher.exchange.WaitForVerdict(ctx, release)
		}
		if err != nil {
			return fmt.Errorf("publish the first %s batch of %s: %w", table, publisher.name, err)
		}
		if release.State == protocol.StateAccepted {
			publisher.publishedGeneratorIDs = append(publisher.publishedGeneratorIDs, generator.ArtifactID)
			return nil
		}
	}
	return fmt.Errorf("every first %s batch of %s was rejected: %s", table, publisher.name, release.Reason)
}

func (r *runner) waitForView(ctx context.Context, table string) error {
	err := localcluster.WaitUntil(ctx, setupTimeout, "the first batches of the other runners", func() (bool, error) {
		status, err := rpc.CallLeader(ctx, r.operator, protocol.GetStatus, protocol.Empty{})
		return slices.ContainsFunc(status.Tables, func(current protocol.TableStatus) bool {
			return current.Name == table && current.AcceptedCount >= int64(len(r.siteNames))
		}), err
	})
	if err != nil {
		return err
	}
	pool, err := client.Open(r.cluster.GetProfileDirectory(r.readerName))
	if err != nil {
		return err
	}
	defer pool.Close()
	version, err := pool.GetLatestWithModel(ctx, table)
	if err == nil {
		_, err = version.OpenView(ctx, table, client.ViewConsensus)
	}
	return err
}

// observeFinalModels keeps the log's observer running until models cover the last generators of the
// load, for the report's view lag. One that is not covered within the drain timeout is infinitely late.
func (r *runner) observeFinalModels(ctx context.Context) error {
	pool, err := client.Open(r.cluster.GetProfileDirectory(r.readerName))
	if err != nil {
		return err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, r.DrainTimeout)
	defer cancel()
	for _, table := range r.Workload.ListTables() {
		// A table with too few publishers gets no model, however long the wait.
		version, err := pool.GetLatestWithModel(ctx, table)
		if err == nil {
			_, err = version.OpenView(ctx, table, client.ViewConsensus)
		}
		for err == nil && !r.hasCoveredGenerators(table, version.Number) {
			err = rpc.Sleep(ctx, finalModelPollInterval)
		}
	}
	return nil
}

// hasCoveredGenerators reports whether the observer has reached version, and a model of every generator of table.
func (r *runner) hasCoveredGenerators(table string, version int64) bool {
	if _, isRecorded := r.entries.Load(version - 1); !isRecorded && version > r.run.FirstVersion {
		return false
	}
	observed := &history.History{Runs: []history.Run{*r.run}}
	for _, local := range r.sites {
		observed.Sites = append(observed.Sites, history.Site{PublishedGeneratorIDs: local.publishedGeneratorIDs})
	}
	for _, entry := range r.entries.Range {
		observed.Entries = append(
			observed.Entries,
			history.Entry{Runner: r.run.Runner, Entry: *entry.(*protocol.Entry)},
		)
	}
	return !math.IsInf(float64(report.MeasureViewLag(observed)[table].Max), 1)
}
