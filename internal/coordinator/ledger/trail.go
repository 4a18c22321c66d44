package ledger

import (
	"fmt"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// The audit trail is the only copy of registrations, scores and policies. Other records refer
// to its events by index.
var (
	events    = newCollection[*protocol.Event]("e")
	trailHead = newSingleton[TrailHead]("trail")
)

// TrailHead commits to the whole audit trail.
type TrailHead struct {
	_          struct{} `cbor:",toarray"`
	EventCount uint64
	Hash       digest.Digest
}

// GetTrailHead returns the current length and hash of the audit trail.
func GetTrailHead(store kv.Reader) TrailHead {
	if block := findBlockRecords(store); block != nil {
		return block.trailHead
	}
	return trailHead.get(store)
}

// ListEvents returns up to maxCount events, from the index start on.
func ListEvents(store kv.Reader, start uint64, maxCount int) (list []protocol.Event) {
	for _, event := range events.scan(store, encodeAscending(start)) {
		list = append(list, *event)
		if len(list) == maxCount {
			break
		}
	}
	return list
}

func getEvent(store kv.Reader, index uint64) *protocol.Event {
	event, _ := events.get(store, encodeAscending(index))
	return event
}

// getSharedEvent is getEvent for a policy, whose validator set would otherwise be decoded for each release.
func getSharedEvent(store kv.Reader, index uint64) *protocol.Event {
	event, _ := events.getShared(store, encodeAscending(index))
	return event
}

// GetPolicy returns the policy in the event at index. The caller must not modify it.
func GetPolicy(store kv.Reader, index uint64) (protocol.Policy, error) {
	event := getSharedEvent(store, index)
	if event == nil || event.Policy == nil {
		return protocol.Policy{}, protocol.NewError(protocol.CodeNotFound, "event %d holds no policy", index)
	}
	return *event.Policy, nil
}

// appendEvent sets the index, time and actor of event, appends it to the audit trail, and returns its encoding.
func (tx *transaction) appendEvent(event *protocol.Event) []byte {
	return tx.appendEncodedEvent(event, func() []byte { return codec.Marshal(event) })
}

// appendEncodedEvent is appendEvent with a function that encodes the completed event.
func (tx *transaction) appendEncodedEvent(event *protocol.Event, encode func() []byte) []byte {
	head := GetTrailHead(tx)
	event.Index = head.EventCount
	event.TimeMs = tx.timeMs
	if tx.actor.Role != protocol.RoleCoordinator {
		event.Actor = tx.actor.Name
	}
	encoded := encode()
	events.setEncoded(tx, encodeAscending(event.Index), encoded)
	head = TrailHead{EventCount: event.Index + 1, Hash: protocol.ExtendTrailHash(head.Hash, encoded)}
	if tx.block != nil {
		tx.block.trailHead = head
	} else {
		trailHead.set(tx, head)
	}
	return encoded
}

// recordAction appends event with a description. Every command of an operator calls it.
func (tx *transaction) recordAction(event protocol.Event, format string, arguments ...any) {
	event.Action = fmt.Sprintf(format, arguments...)
	tx.appendEvent(&event)
}

// appendEntry appends to the pool log and returns the new version. The caller puts a recall or
// a model in the Entry field of an event, so that an audit can recompute the log.
func (tx *transaction) appendEntry(entry *protocol.Entry) int64 {
	switch entry.Kind {
	case protocol.EntryBatch:
		tx.addViewPublisher(entry.Table, entry.Site)
	case protocol.EntryRecall:
		tx.applyRecallToViews(*entry)
	case protocol.EntryModel:
		tx.dropSealedModel(entry.Table)
	}
	tx.result.HasNewVersion = true
	if HasClusterVersion(tx, protocol.ClusterVersion2) {
		entry.Format = protocol.EntryFormat
	}
	version := poollog.AppendEntry(tx, entry)
	if entry.Kind == protocol.EntryRecall {
		tx.indexRecalls(entry)
	}
	return version
}
