package recovery

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// Timeouts, in ticks of 20 ms. Safety depends on none of them.
const (
	retryTicks = 5
	// slowProbeTicks replaces retryTicks after reportTicks, so that a long outage costs the nodes little.
	slowProbeTicks = 15
	// reportTicks is the lifetime of a probe's answer.
	reportTicks = 100
	// rankTicks separates the attempts of the coordinators, in the order of their logs.
	rankTicks = 50
	// graceTicks is the wait for further answers once a round has enough, because each admits its node.
	graceTicks = 10
	// roundTicks is the wait for enough answers. Host.Backoff scales it and graceTicks.
	roundTicks = 75
	// obstacleTicks is the wait for answers before their absence is reported.
	obstacleTicks    = 50
	declarationTicks = 500
)

// Log describes the candidate's own log.
type Log struct {
	Voters Voters
	// Nodes are asked for promises. A node without a name is only an address.
	Nodes []protocol.Node
	// Removed names the former coordinators.
	Removed []string
	// IsUnused reports that the log holds only the genesis and the beginnings of epochs.
	IsUnused bool
}

// Host is the coordinator that runs a Candidate.
type Host struct {
	// AnswerPromise answers for the host itself.
	AnswerPromise func(protocol.PromiseRequest) protocol.LogReport
	// SendPromise leads to a call of Candidate.Receive, unless the request or its answer is lost.
	SendPromise func(protocol.Node, protocol.PromiseRequest)
	DescribeLog func() Log
	// HasEntry reports that the log contains a committed entry, or has abandoned its lineage.
	HasEntry func(protocol.ArchivePosition) bool
	// CopyLog starts to replace the log by a newer one. The host calls Tick again when that has ended, and first
	// RecordRefusal if that log lacks an acknowledged entry.
	CopyLog func(source protocol.LogReport)
	// BeginEpoch appends the first entry of epoch, which lets the listed incarnations count without a barrier.
	BeginEpoch func(epoch uint64, admitted []uint64)
	// SilentNodeTicks, if not zero, is the silence after which a voter counts as a failed disk.
	SilentNodeTicks int
	// AnnouncementTicks is the rest of the host's wait for storage nodes that its log does not list.
	AnnouncementTicks int
	Backoff           *Backoff
	Random            *rand.Rand
	Logger            *slog.Logger
}

// Motive is the reason for which a host runs a Candidate.
type Motive int

// The motives.
const (
	// MotiveOutside is that of a coordinator which belongs to no Raft group.
	MotiveOutside Motive = iota
	// MotiveLeaderless is that of a member whose Raft group elects no leader.
	MotiveLeaderless
	// MotiveForced is that of a leader whose epoch cannot continue.
	MotiveForced
)

// Candidate is one coordinator's attempt at an epoch change. It probes every node, waits for enough of them, asks
// twice for a promise, and begins the epoch if its own log is the newest.
//
// One round is not enough, because its answers describe different instants: a node could promise, lose its disk, and
// recover under the old leader while that still has a majority. Two answers of one incarnation exclude that.
type Candidate struct {
	host      Host
	waitID    uint64
	tickCount int
	// log is that of the last probe.
	log    Log
	logEnd protocol.ArchivePosition
	probes Reports
	// heardTicks holds the tick of each node's last answer, and quorumTick the first one with a quorum.
	heardTicks map[string]int
	quorumTick int
	// readyTicks counts the successive ticks in which this candidate could have acted.
	readyTicks, resumeTick int
	obstacle               obstacle
	declaration            declaration
	sources                sources
	// refusedName is the source of the last copy that the host has refused, which it repeats after refusalEndTick.
	refusedName    string
	refusalEndTick int

	// request is zero while the candidate probes.
	request           protocol.PromiseRequest
	roundTick         int
	expected, answers Reports
}

// NewCandidate returns a candidate that acts in its Tick and Receive.
func NewCandidate(host Host) *Candidate {
	return &Candidate{
		host: host, waitID: host.Random.Uint64() | 1, probes: Reports{}, heardTicks: map[string]int{},
		sources: sources{failed: Reports{}},
	}
}

// IsPromising reports that the candidate has started its rounds.
func (c *Candidate) IsPromising() bool { return c.request.Round > 0 }

// Yield ends the rounds, and leaves time to another candidate.
func (c *Candidate) Yield() {
	c.request, c.sources.copied = protocol.PromiseRequest{}, protocol.LogReport{} // A promise cancels a copy.
	c.resumeTick = c.tickCount + c.host.Backoff.ScaleTimeout(roundTicks+c.host.Random.IntN(roundTicks))
}

