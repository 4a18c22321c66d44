package simulation

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// workload is the application under test and its clients.
type workload struct {
	machine         core.StateMachine
	nextCommand     func(state kv.Reader) []byte
	checkInvariants func(state kv.Reader) error
}

// assertTrue ends the schedule with a violation unless condition holds.
func assertTrue(condition bool, format string, arguments ...any) {
	if !condition {
		panic(fmt.Sprintf(format, arguments...))
	}
}

// progress is stored beside the application's keys. It identifies a state and the step that made it.
type progress struct {
	stepCount uint64
	// commandID is zero for genesis and membership changes.
	commandID uint64
	// stateHash is the sum of the hashes of the application's pairs.
	stateHash uint64
	// historyHash identifies the sequence of steps.
	historyHash uint64
}

const (
	progressKey = "\xff\xffprogress"
	// storageKey holds the storage nodes. A command whose ID has storageChangeBit replaces it.
	storageKey       = "\xff\xfestorage"
	storageChangeBit = 1 << 63
)

func listStorageNodes(state kv.Reader) (nodes []protocol.Node) {
	assertTrue(codec.Unmarshal(state.Get([]byte(storageKey)), &nodes) == nil, "the state lists no storage nodes")
	return nodes
}

func readProgress(state kv.Reader) progress {
	value := state.Get([]byte(progressKey))
	if value == nil {
		return progress{}
	}
	return progress{
		binary.BigEndian.Uint64(value),
		binary.BigEndian.Uint64(value[8:]),
		binary.BigEndian.Uint64(value[16:]),
		binary.BigEndian.Uint64(value[24:]),
	}
}

func hashPair(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return xxhash.Sum64(key) * (xxhash.Sum64(value) | 1)
}

// step is the effect of one call of the state machine.
type step struct {
	kv.ReadWriter
	progress
	previous progress
	members  []protocol.Node
}

func (s *step) Set(key, value []byte) {
	s.stateHash += hashPair(key, append([]byte{}, value...)) - hashPair(key, s.Get(key))
	s.ReadWriter.Set(key, value)
}

func (s *step) Delete(key []byte) {
	s.stateHash -= hashPair(key, s.Get(key))
	s.ReadWriter.Delete(key)
}

func executeStep(state kv.ReadWriter, commandID uint64, execute func(kv.ReadWriter)) *step {
	current := &step{ReadWriter: state, progress: readProgress(state)}
	current.previous = current.progress
	execute(current)
	current.stepCount = current.stepCount + 1
	current.commandID = commandID
	current.historyHash = xxhash.Sum64(fmt.Append(nil, current.progress))
	var value []byte
	for _, field := range []uint64{current.stepCount, current.commandID, current.stateHash, current.historyHash} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	state.Set([]byte(progressKey), value)
	return current
}

// wrapMachine reports each step of machine. Commands begin with a unique 8-byte ID.
func wrapMachine(machine core.StateMachine, storageNodes []protocol.Node, report func(*step)) core.StateMachine {
	getStateHash := machine.GetStateHash
	if getStateHash == nil {
		getStateHash = func(state kv.Reader) uint64 { return readProgress(state).stateHash | 1 }
	}
	return core.StateMachine{
		GetStateHash: getStateHash,
		CheckFormat:  func(kv.Reader) error { return nil },
		ListStorageNodes: func(state kv.Reader) (current, targets []protocol.Node) {
			return listStorageNodes(state), listStorageNodes(state)
		},
		Initialize: func(state kv.ReadWriter) {
			report(executeStep(state, 0, func(state kv.ReadWriter) {
				machine.Initialize(state)
				state.Set([]byte(storageKey), codec.Marshal(storageNodes))
			}))
		},
		Apply: func(state kv.ReadWriter, command []byte) any {
			id := binary.BigEndian.Uint64(command)
			report(executeStep(state, id, func(state kv.ReadWriter) {
				if id&storageChangeBit != 0 {
					state.Set([]byte(storageKey), command[8:])
				} else {
					machine.Apply(state, command[8:])
				}
			}))
			return id
		},
		SetMembers: func(state kv.ReadWriter, members []protocol.Node, attribution protocol.Attribution) {
			executed := executeStep(state, 0, func(state kv.ReadWriter) {
				state.Set([]byte("\xff\xfemembers"), codec.Marshal(members))
				machine.SetMembers(state, members, attribution)
			})
			executed.members = members
			report(executed)
		},
	}
}

