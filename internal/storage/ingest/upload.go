package ingest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/trace"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// handleUpload makes every check that needs no body before it reads one, and every other check
// before it writes anything.
func (s *Service) handleUpload(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	// An abandoned upload would otherwise keep its memory for as long as the ledger is unreachable.
	ctx, cancel := rpc.WithDisconnect(request.Context())
	defer cancel()
	var manifest protocol.Signed[protocol.Manifest]
	if err := rpc.DecodeHeader(request.Header, protocol.ManifestHeader, &manifest); err != nil {
		return err
	}
	trace.RecordRelease(trace.Arrived, manifest.Statement.ReleaseID)
	tableSchema, err := s.validateManifest(ctx, caller, manifest, request.ContentLength)
	if err != nil {
		return err
	}
	// A compact scan batch takes seven times its body once it is decoded.
	decodedSize := batch.ComputeSize(tableSchema, manifest.Statement.RowCount)
	upload, err := s.admission.Admit(ctx, caller.Name, int64(decodedSize))
	if err != nil {
		return s.translateOverload(err)
	}
	defer upload.Release()
	trace.RecordRelease(trace.Admitted, manifest.Statement.ReleaseID)

	stopReports := s.progress.startReports(writer)
	outcome, err := s.checker.checkUpload(ctx, manifest.Statement)
	if err == nil && outcome.Release == nil {
		err = s.store.CheckSiteShare(ctx, caller.Name, int64(decodedSize))
	}
	stopReports()
	if protocol.IsTransient(err) {
		return protocol.NewError(protocol.CodeUnavailable, "%s cannot reach the ledger: %v", s.name, err)
	}
	if err == nil && outcome.Release == nil {
		trace.RecordRelease(trace.Checked, manifest.Statement.ReleaseID)
		var rows *batch.Batch
		if rows, err = s.readBatch(writer, request, upload, tableSchema, manifest.Statement.ContentDigest); err == nil {
			defer bufferpool.Put(rows.Bytes())
			stopReports = s.progress.startReports(writer)
			defer stopReports() // A panic must not leave it running.
			outcome.Release, err = s.publishBatch(ctx, upload, manifest, rows, outcome.MaxFileSize)
			stopReports()
		}
	}
	if err != nil {
		return s.translateRefusal(ctx, caller, err)
	}
	if wait := upload.GetCreditWait(); wait >= protocol.MinReportedCreditWait {
		writer.Header().Set(protocol.QueuedHeader, strconv.FormatInt(wait.Milliseconds(), 10))
	}
	if s.admission.IsOverloaded() {
		writer.Header().Set(protocol.OverloadedHeader, "1")
	}
	rpc.WriteResponse(writer, request, outcome.Release)
	return nil
}

// translateOverload blames the outage, and not the site, if uploads fill this node because there is no leader.
func (s *Service) translateOverload(refusal error) error {
	if protocol.GetCode(refusal) != protocol.CodeOverloaded || s.client.HasLeader() {
		return refusal
	}
	outage := protocol.NewError(protocol.CodeUnavailable, "%s cannot reach the ledger, and has no room to wait", s.name)
	// Each attempt costs a TLS handshake.
	outage.RetryAfterMs = time.Second.Milliseconds()
	return outage
}

// translateRefusal sends the site to another node if the ledger refused this node, which has
// been removed, and not the site.
func (s *Service) translateRefusal(ctx context.Context, caller protocol.Peer, refusal error) error {
	if protocol.GetCode(refusal) == protocol.CodeForbidden && s.members.Refresh(ctx) != nil {
		return protocol.NewError(protocol.CodeUnavailable,
			"%s cannot register a release of %s: %v", s.name, caller.Name, refusal)
	}
	return refusal
}

func (s *Service) validateManifest(
	ctx context.Context, caller protocol.Peer, signed protocol.Signed[protocol.Manifest], bodySize int64,
) (*schema.Schema, error) {
	manifest := &signed.Statement
	if manifest.Site != caller.Name {
		return nil, protocol.NewError(protocol.CodeForbidden,
			"%s cannot publish a manifest of site %.80q", caller.Name, manifest.Site)
	}
	member, err := s.members.FindSigner(ctx, caller, signed.VerifySignature)
	if err != nil {
		return nil, err
	}
	s.inspections.applyLift(member)
	tableSchema, err := s.members.FindSchema(ctx, manifest.Table, manifest.Revision)
	if err != nil {
		return nil, err
	}
	return tableSchema, validateSize(tableSchema, manifest.RowCount, bodySize)
}

func (s *Service) fetchSite(ctx context.Context, name string) (protocol.Member, error) {
	if err := s.members.Refresh(ctx); err != nil {
		return protocol.Member{}, err
	}
	return s.members.FindMember(ctx, protocol.Peer{Name: name, Role: protocol.RoleSite})
}

