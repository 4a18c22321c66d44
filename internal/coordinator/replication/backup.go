package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// A backup is a Zstandard stream, with its checksum, of chunks that each follow their 32-bit size.
var backupFormat = codec.Format{Name: "cirrus ledger backup", Version: 1}

type backupChunk struct {
	// AllianceID prevents a restore into another alliance.
	AllianceID string
	Pairs      []core.Pair
	IsLast     bool
	// Position is that of the state. Releases before 0.4.0 wrote none, so any archive is newer.
	Position protocol.ArchivePosition `cbor:",omitzero"`
	// Removed accompanies the last pairs, and names the former coordinators.
	Removed []string `cbor:",omitempty"`
	// Membership accompanies them too, except in the backups of releases before 0.7.0.
	Membership *core.Membership `cbor:",omitempty"`
}

// WriteBackup writes a consistent snapshot of the applied state to output, once that is acknowledged.
func (r *Replica) WriteBackup(ctx context.Context, output io.Writer, allianceID string) error {
	snapshotCount, snapshot := r.snapshotCount.Load(), r.store.NewSnapshot()
	defer snapshot.Close()
	if err := r.waitForAcknowledgment(ctx, core.ReadAppliedPosition(snapshot).Index, snapshotCount); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	for part := range core.ReadArchiveSnapshot(snapshot, chunkSize) {
		chunk := backupChunk{
			AllianceID: allianceID, Pairs: part.Pairs, IsLast: part.Membership != nil, Position: part.End,
			Membership: part.Membership,
		}
		if chunk.IsLast {
			chunk.Removed = part.Membership.Removed
		}
		encoded := backupFormat.Marshal(chunk)
		_, err = compressor.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
		if err != nil {
			break
		}
	}
	return errors.Join(err, compressor.Close())
}

// VerifyBackup reads a backup of any alliance to its end.
func VerifyBackup(input io.Reader) error {
	return VisitBackup(input, func([]core.Pair) error { return nil })
}

// VisitBackup is VerifyBackup, and passes each chunk of the ledger's state to visit.
func VisitBackup(input io.Reader, visit func([]core.Pair) error) error {
	for chunk, err := range readBackup(input, "") {
		if err == nil {
			err = visit(chunk.Pairs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readBackup yields the chunks of a backup. They are valid only if it ends without an error.
func readBackup(input io.Reader, allianceID string) iter.Seq2[*core.ArchiveChunk, error] {
	return func(yield func(*core.ArchiveChunk, error) bool) {
		decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
		if err != nil {
			yield(nil, err)
			return
		}
		defer decompressor.Close()
		for {
			chunk, err := readBackupChunk(decompressor)
			if err != nil {
				err = fmt.Errorf("the backup is truncated or damaged: %w", err)
			} else if allianceID != "" && chunk.AllianceID != allianceID {
				err = fmt.Errorf("the backup belongs to %.80q, not to %s", chunk.AllianceID, allianceID)
			}
			membership := cmp.Or(chunk.Membership, &core.Membership{Removed: chunk.Removed})
			part := &core.ArchiveChunk{Pairs: chunk.Pairs, Membership: membership, End: chunk.Position}
			if !yield(part, err) || err != nil || chunk.IsLast {
				return
			}
		}
	}
}

func readBackupChunk(input io.Reader) (chunk backupChunk, err error) {
	var size uint32
	if err := binary.Read(input, binary.BigEndian, &size); err != nil {
		return chunk, err
	}
	encoded, err := io.ReadAll(io.LimitReader(input, int64(min(size, maxFrameSize))))
	if err == nil {
		err = backupFormat.Unmarshal(encoded, &chunk)
	}
	if err == nil && chunk.IsLast {
		_, err = io.Copy(io.Discard, input) // The checksum is verified at the end of the stream.
	}
	return chunk, err
}
