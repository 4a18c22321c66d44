package recovery

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// The simulation cannot write the logs of epoch 0. Here the candidate's ends at index 10, and its timeout has passed.
func TestFirstEpochChangeOfAnUpgradedAlliance(t *testing.T) {
	const silent, ahead = 0, 11
	for name, test := range map[string]struct {
		coordinatorEnds, archiveEnds [3]uint64
		isUnused                     bool
		expected                     string
	}{
		"all answer":                     {[3]uint64{10, 10, 9}, [3]uint64{10, 9, 8}, false, ""},
		"silent storage node":            {[3]uint64{10, 10, 9}, [3]uint64{10, 9, silent}, false, ""},
		"silent coordinator":             {[3]uint64{10, 10, silent}, [3]uint64{10, 9, 8}, false, "start or upgrade them"},
		"one archive ahead":              {[3]uint64{10, 10, 9}, [3]uint64{ahead, 9, 8}, false, ""},
		"most archives ahead":            {[3]uint64{10, 10, 9}, [3]uint64{ahead, ahead, 8}, false, "the ledger lacks"},
		"one archive ahead, one silent":  {[3]uint64{10, 10, 9}, [3]uint64{ahead, 9, silent}, false, "the ledger lacks"},
		"founding beside an old archive": {[3]uint64{10, 10, 10}, [3]uint64{ahead, 1, 1}, true, "the ledger lacks"},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCandidate(Host{
				HasEntry:        func(position protocol.ArchivePosition) bool { return position.Index <= 10 },
				SilentNodeTicks: 1, Random: rand.New(rand.NewPCG(1, 1)),
			})
			voters := Voters{Coordinators: []string{"c1", "c2", "c3"}, Archives: []string{"s1", "s2", "s3"}}
			c.log, c.logEnd = Log{Voters: voters, IsUnused: test.isUnused}, protocol.ArchivePosition{Term: 2, Index: 10}
			c.quorumTick, c.tickCount = 1, 100
			reports := Reports{}
			addReport := func(name string, role protocol.Role, index uint64) {
				if index != silent {
					end := protocol.ArchivePosition{Term: 2, Index: index}
					reports[name] = protocol.LogReport{
						Role:        role,
						Incarnation: 1,
						End:         end,
						IsBlank:     role == protocol.RoleStorage,
					}
				}
			}
			for index := range 3 {
				addReport(voters.Coordinators[index], protocol.RoleCoordinator, test.coordinatorEnds[index])
				addReport(voters.Archives[index], protocol.RoleStorage, test.archiveEnds[index])
			}
			require.Equal(t, c.logEnd, reports.FindNewest().End)
			message := c.findObstacle(reports).message
			require.Equal(t, test.expected == "", message == "", message)
			require.Contains(t, message, test.expected)
		})
	}
}
