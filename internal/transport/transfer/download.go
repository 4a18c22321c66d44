package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxFileSize is above the largest consensus view of the largest batch.
	maxFileSize = 512 << 20
	// chunkSize lets each chunk be hashed while it is still in the processor's cache.
	chunkSize = 64 << 10
	// minQueueTime exceeds the time in which a node gives up an assembly.
	minQueueTime  = 12 * time.Second
	maxRoundCount = 3
	// maxCongestionCount ends the download of a file that stalls at every node while other files arrive.
	maxCongestionCount = 8
)

// The constructor fails only for an invalid option.
var modelDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFileSize))

// CallAny makes a pinned read at whichever server answers, the cache included.
func CallAny[Request, Response any](
	ctx context.Context, nodes *Nodes, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	return callOnRoute(ctx, nodes, nodes.routeRead(nodes.clientKey), endpoint, request)
}

// CallStorage is CallAny without the cache, for an answer that the caller cannot verify.
func CallStorage[Request, Response any](
	ctx context.Context, nodes *Nodes, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	return callOnRoute(ctx, nodes, routing{key: nodes.clientKey}, endpoint, request)
}

// GetDirectoryOfVersion returns a directory that lists every table with a batch in version.
func (n *Nodes) GetDirectoryOfVersion(ctx context.Context, version int64) (protocol.Directory, error) {
	return CallStorage(ctx, n, protocol.GetReaderDirectory, protocol.ReaderDirectoryRequest{MinVersion: version})
}

func callOnRoute[Request, Response any](
	ctx context.Context, nodes *Nodes, route routing, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	route.startLatencies, route.isCall = &nodes.calls, true
	poll, isPoll := any(request).(interface{ IsLongPoll() bool })
	isLongPoll := isPoll && poll.IsLongPoll()
	if isLongPoll {
		// The polls of a busy pool return at once, and are hedged. Those of an idle one are not.
		route.startLatencies = nodes.getLatencyWindow(endpoint.Path, minReadDelay)
	}
	return runWithFailover(ctx, nodes, route, func(ctx context.Context, current *attempt) (Response, error) {
		if isLongPoll {
			current.reportProgress() // That timeout exceeds protocol.PollTimeout.
		}
		ctx = idle.WithObserver(ctx, func(int) {
			current.reportProgress()
			current.postponeHedge()
		})
		response, err := rpc.Call(ctx, current.client, current.address, endpoint, request)
		return response, current.classifyReadError(err)
	})
}

// classifyReadError makes the refusals transient that another node need not repeat: one node
// may be overloaded, or have an old disk. No refusal by a cache is final.
func (a *attempt) classifyReadError(err error) error {
	isCacheRefusal := isFinalRefusal(err) && a.client == a.race.nodes.cacheClient && a.ctx.Err() == nil
	if code := protocol.GetCode(
		err,
	); code == protocol.CodeNotFound || code == protocol.CodeOverloaded ||
		isCacheRefusal {
		return protocol.NewError(protocol.CodeUnavailable, "%v", err)
	}
	return err
}

// DownloadFile returns a verified file of the pool. It reuses buffer if that is large enough.
func (n *Nodes) DownloadFile(ctx context.Context, fileDigest digest.Digest, buffer []byte) ([]byte, error) {
	return n.downloadFile(ctx, fileDigest, fileDigest, buffer)
}

// DownloadEntry is DownloadFile, but first asks the node that probably took the batch's upload
// and still has it in memory.
func (n *Nodes) DownloadEntry(ctx context.Context, entry *protocol.Entry, buffer []byte) ([]byte, error) {
	if entry.Kind != protocol.EntryBatch {
		// Every reader needs a new model at the same time, so all nodes serve it.
		request := download{
			path: rpc.ExpandPath(protocol.FileRoute, entry.FileDigest), digest: entry.FileDigest, buffer: buffer,
			header: http.Header{"Accept-Encoding": {protocol.ModelEncoding}},
		}
		return request.fetchFile(ctx, n, n.routeRead(n.clientKey))
	}
	return n.downloadFile(ctx, computeReleaseKey(entry.Site, entry.ReleaseID), entry.FileDigest, buffer)
}

func (n *Nodes) downloadFile(ctx context.Context, routingKey, fileDigest digest.Digest, buffer []byte) ([]byte, error) {
	request := download{path: rpc.ExpandPath(protocol.FileRoute, fileDigest), digest: fileDigest, buffer: buffer}
	return request.fetchFile(ctx, n, n.routeRead(routingKey))
}

// DownloadView returns the consensus view of one batch. It reuses buffer if that is large enough.
// It asks no cache, because the log has no digest of a view.
func (n *Nodes) DownloadView(
	ctx context.Context,
	modelDigest, fileDigest digest.Digest,
	buffer []byte,
) ([]byte, error) {
	request := download{path: rpc.ExpandPath(protocol.ViewRoute, modelDigest, fileDigest), buffer: buffer}
	route := n.routeRead(fileDigest)
	route.preferredAddress = ""
	return request.fetchFile(ctx, n, route)
}

// DownloadAssignment returns the verified file that a validator is invited to score. It reuses
// buffer if that is large enough.
func (n *Nodes) DownloadAssignment(ctx context.Context, assignment protocol.Assignment, buffer []byte) ([]byte, error) {
	request := download{
		path:   rpc.ExpandPath(protocol.FileRoute, assignment.FileDigest),
		header: http.Header{protocol.TicketHeader: {assignment.Ticket}},
		digest: assignment.FileDigest,
		buffer: buffer,
	}
	return request.fetchFile(ctx, n, routing{
		key: assignment.FileDigest, preferredAddress: assignment.Source, startLatencies: &n.downloadStarts,
		// A score has a deadline, so its file waits for no other.
		limit: new(downloadLimit),
	})
}

