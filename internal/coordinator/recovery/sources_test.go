package recovery

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// Every node answers, but each copy of the newest log, that of c3, fails.
func TestSourceThatCannotSendItsLog(t *testing.T) {
	getPosition := func(index uint64) protocol.ArchivePosition {
		return protocol.ArchivePosition{Term: GetFirstTerm(1), Index: index}
	}
	for name, test := range map[string]struct {
		isRecovered       bool
		acknowledgedIndex uint64
		expectedObstacle  string
	}{
		"a recovered tier continues without it": {true, 10, ""},
		"after a power cut it is not lost":      {false, 10, "waits for c3,"},
		"it remains a witness":                  {true, 11, "c3 knows of acknowledged changes"},
	} {
		t.Run(name, func(t *testing.T) {
			reports := Reports{}
			for _, name := range []string{"c1", "c2", "c3", "s1"} {
				report := protocol.LogReport{
					Node: protocol.Node{Name: name}, Role: protocol.RoleCoordinator, Incarnation: 1, IsGranted: true,
					End: getPosition(10), IsRecovered: test.isRecovered,
				}
				if name == "c3" {
					report.End, report.Acknowledged = getPosition(11), getPosition(test.acknowledgedIndex)
				}
				reports[name] = report
			}
			copyCount := 0
			c := NewCandidate(Host{
				AnswerPromise: func(protocol.PromiseRequest) protocol.LogReport { return reports["c1"] },
				SendPromise:   func(protocol.Node, protocol.PromiseRequest) {},
				DescribeLog: func() Log {
					return Log{Voters: Voters{Coordinators: []string{"c1", "c2", "c3"}, Archives: []string{"s1"}}}
				},
				HasEntry: func(position protocol.ArchivePosition) bool { return position.Index <= 10 },
				CopyLog:  func(protocol.LogReport) { copyCount++ },
				Random:   rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			})
			for tick := 0; tick < 1000 && !c.IsPromising(); tick++ {
				for _, name := range []string{"c2", "c3", "s1"} {
					c.Receive(protocol.PromiseRequest{}, reports[name])
				}
				c.Tick(MotiveOutside)
			}
			require.Equal(t, test.expectedObstacle == "", c.IsPromising())
			require.Contains(t, c.GetObstacle(), test.expectedObstacle)
			require.Equal(t, test.expectedObstacle != "", copyCount > 1, "%d copies", copyCount)
		})
	}
}

// Releases before 0.8.0 let a storage node take such a name.
func TestRemovedNameSilencesOnlyACoordinator(t *testing.T) {
	for role, isHeard := range map[protocol.Role]bool{protocol.RoleCoordinator: false, protocol.RoleStorage: true} {
		c := NewCandidate(Host{Random: rand.New(rand.NewPCG(1, 1))})
		c.log.Removed = []string{"east-1"}
		c.Receive(protocol.PromiseRequest{}, protocol.LogReport{Node: protocol.Node{Name: "east-1"}, Role: role})
		require.Equal(t, isHeard, len(c.probes) == 1, role)
	}
}
