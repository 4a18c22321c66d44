// Package checker tests a recorded history against the promises P2 to P7. It sees only what
// clients sent and received, and shares no decision logic with the ledger.
//
//   - P2: Each acknowledged release, rejected ones too, is still registered and has its exact bytes.
//   - P3: The generators in the log cost at most the cap. Charges, publishes, refusals and account reads are
//     linearizable for each site, with each generator charged exactly once.
//   - P4: The calls on each release ID are linearizable: one content, one sequence number, one verdict, and no effect
//     from a refusal. No ID is in the log twice.
//   - P5: get-latest is linearizable. All clients and nodes agree on each entry and root, and every Merkle proof
//     holds.
//   - P6: The log holds exactly the accepted releases, and none while it is still reported as pending.
//   - P7: Every signature, invitation and quorum is recomputed, with an implementation of the quorum rule that is
//     separate from the ledger's.
package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"cirrus.example/cirrus/bench/load/history"
)

// Promise names what a violation breaks.
type Promise string

// The promises.
const (
	PromiseDurability Promise = "P2"
	PromiseBudget     Promise = "P3"
	PromiseReleaseID  Promise = "P4"
	PromiseVersions   Promise = "P5"
	PromiseScreening  Promise = "P6"
	PromiseQuorum     Promise = "P7"
	// PromiseNoCrash: no process exits by itself.
	PromiseNoCrash Promise = "crash"
	// PromiseEvidence: the history holds the reads that the other checks need.
	PromiseEvidence Promise = "unverified"
)

const (
	maxViolationsPerPromise = 20
	searchTimeout           = 10 * time.Second
	// unboundedEnd is the return time of a call whose outcome is unknown.
	unboundedEnd = time.Duration(math.MaxInt64)
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
}

type checker struct {
	*history.History
	violations map[Promise][]string
}

// FindViolations returns the violations in h, at most 20 for each promise. clockSkew bounds the
// difference between the clocks of any two runners.
func FindViolations(h *history.History, clockSkew time.Duration) []Violation {
	c := checker{h, map[Promise][]string{}}
	c.checkCompleteness()
	isComplete := len(c.violations[PromiseEvidence]) == 0
	c.checkDurability()
	c.checkBudgets()
	c.checkReleaseIDs()
	c.checkVersions()
	c.checkLatest(clockSkew)
	c.checkScreening()
	if len(c.Panels) > 0 || isComplete {
		c.checkVerdicts()
	}

	violations := []Violation{}
	for _, promise := range slices.Sorted(maps.Keys(c.violations)) {
		for _, message := range slices.Sorted(slices.Values(c.violations[promise])) {
			violations = append(violations, Violation{promise, message})
		}
	}
	return violations
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	if known := c.violations[promise]; len(known) < maxViolationsPerPromise && !slices.Contains(known, message) {
		c.violations[promise] = append(known, message)
	}
}

// checkCompleteness keeps a truncated history from passing for lack of evidence.
func (c *checker) checkCompleteness() {
	for _, crash := range c.Crashes {
		c.addViolation(PromiseNoCrash, "at %v: %s", crash.Time.Round(time.Millisecond), crash.Message)
	}
	lastVerifications := map[int]history.Verification{}
	for _, verification := range c.Verifications {
		lastVerifications[verification.Runner] = verification
	}
	for runner := range c.Runs[0].RunnerCount {
		if verification, isFound := lastVerifications[runner]; !isFound {
			c.addViolation(
				PromiseEvidence,
				"the history of runner %d is missing or ends before its final reads",
				runner,
			)
		} else if verification.Code != "" {
			c.addViolation(PromiseEvidence, "the final reads of runner %d failed: %s", runner, verification.Message)
		}
	}
}

// transition is one call with its result. It returns the next state, and whether the result is
// possible in state.
type transition[State comparable] func(state State) (State, bool)

func newOperation[State comparable](interval history.Interval, step transition[State]) porcupine.Operation {
	return porcupine.Operation{Input: step, Call: int64(interval.Start), Return: int64(interval.End)}
}

func checkLinearizability[State comparable](
	c *checker,
	promise Promise,
	subject string,
	initial State,
	operations []porcupine.Operation,
) {
	model := porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next, isLegal := input.(transition[State])(state.(State))
			return isLegal, next
		},
	}
	switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
	case porcupine.Illegal:
		c.addViolation(promise, "the %d calls on %s are not linearizable", len(operations), subject)
	case porcupine.Unknown:
		c.addViolation(
			PromiseEvidence,
			"found no linearization of the %d calls on %s in %v",
			len(operations),
			subject,
			searchTimeout,
		)
	}
}

func groupEvents[Key comparable, Event any](events []Event, getKey func(*Event) Key) map[Key][]*Event {
	groups := map[Key][]*Event{}
	for index := range events {
		key := getKey(&events[index])
		groups[key] = append(groups[key], &events[index])
	}
	return groups
}
