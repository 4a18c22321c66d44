package scheduler

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
)

var panelCount = flag.Int("panels", 10_000, "number of simulated panels for each scenario with 60 sites")

// attackedPanel runs one release through the Scheduler under an adversarial schedule. Colluders
// answer first and against the truth, a random share of the honest sites is paused for as long
// as anyone else can answer, and timeouts and node failures occur at any step. A second node may run the
// same panel meanwhile.
type attackedPanel struct {
	random          *rand.Rand
	isPoisoned      bool
	committed       panel.State
	now             time.Time
	node, otherNode *recordingScheduler
	// ranks orders the answers: 0 for colluders, 1 for running sites and 2 for paused ones.
	ranks map[string]int
}

func newAttackedPanel(policy *protocol.Policy, sequence uint64, isPoisoned bool) *attackedPanel {
	a := &attackedPanel{
		random:     rand.New(rand.NewPCG(sequence, 0)),
		isPoisoned: isPoisoned,
		now:        startTime,
		ranks:      make(map[string]int, len(policy.Validators)),
	}
	a.committed = newTestState(policy, policy.Validators[policy.ColluderCount], sequence)
	if isPoisoned {
		a.committed.Manifest.Site = policy.Validators[0]
	}
	pausedShare := []float64{0.05, 0.05, 0.3, 0.9}[a.random.IntN(4)]
	for _, name := range policy.Validators[policy.ColluderCount:] {
		a.ranks[name] = 1
		if a.random.Float64() < pausedShare {
			a.ranks[name] = 2
		}
	}
	return a
}

// resumePanel replaces the current node with one that starts from the ledger.
func (a *attackedPanel) resumePanel() {
	a.node = newRecordingScheduler(a.now)
	a.node.UpdatePanel(a.committed, nil, a.now)
}

// switchNodes continues with the other node, which knows nothing of what the current one has done.
func (a *attackedPanel) switchNodes() {
	current := a.node
	a.node = a.otherNode
	a.otherNode = current
	if a.node == nil {
		a.resumePanel()
	}
}

func (a *attackedPanel) runStep() {
	waiting := a.node.invited
	a.random.Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
	next := slices.MinFunc(waiting, func(x, y string) int { return a.ranks[x] - a.ranks[y] })
	open := a.node.panels[a.committed.Sequence]
	switch percentile := a.random.IntN(100); {
	case percentile < 1:
		a.resumePanel()
	case percentile >= 95:
		a.switchNodes()
	case percentile < 3 || (a.ranks[next] == 2 && open.InvitedCount < open.rules.ValidatorCount):
		a.now = a.now.Add(2 * abandonTimeout)
		a.node.CheckTimeouts(a.now)
	default:
		a.node.invited = slices.DeleteFunc(waiting, func(name string) bool { return name == next })
		a.node.AddScore(a.committed.Sequence, newScore(next, (a.ranks[next] == 0) == a.isPoisoned), a.now)
	}
}

func (a *attackedPanel) runToVerdict() (protocol.ReleaseState, error) {
	for a.resumePanel(); a.committed.DecideState() == protocol.StatePending; {
		a.runStep()
		for len(a.node.commits) > 0 {
			scores := a.node.commits[0]
			a.node.commits = a.node.commits[1:]
			if a.random.IntN(20) == 0 {
				a.resumePanel() // The proposal is lost.
			} else if _, err := a.committed.AddScores(&scores, a.committed.ListValidators, func(protocol.Signed[protocol.Score]) error { return nil }); err != nil {
				return "", err
			} else if a.committed.DecideState() == protocol.StatePending {
				a.node.UpdatePanel(a.committed, nil, a.now)
			} else {
				break
			}
		}
	}
	return a.committed.DecideState(), nil
}

func simulateAttacks(t *testing.T, siteCount, count int, expected protocol.ReleaseState) {
	policy := newPolicy(siteCount)
	var lastSequence atomic.Uint64
	var workers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			for sequence := lastSequence.Add(1); sequence <= uint64(count); sequence = lastSequence.Add(1) {
				attacked := newAttackedPanel(policy, sequence, expected == protocol.StateRejected)
				if state, err := attacked.runToVerdict(); state != expected || len(attacked.committed.Scores) < 5 {
					return fmt.Errorf(
						"panel %d ended as %q with %+v and error %v",
						sequence,
						state,
						attacked.committed.ComputeTally(),
						err,
					)
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	t.Logf("%d sites: all %d panels ended as %s", siteCount, count, expected)
}

func TestColludersNeverCaptureAPanel(t *testing.T) {
	slowtest.SkipIfShort(t)
	simulateAttacks(t, 60, *panelCount, protocol.StateRejected)
	simulateAttacks(t, 600, *panelCount/200, protocol.StateRejected)
}

func TestColludersNeverRejectAnHonestBatch(t *testing.T) {
	simulateAttacks(t, 60, *panelCount/10, protocol.StateAccepted)
	simulateAttacks(t, 600, *panelCount/1000, protocol.StateAccepted)
}
