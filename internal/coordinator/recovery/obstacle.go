package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
)

const restoreAdvice = "see 'cirrus alliance restore --help'"

// obstacle is the reason for which an epoch change waits. The zero value is none.
type obstacle struct {
	message string
	// awaited is set if a declaration of these voters removes the obstacle.
	awaited     []string
	lacksQuorum bool
}

// declaration is an operator's decision, which was authorized against the log that ends at end.
type declaration struct {
	names      []string
	end        protocol.ArchivePosition
	expiryTick int
}

// DescribeLoss returns the refusal of a log that lacks an entry which the named node knows to be acknowledged.
func DescribeLoss(name string) string {
	return fmt.Sprintf("%s knows of acknowledged changes that the ledger lacks, so the exchange has stopped; "+
		"start every node that may hold them, move the data of nodes that started from old disks elsewhere, or %s",
		name, restoreAdvice)
}

// GetObstacle says why the epoch change waits and what the operator can do, or returns "".
func (c *Candidate) GetObstacle() string {
	if c.tickCount < obstacleTicks {
		return ""
	}
	return c.obstacle.message
}

// LacksQuorum reports that the epoch change waits because no majority of some tier answers.
func (c *Candidate) LacksQuorum() bool { return c.obstacle.lacksQuorum }

// GetAnswerCount returns the number of nodes that answer the probes, the host included.
func (c *Candidate) GetAnswerCount() int { return len(c.probes) }

// findObstacle decides whether the host's log, which must be the newest in reports, holds every acknowledged entry.
func (c *Candidate) findObstacle(reports Reports) obstacle {
	voters := c.log.Voters
	tally := CountVotes(voters, reports)
	silentNames := strings.Join(tally.Silent, ",")
	if !tally.HasQuorum {
		message := fmt.Sprintf("a majority of the coordinators and of the storage nodes must answer, "+
			"but there is no answer from %s; start them, or, if they are destroyed, %s", silentNames, restoreAdvice)
		return obstacle{message: message, lacksQuorum: true}
	}
	if c.quorumTick == 0 {
		c.quorumTick = c.tickCount
	}
	if name := c.findWitnessOfLoss(reports); name != "" {
		return obstacle{message: DescribeLoss(name)}
	}
	isUnused := c.log.IsUnused && len(c.sources.failed) == 0 &&
		!slices.ContainsFunc(voters.Coordinators, func(name string) bool {
			return reports[name].IsBlank && reports[name].HasRunBefore
		})
	silentCoordinators := reports.listSilent(voters.Coordinators)
	switch {
	case isUnused && len(silentCoordinators) == 0:
		return obstacle{}
	case isUnused && !tally.HasData:
		return obstacle{message: "the first start of an alliance needs every coordinator; start " +
			strings.Join(silentCoordinators, ",")}
	case !tally.HasData && len(tally.Silent) > 0:
		return obstacle{message: fmt.Sprintf("neither most coordinators nor most storage nodes have answered with "+
			"their data; start %s, or %s", silentNames, restoreAdvice)}
	case !tally.HasData:
		return obstacle{message: "most coordinators and most storage nodes have lost their data; " + restoreAdvice}
	}
	awaited := slices.DeleteFunc(tally.Silent, func(name string) bool {
		if c.isDeclared() && slices.Contains(c.declaration.names, name) {
			return true
		}
		// A silent coordinator may run a release that knows no epochs.
		if GetEpoch(c.logEnd.Term) == 0 && slices.Contains(silentCoordinators, name) {
			return false
		}
		timeout := c.host.SilentNodeTicks
		return tally.IsRecovered || timeout > 0 && c.tickCount-max(c.heardTicks[name], c.quorumTick) >= timeout
	})
	if len(awaited) == 0 {
		return obstacle{}
	}
	action := "start them"
	if GetEpoch(c.logEnd.Term) == 0 {
		action = "start or upgrade them"
	}
	names := strings.Join(awaited, ",")
	return obstacle{
		awaited: awaited,
		message: fmt.Sprintf("most nodes are down or have restarted, so the exchange waits for %s, "+
			"whose disks may be newer; %s, or, if no disk was rolled back, run 'cirrus alliance declare-lost --name %s'",
			names, action, names),
	}
}

// findWitnessOfLoss names a node that knows of an acknowledged entry which the log lacks, or returns "".
func (c *Candidate) findWitnessOfLoss(reports Reports) (witness string) {
	for _, witnesses := range []Reports{reports, c.sources.failed} {
		for _, name := range slices.Sorted(maps.Keys(witnesses)) {
			if !c.host.HasEntry(witnesses[name].Acknowledged) {
				return name
			}
		}
	}
	if GetEpoch(c.logEnd.Term) > 0 {
		return ""
	}
	// In epoch 0, an entry was acknowledged if most archives may hold it. A single one may be another alliance's.
	mayBeAcknowledged := isMajority(c.log.Voters.Archives, func(name string) bool {
		report, hasAnswered := reports[name]
		if hasAnswered && !c.host.HasEntry(report.End) {
			witness = name
			return true
		}
		return !hasAnswered
	})
	if mayBeAcknowledged || c.log.IsUnused {
		return witness
	}
	return ""
}

func (c *Candidate) isDeclared() bool {
	return c.tickCount < c.declaration.expiryTick && c.declaration.end == c.logEnd
}

// DeclareLost lets this epoch change continue without the named voters. The host must have authorized the caller
// against its whole log. The declaration ends if a newer log appears, since that may revoke the caller.
func (c *Candidate) DeclareLost(request protocol.Declaration) (protocol.Declaration, error) {
	response := protocol.Declaration{Names: request.Names, WaitID: c.waitID}
	if c.isDeclared() && slices.Equal(request.Names, c.declaration.names) {
		return response, nil
	}
	if c.GetObstacle() == "" {
		return response, protocol.NewError(protocol.CodeUnavailable, "this coordinator waits for no node")
	}
	if len(c.obstacle.awaited) == 0 {
		return response, protocol.NewError(protocol.CodeConflict, "%s", c.obstacle.message)
	}
	for _, name := range request.Names {
		if !slices.Contains(c.log.Voters.Coordinators, name) && !slices.Contains(c.log.Voters.Archives, name) {
			return response, protocol.NewError(protocol.CodeConflict,
				"%.80q is no voter; the exchange waits for %s", name, strings.Join(c.obstacle.awaited, ","))
		}
	}
	for _, name := range c.obstacle.awaited {
		if !slices.Contains(request.Names, name) {
			return response, protocol.NewError(protocol.CodeConflict,
				"%s does not answer either; start it, or declare it lost too", name)
		}
	}
	if request.WaitID == c.waitID {
		c.declaration = declaration{request.Names, c.logEnd, c.tickCount + declarationTicks}
	}
	return response, nil
}
