package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"math"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file is the leader's side of package archive.

const (
	// syncRequestTimeout ends the poll of a node that may have to sync in place of a slow one.
	syncRequestTimeout = 50 * time.Millisecond
	// noticeTimeout ends the poll of a node that does not know its last entry to be acknowledged.
	noticeTimeout = 250 * time.Millisecond
)

func encodeArchiveChunk(chunk *core.ArchiveChunk) []byte {
	frame := archive.Frame{End: chunk.End, Payload: codec.Marshal(chunk)}
	return frame.Encode()
}

func writeArchive(output io.Writer, chunks iter.Seq[*core.ArchiveChunk]) error {
	for chunk := range chunks {
		if _, err := output.Write(encodeArchiveChunk(chunk)); err != nil {
			return err
		}
	}
	return nil
}

func readArchive(input io.Reader) iter.Seq2[*core.ArchiveChunk, error] {
	return func(yield func(*core.ArchiveChunk, error) bool) {
		for frame, err := range archive.ReadFrames(bufio.NewReader(input)) {
			chunk := new(core.ArchiveChunk)
			if err == nil {
				err = codec.Unmarshal(frame.Payload, chunk)
			}
			if !yield(chunk, err) || err != nil {
				return
			}
		}
	}
}

func (r *Replica) serveArchiveSnapshot(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	ctx, cancel := context.WithTimeout(request.Context(), protocol.PollTimeout)
	defer cancel()
	if err := r.WaitForReadIndex(ctx); err != nil {
		return err
	}
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	if err := writeArchive(rpc.NewStreamWriter(writer), core.ReadArchiveSnapshot(snapshot, chunkSize)); err != nil {
		slog.Warn("a snapshot for a storage node was interrupted", "error", err)
	}
	return nil
}

// readArchiveFrame returns the frame of key, or nil if there is none yet.
func (r *Replica) readArchiveFrame(key frameKey) (*encodedFrame, error) {
	if frame := r.recentFrames.findFrame(key); frame != nil {
		return frame, nil
	}
	// A commit wakes every poll at once, and the first builds the frame for all.
	r.frameMutex.Lock()
	defer r.frameMutex.Unlock()
	if frame := r.recentFrames.findFrame(key); frame != nil {
		return frame, nil
	}
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	selected := protocol.FrameRange{Start: key.start, LastIndex: cmp.Or(key.lastIndex, math.MaxUint64)}
	chunk, err := core.ReadArchiveRange(snapshot, selected, chunkSize)
	if chunk == nil {
		return nil, err
	}
	encoded := encodeArchiveChunk(chunk)
	frame := &encodedFrame{encoded, chunk.End.Index, xxhash.Sum64(encoded)}
	r.recentFrames.addFrame(key, frame)
	return frame, nil
}

func (r *Replica) getArchiveFrame(
	_ context.Context, _ protocol.Peer, end protocol.ArchivePosition,
) (response protocol.ArchiveResponse, _ error) {
	status, _ := r.GetStatus()
	frame, err := r.readArchiveFrame(frameKey{term: status.Term, start: end})
	if err != nil {
		return response, protocol.NewError(protocol.CodeConflict, "%v", err)
	}
	if frame != nil {
		response.Frame, response.HasMore = frame.encoded, len(frame.encoded) >= chunkSize
	}
	return response, nil
}

// hasAcknowledged reports that the log of the leader of term contains position.
func (r *Replica) hasAcknowledged(term uint64, position protocol.ArchivePosition) bool {
	if position.Term == term && position.Index <= r.acknowledged.get() {
		return true
	}
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	return core.HasCommittedEntry(snapshot, position)
}

// PollArchive serves protocol.PollArchive. hasLostChange reports other evidence that the node has seen an
// acknowledged change which the ledger lacks.
func (r *Replica) PollArchive(
	ctx context.Context, name string, request protocol.ArchiveRequest, hasLostChange bool,
) (response protocol.ArchiveResponse, _ error) {
	status, changed := r.GetStatus()
	if !status.IsLeader {
		return response, core.NewNotLeaderError(r.self, status.Leader)
	}
	applied := r.applied.Subscribe()
	key := frameKey{term: status.Term, start: request.Archive}
	frame, readError := r.readArchiveFrame(key)
	hasAcknowledged := !hasLostChange && r.hasAcknowledged(status.Term, request.Acknowledged)
	if err := core.AdmitPoll(status.Archives, status.Term, name, request, readError, hasAcknowledged); err != nil {
		return response, err
	}
	if frame == nil && readError == nil && !request.IsImmediate {
		ctx, cancel := context.WithTimeout(ctx, r.getPollTimeout(status, request))
		defer cancel()
		for frame == nil && readError == nil && ctx.Err() == nil {
			select {
			case <-applied:
				applied = r.applied.Subscribe()
				frame, readError = r.readArchiveFrame(key)
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}
	}
	response = status.Archives.MakeResponse(name, request, readError == nil, frame != nil)
	response.Address = r.self.Address
	if frame != nil {
		response.HasMore = len(frame.encoded) >= chunkSize
		if response.Relay = r.chooseRelay(status, name, request, frame); response.Relay == nil {
			response.Frame = frame.encoded
		}
	}
	response.NeedsSnapshot, response.HasConflict = readError != nil, errors.Is(readError, core.ErrArchiveConflict)
	return response, nil
}

func (r *Replica) getPollTimeout(status Status, request protocol.ArchiveRequest) time.Duration {
	switch {
	case status.ArchiveVoters != nil && !request.IsRecovered && request.Incarnation != 0:
		return core.TickInterval
	case request.SyncedIndex > 0 && request.Archive.Index > max(request.SyncedIndex, r.acknowledged.get()):
		return syncRequestTimeout
	case request.Incarnation != 0 && request.Acknowledged.Index < request.Archive.Index:
		return noticeTimeout
	}
	return protocol.PollTimeout
}
