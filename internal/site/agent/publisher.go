package agent

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	// publishTimeout bounds the time from a request to its acknowledgement.
	publishTimeout = 2 * time.Minute
	// memoryLimit bounds the batches that are being published, and those being scored, in bytes.
	memoryLimit = 256 << 20
)

// generatorRefusals are the codes with which a generator, or its rows under a used release ID, are refused.
var generatorRefusals = []protocol.Code{
	protocol.CodeConflict, protocol.CodeNotFound, protocol.CodeInvalid,
	protocol.CodeOverBudget, protocol.CodeOverQuota, protocol.CodeForbidden,
}

// PublishRequest asks for one release. Repeating it returns the first outcome.
type PublishRequest struct {
	Table     string `json:"table"`
	ReleaseID string `json:"release_id"`
	// RowCount defaults to batch.DefaultRowCount.
	RowCount int `json:"row_count,omitempty"`
	// GeneratorID defaults to the table's newest generator whose revision takes releases.
	GeneratorID digest.Digest `json:"generator_id,omitzero"`

	// isScheduled makes GeneratorID default to the table's activated generator.
	isScheduled bool
}

// Acknowledgement answers a PublishRequest.
type Acknowledgement struct {
	protocol.Release
	// HasOtherContent reports that an earlier request used the release ID, for rows that this one cannot draw.
	HasOtherContent bool `json:"has_other_content,omitempty"`
}

// publisher stores no batch between attempts: the rows follow from the generator and the release
// ID, and the exchange's ledger decides which attempt counts. See journal/publish-without-spool.md.
type publisher struct {
	exchange   publishExchange
	generators *modelCache[generator.Generator]
	queue      publishQueue
}

// publishExchange is implemented by exchangeclient.Client.
type publishExchange interface {
	UploadBatch(context.Context, protocol.Manifest, batch.Upload) (protocol.Release, error)
	GetRelease(ctx context.Context, releaseID string) (protocol.Release, error)
}

// loadValidGenerator refuses a generator whose rows break the constraints, so that it replaces no working one.
func loadValidGenerator(tableSchema *schema.Schema, model []byte) (generator.Generator, error) {
	loaded, err := kind.LoadGenerator(tableSchema, model)
	if err != nil || len(tableSchema.Constraints) == 0 {
		return loaded, err
	}
	if _, err := generator.Sample(tableSchema, loaded, [32]byte{}, batch.DefaultRowCount); err != nil {
		return nil, fmt.Errorf("this generator cannot publish, so schedules keep any earlier one, which "+
			"'cirrus site publish --generator' also takes; correct the export, and train again: %w", err)
	}
	return loaded, nil
}

func sampleUpload(source *chargedModel[generator.Generator], releaseID string, rowCount int) (batch.Upload, error) {
	mac := hmac.New(sha256.New, source.samplingSecret[:])
	mac.Write([]byte(releaseID))
	upload, err := generator.SampleUpload(source.schema, source.model, [32]byte(mac.Sum(nil)), rowCount)
	if err != nil {
		return upload, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	return upload, nil
}

// publishBatch returns the acknowledged release, which is usually still pending.
func (p *publisher) publishBatch(
	ctx context.Context,
	request PublishRequest,
	isCalibration bool,
) (protocol.Release, error) {
	acknowledgement, err := p.requestAcknowledgement(ctx, request, isCalibration)
	return acknowledgement.Release, err
}

func (p *publisher) requestAcknowledgement(
	ctx context.Context,
	request PublishRequest,
	isCalibration bool,
) (acknowledgement Acknowledgement, err error) {
	defer func() { publishCounter.WithLabelValues(rpc.GetResultLabel(err)).Inc() }()
	request.RowCount = cmp.Or(request.RowCount, batch.DefaultRowCount)
	if request.RowCount < 1 || request.RowCount > batch.MaxRowCount {
		return acknowledgement, protocol.NewError(
			protocol.CodeInvalid,
			"row_count is %d; expected 1 to %d",
			request.RowCount,
			batch.MaxRowCount,
		)
	}
	if err := protocol.ValidateIdentifier("release_id", request.ReleaseID); err != nil {
		return acknowledgement, err
	}
	trace.RecordRelease(trace.Requested, request.ReleaseID)
	acknowledgement.Release, err = p.submitBatch(ctx, request, isCalibration)
	if slices.Contains(generatorRefusals, protocol.GetCode(err)) {
		// A retry after retraining or an upgrade has other rows, or a generator that it cannot
		// use, but is the same request.
		first, lookupError := p.exchange.GetRelease(ctx, request.ReleaseID)
		if protocol.IsTransient(lookupError) {
			return acknowledgement, lookupError
		}
		if lookupError == nil && first.IsCalibration == isCalibration && request.MatchesRelease(first) {
			return Acknowledgement{Release: first, HasOtherContent: true}, nil
		}
	}
	return acknowledgement, err
}

func (p *publisher) submitBatch(
	ctx context.Context,
	request PublishRequest,
	isCalibration bool,
) (release protocol.Release, err error) {
	if request.isScheduled {
		request.GeneratorID = p.generators.getActiveID(request.Table)
	}
	source, err := p.generators.getModel(request.Table, request.GeneratorID)
	if err != nil {
		return release, err
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	publish, err := p.queue.admitPublish(ctx, batch.ComputeUploadSize(source.schema, request.RowCount))
	if err != nil {
		return release, err
	}
	defer p.queue.finishPublish(publish)
	trace.RecordRelease(trace.Dequeued, request.ReleaseID)

	manifest := protocol.Manifest{
		ReleaseID: request.ReleaseID, GeneratorID: source.ID, Revision: source.Revision, IsCalibration: isCalibration,
	}
	upload, err := sampleUpload(source, request.ReleaseID, request.RowCount)
	if err != nil {
		return release, err
	}
	defer bufferpool.Put(upload.Content)
	trace.RecordRelease(trace.Sampled, request.ReleaseID)
	return p.uploadBatch(ctx, publish, manifest, upload)
}

// MatchesRelease reports whether release is the outcome of r, and not of another request with its ID.
func (r PublishRequest) MatchesRelease(release protocol.Release) bool {
	return r.Table == release.Table && r.RowCount == release.RowCount &&
		cmp.Or(r.GeneratorID, release.GeneratorID) == release.GeneratorID
}

// uploadBatch keeps its slot in the queue while a node or the ledger has no room, so that the excess is refused before
// it is sampled.
func (p *publisher) uploadBatch(
	ctx context.Context, publish *queuedPublish, manifest protocol.Manifest, upload batch.Upload,
) (protocol.Release, error) {
	for {
		flow := p.queue.newFlow(publish)
		release, err := p.exchange.UploadBatch(transfer.WithUploadFlow(ctx, flow), manifest, upload)
		retryAfter, isRetryable := rpc.GetOverloadDelay(err)
		if isRetryable && protocol.ConvertError(err).IsOverShare {
			if p.queue.recordShareRefusal() {
				continue
			}
			flow.IsOverShare.Store(true)
		}
		if err == nil || isRetryable {
			p.queue.recordAnswer(publish, err == nil, flow)
		}
		if !isRetryable || flow.IsOverShare.Load() || rpc.Sleep(ctx, retryAfter) != nil {
			return release, err
		}
	}
}
