package ledger

import (
	"bytes"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// maxDecodedPanelCount exceeds the leader's backlog. Only a replaced state leaves entries behind.
const maxDecodedPanelCount = 1 << 16

// decodedPanel is an immutable pending panel, with the records from which it follows.
type decodedPanel struct {
	state panel.State
	// encodedScores holds the encoding of each element of state.Scores.
	encodedScores [][]byte
	eventIndex    uint64
	records       panelRecords
}

// panelRecords holds a release's values in pendingPanels, releases and events.
type panelRecords struct{ pending, release, event []byte }

// panelCache holds one replica's pending panels by sequence. An entry is used only if the store has equal records,
// so it cannot make replicas differ. It is safe for concurrent use.
type panelCache struct {
	mutex  sync.Mutex
	panels map[uint64]*decodedPanel
}

func (c *panelCache) findPanel(sequence uint64) *decodedPanel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.panels[sequence]
}

func (c *panelCache) addPanel(decoded *decodedPanel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.panels == nil || len(c.panels) >= maxDecodedPanelCount {
		c.panels = map[uint64]*decodedPanel{}
	}
	c.panels[decoded.state.Sequence] = decoded
}

func (c *panelCache) deletePanels(decided []protocol.Release) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range decided {
		delete(c.panels, decided[index].Sequence)
	}
}

// loadDecodedPanel is GetPanel, but returns nil unless the release is pending. It reads the same keys.
func (tx *transaction) loadDecodedPanel(sequence uint64) *decodedPanel {
	key := encodeAscending(sequence)
	records := panelRecords{pending: pendingPanels.getEncoded(tx, key)}
	if records.pending == nil {
		return nil
	}
	records.release = releases.getEncoded(tx, key)
	var cached *decodedPanel
	if tx.memory != nil {
		cached = tx.memory.panels.findPanel(sequence)
	}
	if cached != nil &&
		bytes.Equal(cached.records.pending, records.pending) && bytes.Equal(cached.records.release, records.release) &&
		bytes.Equal(cached.records.event, events.getEncoded(tx, encodeAscending(cached.eventIndex))) &&
		cached.state.Policy == getSharedEvent(tx, cached.state.PolicyIndex).Policy {
		return cached
	}
	state := loadPanel(tx, pendingPanels.decodeRecord(records.pending))
	eventIndex := releases.decodeRecord(records.release).EventIndex
	records.event = events.getEncoded(tx, encodeAscending(eventIndex))
	return &decodedPanel{state, encodeScores(state.Scores), eventIndex, records}
}

// savePanel stores decoded.records.pending. The other records must be stored already.
func (tx *transaction) savePanel(decoded *decodedPanel) {
	state := &decoded.state
	pendingPanels.setEncoded(tx, encodeAscending(state.Sequence), decoded.records.pending)
	if tx.memory != nil {
		tx.memory.panels.addPanel(decoded)
	}
	tx.result.Panels = append(tx.result.Panels, *state)
}

func encodeScores(scores []protocol.ScoreRecord) [][]byte {
	encoded := make([][]byte, len(scores))
	for index := range scores {
		encoded[index] = scores[index].Encode()
	}
	return encoded
}

// The two encoders below join encoded scores, which the library would validate again. A test compares them with it.

// appendScoreSet appends the encoding of a protocol.ScoreSet of state, whose Scores are nil if scores is empty.
func appendScoreSet(buffer []byte, state *panel.State, scores [][]byte) []byte {
	size := 32 // The heads fit.
	for _, score := range scores {
		size += len(score)
	}
	buffer = codec.AppendArrayHead(slices.Grow(buffer, size), 3)
	buffer = codec.AppendInteger(codec.AppendUnsigned(buffer, state.Sequence), int64(state.InvitedCount))
	if len(scores) == 0 {
		return append(buffer, codec.Null)
	}
	buffer = codec.AppendArrayHead(buffer, len(scores))
	for _, score := range scores {
		buffer = append(buffer, score...)
	}
	return buffer
}

// The keys of the fields of a protocol.Event.
const indexKey, timeKey, scoresKey, verdictKey = 1, 2, 13, 14

// IsScoresEvent reports whether encoded is a result of encodeScoresEvent, without decoding the scores.
func IsScoresEvent(encoded []byte) bool {
	fields := encoded[1:]
	for _, key := range []byte{indexKey, timeKey} {
		if fields[0] != key {
			return false
		}
		var number int64
		fields, _ = codec.UnmarshalFirst(fields[1:], &number) // An error leaves no fields.
		if len(fields) == 0 {
			return false
		}
	}
	return fields[0] == scoresKey
}

// encodeScoresEvent returns the encoding of event with Scores, which is a result of appendScoreSet. Its other fields are
// Index, TimeMs and Verdict, because only a coordinator records scores.
func encodeScoresEvent(event *protocol.Event, scores []byte) []byte {
	fieldCount := 3
	if event.Verdict != nil {
		fieldCount++
	}
	buffer := codec.AppendMapHead(make([]byte, 0, 64+len(scores)), fieldCount)
	buffer = codec.AppendUnsigned(codec.AppendUnsigned(buffer, indexKey), event.Index)
	buffer = codec.AppendInteger(codec.AppendUnsigned(buffer, timeKey), event.TimeMs)
	buffer = append(codec.AppendUnsigned(buffer, scoresKey), scores...)
	if event.Verdict != nil {
		buffer = append(codec.AppendUnsigned(buffer, verdictKey), codec.Marshal(event.Verdict)...)
	}
	return buffer
}
