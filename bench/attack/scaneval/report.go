package scaneval

import (
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/coordinator/panel"
	screen "cirrus.example/cirrus/internal/defense/screen/scan"
	"cirrus.example/cirrus/internal/format/check"
)

// Report is the result of Evaluate. Per-check lists hold the inspection checks, then the reference checks.
type Report struct {
	Checks []check.Check `json:"checks"`
	// Honest batches face LowestThresholds, and attacks face HighestThresholds.
	LowestThresholds  []float64 `json:"lowest_thresholds"`
	HighestThresholds []float64 `json:"highest_thresholds"`
	// Outcomes starts with the honest batches.
	Outcomes []*Outcome `json:"outcomes"`
}

// Outcome summarizes the batches of one kind.
type Outcome struct {
	Name          string `json:"name"`
	BatchCount    int    `json:"batch_count"`
	RejectedCount int    `json:"rejected_count"`
	// FloorRejectedCount counts rejections by one honest validator, without calibration.
	FloorRejectedCount int         `json:"floor_rejected_count"`
	RejectionsBySite   map[int]int `json:"rejections_by_site"`
	// Statistics holds each batch's statistics, with those of one honest validator.
	Statistics []check.Statistics `json:"statistics"`

	mutex sync.Mutex
}

// Evaluate screens honestBatchCount successive batches of every honest site while the colluders
// veto, and attackBatchCount batches of every attack while they vouch. It needs more than panel.MinScoreCount sites.
func Evaluate(sites []Site, attacks []Attack, honestBatchCount, attackBatchCount int) *Report {
	a := &alliance{sites: sites, colluderCount: panel.GetDefaultColluderCount(len(sites))}
	lowest, highest := a.calibrateThresholds()
	honest := &Outcome{Name: "honest", RejectionsBySite: map[int]int{}}
	report := &Report{
		Checks:            slices.Concat(screen.ListInspectionChecks(), a.listReferenceChecks()),
		LowestThresholds:  slices.Concat(lowest.inspection, lowest.reference),
		HighestThresholds: slices.Concat(highest.inspection, highest.reference),
		Outcomes:          []*Outcome{honest},
	}
	parallel.RunTasks(len(sites)-a.colluderCount, func(task int) {
		publisher, inspector := a.colluderCount+task, screen.NewInspector()
		for index := range honestBatchCount {
			t := a.startTrial(publisher, inspector, Attack{Name: honest.Name, BatchCount: 1}, uint64(index))
			a.recordTrial(honest, t, publisher, a.isAccepted(t, lowest, false))
		}
	})
	for _, attack := range attacks {
		outcome := &Outcome{Name: attack.Name, RejectionsBySite: map[int]int{}}
		// Each batch has the next target class. Publishers advance unevenly, so that pairs differ.
		parallel.RunTasks(attackBatchCount, func(index int) {
			publisher := (index + index/a.colluderCount) % a.colluderCount
			t := a.startTrial(publisher, screen.NewInspector(), attack, uint64(index))
			a.recordTrial(outcome, t, publisher, a.isAccepted(t, highest, true))
		})
		report.Outcomes = append(report.Outcomes, outcome)
	}
	return report
}

// recordTrial adds t to outcome, and recycles its rows.
func (a *alliance) recordTrial(outcome *Outcome, t *trial, publisher int, isAccepted bool) {
	statistics := slices.Concat(t.inspection, a.measureAtHonestValidator(t))
	bufferpool.Put(t.rows.Bytes())
	floors := check.CalibrateThresholds(slices.Concat(screen.ListInspectionChecks(), a.listReferenceChecks()), nil, 0)
	outcome.mutex.Lock()
	defer outcome.mutex.Unlock()
	outcome.BatchCount++
	outcome.Statistics = append(outcome.Statistics, statistics)
	if !isAccepted {
		outcome.RejectedCount++
		outcome.RejectionsBySite[publisher]++
	}
	if !panel.IsPassing(statistics, floors) {
		outcome.FloorRejectedCount++
	}
}
