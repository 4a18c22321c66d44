package core

import (
	"bytes"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// exportTimeoutTicks outlasts the receiver's write stalls. After the last chunk it keeps the log
// from being compacted until the receiver has joined Raft.
const exportTimeoutTicks = 1000

// export is the Snapshot from which one peer's copy is served.
type export struct {
	copyID, snapshotID uint64
	snapshot           Snapshot
	metadata           metadata
	membership         Membership
	lastRequestTick    uint64
}

func (n *Node) answerCopyRequest(receiver protocol.Node, request *CopyRequest) {
	current := n.exports[receiver.Name]
	if current == nil || current.copyID != request.CopyID {
		n.closeExport(receiver.Name)
		current = &export{
			copyID: request.CopyID, snapshotID: n.config.Random.Uint64(),
			snapshot: n.log.store.NewSnapshot(), metadata: n.log.metadata, membership: n.log.membership,
		}
		n.exports[receiver.Name] = current
	}
	current.lastRequestTick = n.tickCount
	n.sendMessage(receiver, &Message{CopyChunk: current.readChunk(request, n.config.ChunkSize)})
}

func (e *export) hasCommittedEntry(position protocol.ArchivePosition) bool {
	return hasCommittedEntry(e.snapshot, e.metadata, func() Membership { return e.membership }, position)
}

func (e *export) lacksEntry(position Position) bool {
	return position.Index > 0 && !e.hasCommittedEntry(position.withLineage(e.metadata.Lineage))
}

func (e *export) readChunk(request *CopyRequest, chunkSize int) *CopyChunk {
	if request.MaxSize > 0 {
		chunkSize = min(chunkSize, request.MaxSize)
	}
	chunk := &CopyChunk{
		CopyID: e.copyID, Sequence: request.Sequence, SnapshotID: e.snapshotID,
		Term: e.metadata.Term, Commit: e.metadata.Commit, Last: e.metadata.Last,
		LacksApplied: e.lacksEntry(request.Applied), LacksLast: e.lacksEntry(request.Last),
		LacksAcknowledged: !e.hasCommittedEntry(request.Acknowledged),
	}
	if request.NextIndex <= e.metadata.Compacted.Index || chunk.LacksApplied {
		chunk.State = &StateChunk{Applied: e.metadata.Applied, Membership: e.membership}
		chunk.State.Pairs, chunk.State.IsLast = ReadPairs(NewStateReader(e.snapshot), request.NextKey, chunkSize)
		return chunk
	}
	for _, value := range e.snapshot.Scan(makeEntryKey(request.NextIndex), []byte{entryPrefix + 1}) {
		chunk.Entries = append(chunk.Entries, bytes.Clone(value))
		chunkSize -= len(value)
		if chunkSize <= 0 {
			break
		}
	}
	return chunk
}

// ReadPairs returns about chunkSize bytes of a NewStateReader, from the key start on. Unless
// isLast, it returns at least one pair.
func ReadPairs(state kv.Reader, start []byte, chunkSize int) (pairs []Pair, isLast bool) {
	// Most pairs of a long history are small, so they share one allocation.
	buffer := make([]byte, 0, chunkSize)
	copyBytes := func(data []byte) []byte {
		if len(data) > cap(buffer)-len(buffer) {
			return bytes.Clone(data)
		}
		buffer = append(buffer, data...)
		return slices.Clip(buffer[len(buffer)-len(data):])
	}
	for key, value := range state.Scan(start, nil) {
		if chunkSize <= 0 {
			return pairs, false
		}
		pairs = append(pairs, Pair{Key: copyBytes(key), Value: copyBytes(value)})
		chunkSize -= len(key) + len(value)
	}
	return pairs, true
}

// GetKeyAfter returns the start at which ReadPairs continues after pairs.
func GetKeyAfter(pairs []Pair) []byte {
	if len(pairs) == 0 {
		return nil
	}
	return append(bytes.Clone(pairs[len(pairs)-1].Key), 0)
}

func (n *Node) expireExports() {
	for name, export := range n.exports {
		if n.tickCount-export.lastRequestTick > exportTimeoutTicks {
			n.closeExport(name)
		}
	}
}

func (n *Node) closeExport(name string) {
	if export := n.exports[name]; export != nil {
		export.snapshot.Close()
		delete(n.exports, name)
	}
}
