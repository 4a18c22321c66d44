package ingest

import (
	"bytes"
	"cmp"
	"context"
	"io"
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

// handleUpload makes every check that needs no body before it writes anything. Only the ledger's may run beside that.
func (s *Service) handleUpload(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	releaseArrival, err := s.admission.AdmitArrival(caller.Name)
	if err != nil {
		return s.translateOverload(err)
	}
	defer releaseArrival()
	// An abandoned upload would otherwise keep its memory for as long as the ledger is unreachable.
	ctx, cancel := rpc.WithDisconnect(request.Context())
	defer cancel()
	var manifest protocol.Signed[protocol.Manifest]
	if err := rpc.DecodeHeader(request.Header, protocol.ManifestHeader, &manifest); err != nil {
		return err
	}
	trace.RecordRelease(trace.Arrived, manifest.Statement.ReleaseID)
	tableSchema, err := s.validateManifest(ctx, caller, manifest, request)
	if err != nil {
		return err
	}
	u := &upload{
		Service: s, writer: writer, request: request, manifest: manifest, schema: tableSchema,
		check: s.checker.newCheck(&manifest.Statement), reports: s.progress.startReports(writer),
		releaseArrival: releaseArrival,
	}
	defer u.reports.stop() // A panic must not leave it running.
	release, err := u.run(ctx)
	u.reports.stop()
	if err != nil {
		return s.translateRefusal(ctx, caller, err)
	}
	rpc.WriteResponse(writer, request, release)
	return nil
}

// upload is one request, from its validated manifest to its outcome.
type upload struct {
	*Service
	writer   http.ResponseWriter
	request  *http.Request
	manifest protocol.Signed[protocol.Manifest]
	schema   *schema.Schema
	check    *ledgerCheck
	reports  *progressReports
	permit   *admission.Permit
	// releaseArrival is from admission.Controller.AdmitArrival.
	releaseArrival func()
}

func (u *upload) run(ctx context.Context) (*protocol.Release, error) {
	var outcome protocol.UploadCheck
	var err error
	if !u.check.isLikelyAdmitted() {
		if outcome, err = u.check.wait(ctx); protocol.IsTransient(err) {
			return nil, protocol.NewError(protocol.CodeUnavailable, "%s cannot reach the ledger: %v", u.name, err)
		} else if err != nil || outcome.Release != nil {
			return outcome.Release, err
		}
	}
	trace.RecordRelease(trace.Checked, u.manifest.Statement.ReleaseID)
	// A compact scan batch takes seven times its body once it is decoded.
	decodedSize := int64(batch.ComputeSize(u.schema, u.manifest.Statement.RowCount))
	if err := u.waitForPermit(ctx, decodedSize); err != nil {
		return nil, u.translateOverload(err)
	}
	trace.RecordRelease(trace.Admitted, u.manifest.Statement.ReleaseID)
	u.check.start()
	release, err := u.receiveBatch(ctx, decodedSize, outcome.MaxFileSize)
	if err == nil || protocol.IsTransient(err) {
		return release, err
	}
	// The ledger's answer would have come first.
	if outcome, checkError := u.check.wait(ctx); outcome.Release != nil || protocol.IsTransient(checkError) {
		return outcome.Release, checkError
	}
	return nil, u.translateOverload(err)
}

func (u *upload) getUploadSize() int {
	return batch.ComputeUploadSize(u.schema, u.manifest.Statement.RowCount)
}

func (u *upload) waitForPermit(ctx context.Context, size int64) (err error) {
	request := admission.PermitRequest{Site: u.manifest.Statement.Site, Size: size, BodySize: int64(u.getUploadSize())}
	request.IsLate = u.request.Header.Get(protocol.LateHeader) != ""
	// The comparison also excludes NaN.
	if rate, err := strconv.ParseFloat(u.request.Header.Get(protocol.RateHeader), 64); err == nil && rate >= 0 {
		request.DeclaredRate, request.HasDeclaredRate = rate, true
	}
	u.permit, err = u.admission.WaitForPermit(ctx, request)
	return err
}

// receiveBatch returns the permit and the memory, so that a site that does not read its response holds neither. For
// maxFileSize, see protocol.UploadCheck.
func (u *upload) receiveBatch(ctx context.Context, decodedSize, maxFileSize int64) (*protocol.Release, error) {
	defer u.permit.EnterStage(admission.StageFailed)
	site := u.manifest.Statement.Site
	memory, err := u.admission.Admit(ctx, site, decodedSize)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	u.releaseArrival()
	if err := u.store.CheckSiteShare(ctx, site, decodedSize); err != nil {
		return nil, err
	}
	u.reports.stop()
	rows, body, err := u.readBatch(memory)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(rows.Bytes())
	memory.RecordReceipt()
	if u.permit.GetWait() >= protocol.MinReportedWait {
		u.writer.Header().Set(protocol.QueuedHeader, "1")
	}
	if u.permit.ShouldSlowDown() {
		u.writer.Header().Set(protocol.OverShareHeader, "1")
	}
	u.reports.restartAfterBody()
	return u.publishBatch(ctx, rows, body, maxFileSize)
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
	ctx context.Context, caller protocol.Peer, signed protocol.Signed[protocol.Manifest], request *http.Request,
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
	return tableSchema, validateSize(tableSchema, manifest.RowCount, request.ContentLength, isCompressed(request))
}

func (s *Service) fetchSite(ctx context.Context, name string) (protocol.Member, error) {
	if err := s.members.Refresh(ctx); err != nil {
		return protocol.Member{}, err
	}
	return s.members.FindMember(ctx, protocol.Peer{Name: name, Role: protocol.RoleSite})
}

func isCompressed(request *http.Request) bool {
	return request.Header.Get("Content-Encoding") == protocol.UploadEncoding
}

func validateSize(tableSchema *schema.Schema, rowCount int, bodySize int64, isCompressed bool) error {
	maxSize := batch.ComputeUploadSize(tableSchema, batch.MaxRowCount)
	if rowCount > batch.MaxRowCount || bodySize > int64(maxSize) {
		return protocol.NewError(protocol.CodeTooLarge,
			"the batch has %d rows in %d bytes; the limits are %d and %d", rowCount, bodySize, batch.MaxRowCount,
			maxSize)
	}
	if rowCount < 1 {
		return protocol.NewError(protocol.CodeInvalid, "row_count is %d; expected at least 1", rowCount)
	}
	expected := int64(batch.ComputeUploadSize(tableSchema, rowCount))
	if bodySize != expected && (!isCompressed || bodySize < 1 || bodySize > expected) {
		return protocol.NewError(protocol.CodeInvalid,
			"Content-Length is %d; expected %d for %d rows", bodySize, expected, rowCount)
	}
	return nil
}

// readBatch returns the rows, and the body that they alias. encodeFile verifies its digest.
func (u *upload) readBatch(memory *admission.Upload) (*batch.Batch, []byte, error) {
	var body io.Reader = &reportingReader{Reader: u.request.Body, writer: u.writer}
	var decompressor *batch.Decompressor
	if isCompressed(u.request) {
		decompressor = batch.NewDecompressor(body, u.getUploadSize(), u.manifest.Statement.RowCount)
		defer decompressor.Close()
		body = decompressor
	}
	content, err := u.receiveBody(u.writer, body, u.getUploadSize(), memory)
	if decompressor != nil && decompressor.IsCorrupt() {
		return nil, nil, protocol.NewError(protocol.CodeInvalid, "%s", protocol.ConvertError(err).Message)
	} else if err != nil {
		return nil, nil, err
	}
	rows, err := batch.ParseUpload(u.schema, content)
	if err != nil {
		return nil, nil, cmp.Or(
			u.verifyDigest(digest.Sum(content)),
			error(protocol.NewError(protocol.CodeInvalid, "%v", err)),
		)
	}
	return rows, content, nil
}

func (u *upload) verifyDigest(actual digest.Digest) error {
	if expected := u.manifest.Statement.ContentDigest; actual != expected {
		return protocol.NewError(
			protocol.CodeInvalid,
			"the body has digest %s, but content_digest is %s",
			actual,
			expected,
		)
	}
	return nil
}

// encodeFile hashes body together with the file, which is faster than hashing one after the other. The caller
// releases the file, even after an error.
func (u *upload) encodeFile(rows *batch.Batch, body []byte) (filecache.File, error) {
	encoded := batchfile.Encode(rows)
	trace.RecordRelease(trace.Encoded, u.manifest.Statement.ReleaseID)
	fileDigest, bodyDigest := digest.SumPair(encoded, body)
	return filecache.NewHashedFile(encoded, fileDigest), u.verifyDigest(bodyDigest)
}

// publishBatch inspects rows while it encodes and writes them. It does not retain rows or body.
func (u *upload) publishBatch(
	ctx context.Context, rows *batch.Batch, body []byte, maxFileSize int64,
) (*protocol.Release, error) {
	s, manifest := u.Service, u.manifest
	trace.RecordRelease(trace.Received, manifest.Statement.ReleaseID)
	table, err := s.members.GetSnapshot().FindRevision(manifest.Statement.Table, manifest.Statement.Revision)
	if err != nil {
		return nil, err
	}
	u.permit.EnterStage(admission.StageStoring)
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
	file, err := u.encodeFile(rows, body)
	defer file.Release()
	if err != nil {
		return nil, err
	}
	if maxFileSize > 0 && int64(len(file.Content)) > maxFileSize {
		return nil, protocol.NewError(protocol.CodeOverQuota,
			"the batch has %d bytes, and %s has %d left of its quota; only the alliance operator can raise it",
			len(file.Content), manifest.Statement.Site, maxFileSize)
	}
	// Validators ask this node for the file as soon as the release is registered.
	s.files.Add(file)
	var release protocol.Release
	register := func(ctx context.Context, layout protocol.Layout) (isRepeat bool, err error) {
		trace.RecordRelease(trace.Stored, manifest.Statement.ReleaseID)
		if err := waitForInspection(); err != nil {
			return false, err
		}
		u.permit.EnterStage(admission.StageStored)
		u.reports.recordStorage()
		// A backlog refuses only uploads that are not yet stored.
		if outcome, err := u.check.wait(ctx); outcome.Release != nil {
			release = *outcome.Release
			return true, nil
		} else if err != nil && protocol.GetCode(err) != protocol.CodeOverloaded {
			return false, err
		}
		if ctx.Err() != nil {
			return false, protocol.NewError(protocol.CodeUnavailable,
				"the upload ended before its registration: %v", ctx.Err())
		}
		registration.Layout, registration.FileIndex = layout, layout.FindFileIndex(file.Digest)
		err = inspected.registerBatch(ctx, table, func(statistics check.Statistics) (err error) {
			registration.Inspection, registration.Effects = statistics, inspected.effects
			u.permit.EnterStage(admission.StageRegistering)
			release, isRepeat, err = s.panels.RegisterRelease(ctx, registration, inspected.summary)
			if err == nil {
				u.permit.EnterStage(admission.StageRegistered)
				s.progress.recordRegistration()
				trace.RecordRelease(trace.Registered, manifest.Statement.ReleaseID)
			}
			return err
		})
		return isRepeat, err
	}
	return &release, s.store.StoreBatch(ctx, filestore.Batch{
		Site: manifest.Statement.Site, File: file, Compressor: s.getCompressor(&manifest.Statement),
		Register: register, OnWait: u.permit.ExcludeDelay,
	})
}
