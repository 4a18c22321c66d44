package agent

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/scoring"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// fullScoreInterval is the mean number of summaries for which a validator secretly scores one file
// instead. Summaries detect as much, so this only lets an audit find a node whose summaries are faulty.
const fullScoreInterval = 256

// minBatchWeight makes memoryLimit bound the number of small files too.
const minBatchWeight = 4 << 20

// validator scores other sites' batches from this site's private references alone.
type validator struct {
	exchange   *exchangeclient.Client
	references *modelCache[screen.Reference]
	memory     *semaphore.Weighted
	cores      *semaphore.Weighted
	// hasVersion5Rules is set while the directory's cluster version is below 6.
	hasVersion5Rules atomic.Bool
}

// applyPolicy returns reference under the cluster version's rules and a table's exemptions.
func (v *validator) applyPolicy(reference screen.Reference, exemptions []check.Effect) screen.Reference {
	return screen.ApplyExemptions(screen.SelectRules(reference, v.hasVersion5Rules.Load()), exemptions)
}

func (v *validator) serveAssignments(ctx context.Context) {
	v.exchange.ServeAssignments(ctx, scoring.Scorer{MeasureSummary: v.measureSummary, Measure: v.measureAssignment})
}

// measureSummary never loads a reference, which may wait for the ledger.
func (v *validator) measureSummary(assignment *protocol.Assignment) (statistics check.Statistics, isMeasured bool) {
	id := v.references.getRevisionID(tableRevision{assignment.Table, assignment.Revision})
	reference, isLoaded := v.references.models.Get(id)
	if !isLoaded || rand.N(fullScoreInterval) == 0 {
		return nil, false
	}
	statistics, err := v.applyPolicy(reference.model, assignment.Exemptions).MeasureSummary(assignment.Summary)
	if err != nil {
		slog.Debug("a summary was refused, so the file is scored", "sequence", assignment.Sequence, "error", err)
		return nil, false
	}
	assignmentCounter.WithLabelValues(rpc.GetResultLabel(nil)).Inc()
	return statistics, true
}

func (v *validator) measureAssignment(
	ctx context.Context, assignment *protocol.Assignment,
) (scoring.Measurement, error) {
	statistics, err := v.measureFile(ctx, assignment)
	if ctx.Err() == nil {
		assignmentCounter.WithLabelValues(rpc.GetResultLabel(err)).Inc()
	}
	return scoring.Measurement{Statistics: statistics}, err
}

func (v *validator) measureFile(ctx context.Context, assignment *protocol.Assignment) (check.Statistics, error) {
	reference, err := v.references.getRevisionModel(tableRevision{assignment.Table, assignment.Revision})
	if err != nil {
		return nil, err
	}
	decodedSize := assignment.FileSize
	if reference.schema.HasCompactImages() {
		decodedSize *= imaging.Size / imaging.RecordSize
	}
	weight := min(max(minBatchWeight, decodedSize), memoryLimit)
	if err := v.memory.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer v.memory.Release(weight)
	file, err := v.exchange.DownloadAssignment(ctx, *assignment, bufferpool.Get(int(min(assignment.FileSize, weight))))
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(file)

	if err := v.cores.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer v.cores.Release(1)
	rows, err := batchfile.Decode(reference.schema, file)
	if err != nil {
		return nil, fmt.Errorf("decode file %s: %w", assignment.FileDigest, err)
	}
	defer bufferpool.Put(rows.Bytes())
	return v.applyPolicy(reference.model, assignment.Exemptions).Measure(rows), nil
}