// history holds the tree of all applied states. The acknowledged ones must lie on one path.
type history struct {
	steps map[progress]*step
	// acknowledged holds the path to the newest acknowledged state, and members the coordinators of that.
	acknowledged []progress
	members      []protocol.Node
	// committed holds the state at each epoch and index, on which the epoch's Raft group must agree.
	committed    map[[2]uint64]progress
	maxStepCount uint64
	// appliedIDs holds the state after each command.
	appliedIDs map[uint64]progress
	refusedIDs map[uint64]bool
	// leaderIncarnations holds the incarnation that led each term.
	leaderIncarnations map[uint64]uint64
	// restores holds the state after each restore to a new pool ID that has not served, and the length that
	// acknowledged had then. restoreCount counts those that have served.
	restores     map[progress]int
	restoreCount int
}

func (h *history) recordRestore(executed *step) {
	h.recordStep(executed)
	h.restores[executed.progress] = len(h.acknowledged)
}

// followRestore lets a restore on the path to state give up acknowledged steps, unless one was acknowledged after it.
func (h *history) followRestore(state progress) {
	for ; len(h.restores) > 0 && state.stepCount > 0; state = h.steps[state].previous {
		if state.stepCount <= uint64(len(h.acknowledged)) && h.acknowledged[state.stepCount-1] == state {
			return
		}
		if length, isRestore := h.restores[state]; isRestore {
			assertTrue(length == len(h.acknowledged), "a restore replaced a history that had served after it")
			h.acknowledged = nil
			h.restoreCount++
			clear(h.restores)
		}
	}
}

func (h *history) recordStep(executed *step) {
	h.steps[executed.progress] = &step{previous: executed.previous, members: executed.members}
	h.maxStepCount = max(h.maxStepCount, executed.stepCount)
	if id := executed.commandID; id != 0 {
		first, isRepeat := h.appliedIDs[id]
		assertTrue(
			!isRepeat || first == executed.progress,
			"command %d gave %+v, then %+v",
			id,
			first,
			executed.progress,
		)
		assertTrue(!h.refusedIDs[id], "command %d was refused and then applied", id)
		h.appliedIDs[id] = executed.progress
	}
}

func (h *history) recordCommitted(epoch, index uint64, actual progress) {
	expected, isKnown := h.committed[[2]uint64{epoch, index}]
	assertTrue(!isKnown || actual == expected, "replicas diverged: %+v was committed, then %+v", expected, actual)
	h.committed[[2]uint64{epoch, index}] = actual
}

// recordAcknowledged stands for the disclosure of a state to a client.
func (h *history) recordAcknowledged(state progress) {
	h.followRestore(state)
	h.extendAcknowledged(state)
}

func (h *history) extendAcknowledged(state progress) {
	if state.stepCount > uint64(len(h.acknowledged)) {
		executed := h.steps[state]
		h.extendAcknowledged(executed.previous)
		h.acknowledged = append(h.acknowledged, state)
		if executed.members != nil {
			h.members = executed.members
		}
	} else if state.stepCount > 0 {
		expected := h.acknowledged[state.stepCount-1]
		assertTrue(state == expected, "an acknowledged step was lost: %+v, then %+v", expected, state)
	}
}

// checkState verifies that every pair of state is that of one applied step.
func (h *history) checkState(state kv.Reader) {
	actual := readProgress(state)
	actual.stateHash = 0
	for key, value := range state.Scan(nil, []byte(progressKey)) {
		actual.stateHash += hashPair(key, value)
	}
	assertTrue(actual == progress{} || h.steps[actual] != nil, "no replica has computed the state %+v", actual)
}

func (h *history) recordResponse(commandID uint64, result any, err error) {
	switch protocol.GetCode(err) {
	case "":
		assertTrue(
			result == commandID,
			"command %d was acknowledged with the result of %v",
			commandID,
			result,
		)
	case protocol.CodeOutcomeUnknown:
	default:
		assertTrue(h.appliedIDs[commandID] == progress{}, "command %d was applied and then refused", commandID)
		h.refusedIDs[commandID] = true
	}
}

func (h *history) recordLeader(term, incarnation uint64) {
	previous := h.leaderIncarnations[term]
	assertTrue(previous == 0 || previous == incarnation, "term %d has two leaders", term)
	h.leaderIncarnations[term] = incarnation
}
