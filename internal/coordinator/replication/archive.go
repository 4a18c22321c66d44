package replication

import (
	"bufio"
	"io"
	"iter"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// Errors of ReadArchiveFrame, ForceQuorum and RollForward.
var (
	ErrNeedsSnapshot = core.ErrNeedsSnapshot
	ErrArchiveAhead  = core.ErrArchiveAhead
	ErrNoState       = core.ErrNoState
	ErrLaterEpoch    = core.ErrLaterEpoch
)

// Base describes the history that a restore continues.
type Base = core.Base

// DecodeBase decodes the result of StateMachine.LoadBase. It returns nil if that is empty.
func DecodeBase(encoded []byte) *Base { return core.DecodeBase(encoded) }

func encodeArchiveChunk(chunk *core.ArchiveChunk) []byte {
	frame := archive.Frame{End: chunk.End, Payload: codec.Marshal(chunk)}
	return frame.Encode()
}

// WriteArchiveSnapshot writes the frames that begin an archive of the applied state.
func (r *Replica) WriteArchiveSnapshot(output io.Writer) error {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	for chunk := range core.ReadArchiveSnapshot(snapshot, chunkSize) {
		if _, err := output.Write(encodeArchiveChunk(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// ReadArchiveFrame returns the frame that follows an archive's end. If there is none yet, it
// returns nil, and applied is closed when there may be one. The caller must not modify the frame.
func (r *Replica) ReadArchiveFrame(end protocol.ArchivePosition) (frame []byte, applied <-chan struct{}, err error) {
	applied = r.applied.Subscribe()
	if frame := r.recentFrames.findFrame(end); frame != nil {
		return frame, applied, nil
	}
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	chunk, err := core.ReadArchiveEntries(snapshot, end, chunkSize)
	if chunk == nil {
		return nil, applied, err
	}
	frame = encodeArchiveChunk(chunk)
	r.recentFrames.addFrame(end, frame)
	return frame, applied, nil
}

// IsFrameFull reports that more entries may follow a result of ReadArchiveFrame.
func IsFrameFull(frame []byte) bool { return len(frame) >= chunkSize }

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

// ForceQuorumFromArchive is ForceQuorum with the state of an archive.
func (r *Replica) ForceQuorumFromArchive(input io.Reader, prepare func(kv.ReadWriter) []protocol.Node) error {
	override := newOverride(readArchive(input), prepare)
	override.IsArchive = true
	return r.node.ForceQuorum(override)
}

// RollForward replaces the state of a running replica whose Status has an Origin by that of a
// newer archive. For prepare, see ForceQuorum. The replica serves nothing else meanwhile.
func (r *Replica) RollForward(input io.Reader, prepare func(kv.ReadWriter) []protocol.Node) error {
	return r.runOnNode(func() error {
		return r.node.RollForward(newOverride(readArchive(input), prepare))
	})
}

// FinishRollForward makes the restored state final, and lets the other members copy it.
func (r *Replica) FinishRollForward() error { return r.updateNode(r.node.FinishRollForward) }

// AmendRestore changes the restored state durably, unless that is final. For prepare, see ForceQuorum.
func (r *Replica) AmendRestore(prepare func(kv.ReadWriter) []protocol.Node) error {
	return r.updateNode(func() { r.node.AmendRestore(prepare) })
}

// WaiveArchives is FinishRollForward without some archives, which the ledger may then replace.
// It first changes the state with prepare; see ForceQuorum.
func (r *Replica) WaiveArchives(prepare func(kv.ReadWriter) []protocol.Node) error {
	return r.updateNode(func() {
		r.node.AmendRestore(prepare)
		r.node.WaiveArchives()
	})
}

// AbandonRestore makes Run return ErrAbandoned, now and until the next ForceQuorum.
func (r *Replica) AbandonRestore() error { return r.updateNode(func() { r.node.AbandonRestore(0) }) }

// ConfirmHistory sets Status.IsConfirmed, if this replica still leads term.
func (r *Replica) ConfirmHistory(term uint64) error {
	return r.updateNode(func() { r.node.ConfirmHistory(term) })
}

func (r *Replica) updateNode(update func()) error {
	return r.runOnNode(func() error {
		update()
		return nil
	})
}