type download struct {
	path   string
	header http.Header
	// digest is zero if the response's header supplies it.
	digest digest.Digest
	buffer []byte
	// isBufferInUse is set while an attempt writes to buffer, and stays set once buffer is verified.
	isBufferInUse atomic.Bool
}

func (a *attempt) reportDownloadProgress() {
	a.reportProgress()
	a.chunkCount.Add(1)
	a.race.nodes.progressTime.Store(new(time.Now()))
}

// GetProgressTime returns the time at which a server last sent a part of a file, or reported that it loads one.
func (n *Nodes) GetProgressTime() time.Time {
	return *cmp.Or(n.progressTime.Load(), new(time.Time))
}

// traceProgress keeps the attempt alive while the server reports that the file is queued or loading.
func (a *attempt) traceProgress(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(
		ctx,
		&httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			a.reportDownloadProgress()
			if status == http.StatusProcessing {
				a.recordBusyReport()
			}
			return nil
		}},
	)
}

// fetchFile starts again if the retry timeout was spent in a node's queue, and not on failures, or if the
// client's other downloads may have caused a failure.
func (d *download) fetchFile(ctx context.Context, nodes *Nodes, route routing) ([]byte, error) {
	r := newRace(nodes, route)
	for roundCount, congestionCount := 1, 0; ; {
		if err := route.limit.acquireSlot(ctx); err != nil {
			return nil, protocol.NewError(protocol.CodeUnavailable, "wait to read %s over a slow link: %v", d.path, err)
		}
		var hasQueued atomic.Bool
		file, err := runRace(ctx, r, func(ctx context.Context, current *attempt) ([]byte, error) {
			start := time.Now()
			file, err := d.send(ctx, current)
			if time.Since(start) > max(minQueueTime, 2*current.stallTimeout) {
				hasQueued.Store(true)
			}
			return file, err
		})
		route.limit.releaseSlot()
		switch {
		case !protocol.IsTransient(err) || ctx.Err() != nil:
			return file, err
		case r.isCongested.Swap(false) && congestionCount < maxCongestionCount:
			congestionCount++
		case hasQueued.Load() && roundCount < maxRoundCount:
			roundCount++
			r = newRace(nodes, route)
		default:
			return file, err
		}
	}
}

func (d *download) send(ctx context.Context, current *attempt) ([]byte, error) {
	connections := current.race.nodes.downloadConnections
	if err := connections.Acquire(ctx, 1); err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "wait for a connection to read %s: %v", d.path, err)
	}
	defer connections.Release(1)
	ctx = current.traceProgress(ctx)
	response, err := current.client.Send(ctx, http.MethodGet, current.address, d.path, d.header.Clone(), nil)
	if err != nil {
		return nil, current.classifyReadError(err)
	}
	if err := current.start(); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	// A hedge has its own buffer.
	var buffer []byte
	hasSharedBuffer := d.isBufferInUse.CompareAndSwap(false, true)
	if hasSharedBuffer {
		buffer = d.buffer
	}
	limit, startTime := current.race.route.limit, time.Now()
	file, err := d.readBody(response, current, buffer)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		if hasSharedBuffer {
			d.isBufferInUse.Store(false)
		}
		// A caller that cancels says nothing about the link.
		isCanceled := ctx.Err() != nil && !errors.Is(context.Cause(ctx), errStalled)
		if !isCanceled && limit.recordFailure(startTime) {
			current.race.isCongested.Store(true)
		}
		return nil, protocol.NewError(protocol.CodeUnavailable, "read %s from %s: %v", d.path, current.address, err)
	}
	limit.recordSuccess(startTime, response.ContentLength)
	return file, nil
}

func (d *download) readBody(response *http.Response, current *attempt, buffer []byte) (_ []byte, err error) {
	size := response.ContentLength
	if size < 0 || size > maxFileSize {
		return nil, fmt.Errorf("the Content-Length is %d; expected 0 to %d", size, maxFileSize)
	}
	expected := d.digest
	if expected.IsZero() {
		if expected, err = digest.Parse(response.Header.Get(protocol.DigestHeader)); err != nil {
			return nil, err
		}
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	if response.Header.Get("Content-Encoding") == protocol.ModelEncoding {
		return readCompressedBody(response, current, buffer, expected)
	}
	hash := sha256.New()
	if err := fillBuffer(buffer, io.TeeReader(response.Body, hash), current); err != nil {
		return nil, err
	}
	return buffer, compareDigests(digest.Digest(hash.Sum(nil)), expected)
}

func readCompressedBody(
	response *http.Response,
	current *attempt,
	buffer []byte,
	expected digest.Digest,
) ([]byte, error) {
	if err := fillBuffer(buffer, response.Body, current); err != nil {
		return nil, err
	}
	file, err := modelDecompressor.DecodeAll(buffer, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress the content: %w", err)
	}
	return file, compareDigests(digest.Sum(file), expected)
}

func fillBuffer(buffer []byte, body io.Reader, current *attempt) error {
	for chunk := range slices.Chunk(buffer, chunkSize) {
		current.reportDownloadProgress()
		if _, err := io.ReadFull(body, chunk); err != nil {
			return err
		}
	}
	return nil
}

func compareDigests(actual, expected digest.Digest) error {
	if actual != expected {
		return fmt.Errorf("the content has digest %s; expected %s", actual, expected)
	}
	return nil
}
