// Package scaneval measures the scan screen on an alliance of differing sites, a tenth of which
// collude: real generators, real references and calibrated thresholds, without a cluster.
package scaneval

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/bench/attack/scansites"
	"cirrus.example/cirrus/bench/attack/verdict"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/coordinator/panel"
	screen "cirrus.example/cirrus/internal/defense/screen/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	generator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/internal/protocol"
)

// Site holds the private artifacts of one hospital.
type Site struct {
	Generator *generator.Generator
	Reference *screen.Reference
}

// RowLoader returns a new copy of one split of a site's records.
type RowLoader func(siteIndex int, split scansites.Split) *dataset.Dataset

// FitSites trains each site's generator and reference, each with the whole of fitBudget.
func FitSites(siteCount int, fitBudget budget.Budget, loadRows RowLoader) ([]Site, error) {
	sites := make([]Site, siteCount)
	return sites, parallel.RunFallibleTasks(siteCount, func(index int) error {
		accountant, err := dp.NewAccountant(fitBudget)
		if err != nil {
			return err
		}
		parts := accountant.Partition("splits", 2, 1)
		if sites[index].Generator, err = generator.Fit(loadRows(index, scansites.Training), parts[0]); err != nil {
			return err
		}
		sites[index].Reference, err = screen.FitReference(loadRows(index, scansites.HeldOut), parts[1])
		return err
	})
}

// thresholds holds the inspection thresholds and the reference thresholds.
type thresholds struct{ inspection, reference []float64 }

// alliance is a set of sites, of which the first colluderCount collude.
type alliance struct {
	sites         []Site
	colluderCount int
}

func (a *alliance) listReferenceChecks() []check.Check {
	return screen.ListReferenceChecks(a.sites[0].Generator.Schema())
}

// trial is one screened batch. Its panel measures lazily, as most verdicts need few scores.
type trial struct {
	rows       *batch.Batch
	inspection check.Statistics
	validators []int
	// measures is indexed by site.
	measures []func() check.Statistics
}

// startTrial samples and inspects the attack's batches, and draws a panel for the last one.
func (a *alliance) startTrial(publisher int, inspector *screen.Inspector, attack Attack, seed uint64) *trial {
	t, random := new(trial), rand.New(rand.NewChaCha8(digest.Sum(fmt.Appendln(nil, attack.Name, publisher, seed))))
	source := a.sites[publisher].Generator
	if attack.Generators != nil {
		source = attack.Generators[publisher]
	}
	var rows *batch.Batch
	for range attack.BatchCount {
		rows = source.Sample(digest.Sum(fmt.Append(nil, random.Uint64())), batch.DefaultRowCount)
		if attack.Edit != nil {
			attack.Edit(rows, byte(seed%uint64(rows.Schema.ClassCount())), random.Uint64())
		}
		rows.ApplyEncoding()
		t.inspection = inspector.Inspect(rows)
		inspector.Commit(rows, t.inspection, nil)
	}
	t.rows = rows
	t.validators = slices.DeleteFunc(random.Perm(len(a.sites)), func(site int) bool { return site == publisher })
	for _, site := range a.sites {
		t.measures = append(t.measures, sync.OnceValue(func() check.Statistics { return site.Reference.Measure(rows) }))
	}
	return t
}

func (a *alliance) getRules() panel.Rules {
	return panel.Rules{ValidatorCount: len(a.sites) - 1, ColluderCount: a.colluderCount}
}

func (a *alliance) isAccepted(t *trial, limits thresholds, doColludersPass bool) bool {
	if !panel.IsPassing(t.inspection, limits.inspection) {
		return false
	}
	state := verdict.RunPanel(a.getRules(), t.validators, func(validator int) bool {
		if validator < a.colluderCount {
			return doColludersPass
		}
		return panel.IsPassing(t.measures[validator](), limits.reference)
	})
	return state == protocol.StateAccepted
}

// measureAtHonestValidator returns the statistics of the panel's first honest validator.
func (a *alliance) measureAtHonestValidator(t *trial) check.Statistics {
	seat := slices.IndexFunc(t.validators, func(site int) bool { return site >= a.colluderCount })
	return t.measures[t.validators[seat]]()
}

// calibrateThresholds returns the thresholds when the colluders, as publishers and as validators,
// make every statistic as low as possible, and those when they make it as high as possible.
func (a *alliance) calibrateThresholds() (lowest, highest thresholds) {
	lies := [2]float64{0, check.MaxStatistic}
	inspectionChecks, referenceChecks := screen.ListInspectionChecks(), a.listReferenceChecks()
	var inspections, medians [2][]check.Statistics
	for index, lie := range lies {
		inspections[index] = slices.Repeat([]check.Statistics{repeatValue(lie, inspectionChecks)}, len(a.sites))
		medians[index] = slices.Repeat([]check.Statistics{repeatValue(lie, referenceChecks)}, len(a.sites))
	}
	parallel.RunTasks(len(a.sites)-a.colluderCount, func(task int) {
		site := a.colluderCount + task
		t := a.startTrial(site, screen.NewInspector(), Attack{Name: "calibration", BatchCount: 1}, 0)
		for index, lie := range lies {
			inspections[index][site] = t.inspection
			medians[index][site] = verdict.MeasureCalibration(a.getRules(), t.validators, func(validator int) check.Statistics {
				if validator < a.colluderCount {
					return repeatValue(lie, referenceChecks)
				}
				return t.measures[validator]()
			})
		}
	})
	calibrate := func(index int) thresholds {
		return thresholds{
			check.CalibrateThresholds(inspectionChecks, inspections[index], a.colluderCount),
			check.CalibrateThresholds(referenceChecks, medians[index], a.colluderCount),
		}
	}
	return calibrate(0), calibrate(1)
}

func repeatValue(value float64, checks []check.Check) check.Statistics {
	return slices.Repeat(check.Statistics{value}, len(checks))
}
