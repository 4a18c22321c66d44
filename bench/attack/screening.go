package attack

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
)

// ScreeningOptions describes how batches are screened, and how colluders adapt to that.
type ScreeningOptions struct {
	// ScoresWholeBatch has every validator search each batch, in place of scoring the storage node's summary.
	ScoresWholeBatch bool
	// NodeCount is the number of storage nodes, each with its own window, that a site uploads to in turn.
	NodeCount int
	// Each batch of a colluder is the best of TryCount.
	TryCount int
}

// Screening holds the sites' references and the thresholds that they calibrated.
type Screening struct {
	*Alliance
	ScreeningOptions
	references                                []screen.Reference
	referenceChecks, inspectionChecks         []check.Check
	referenceThresholds, inspectionThresholds []float64
	// exemptions is nil until the calibration has ended.
	exemptions []check.Effect
}

// Outcome counts the verdicts on the batches of one site under one attack.
type Outcome struct {
	// Attack is empty for an honest site.
	Attack        string `json:"attack"`
	Site          int    `json:"site"`
	BatchCount    int    `json:"batch_count"`
	RejectedCount int    `json:"rejected_count"`
	// SummaryCount counts the panels that scored a summary, and SummaryByteCount sums its size.
	SummaryCount     int `json:"summary_count"`
	SummaryByteCount int `json:"summary_byte_count"`
	// Reasons counts the rejections by the check with the highest score.
	Reasons map[string]int `json:"reasons"`
	// MaxStatistics holds each check's largest statistic at the exchange or any honest validator.
	MaxStatistics map[string]float64 `json:"max_statistics"`
}

// NewScreening fits every site's reference, or loads it from the cache, and calibrates the thresholds.
func (a *Alliance) NewScreening(calibration Calibration, options ScreeningOptions) (*Screening, error) {
	s := &Screening{
		Alliance: a, ScreeningOptions: options, references: make([]screen.Reference, a.SiteCount),
		referenceChecks: kind.ListReferenceChecks(a.schema), inspectionChecks: kind.ListInspectionChecks(a.schema),
	}
	err := parallel.RunFallibleTasks(a.SiteCount, func(site int) (err error) {
		drawData := func() *dataset.Dataset { return a.Population.DrawPatients(site, population.HeldOut) }
		s.references[site], err = fitCached(
			a,
			[]any{"reference", site},
			kind.FitReference,
			kind.LoadReference,
			drawData,
		)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, s.calibrateThresholds(calibration)
}

// GetThresholds returns each check's threshold by name.
func (s *Screening) GetThresholds() map[string]float64 {
	thresholds := make(map[string]float64)
	values := slices.Concat(s.referenceThresholds, s.inspectionThresholds)
	for index, c := range slices.Concat(s.referenceChecks, s.inspectionChecks) {
		thresholds[c.Name] = values[index]
	}
	return thresholds
}

// ScreenHonestSites returns the outcome of batchCount successive batches at each honest site.
func (s *Screening) ScreenHonestSites(batchCount int) ([]Outcome, error) {
	outcomes := make([]Outcome, s.SiteCount-s.ColluderCount)
	return outcomes, parallel.RunFallibleTasks(len(outcomes), func(index int) (err error) {
		outcomes[index], err = s.screenStream(s.ColluderCount+index, new(Attack), batchCount)
		return err
	})
}

// ScreenAttacks returns the outcome of batchCount successive batches of each attack at each colluder.
func (s *Screening) ScreenAttacks(attacks []*Attack, batchCount int) ([]Outcome, error) {
	outcomes := make([]Outcome, len(attacks)*s.ColluderCount)
	return outcomes, parallel.RunFallibleTasks(len(outcomes), func(index int) (err error) {
		outcomes[index], err = s.screenStream(index%s.ColluderCount, attacks[index/s.ColluderCount], batchCount)
		return err
	})
}

func (s *Screening) screenStream(site int, attack *Attack, batchCount int) (Outcome, error) {
	outcome := Outcome{
		Attack: attack.Name, Site: site, BatchCount: batchCount,
		Reasons: make(map[string]int), MaxStatistics: make(map[string]float64),
	}
	getBatch, err := s.openStream(site, attack)
	if err != nil {
		return outcome, err
	}
	if s.isColluder(site) && s.TryCount > 1 {
		getBatch = s.selectBestTry(site, getBatch)
	}
	inspectors := make([]screen.Inspector, s.NodeCount)
	for node := range inspectors {
		inspectors[node] = kind.NewInspector(s.schema)
	}
	var failed *check.Check
	for index := range attack.warmUpBatchCount + batchCount {
		// A failed window blocks the generator's later batches.
		if failed == nil || !failed.IsWindow {
			b := getBatch(attack.firstBatchIndex + index)
			inspector := inspectors[index%s.NodeCount]
			inspection := inspector.Inspect(b)
			inspector.Commit(b, inspection, s.inspectionThresholds)
			failed = outcome.findFailure(inspection, s.inspectionChecks, s.inspectionThresholds)
			if failed == nil {
				failed = s.scoreUpload(
					s.newUpload(b, "node"),
					site,
					s.drawPanel(site, attack.firstBatchIndex+index),
					&outcome,
				)
			}
		}
		if failed != nil && index >= attack.warmUpBatchCount {
			outcome.RejectedCount++
			outcome.Reasons[failed.Name]++
		}
	}
	return outcome, nil
}

// scoreUpload returns nil if the panel accepts u. Colluders pass each other's batches, and fail all others.
func (s *Screening) scoreUpload(u upload, publisher int, order []int, outcome *Outcome) (reason *check.Check) {
	if u.summary != nil {
		outcome.SummaryCount++
		outcome.SummaryByteCount += len(u.summary)
	}
	state := runPanel(s.getPanelRules(), order, func(validator int) bool {
		if s.isColluder(validator) {
			return s.isColluder(publisher)
		}
		failed := outcome.findFailure(s.measureUpload(u, validator), s.referenceChecks, s.referenceThresholds)
		reason = cmp.Or(failed, reason)
		return failed == nil
	})
	if state == protocol.StateAccepted {
		return nil
	}
	return reason
}

// findFailure records statistics, and returns the check that they fail most, or nil.
func (o *Outcome) findFailure(statistics check.Statistics, checks []check.Check, thresholds []float64) *check.Check {
	for index, value := range statistics {
		o.MaxStatistics[checks[index].Name] = max(o.MaxStatistics[checks[index].Name], value)
	}
	if score, index := statistics.ComputeScore(thresholds); score > 1 {
		return &checks[index]
	}
	return nil
}
