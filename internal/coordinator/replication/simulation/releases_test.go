package simulation

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// version1Commands are the commands that the releases of cluster version 1 know.
var version1Commands = []string{
	"charge-artifact", "set-limits", "recall", "set-suspension", "register-release", "record-scores",
}

// runVersion1 makes machine fail the schedule at a command at which such a release would stop.
func runVersion1(machine *core.StateMachine) {
	apply := machine.Apply
	machine.GetStateHash = nil
	machine.Apply = func(state kv.ReadWriter, command []byte) any {
		if binary.BigEndian.Uint64(command)&storageChangeBit != 0 {
			return apply(state, command)
		}
		var fields []any
		err := codec.Format{Name: "cirrus command", Version: 1}.Unmarshal(command[8:], &fields)
		assertTrue(
			err == nil && slices.Contains(version1Commands, fields[0].(string)),
			"an old release got a new command: %v",
			err,
		)
		return apply(state, command)
	}
}

// runUpgrade starts every founder on the previous release, and upgrades them one by one while the
// other faults continue. An upgraded leader keeps trying to use the new cluster version.
func (s *schedule) runUpgrade() {
	generator := ledgertest.NewWorkloadAtVersion(s.random.Uint64(), protocol.ClusterVersion1)
	s.workload = convertWorkload(generator)
	random := s.random
	founders := s.history.members
	s.workload.machine.Initialize = func(state kv.ReadWriter) {
		generator.Initialize(state)
		ledger.SetCoordinators(state, founders, protocol.Attribution{})
	}
	upgradeRounds := map[*host]int{}
	for _, h := range s.hosts {
		h.editMachine = runVersion1
		upgradeRounds[h] = 1 + random.IntN(faultyRoundCount*2/3)
	}
	s.beforeRound = func() {
		for _, h := range s.hosts {
			if upgradeRounds[h] == s.round {
				h.editMachine = nil
				s.crashHost(h)
			}
		}
	}
	s.workload.nextCommand = func(state kv.Reader) []byte {
		var upgradedNames []string
		for _, h := range s.hosts {
			if h.editMachine == nil {
				upgradedNames = append(upgradedNames, h.self.Name)
			}
		}
		if s.proposer.editMachine != nil || random.IntN(8) > 0 {
			return generator.NextCommand(state)
		}
		if ledger.HasClusterVersion(state, protocol.ClusterVersion2) {
			s.eventCounts["command at the new version"]++
		}
		return generator.NextUpgradeCommand(state, upgradedNames, len(upgradedNames) == len(s.hosts))
	}
	s.runToConvergence()
}

func TestSchedulesWithARollingUpgrade(t *testing.T) {
	eventCounts := runSchedules(t, (*schedule).runUpgrade)
	require.True(t, *scheduleCount < 100 || eventCounts["command at the new version"] > 0)
}

// restartDiverging restarts a host on a release that writes another value for the next command.
func (s script) restartDiverging(number int) {
	h := s.hosts[number-1]
	h.mayDiverge = true
	h.editMachine = func(machine *core.StateMachine) {
		faulty := s.workload.machine
		faulty.Apply = func(state kv.ReadWriter, command []byte) any {
			state.Set([]byte("extra"), command)
			return s.workload.machine.Apply(state, command)
		}
		*machine = wrapMachine(faulty, s.foundingArchives, func(*step) {})
	}
	s.startHost(h)
}

func (s script) getAppliedIndex(number int) uint64 {
	return core.GetAppliedIndex(s.hosts[number-1].disk)
}

func TestDivergedFollowerStopsAndConfirmsNothing(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartDiverging(3)
		s.runTicks(10, 1, 2, 3)
		s.proposeAt(1)
		s.runTicks(5, 1, 3)
		require.Equal(t, s.getAppliedIndex(1), s.getAppliedIndex(3))
		require.Less(
			t,
			s.hosts[0].agreedIndex,
			s.getAppliedIndex(1),
			"the leader and a diverged follower are no majority",
		)

		s.runTicks(10, 1, 2, 3)
		require.Equal(t, s.getAppliedIndex(1), s.hosts[0].agreedIndex)
		require.Equal(t, s.getAppliedIndex(2), s.hosts[1].agreedIndex)
		require.Less(t, s.hosts[2].agreedIndex, s.getAppliedIndex(3))
		require.ErrorContains(t, s.hosts[2].node.GetDivergence(), "coordinator-3 differs")
	})
}

func TestDivergedLeaderStopsAndTheOthersContinue(t *testing.T) {
	runScript(t, 3, func(s script) {
		s.restartDiverging(1)
		s.runTicks(60, 1, 2, 3)
		for attempt := 0; attempt < 5 && !s.isLeader(1); attempt++ {
			for _, h := range s.hosts[1:] {
				s.runOnHost(h, func() { h.node.TransferLeadership() })
			}
			s.runTicks(10, 1, 2, 3)
		}
		require.True(t, s.isLeader(1))
		leader := s.hosts[0]
		s.runOnHost(leader, func() {
			leader.node.Propose(core.Proposal{Command: []byte("12345678kv"), Finish: func(any, error) {}})
		})
		s.runTicks(5, 1, 2, 3)
		require.Less(t, leader.agreedIndex, s.getAppliedIndex(1))
		require.ErrorContains(t, leader.node.GetDivergence(), "coordinator-1 differs")

		s.runTicks(80, 2, 3)
		require.Greater(t, s.hosts[1].agreedIndex, leader.agreedIndex)
		require.Equal(t, s.getAppliedIndex(2), s.hosts[1].agreedIndex)
	})
}

func TestLogIsCompactedByItsSize(t *testing.T) {
	const retainedSize, commandSize = 64 << 10, 4 << 10
	c := newCluster(1, 1, 1, newRegisterWorkload)
	c.retainedSize = retainedSize
	c.workload.nextCommand = func(kv.Reader) []byte { return make([]byte, commandSize) }
	s := script{cluster: c, t: t, reachableArchives: []int{101}}
	s.startArchive(s.archives[0])
	for range 10 {
		s.startHost(s.hosts[0])
		s.runTicks(20, 1)
		for range 20 {
			s.proposeAt(1)
		}
		s.runTicks(1, 1)
		logSize := 0
		for _, entry := range s.hosts[0].disk.Scan([]byte("l"), []byte("m")) {
			logSize += len(entry)
		}
		require.InDelta(t, retainedSize, logSize, 2*commandSize)
	}
}