func validateSize(tableSchema *schema.Schema, rowCount int, bodySize int64) error {
	maxSize := batch.ComputeUploadSize(tableSchema, batch.MaxRowCount)
	if rowCount > batch.MaxRowCount || bodySize > int64(maxSize) {
		return protocol.NewError(protocol.CodeTooLarge,
			"the batch has %d rows in %d bytes; the limits are %d and %d", rowCount, bodySize, batch.MaxRowCount,
			maxSize)
	}
	if rowCount < 1 {
		return protocol.NewError(protocol.CodeInvalid, "row_count is %d; expected at least 1", rowCount)
	}
	if expected := batch.ComputeUploadSize(tableSchema, rowCount); bodySize != int64(expected) {
		return protocol.NewError(protocol.CodeInvalid,
			"Content-Length is %d; expected %d for %d rows", bodySize, expected, rowCount)
	}
	return nil
}

// readBatch hashes the body as it arrives, while it is in the processor's cache.
func (s *Service) readBatch(
	writer http.ResponseWriter, request *http.Request, upload *admission.Upload,
	tableSchema *schema.Schema, expected digest.Digest,
) (*batch.Batch, error) {
	hash := sha256.New()
	content, err := s.receiveBody(writer, request, upload, hash)
	if err != nil {
		return nil, err
	}
	if actual := digest.Digest(hash.Sum(nil)); actual != expected {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"the body has digest %s, but content_digest is %s", actual, expected)
	}
	rows, err := batch.ParseUpload(tableSchema, content)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	return rows, nil
}

// publishBatch inspects rows while it encodes and writes them. It does not retain rows. For
// maxFileSize, see protocol.UploadCheck.
func (s *Service) publishBatch(
	ctx context.Context, upload *admission.Upload, manifest protocol.Signed[protocol.Manifest], rows *batch.Batch,
	maxFileSize int64,
) (*protocol.Release, error) {
	trace.RecordRelease(trace.Received, manifest.Statement.ReleaseID)
	table, err := s.members.GetSnapshot().FindRevision(manifest.Statement.Table, manifest.Statement.Revision)
	if err != nil {
		return nil, err
	}
	if err := upload.EnterStage(admission.StageProcessing); err != nil {
		return nil, err
	}
	// A site that does not read its response must hold no credits.
	defer func() { _ = upload.EnterStage(admission.StageFailed) }()
	trace.RecordRelease(trace.Started, manifest.Statement.ReleaseID)
	var inspected inspection
	waitForInspection := startInspection(&manifest.Statement, func() {
		inspected = s.inspections.inspectBatch(&manifest.Statement, rows)
		trace.RecordRelease(trace.Inspected, manifest.Statement.ReleaseID)
	})
	defer func() { _ = waitForInspection() }() // The caller recycles rows.

	registration := protocol.ReleaseRegistration{Manifest: manifest, ClassCounts: make([]int, rows.Schema.ClassCount())}
	for class := range registration.ClassCounts {
		registration.ClassCounts[class] = bytes.Count(rows.Labels(), []byte{byte(class)})
	}
	encoded := batchfile.Encode(rows)
	trace.RecordRelease(trace.Encoded, manifest.Statement.ReleaseID)
	file := filecache.NewFile(encoded)
	defer file.Release()
	if maxFileSize > 0 && int64(len(encoded)) > maxFileSize {
		return nil, protocol.NewError(protocol.CodeOverQuota,
			"the batch has %d bytes, and %s has %d left of its quota; only the alliance operator can raise it",
			len(encoded), manifest.Statement.Site, maxFileSize)
	}
	// Validators ask this node for the file as soon as the release is registered.
	s.files.Add(file)
	var release protocol.Release
	register := func(ctx context.Context, layout protocol.Layout) (isRepeat bool, err error) {
		trace.RecordRelease(trace.Stored, manifest.Statement.ReleaseID)
		if err := waitForInspection(); err != nil {
			return false, err
		}
		if ctx.Err() != nil {
			return false, protocol.NewError(protocol.CodeUnavailable,
				"the upload ended before its registration: %v", ctx.Err())
		}
		registration.Layout, registration.FileIndex = layout, layout.FindFileIndex(file.Digest)
		_ = upload.EnterStage(admission.StageRegistering) // This stage does not wait.
		err = inspected.registerBatch(ctx, table, func(statistics check.Statistics) (err error) {
			registration.Inspection, registration.Effects = statistics, inspected.effects
			release, isRepeat, err = s.panels.RegisterRelease(ctx, registration, inspected.summary)
			if err == nil {
				_ = upload.EnterStage(admission.StageRegistered)
				s.progress.recordRegistration()
				trace.RecordRelease(trace.Registered, manifest.Statement.ReleaseID)
			}
			return err
		})
		return isRepeat, err
	}
	return &release, s.store.StoreBatch(ctx, filestore.Batch{
		Site: manifest.Statement.Site, File: file, Compressor: s.getCompressor(&manifest.Statement),
		Register: register, OnWait: upload.ExcludeDelay,
	})
}