// RecordRefusal delays the next copy, because the log of the named node lacks an entry which the host knows to be
// acknowledged.
func (c *Candidate) RecordRefusal(name string) {
	c.refusedName, c.refusalEndTick = name, c.tickCount+reportTicks
	c.sources.copied = protocol.LogReport{} // The source has not failed, and does not count as silent.
}

// Tick advances the timers by one tick.
func (c *Candidate) Tick(motive Motive) {
	c.tickCount++
	if c.IsPromising() {
		c.advanceRound()
		if c.IsPromising() && (c.tickCount-c.roundTick)%retryTicks == 0 {
			c.sendRound()
		}
		return
	}
	own := c.host.AnswerPromise(protocol.PromiseRequest{})
	maps.DeleteFunc(c.probes, func(name string, _ protocol.LogReport) bool {
		return c.tickCount-c.heardTicks[name] > reportTicks
	})
	c.probes[own.Node.Name] = own
	c.updateSources(own.End)
	isProbeDue := c.tickCount%slowProbeTicks == 1 || c.tickCount < reportTicks && c.tickCount%retryTicks == 1
	if isProbeDue || own.End != c.logEnd {
		c.log, c.logEnd = c.host.DescribeLog(), own.End
	}
	if isProbeDue {
		for _, node := range c.log.Nodes {
			c.host.SendPromise(node, protocol.PromiseRequest{})
		}
	}
	probes := c.probes.maskLapsedRestores()
	c.evaluateProbes(probes, probes[own.Node.Name], motive)
}

// Receive handles the answer to request.
func (c *Candidate) Receive(request protocol.PromiseRequest, report protocol.LogReport) {
	name := report.Node.Name
	if report.Role == protocol.RoleCoordinator && slices.Contains(c.log.Removed, name) ||
		c.sources.updateFailedSource(report) {
		return
	}
	c.probes[name], c.heardTicks[name] = report, c.tickCount
	expected, isExpected := c.expected[name]
	switch {
	case !c.IsPromising() || request != c.request || !isExpected:
		return
	case report.IsGranted && (request.Round == 1 || report.Incarnation == expected.Incarnation):
		c.answers[name] = report
	default:
		delete(c.expected, name)
	}
	c.advanceRound()
}

func (c *Candidate) evaluateProbes(probes Reports, own protocol.LogReport, motive Motive) {
	c.readyTicks++
	c.obstacle = obstacle{}
	isDue := c.tickCount >= c.resumeTick &&
		(motive == MotiveForced || c.readyTicks > 2+c.computeRank(probes, own)*rankTicks)
	newest := probes.FindNewest()
	switch isNeeded, mayCopy := c.checkLeaders(probes, own, motive); {
	case c.tickCount < c.refusalEndTick:
		c.obstacle.message = describeRefusal(own.Node.Name, c.refusedName)
		return
	case mayCopy && own.End.IsBefore(newest.End) && probes.IsUnusedRestore(newest):
		// That restore needs no other coordinator, and may still lapse.
		c.readyTicks = 0
		c.obstacle.message = fmt.Sprintf("%s holds a restore to a new pool ID that has not served yet; start the "+
			"storage nodes, or, to abandon the restore, move that coordinator's data directory elsewhere", newest.Node.Name)
		return
	case mayCopy && own.End.IsBefore(newest.End):
		if newest.Node.Name == c.refusedName {
			c.obstacle.message = describeRefusal(own.Node.Name, c.refusedName)
		}
		if isDue {
			c.startCopy(newest)
		}
		return
	case !isNeeded || !slices.Contains(c.log.Voters.Coordinators, own.Node.Name):
		c.readyTicks = 0
		if mayCopy {
			c.retryFailedSource()
		}
		return
	}
	// Any node may know that a restore has lapsed, so one that needs few answers leaves time for the others.
	isSurveying := c.tickCount < reportTicks && probes.IsUnusedRestore(own) && len(probes) <= len(c.log.Nodes)
	// The voters of an old log may all be rolled back, unless one tier has recovered.
	isSurveying = isSurveying ||
		c.tickCount < c.host.AnnouncementTicks && !c.log.IsUnused && !CountVotes(c.log.Voters, probes).IsRecovered
	if c.obstacle = c.checkReports(c.probes, own.Node.Name); c.obstacle.message != "" {
		c.readyTicks = 0
		c.retryFailedSource()
	} else if isDue && !isSurveying {
		c.request = protocol.PromiseRequest{Epoch: c.probes.DrawEpoch(c.host.Random), Candidate: c.host.Random.Uint64()}
		c.host.Logger.Info("starting an epoch change", "epoch", c.request.Epoch,
			"silent", CountVotes(c.log.Voters, c.probes).Silent)
		c.startRound(maps.Clone(c.probes))
	}
}

