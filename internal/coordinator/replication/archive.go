package replication

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file is the leader's side of package archive.

const (
	// maxArchiveFrameSize lets a node that polls copy 20 MB/s at a round trip of 0.2 s.
	maxArchiveFrameSize = 4 * chunkSize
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
	chunk, err := core.ReadArchiveEntries(snapshot, key.start, maxArchiveFrameSize)
	if chunk == nil {
		return nil, err
	}
	frame := &encodedFrame{encodeArchiveChunk(chunk), chunk.End}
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
		response.Frame, response.HasMore = frame.encoded, len(frame.encoded) >= maxArchiveFrameSize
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
	// A follower may have applied and relayed an entry before this leader.
	if end := request.Archive; end.Term == status.Term && end.Index > r.applied.get() {
		r.waitForAppliedIndex(ctx, end.Index, protocol.PollTimeout, changed)
	}
	readError := r.checkArchiveEnd(request.Archive)
	hasAcknowledged := !hasLostChange && r.hasAcknowledged(status.Term, request.Acknowledged)
	if err := core.AdmitPoll(status.Archives, status.Term, name, request, readError, hasAcknowledged); err != nil {
		return response, err
	}
	if readError == nil && !request.IsImmediate {
		r.waitForAppliedIndex(ctx, request.Archive.Index+1, r.getPollTimeout(status, request), changed)
	}
	var frame *encodedFrame
	var overdueIndex uint64
	if appliedIndex := r.applied.get(); readError == nil && !request.HasRelay {
		frame, readError = r.readArchiveFrame(frameKey{term: status.Term, start: request.Archive})
	} else if readError == nil && appliedIndex > request.Archive.Index && rpc.Sleep(ctx, relayTimeout) == nil {
		overdueIndex = appliedIndex
	}
	response = status.Archives.MakeResponse(name, request, readError == nil, frame != nil)
	response.Address, response.Relay, response.OverdueIndex = r.self.Address, r.adviseRelay(status, name), overdueIndex
	if frame != nil {
		response.Frame, response.HasMore = frame.encoded, len(frame.encoded) >= maxArchiveFrameSize
	}
	response.NeedsSnapshot, response.HasConflict = readError != nil, errors.Is(readError, core.ErrArchiveConflict)
	return response, nil
}

func (r *Replica) checkArchiveEnd(end protocol.ArchivePosition) error {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	return core.CheckArchiveEnd(snapshot, end)
}

// waitForAppliedIndex also returns after timeout, or once statusChanged is closed.
func (r *Replica) waitForAppliedIndex(
	ctx context.Context, index uint64, timeout time.Duration, statusChanged <-chan struct{},
) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for advanced := r.applied.changed.Subscribe(); r.applied.get() < index; advanced = r.applied.changed.Subscribe() {
		select {
		case <-advanced:
			continue
		case <-timer.C:
		case <-statusChanged:
		case <-ctx.Done():
		}
		return
	}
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
