package handover

import (
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// silenceTimeout exceeds two long polls, of which a storage node always has one open.
	silenceTimeout = 2*protocol.PollTimeout + time.Second
	// retryTimeout exceeds the long poll that a site keeps at a follower while it waits for the leader.
	retryTimeout = protocol.PollTimeout + time.Second
	// idleSiteTimeout exceeds the interval at which an idle site reconciles its budget with the leader.
	idleSiteTimeout = 40 * time.Second
)

// observation is the input of one check.
type observation struct {
	leader protocol.NodeReport
	// followers has the report of each other voter that answered.
	followers            map[string]protocol.NodeReport
	storageNodes         []protocol.Node
	hasHandshakeTimeouts bool
	cannotDialStorage    bool
}

// rule causes a transfer once it has found its fault in checkCount successive checks.
type rule struct {
	reason         string
	checkCount     int
	isNetworkFault bool
	findSuccessors func(*observation) (successors []string, isFaulty bool)
}

var rules = []rule{
	// Three checks skip storage nodes that have just started, and are still looking for the leader.
	{"most storage nodes cannot reach this host", 3, true, (*observation).checkStorageNodes},
	// These checks outlast retryTimeout, so that a single call to a follower causes no transfer.
	{"most sites cannot reach this host", 5, true, (*observation).checkSites},
	// A host that drops large packets keeps its quorum, and still receives small calls.
	{"new connections from this host time out", 3, true, func(o *observation) ([]string, bool) {
		return nil, o.hasHandshakeTimeouts
	}},
	// The leader reads and writes tiles there, and asks for promises. Each of these checks takes probeTimeout.
	{"this host cannot connect to the storage nodes", 2, true, (*observation).checkStorageDials},
	{"this host's disk syncs much more slowly than the others'", 3, false, (*observation).checkDisk},
}

type nameSet = map[string]bool

func collectCallers(role protocol.Role, maxAge time.Duration, reports ...protocol.NodeReport) nameSet {
	names := nameSet{}
	for _, report := range reports {
		for _, call := range report.Calls {
			if call.Role == role && call.Age < maxAge {
				names[call.Name] = true
			}
		}
	}
	return names
}

func (o *observation) listReports() []protocol.NodeReport {
	return append(slices.Collect(maps.Values(o.followers)), o.leader)
}

// checkStorageNodes finds that a majority of the storage nodes call the coordinators, but not this leader.
func (o *observation) checkStorageNodes() (successors []string, isFaulty bool) {
	countCallers := func(reports ...protocol.NodeReport) int {
		callers := collectCallers(protocol.RoleStorage, silenceTimeout, reports...)
		return len(
			slices.DeleteFunc(protocol.ListNames(o.storageNodes), func(name string) bool { return !callers[name] }),
		)
	}
	majority := len(o.storageNodes)/2 + 1
	return o.listMostCalled(
			countCallers,
		), countCallers(o.leader) < majority &&
			countCallers(o.listReports()...) >= majority
}

// checkStorageDials names only followers that have not failed as leaders, because every coordinator may have the
// fault, or the storage nodes.
func (o *observation) checkStorageDials() (successors []string, isFaulty bool) {
	for name, report := range o.followers {
		if !report.WasUnreachable {
			successors = append(successors, name)
		}
	}
	slices.Sort(successors)
	return successors, o.cannotDialStorage && len(successors) > 0
}

// checkSites finds that most of the running sites call only followers. A lying tenth cannot outnumber the rest,
// because those count even if they are idle, or last called an earlier leader.
func (o *observation) checkSites() (successors []string, isFaulty bool) {
	served := collectCallers(protocol.RoleSite, silenceTimeout, o.leader)
	countUnserved := func(reports ...protocol.NodeReport) int {
		callers := collectCallers(protocol.RoleSite, retryTimeout, reports...)
		maps.DeleteFunc(callers, func(name string, _ bool) bool { return served[name] })
		return len(callers)
	}
	reports := o.listReports()
	runningCount := len(collectCallers(protocol.RoleSite, idleSiteTimeout, reports...))
	return o.listMostCalled(countUnserved), 2*countUnserved(reports...) > runningCount
}

// listMostCalled names the followers with the most callers, since another may have the leader's fault.
func (o *observation) listMostCalled(countCallers func(...protocol.NodeReport) int) (names []string) {
	maxCount := 0
	for name, report := range o.followers {
		count := countCallers(report)
		if count > maxCount {
			names, maxCount = nil, count
		}
		if count == maxCount {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// checkDisk finds a slow disk at the leader, whose every read and commit waits for it. A slow leader is better than
// an unreachable one.
func (o *observation) checkDisk() (successors []string, isFaulty bool) {
	var latencies []time.Duration
	for name, report := range o.followers {
		latencies = append(latencies, report.SyncLatency)
		if !report.WasUnreachable && protocol.IsSlowSync(o.leader.SyncLatency, report.SyncLatency) {
			successors = append(successors, name)
		}
	}
	slices.Sort(successors)
	return successors, len(successors) > 0 && protocol.IsSlowSync(o.leader.SyncLatency, latencies...)
}