func describeRefusal(self, source string) string {
	return fmt.Sprintf("the ledger of %[2]s is newer, but lacks acknowledged changes that %[1]s holds, so neither "+
		"replaces the other; stop the nodes of the history that you give up, such as those that started from old disks, "+
		"move their data directories elsewhere, and delete their replica-voters", self, source)
}

// checkReports adds to findObstacle what disqualifies the log of the host, whose name is self.
func (c *Candidate) checkReports(reports Reports, self string) obstacle {
	if reports.hasLapsed(reports[self]) || c.probes.hasLapsed(reports[self]) {
		return obstacle{message: fmt.Sprintf("the restore on %s has lapsed, because a node knows of a later ledger; "+
			"start every node that may hold it, or %s", self, restoreAdvice)}
	}
	found := c.findObstacle(reports.maskLapsedRestores())
	if found.message != "" && found.awaited == nil {
		return found
	}
	// The voters of an earlier log may have become a minority, so not even all their answers suffice.
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if !c.host.HasEntry(reports[name].VoterChange) {
			return obstacle{
				message: fmt.Sprintf("the profile of %s records a change of the voters that every answering "+
					"ledger lacks; start the other nodes, or, if you have given up that coordinator's history, "+
					"delete its replica-voters and restart it; otherwise %s", name, restoreAdvice),
			}
		}
	}
	return found
}

// checkLeaders reports whether an epoch change is needed, and whether the host should copy a newer log. Its own may
// be too old to name the voters.
func (c *Candidate) checkLeaders(probes Reports, own protocol.LogReport, motive Motive) (isNeeded, mayCopy bool) {
	hasLeader := false
	for _, report := range probes {
		if report.HasLeader && GetEpoch(report.End.Term) > GetEpoch(own.End.Term) && motive == MotiveForced {
			return false, false // A later epoch has deposed this leader.
		}
		hasLeader = hasLeader || report.HasLeader
	}
	isNeeded = motive == MotiveForced ||
		probes.hasMajority(
			c.log.Voters.Coordinators,
			func(report protocol.LogReport) bool { return !report.HasLeader },
		)
	return isNeeded, isNeeded || motive == MotiveOutside && !hasLeader
}

// computeRank counts the coordinators that would be better candidates.
func (c *Candidate) computeRank(probes Reports, own protocol.LogReport) (rank int) {
	for _, name := range c.log.Voters.Coordinators {
		if other, hasAnswered := probes[name]; hasAnswered && !other.HasLeader &&
			(own.End.IsBefore(other.End) || !other.End.IsBefore(own.End) && name < own.Node.Name) {
			rank++
		}
	}
	return rank
}

// startRound asks the nodes in expected, of which the host is one.
func (c *Candidate) startRound(expected Reports) {
	c.request.Round++
	c.roundTick, c.expected, c.answers = c.tickCount, expected, Reports{}
	own := c.host.AnswerPromise(c.request)
	if !own.IsGranted {
		c.failRound()
		return
	}
	c.answers[own.Node.Name] = own
	c.sendRound()
}

func (c *Candidate) sendRound() {
	for _, name := range slices.Sorted(maps.Keys(c.expected)) {
		if _, hasAnswered := c.answers[name]; !hasAnswered {
			c.host.SendPromise(c.expected[name].Node, c.request)
		}
	}
}

func (c *Candidate) advanceRound() {
	elapsedTicks := c.tickCount - c.roundTick
	isComplete := len(c.answers) >= len(c.expected)
	if !isComplete && elapsedTicks < c.host.Backoff.ScaleTimeout(graceTicks) {
		return
	}
	own := c.host.AnswerPromise(protocol.PromiseRequest{})
	if own.End != c.logEnd {
		c.log, c.logEnd = c.host.DescribeLog(), own.End
	}
	switch {
	case own.Promise != c.request.Epoch:
		c.failRound()
	case own.End.IsBefore(c.answers.maskLapsedRestores().FindNewest().End):
		// The next attempt copies that log, and counts by its voters.
		c.request = protocol.PromiseRequest{}
	case c.checkReports(c.answers, own.Node.Name).message != "":
		if isComplete || elapsedTicks > c.host.Backoff.ScaleTimeout(roundTicks) {
			c.failRound()
		}
	case c.request.Round == 1:
		c.startRound(c.answers)
	default:
		var admitted []uint64
		for _, report := range c.answers {
			admitted = append(admitted, report.Incarnation)
		}
		slices.Sort(admitted)
		c.host.BeginEpoch(c.request.Epoch, admitted)
	}
}

func (c *Candidate) failRound() {
	c.host.Logger.Warn("the epoch change got too few promises", "epoch", c.request.Epoch,
		"silent", CountVotes(c.log.Voters, c.answers).Silent)
	c.request = protocol.PromiseRequest{}
	c.resumeTick = c.tickCount + retryTicks + c.host.Random.IntN(roundTicks)
}
