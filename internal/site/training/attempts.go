package training

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/state"
)

// legacyAttemptDirectory has a file for each input check of release 0.6.0 that no fit has paid for.
const legacyAttemptDirectory = "unpaid-checks"

// recordAttempt makes the next fit pay for a draw of the input check. It refuses a draw that a fit with options could
// not pay for, so the cap also covers the draws that no fit follows.
func recordAttempt(site *state.Site, options Options) error {
	if err := importLegacyAttempts(site); err != nil {
		return err
	}
	return site.RecordInputCheck(options.newGate().Scale, func(status state.BudgetStatus) error {
		return checkFit(status, options, status.InputChecks.CountUnpaid())
	})
}

// CheckBudget returns an error unless the cap covers a fit with options, and that fit can pay for its own input check
// and the earlier ones.
func CheckBudget(site *state.Site, options Options) error {
	status, err := loadBudget(site)
	if err != nil {
		return err
	}
	draws := status.InputChecks.CountUnpaid()
	draws[options.newGate().Scale]++
	return checkFit(status, options, draws)
}

func checkFit(status state.BudgetStatus, options Options, draws dp.GateDraws) error {
	err := status.CheckCosts(options.listCosts()...)
	if err == nil {
		_, err = dp.NewGatedAccountant(options.getGatedCost(), draws)
	}
	return err
}

func loadBudget(site *state.Site) (state.BudgetStatus, error) {
	if err := importLegacyAttempts(site); err != nil {
		return state.BudgetStatus{}, err
	}
	return site.GetBudget()
}

// importLegacyAttempts removes each file after the ledger has its draw, so an interruption only counts that twice.
func importLegacyAttempts(site *state.Site) error {
	directory := filepath.Join(site.Directory(), legacyAttemptDirectory)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, err := os.ReadFile(path)
		if durable.IsTemporaryName(entry.Name()) || errors.Is(err, fs.ErrNotExist) {
			continue // Its check never ran, or a concurrent fit has imported it.
		}
		var cost budget.Budget
		if err == nil {
			err = errors.Join(json.Unmarshal(content, &cost), cost.Validate())
		}
		if err == nil {
			err = site.RecordInputCheck(dp.NewGate(cost).Scale, func(state.BudgetStatus) error { return nil })
		}
		if err == nil {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return fmt.Errorf("import the unpaid input check %s: %w", path, err)
		}
	}
	return nil
}
