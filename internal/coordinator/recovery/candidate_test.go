package recovery

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestEpochChangeWaitsForAnnouncementsOnlyIfEveryVoterMayBeRolledBack(t *testing.T) {
	const announcementTicks = 100
	for name, test := range map[string]struct{ isRecovered, isUnused, expectsWait bool }{
		"power cut":         {expectsWait: true},
		"recovered archive": {isRecovered: true},
		"founding":          {isUnused: true},
	} {
		t.Run(name, func(t *testing.T) {
			own := protocol.LogReport{
				Node: protocol.Node{Name: "c1"}, Role: protocol.RoleCoordinator, Incarnation: 1, IsGranted: true,
				End: protocol.ArchivePosition{Term: GetFirstTerm(1), Index: 10},
			}
			archive := own
			archive.Node.Name, archive.Role, archive.IsRecovered = "s1", protocol.RoleStorage, test.isRecovered
			c := NewCandidate(Host{
				AnswerPromise: func(protocol.PromiseRequest) protocol.LogReport { return own },
				SendPromise:   func(protocol.Node, protocol.PromiseRequest) {},
				DescribeLog: func() Log {
					return Log{
						Voters:   Voters{Coordinators: []string{"c1"}, Archives: []string{"s1"}},
						IsUnused: test.isUnused,
					}
				},
				HasEntry:          func(protocol.ArchivePosition) bool { return true },
				AnnouncementTicks: announcementTicks,
				Random:            rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			})
			for c.tickCount < announcementTicks && !c.IsPromising() {
				c.Receive(protocol.PromiseRequest{}, archive)
				c.Tick(MotiveOutside)
			}
			require.True(t, c.IsPromising())
			require.Equal(t, test.expectsWait, c.tickCount == announcementTicks)
		})
	}
}
