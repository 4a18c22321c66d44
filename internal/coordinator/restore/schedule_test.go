package restore_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

var (
	scheduleCount = flag.Uint64("schedules", 2, "the number of restore schedules")
	episodeCount  = flag.Int("episodes", 2, "the number of disasters in each schedule")
)

// schedule draws old disks, and interrupted, repeated and abandoned restores. The storage disks stay intact.
type schedule struct {
	*exchange
	random *rand.Rand
	// acknowledged holds the invited names. Each invitation is one command.
	acknowledged []string
	// images holds, for each earlier time, the functions that roll each coordinator back to it.
	images      [][]func()
	backupPaths []string
}

func TestRestoreSchedules(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 3, 3)}, t}
			e.waitUntilCaughtUp(append(e.StorageNodes, e.Coordinators...)...)
			s := &schedule{exchange: e, random: rand.New(rand.NewPCG(seed, 3))}
			for range *episodeCount {
				s.saveImages()
				s.runCommands()
				s.stopCoordinators()
				if s.random.IntN(4) > 0 {
					s.runOldDisks()
				}
				s.restoreExchange()
			}
		})
	}
}

func (s *schedule) startCoordinators() {
	for index := range s.Coordinators {
		s.RestartCoordinator(index)
	}
}

func (s *schedule) saveImages() {
	s.backupPaths = append(s.backupPaths, s.SaveBackup())
	s.stopCoordinators()
	var image []func()
	for _, node := range s.Coordinators {
		image = append(image, s.SaveDisk(node.Name))
	}
	s.images = append(s.images, image)
	s.startCoordinators()
}

func (s *schedule) requireCommands() {
	var names []string
	members := coordinatortest.Call(s.t, s.OperatorClient, protocol.ListMembers, protocol.Empty{})
	for _, invitation := range members.Invitations {
		names = append(names, invitation.Name)
	}
	require.ElementsMatch(s.t, s.acknowledged, names)
}

func (s *schedule) runCommands() {
	for range 1 + s.random.IntN(3) {
		s.requireCommands()
		name := fmt.Sprint("reader-", len(s.acknowledged))
		s.InviteMember(name, protocol.RoleReader)
		s.acknowledged = append(s.acknowledged, name)
	}
}

// runOldDisks requires that they confirm no read before the storage nodes return, and lack nothing afterwards.
func (s *schedule) runOldDisks() {
	s.t.Log("event: old disks")
	s.StopAll()
	for _, rollBack := range s.images[s.random.IntN(len(s.images))] {
		rollBack()
	}
	s.startCoordinators()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Duration(500+s.random.IntN(2500))*time.Millisecond)
	defer cancel()
	_, err := rpc.CallLeader(ctx, s.OperatorClient, protocol.ListMembers, protocol.Empty{})
	require.Error(s.t, err, "old disks serve without the storage nodes")
	meetsStorage := s.random.IntN(2) == 0
	if !meetsStorage {
		s.stopCoordinators()
	}
	for _, node := range s.Storage {
		node.Restart()
	}
	if meetsStorage {
		s.t.Log("event: old disks recover")
		s.runCommands()
		s.stopCoordinators()
	}
}

// restoreOn restores on the coordinator at index, from its own disk, an empty one or a backup.
func (s *schedule) restoreOn(index int) {
	name, options := s.Coordinators[index].Name, forceQuorum
	if draw := s.random.IntN(3); draw > 0 {
		s.EraseDisk(name)
		if draw == 2 {
			options = restore.Options{BackupPath: s.backupPaths[s.random.IntN(len(s.backupPaths))]}
		}
	}
	for range s.random.IntN(3) {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Duration(s.random.IntN(100))*time.Millisecond)
		_, err := coordinator.RestoreLedger(ctx, s.GetProfileDirectory(name), options)
		cancel()
		s.t.Log(map[bool]string{false: "event: interrupted restore", true: "event: repeated restore"}[err == nil])
	}
	_, err := coordinator.RestoreLedger(s.t.Context(), s.GetProfileDirectory(name), options)
	require.NoError(s.t, err)
}

// restoreExchange restores on two coordinators, starts one of them, and may start the other after further commands.
func (s *schedule) restoreExchange() {
	order := s.random.Perm(len(s.Coordinators))
	for _, position := range s.random.Perm(2) {
		s.restoreOn(order[position])
	}
	stray := order[1]
	returnStrayDisk := s.SaveDisk(s.Coordinators[stray].Name)
	for _, index := range order[1:] {
		s.EraseDisk(s.Coordinators[index].Name)
	}
	s.startCoordinators()
	s.runCommands()
	s.waitForVoters()
	if s.random.IntN(2) == 0 {
		s.t.Log("event: abandoned restore")
		s.StopCoordinator(stray)
		returnStrayDisk()
		s.RestartCoordinator(stray)
		s.runCommands()
	}
	s.waitUntilCaughtUp(append(s.StorageNodes, s.Coordinators...)...)
	s.requireCommands()
}
