package checker

import (
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
)

// accountState is the sequential specification of a site's budget.
type accountState struct {
	protocol.Balance
	// artifacts is a sorted, space-separated set, which keeps the state comparable.
	artifacts string
}

func newAccountState(budgetCap budget.Cap, charges []protocol.Charge) accountState {
	state := accountState{Balance: protocol.Balance{Cap: budgetCap}}
	for _, charge := range charges {
		state = state.addCharge(charge)
	}
	return state
}

func (s accountState) addCharge(charge protocol.Charge) accountState {
	artifacts := strings.Fields(s.artifacts)
	id := charge.ArtifactID.String()
	if index, isCharged := slices.BinarySearch(artifacts, id); !isCharged {
		s.Spent, s.artifacts = s.Spent.Add(
			protocol.SumCharges(charge),
		), strings.Join(
			slices.Insert(artifacts, index, id),
			" ",
		)
	}
	return s
}

// hasBalance accepts a bare sum, which is all that a ledger below cluster version 5 keeps.
func (s accountState) hasBalance(balance protocol.Balance) bool {
	return s.Cap == balance.Cap && (s.Spent == balance.Spent || budget.Total{Budget: s.Spent.Budget} == balance.Spent)
}

// applyCharge returns the state after a request for charge, and whether the request succeeds.
func (s accountState) applyCharge(charge protocol.Charge) (accountState, bool) {
	if next := s.addCharge(charge); !next.Spent.Exceeds(s.Cap) {
		return next, true
	}
	return s, false
}

// checkBudgets checks P3 on the pool log, and the stricter rule that each generator is charged
// exactly once, before its first batch is acknowledged.
func (c *checker) checkBudgets() {
	publishes := groupEvents(c.Publishes, func(event *history.Publish) string { return event.Site })
	charges := groupEvents(c.Charges, func(event *history.Charge) string { return event.Site })
	accounts := groupEvents(c.Accounts, func(event *history.Account) string { return event.Site })
	entries := groupEvents(c.Entries, func(event *history.Entry) string { return event.Entry.Site })
	for _, site := range c.Sites {
		var accepted accountState
		for _, observed := range entries[site.Name] {
			accepted = accepted.addCharge(
				protocol.Charge{ArtifactID: observed.Entry.GeneratorID, Cost: observed.Entry.GeneratorCost},
			)
		}
		if accepted.Spent.Exceeds(site.Account.Cap) {
			c.addViolation(
				PromiseBudget,
				"the accepted batches of %s cost (%v); its cap is (%v)",
				site.Name,
				accepted.Spent,
				site.Account.Cap,
			)
		}
		operations := buildChargeOperations(publishes[site.Name], charges[site.Name])
		for _, read := range accounts[site.Name] {
			observed := newAccountState(read.Account.Cap, read.Account.Charges)
			if !observed.hasBalance(read.Account.Balance) {
				c.addViolation(
					PromiseBudget,
					"%s has spent (%v), but its artifacts cost (%v)",
					site.Name,
					read.Account.Spent,
					observed.Spent,
				)
			}
			operations = append(operations, newOperation(read.Interval, func(state accountState) (accountState, bool) {
				return state, state == observed
			}))
		}
		checkLinearizability(
			c,
			PromiseBudget,
			"the budget of "+site.Name,
			newAccountState(site.Account.Cap, site.Account.Charges),
			operations,
		)
	}
}

// buildChargeOperations gives each generator one write, because charging is idempotent: it takes
// effect after the first request starts and before the first success returns. Every result is
// then a read, which keeps the search small.
func buildChargeOperations(publishes []*history.Publish, charges []*history.Charge) (operations []porcupine.Operation) {
	writes := map[protocol.Charge]history.Interval{}
	addRequest := func(interval history.Interval, generator protocol.Charge, code protocol.Code) {
		if code == protocol.CodeOverBudget {
			// Spending never decreases, so a refusal that is ever legal is legal when it returns.
			interval.Start = interval.End
			operations = append(operations, newOperation(interval, func(state accountState) (accountState, bool) {
				_, isCharged := state.applyCharge(generator)
				return state, !isCharged
			}))
			return
		}
		if code != "" {
			interval.End = unboundedEnd
		}
		if known, isFound := writes[generator]; isFound {
			interval.Start = min(interval.Start, known.Start)
			interval.End = min(interval.End, known.End)
		}
		writes[generator] = interval
	}
	for _, publish := range publishes {
		addRequest(publish.Interval, publish.Generator, publish.Code)
	}
	for _, charge := range charges {
		addRequest(charge.Interval, charge.Generator, charge.Code)
		if charge.Code == "" {
			operations = append(
				operations,
				newOperation(charge.Interval, func(state accountState) (accountState, bool) {
					return state, state.hasBalance(charge.Balance) && state.addCharge(charge.Generator) == state
				}),
			)
		}
	}
	for generator, interval := range writes {
		operations = append(operations, newOperation(interval, func(state accountState) (accountState, bool) {
			next, isCharged := state.applyCharge(generator)
			return next, isCharged || interval.End == unboundedEnd
		}))
	}
	return operations
}
