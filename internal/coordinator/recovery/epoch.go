// Package recovery keeps every acknowledged entry of the ledger through restarts with intact, old or empty disks.
//
// An entry is acknowledged once a majority of both tiers, coordinators and storage nodes, has synced it (Tracker).
// A restarted node counts again only after a barrier, which a majority of its tier syncs without it. When that is
// impossible, an epoch change fences the old leaders and adopts the newest log (Candidate). Acceptor is a storage
// node's part. docs/design/replication.md has the rules and their assumption.
//
// The package has no clock, goroutine, disk or socket, so that package simulation can drive it.
package recovery

import (
	"maps"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// An epoch is a range of Raft terms, so Raft's order of logs and its log matching hold across epochs. The number of
// an epoch is a counter and a nonce, which keeps it unique even if disks forget their promises. Epoch 0 holds the
// logs from before cluster version 5.
const (
	termBitCount  = 22
	nonceBitCount = 16
)

// GetEpoch returns the epoch of a Raft term.
func GetEpoch(term uint64) uint64 { return term >> termBitCount }

// GetFirstTerm returns the Raft term of the entry that begins epoch.
func GetFirstTerm(epoch uint64) uint64 { return epoch << termBitCount }

// IsExhausted reports that elections have used half of the terms in the epoch of term.
func IsExhausted(term uint64) bool { return term&(1<<(termBitCount-1)) != 0 }

// Grant is the last request that a node has granted. A restart forgets it, and then refuses a repeat.
type Grant struct{ epoch, candidate uint64 }

// Record reports whether a node that has promised the epoch promise grants request.
func (g *Grant) Record(request protocol.PromiseRequest, promise uint64) bool {
	requested := Grant{request.Epoch, request.Candidate}
	if request.Epoch > promise {
		*g = requested
	}
	return request.Epoch >= max(promise, 1) && *g == requested
}

// Reports holds the nodes' answers by name.
type Reports map[string]protocol.LogReport

// FindNewest returns the report of the most up-to-date log, preferably a coordinator's. It skips the archives of
// epoch 0, which no promise has fenced and which may belong to another alliance.
func (r Reports) FindNewest() (newest protocol.LogReport) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		report := r[name]
		isCoordinator := report.Role == protocol.RoleCoordinator
		if isCoordinator && !report.End.IsBefore(newest.End) ||
			GetEpoch(report.End.Term) > 0 && newest.End.IsBefore(report.End) {
			newest = report
		}
	}
	return newest
}

// DrawEpoch returns an epoch above every promise.
func (r Reports) DrawEpoch(random *rand.Rand) uint64 {
	var promise uint64
	for _, report := range r {
		promise = max(promise, report.Promise)
	}
	return (promise>>nonceBitCount+1)<<nonceBitCount | random.Uint64N(1<<nonceBitCount)
}

// hasMajority reports that a majority of names have answered with a report for which isCounted holds.
func (r Reports) hasMajority(names []string, isCounted func(protocol.LogReport) bool) bool {
	return isMajority(names, func(name string) bool {
		report, hasAnswered := r[name]
		return hasAnswered && isCounted(report)
	})
}

func (r Reports) listSilent(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r[name].Incarnation != 0 })
}

func isMajority(names []string, isCounted func(name string) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(names), isCounted)) < len(names)
}

// Voters names the voters of both tiers at the end of a log.
type Voters struct {
	Coordinators, Archives []string
	// AppliedCoordinators, if set, elect the next leader, because a change of Coordinators is not yet applied.
	AppliedCoordinators []string
}

// Tally is the result of CountVotes.
type Tally struct {
	// Silent names the voters without a report.
	Silent []string
	// HasQuorum reports answers from a majority of each tier.
	HasQuorum bool
	// HasData reports a majority that is not blank in one tier, and IsRecovered one that has recovered.
	HasData, IsRecovered bool
}

// CountVotes compares reports with voters.
func CountVotes(voters Voters, reports Reports) Tally {
	hasAnswered := func(protocol.LogReport) bool { return true }
	hasMajorityInOneTier := func(isCounted func(protocol.LogReport) bool) bool {
		return reports.hasMajority(voters.Coordinators, isCounted) || reports.hasMajority(voters.Archives, isCounted)
	}
	return Tally{
		Silent: reports.listSilent(slices.Concat(voters.Coordinators, voters.Archives)),
		HasQuorum: reports.hasMajority(voters.Coordinators, hasAnswered) &&
			reports.hasMajority(voters.Archives, hasAnswered) &&
			(voters.AppliedCoordinators == nil || reports.hasMajority(voters.AppliedCoordinators, hasAnswered)),
		HasData:     hasMajorityInOneTier(func(report protocol.LogReport) bool { return !report.IsBlank }),
		IsRecovered: hasMajorityInOneTier(func(report protocol.LogReport) bool { return report.IsRecovered }),
	}
}
