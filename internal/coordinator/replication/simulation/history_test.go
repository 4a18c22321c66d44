package simulation

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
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
}

const progressKey = "\xff\xffprogress"

func readProgress(state kv.Reader) progress {
	value := state.Get([]byte(progressKey))
	if value == nil {
		return progress{}
	}
	return progress{
		binary.BigEndian.Uint64(value),
		binary.BigEndian.Uint64(value[8:]),
		binary.BigEndian.Uint64(value[16:]),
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
	members  []protocol.Node
	operator string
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
	execute(current)
	current.stepCount = current.stepCount + 1
	current.commandID = commandID
	var value []byte
	for _, field := range []uint64{current.stepCount, current.commandID, current.stateHash} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	state.Set([]byte(progressKey), value)
	return current
}

// wrapMachine reports each step of machine. Commands begin with a unique 8-byte ID.
func wrapMachine(machine core.StateMachine, report func(*step)) core.StateMachine {
	getStateHash := machine.GetStateHash
	if getStateHash == nil {
		getStateHash = func(state kv.Reader) uint64 { return readProgress(state).stateHash | 1 }
	}
	return core.StateMachine{
		GetStateHash: getStateHash,
		Initialize:   func(state kv.ReadWriter) { executeStep(state, 0, machine.Initialize) },
		Apply: func(state kv.ReadWriter, command []byte) any {
			executed := executeStep(
				state,
				binary.BigEndian.Uint64(command),
				func(state kv.ReadWriter) { machine.Apply(state, command[8:]) },
			)
			report(executed)
			return executed.commandID
		},
		SetMembers: func(state kv.ReadWriter, members []protocol.Node, attribution protocol.Attribution) {
			executed := executeStep(state, 0, func(state kv.ReadWriter) {
				machine.SetMembers(state, members, attribution)
			})
			executed.members, executed.operator = members, attribution.Operator
			report(executed)
		},
	}
}

// history is the one sequence of states that every replica must follow.
type history struct {
	// states begins after genesis, which is step 1.
	states     []progress
	members    []protocol.Node
	operator   string // It requested the last change of members.
	appliedIDs map[uint64]bool
	refusedIDs map[uint64]bool
	// leaderIncarnations holds the incarnation that led each term.
	leaderIncarnations map[uint64]uint64
}

func (h *history) getStepCount() uint64 { return uint64(len(h.states)) + 1 }

func (h *history) recordStep(executed *step) {
	if executed.stepCount <= h.getStepCount() {
		h.checkProgress(executed.progress)
		return
	}
	h.states = append(h.states, executed.progress)
	if executed.members != nil {
		h.members, h.operator = executed.members, executed.operator
		return
	}
	assertTrue(!h.appliedIDs[executed.commandID], "command %d was applied twice", executed.commandID)
	assertTrue(!h.refusedIDs[executed.commandID], "command %d was refused and then applied", executed.commandID)
	h.appliedIDs[executed.commandID] = true
}

func (h *history) checkProgress(actual progress) {
	if actual.stepCount > 1 {
		expected := h.states[actual.stepCount-2]
		assertTrue(actual == expected, "replicas diverged: %+v was committed, then %+v", expected, actual)
	}
}

// checkState verifies that every pair of state is that of one committed step.
func (h *history) checkState(state kv.Reader) {
	actual := readProgress(state)
	actual.stateHash = 0
	for key, value := range state.Scan(nil, []byte(progressKey)) {
		actual.stateHash += hashPair(key, value)
	}
	h.checkProgress(actual)
}

func (h *history) recordResponse(commandID uint64, result any, err error) {
	switch protocol.GetCode(err) {
	case "":
		assertTrue(
			h.appliedIDs[commandID] && result == commandID,
			"command %d was acknowledged with the result of %v",
			commandID,
			result,
		)
	case protocol.CodeOutcomeUnknown:
	default:
		assertTrue(!h.appliedIDs[commandID], "command %d was applied and then refused", commandID)
		h.refusedIDs[commandID] = true
	}
}

func (h *history) recordLeader(term, incarnation uint64) {
	previous := h.leaderIncarnations[term]
	assertTrue(previous == 0 || previous == incarnation, "term %d has two leaders", term)
	h.leaderIncarnations[term] = incarnation
}
