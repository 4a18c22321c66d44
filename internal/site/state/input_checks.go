package state

// checkCounts counts the draws of the input check at one noise scale, and those that a fit has paid for. Both only
// grow, so the copies of a ledger merge by their maximum.
type checkCounts struct {
	DrawnCount, PaidCount int
}

// InputChecks is a snapshot of the ledger's checkCounts, by noise scale.
type InputChecks map[int]checkCounts

// CountUnpaid maps each noise scale to the number of draws that the next fit must pay for.
func (c InputChecks) CountUnpaid() map[int]int {
	unpaid := map[int]int{}
	for scale, counts := range c {
		if counts.DrawnCount > counts.PaidCount {
			unpaid[scale] = counts.DrawnCount - counts.PaidCount
		}
	}
	return unpaid
}

func (c InputChecks) merge(other InputChecks) {
	for scale, counts := range other {
		c[scale] = checkCounts{max(c[scale].DrawnCount, counts.DrawnCount), max(c[scale].PaidCount, counts.PaidCount)}
	}
}

// RecordInputCheck must precede each draw of the input check. It records nothing if authorize, which sees the
// ledger with that draw, returns an error.
func (s *Site) RecordInputCheck(scale int, authorize func(BudgetStatus) error) error {
	return s.updateLedger(func(status *mergedLedger) error {
		proposed := status.BudgetStatus
		proposed.InputChecks = InputChecks{scale: {DrawnCount: status.InputChecks[scale].DrawnCount + 1}}
		proposed.InputChecks.merge(status.InputChecks)
		err := authorize(proposed)
		if err == nil {
			status.BudgetStatus = proposed
		}
		return err
	})
}

// MarkInputChecksPaid records that a fit has paid for every draw of checks.
func (s *Site) MarkInputChecksPaid(checks InputChecks) error {
	return s.updateLedger(func(status *mergedLedger) error {
		for scale, counts := range checks {
			status.InputChecks.merge(InputChecks{scale: {counts.DrawnCount, counts.DrawnCount}})
		}
		return nil
	})
}
