package replication

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// A frame is two 32-bit sizes, a core.Message in CBOR, and its Raft message in protobuf.
// A ping is a frame in which both sizes are zero.
const (
	frameHeaderSize = 8
	maxFrameSize    = protocol.MaxLedgerFrameSize
	// maxFrameReadSize lets a slow link show its progress: a read of a chunked body returns only once the
	// buffer is full or the chunk has ended.
	maxFrameReadSize = 16 << 10
)

func appendFrame(buffer []byte, message *core.Message) ([]byte, error) {
	envelope := codec.Marshal(message)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(envelope)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(proto.Size(message.Raft)))
	return proto.MarshalOptions{}.MarshalAppend(append(buffer, envelope...), message.Raft)
}

// frameProgressReader reads one frame, and calls reportProgress once per progressInterval while its bytes arrive.
type frameProgressReader struct {
	reader         io.Reader
	reportProgress func() error
	// intervalStart is zero before the first byte.
	intervalStart time.Time
}

func (r *frameProgressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer[:min(len(buffer), maxFrameReadSize)])
	if now := time.Now(); r.intervalStart.IsZero() {
		r.intervalStart = now
	} else if err == nil && now.Sub(r.intervalStart) >= progressInterval {
		r.intervalStart, err = now, r.reportProgress()
	}
	return byteCount, err
}

// readFrame returns the next message, or nil for a ping.
func readFrame(reader io.Reader) (*core.Message, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	envelopeSize := int64(binary.BigEndian.Uint32(header[:]))
	size := envelopeSize + int64(binary.BigEndian.Uint32(header[4:]))
	if size == 0 {
		return nil, nil
	} else if size > maxFrameSize {
		return nil, fmt.Errorf("the frame has %d bytes; the limit is %d", size, maxFrameSize)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	message := new(core.Message)
	if err := codec.Unmarshal(body[:envelopeSize], message); err != nil || size == envelopeSize {
		return message, err
	}
	message.Raft = new(raftpb.Message)
	return message, proto.Unmarshal(body[envelopeSize:], message.Raft)
}
