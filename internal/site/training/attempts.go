package training

import (
	"crypto/rand"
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

// attemptDirectory has one file for each input check that no fit has paid for. Separate files need no lock.
const attemptDirectory = "unpaid-checks"

// unpaidAttempts holds the files of attemptDirectory, and the cost of the fit that each one checked.
type unpaidAttempts struct {
	paths []string
	costs []budget.Budget
}

// recordAttempt makes the next fit pay for a draw of the input check with options.
func recordAttempt(site *state.Site, options Options) error {
	directory := filepath.Join(site.Directory(), attemptDirectory)
	content, err := json.Marshal(options.getGatedCost())
	if err == nil {
		err = durable.MakeDirectoryAsParentOwner(directory)
	}
	if err == nil {
		err = durable.WriteFileAsDirectoryOwner(filepath.Join(directory, rand.Text()+".json"), content)
	}
	if err != nil {
		return fmt.Errorf("record the input check: %w", err)
	}
	return nil
}

// CheckAttempts returns an error if a fit with options cannot pay for the earlier input checks.
func CheckAttempts(site *state.Site, options Options) error {
	attempts, err := loadAttempts(site)
	if err == nil {
		_, err = dp.NewGatedAccountant(options.getGatedCost(), attempts.costs...)
	}
	return err
}

func loadAttempts(site *state.Site) (attempts unpaidAttempts, _ error) {
	directory := filepath.Join(site.Directory(), attemptDirectory)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return attempts, err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, err := os.ReadFile(path)
		if durable.IsTemporaryName(entry.Name()) || errors.Is(err, fs.ErrNotExist) {
			continue // Its check has not run yet, or a concurrent fit has paid for it.
		}
		var cost budget.Budget
		if err == nil {
			err = errors.Join(json.Unmarshal(content, &cost), cost.Validate())
		}
		if err != nil {
			return attempts, fmt.Errorf("read the unpaid input check %s: %w", path, err)
		}
		attempts.paths = append(attempts.paths, path)
		attempts.costs = append(attempts.costs, cost)
	}
	return attempts, nil
}

// removeFiles ignores errors, because a file that remains only makes the next fit pay again.
func (a unpaidAttempts) removeFiles() {
	for _, path := range a.paths {
		_ = os.Remove(path)
	}
}
