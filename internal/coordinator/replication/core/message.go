package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/protocol"
)

// Message passes between replicas, and may be lost, delayed or duplicated. At most one of its
// pointer fields is set. It is immutable once sent.
type Message struct {
	From  protocol.Node `cbor:"1,keyasint"`
	Epoch uint64        `cbor:"2,keyasint,omitempty"`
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
	// Committed is a former member's answer to a candidate that has not applied its removal.
	Committed *Position `cbor:"9,keyasint,omitempty"`

	// Applied is the sender's newest state, and Agreed its newest agreed one. See agreement.go.
	Applied StateReport `cbor:"20,keyasint,omitzero"`
	Agreed  StateReport `cbor:"21,keyasint,omitzero"`
	// IsUnconfirmed negates the sender's Status.IsConfirmed, which releases before 0.6.0 assume.
	IsUnconfirmed bool `cbor:"22,keyasint,omitempty"`
}

// Poll asks for a peer's log position and, if the peer leads, for a barrier.
type Poll struct {
	Round uint64
	// Removed names the former members that the sender does not poll.
	Removed []string
	// Lost names the voters that an operator declared lost.
	Lost []string `cbor:",omitempty"`
	// LostBy names the operator who declared each element of Lost. Releases before 0.6.0 send none.
	LostBy []string `cbor:",omitempty"`
	// Revision is that of the sender's applied membership. Releases before 0.6.0 send none.
	Revision uint64 `cbor:",omitempty"`
}

// PollReply describes the sender's disk.
type PollReply struct {
	Round uint64
	Term  uint64
	Last  Position
	// HasBarrier reports that the log holds a committed entry which was proposed after the
	// polling incarnation started.
	HasBarrier bool
	// IsBlank reports that no recovery has finished on this disk, and HasRunBefore that one has
	// finished on this node.
	IsBlank, HasRunBefore bool
	// Memberships holds the applied membership, and then those of the unapplied entries.
	Memberships []Membership
	// Lost names the voters whose messages the sender ignores.
	Lost []string `cbor:",omitempty"`
	// LostBy names the operator who declared each element of Lost. Releases before 0.6.0 send none.
	LostBy []string `cbor:",omitempty"`
}

// CopyRequest asks for the next chunk of a peer's log, or of its state if NextIndex is compacted.
type CopyRequest struct {
	CopyID, Sequence uint64
	NextIndex        uint64
	NextKey          []byte
}

// CopyChunk answers a CopyRequest. All chunks with one SnapshotID come from the same Snapshot.
type CopyChunk struct {
	CopyID, Sequence, SnapshotID uint64
	Term, Commit                 uint64
	Last                         Position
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
