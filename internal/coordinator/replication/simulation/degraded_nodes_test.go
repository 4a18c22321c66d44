package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
)

var degradedSeedCount = flag.Uint64("degraded-seeds", 2, "the number of runs of each case with degraded nodes")

const (
	// maxOutageTicks applies beside one degraded node.
	maxOutageTicks = 60 * ticksPerSecond
	// timeoutTicks leaves time for several attempts at an epoch change if every disk is slow.
	timeoutTicks = 2 * maxOutageTicks
)

// disruption is an event after which the exchange must resume. It spares the node that it gets, unless all restart.
type disruption struct {
	name string
	run  func(c *timedCluster, sparedName string)
}

func listOthers(c *timedCluster, role protocol.Role, sparedName string) []string {
	names := slices.DeleteFunc(c.listNames(role), func(name string) bool { return name == sparedName })
	c.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

var disruptions = []disruption{
	{"most coordinators restart", func(c *timedCluster, sparedName string) {
		c.restartNodes(listOthers(c, protocol.RoleCoordinator, sparedName)[:len(c.hosts)/2+1]...)
	}},
	{"most storage nodes restart", func(c *timedCluster, sparedName string) {
		c.restartNodes(listOthers(c, protocol.RoleStorage, sparedName)[:len(c.hosts)/2+1]...)
	}},
	{"a minority of the coordinators restarts", func(c *timedCluster, sparedName string) {
		c.restartNodes(listOthers(c, protocol.RoleCoordinator, sparedName)[:len(c.hosts)/2]...)
	}},
	{"a minority of the storage nodes restarts", func(c *timedCluster, sparedName string) {
		c.restartNodes(listOthers(c, protocol.RoleStorage, sparedName)[:len(c.hosts)/2]...)
	}},
	{"the leader dies", func(c *timedCluster, _ string) {
		if leader := c.findLeader(); leader != nil {
			c.killNode(leader.self.Name)
		}
	}},
	{"every node restarts", func(c *timedCluster, _ string) {
		c.restartNodes(slices.Concat(c.listNames(protocol.RoleStorage), c.listNames(protocol.RoleCoordinator))...)
	}},
}

// measureOutage returns the ticks from event to the next acknowledgment, or timeoutTicks. degrade precedes event by
// up to four seconds, and returns the node that event spares.
func measureOutage(
	t *testing.T,
	seed uint64,
	size int,
	event disruption,
	degrade func(*timedCluster) string,
	afterEvent func(*timedCluster),
) (outageTicks int) {
	require.NoError(t, catchViolation(func() {
		c := newTimedCluster(seed, size, time.Duration(seed%2)*10*time.Second)
		for range 5 {
			require.Less(t, c.measureCommand(maxOutageTicks), maxOutageTicks)
		}
		sparedName := degrade(c)
		for range chooseFrom(c.random, 15, 4*ticksPerSecond) {
			c.runTick()
		}
		event.run(c, sparedName)
		if afterEvent != nil {
			afterEvent(c)
		}
		outageTicks = c.measureCommand(timeoutTicks)
	}), "seed %d", seed)
	return outageTicks
}

// runDisruptions calls check with each size, disruption and seed.
func runDisruptions(t *testing.T, name string, check func(t *testing.T, seed uint64, size int, event disruption) int) {
	for _, size := range []int{3, 5} {
		for _, event := range disruptions {
			t.Run(fmt.Sprintf("%s/%d/%s", name, size, event.name), func(t *testing.T) {
				t.Parallel()
				var outages []int
				for seed := *firstSeed; seed < *firstSeed+*degradedSeedCount; seed++ {
					outages = append(outages, check(t, seed, size, event))
				}
				slices.Sort(outages)
				t.Logf("outage in ticks: median %d, maximum %d", outages[len(outages)/2], slices.Max(outages))
			})
		}
	}
}

func TestDegradedNodeIsNoWorseThanADeadOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	const coordinator, storage = protocol.RoleCoordinator, protocol.RoleStorage
	selectLeader := func(c *timedCluster) string { return c.findLeader().self.Name }
	selectFollower := func(c *timedCluster) string { return listOthers(c, coordinator, selectLeader(c))[0] }
	selectStorageNode := func(c *timedCluster) string { return listOthers(c, storage, "")[0] }
	slow, stalled := degradation{syncTicks: 2 * ticksPerSecond}, degradation{syncTicks: 10 * timeoutTicks}
	noStorageDials := degradation{undialedRoles: []protocol.Role{storage}}
	noDials := degradation{undialedRoles: []protocol.Role{coordinator, storage}}
	for _, test := range []struct {
		name       string
		selectNode func(*timedCluster) string
		fault      degradation
	}{
		{"slow leader", selectLeader, slow},
		{"slow follower", selectFollower, slow},
		{"slow storage node", selectStorageNode, slow},
		{"stalled leader", selectLeader, stalled},
		{"stalled follower", selectFollower, stalled},
		{"stalled storage node", selectStorageNode, stalled},
		{"full storage node", selectStorageNode, degradation{isFull: true}},
		{"follower far behind", selectFollower, degradation{isBehind: true}},
		{"storage node far behind", selectStorageNode, degradation{isBehind: true}},
		{"leader that dials no storage node", selectLeader, noStorageDials},
		{"follower that dials no storage node", selectFollower, noStorageDials},
		{"leader that dials no node", selectLeader, noDials},
		{"follower that dials no node", selectFollower, noDials},
		{"storage node that dials no node", selectStorageNode, noDials},
		{"unreachable leader", selectLeader, degradation{isUnreachable: true}},
		{"unreachable follower", selectFollower, degradation{isUnreachable: true}},
		{"unreachable storage node", selectStorageNode, degradation{isUnreachable: true}},
	} {
		runDisruptions(t, test.name, func(t *testing.T, seed uint64, size int, event disruption) int {
			var name string
			outageTicks := measureOutage(t, seed, size, event, func(c *timedCluster) string {
				name = test.selectNode(c)
				c.processes[name].degradation = test.fault
				return name
			}, nil)
			if outageTicks < maxOutageTicks {
				return outageTicks
			}
			// A slow node can still promise, so the exchange needs no operator even after a power cut.
			require.False(t, test.fault.syncTicks == slow.syncTicks && event.name != "the leader dies", "seed %d", seed)
			killNode := func(c *timedCluster) { c.killNode(name) }
			require.Equal(t, timeoutTicks, measureOutage(t, seed, size, event, func(c *timedCluster) string {
				c.processes[test.selectNode(c)].degradation = test.fault
				return name
			}, killNode), "with seed %d, the exchange resumes only if %s is killed", seed, name)
			return 0
		})
	}
}

func TestExchangeResumesIfEveryDiskOrLinkIsSlow(t *testing.T) {
	slowtest.SkipIfShort(t)
	slowDisks := func(role protocol.Role, syncTicks int) func(*timedCluster) {
		return func(c *timedCluster) {
			for _, name := range c.listNames(role) {
				c.processes[name].syncTicks = syncTicks
			}
		}
	}
	for name, degrade := range map[string]func(*timedCluster){
		"healthy":                    func(*timedCluster) {},
		"coordinator syncs of 1.2 s": slowDisks(protocol.RoleCoordinator, 60),
		"storage node syncs of 2 s":  slowDisks(protocol.RoleStorage, 100),
		"round trips of 0.6 s":       func(c *timedCluster) { c.delayTicks = 15 },
		"round trips of 0.8 s":       func(c *timedCluster) { c.delayTicks = 20 },
	} {
		runDisruptions(t, name, func(t *testing.T, seed uint64, size int, event disruption) int {
			outageTicks := measureOutage(t, seed, size, event, func(c *timedCluster) string {
				degrade(c)
				return ""
			}, nil)
			require.Less(t, outageTicks, timeoutTicks, "seed %d", seed)
			return outageTicks
		})
	}
}
