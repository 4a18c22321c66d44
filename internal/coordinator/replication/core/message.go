package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/protocol"
)

// Message passes between replicas, and may be lost, delayed or duplicated. At most one of its
// pointer fields is set. It is immutable once sent.
type Message struct {
	From    protocol.Node `cbor:"1,keyasint"`
	Lineage uint64        `cbor:"2,keyasint,omitempty"`
	// Epoch is the sender's promise, and so that of its Raft group if it has one.
	Epoch uint64 `cbor:"10,keyasint,omitempty"`
	// Incarnation is a nonce that the sender drew when it started.
	Incarnation uint64 `cbor:"3,keyasint"`
	// ReplyTo is the Incarnation that requested this vote or PollReply. Any other ignores it.
	ReplyTo uint64 `cbor:"4,keyasint,omitempty"`

	// Raft is encoded by the transport, as protobuf.
	Raft        *raftpb.Message `cbor:"-"`
	Poll        *Poll           `cbor:"5,keyasint,omitempty"`
	PollReply   *PollReply      `cbor:"6,keyasint,omitempty"`
	CopyRequest *CopyRequest    `cbor:"7,keyasint,omitempty"`
	CopyChunk   *CopyChunk      `cbor:"8,keyasint,omitempty"`

	// Applied is the sender's newest state, and Agreed its newest agreed one. See agreement.go.
	Applied StateReport `cbor:"20,keyasint,omitzero"`
	Agreed  StateReport `cbor:"21,keyasint,omitzero"`
	// Acknowledged is the leader's last acknowledged entry. A leader of cluster version 4 may send none.
	Acknowledged *Position `cbor:"23,keyasint,omitempty"`
	// Synced is the Term and Index of the sender's response to the leader's entries. See commit.go.
	Synced Position `cbor:"24,keyasint,omitzero"`
	// NeedsSyncs is a leader's request for such messages.
	NeedsSyncs bool `cbor:"25,keyasint,omitempty"`
}

// Poll asks for admission to a Raft group. Its fields are those of the sender's protocol.LogReport.
type Poll struct {
	Promise      uint64
	Acknowledged protocol.ArchivePosition
}

// PollReply describes the sender's log.
type PollReply struct {
	Term uint64
	Last Position
	// HasBarrier admits the receiver, once it has copied that log.
	HasBarrier bool
	// Memberships holds the applied membership, which a replica of cluster version 4 requires.
	Memberships []Membership
	// IsRefused reports that the sender leads after a restore that has not given up Poll.Acknowledged.
	IsRefused bool `cbor:",omitempty"`
}

// CopyRequest asks for the next chunk of a peer's log, or of its state if NextIndex is compacted.
type CopyRequest struct {
	CopyID, Sequence uint64
	NextIndex        uint64
	NextKey          []byte
	// Applied and Last describe the sender's log. If the peer lacks Applied, it sends its state.
	Applied, Last Position
	// Acknowledged is the last entry that the sender knows to be acknowledged.
	Acknowledged protocol.ArchivePosition
	// MaxSize, if not zero, lowers the peer's limit on the chunk's size in bytes.
	MaxSize int
}

// CopyChunk answers a CopyRequest. All chunks with one SnapshotID come from the same Snapshot.
type CopyChunk struct {
	CopyID, Sequence, SnapshotID uint64
	Term, Commit                 uint64
	Last                         Position
	// These refer to the CopyRequest.
	LacksApplied, LacksLast, LacksAcknowledged bool
	// Entries are stored entries from NextIndex on, if State is nil.
	Entries [][]byte
	State   *StateChunk
}

// StateChunk holds consecutive pairs of the state at Applied.
type StateChunk struct {
	Applied    Position
	Membership Membership
	Pairs      []Pair
	IsLast     bool
}

// Pair is a key of the state machine and its value.
type Pair struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}
