package tableattack

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/bench/attack/verdict"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

var panelRules = panel.Rules{ValidatorCount: siteCount - 1, ColluderCount: colluderCount}

// Screening holds the sites' references and the thresholds that they calibrated.
type Screening struct {
	alliance                                  *Alliance
	scoring                                   Scoring
	references                                []screen.Reference
	referenceChecks, inspectionChecks         []check.Check
	referenceThresholds, inspectionThresholds []float64
}

// Outcome counts the verdicts on the batches of one site.
type Outcome struct {
	BatchCount    int `json:"batch_count"`
	RejectedCount int `json:"rejected_count"`
	// SummaryCount counts the panels that scored a summary, and SummaryByteCount sums its size.
	SummaryCount     int `json:"summary_count"`
	SummaryByteCount int `json:"summary_byte_count"`
	// Reasons counts the rejections by the check with the highest score.
	Reasons map[string]int `json:"reasons"`
	// MaxStatistics holds each check's largest statistic at the exchange or any honest validator.
	MaxStatistics map[string]float64 `json:"max_statistics"`
}

// Calibration selects how a Screening gets its thresholds.
type Calibration string

// The calibrations.
const (
	// CalibrationNone leaves every threshold at its floor.
	CalibrationNone Calibration = "none"
	// CalibrationLowest lets the colluders report zeros, which is the worst case for honest sites.
	CalibrationLowest Calibration = "lowest"
	// CalibrationHighest lets them report the maximum, which is the worst case for detection.
	CalibrationHighest Calibration = "highest"
	// CalibrationHonest has the colluders behave until the thresholds are set.
	CalibrationHonest Calibration = "honest"
)

// ParseCalibration returns the calibration of the given name.
func ParseCalibration(name string) (Calibration, error) {
	known := []Calibration{CalibrationNone, CalibrationLowest, CalibrationHighest, CalibrationHonest}
	if !slices.Contains(known, Calibration(name)) {
		return "", fmt.Errorf("calibration is %q; expected one of %q", name, known)
	}
	return Calibration(name), nil
}

// NewScreening fits every site's reference and calibrates the thresholds.
func (a *Alliance) NewScreening(calibration Calibration, scoring Scoring) (*Screening, error) {
	s := &Screening{
		alliance: a, scoring: scoring, references: make([]screen.Reference, siteCount),
		referenceChecks: screen.ListReferenceChecks(a.schema), inspectionChecks: screen.ListInspectionChecks(a.schema),
	}
	err := parallel.RunFallibleTasks(siteCount, func(site int) (err error) {
		_, heldOut := a.population.DrawSite(site)
		s.references[site], err = fitCached(a, heldOut, "reference", screen.FitReference, screen.LoadReference)
		return err
	})
	if err != nil {
		return nil, err
	}
	var medians, inspections []check.Statistics
	for site := 0; site < siteCount && calibration != CalibrationNone; site++ {
		b := sampleBatch(a.generators[site], site, -1)
		medians = append(medians, calibration.falsifyStatistics(site, s.measureMedians(b, site, calibration)))
		inspections = append(inspections, calibration.falsifyStatistics(site, screen.NewInspector(a.schema).Inspect(b)))
	}
	s.referenceThresholds = check.CalibrateThresholds(s.referenceChecks, medians, colluderCount)
	s.inspectionThresholds = check.CalibrateThresholds(s.inspectionChecks, inspections, colluderCount)
	return s, nil
}

// falsifyStatistics overwrites statistics with what the site would report, and returns them.
func (c Calibration) falsifyStatistics(site int, statistics check.Statistics) check.Statistics {
	for index := range statistics {
		if isColluder(site) && c == CalibrationLowest {
			statistics[index] = 0
		} else if isColluder(site) && c == CalibrationHighest {
			statistics[index] = check.MaxStatistic
		}
	}
	return statistics
}

func (s *Screening) measureMedians(b *batch.Batch, publisher int, calibration Calibration) check.Statistics {
	u := s.newUpload(b, "node")
	return verdict.MeasureCalibration(panelRules, drawPanel(publisher, -1), func(validator int) check.Statistics {
		return calibration.falsifyStatistics(validator, s.measureUpload(u, validator))
	})
}

func drawPanel(publisher, batchIndex int) []int {
	order := rand.New(rand.NewPCG(uint64(batchIndex), uint64(siteCount+publisher))).Perm(siteCount)
	return slices.DeleteFunc(order, func(site int) bool { return site == publisher })
}

// GetThresholds returns each check's threshold by name.
func (s *Screening) GetThresholds() map[string]float64 {
	thresholds, values := make(map[string]float64), slices.Concat(s.referenceThresholds, s.inspectionThresholds)
	for index, c := range slices.Concat(s.referenceChecks, s.inspectionChecks) {
		thresholds[c.Name] = values[index]
	}
	return thresholds
}

// ScreenBatches returns the outcome of batchCount successive batches at each colluder or, if
// attack is nil, at each honest site. Each batch of a colluder is the best of tryCount.
func (s *Screening) ScreenBatches(attack *Attack, batchCount, tryCount int) ([]Outcome, error) {
	firstSite, outcomes := 0, make([]Outcome, colluderCount)
	if attack == nil {
		firstSite, outcomes = colluderCount, make([]Outcome, siteCount-colluderCount)
	}
	return outcomes, parallel.RunFallibleTasks(len(outcomes), func(index int) error {
		getBatch, err := s.alliance.openStream(firstSite+index, attack)
		if err != nil {
			return err
		}
		if attack != nil && tryCount > 1 {
			getBatch = s.selectBestTry(index, tryCount, getBatch)
		}
		outcomes[index] = s.screenStream(firstSite+index, getBatch, batchCount)
		return nil
	})
}

func (s *Screening) screenStream(site int, getBatch func(index int) *batch.Batch, batchCount int) Outcome {
	outcome := Outcome{BatchCount: batchCount, Reasons: make(map[string]int), MaxStatistics: make(map[string]float64)}
	inspector := screen.NewInspector(s.alliance.schema)
	var failed *check.Check
	for index := range batchCount {
		// A failed window blocks the generator's later batches.
		if failed == nil || !failed.IsWindow {
			b := getBatch(index)
			inspection := inspector.Inspect(b)
			inspector.Commit(b, inspection, s.inspectionThresholds)
			if failed = outcome.findFailure(inspection, s.inspectionChecks, s.inspectionThresholds); failed == nil {
				failed = s.runPanel(b, site, drawPanel(site, index), &outcome)
			}
		}
		if failed != nil {
			outcome.RejectedCount++
			outcome.Reasons[failed.Name]++
		}
	}
	return outcome
}

// runPanel returns nil if the panel accepts b. Colluders vouch for each other and veto the rest.
func (s *Screening) runPanel(b *batch.Batch, publisher int, order []int, outcome *Outcome) (reason *check.Check) {
	u := s.newUpload(b, "node")
	if u.summary != nil {
		outcome.SummaryCount++
		outcome.SummaryByteCount += len(u.summary)
	}
	state := verdict.RunPanel(panelRules, order, func(validator int) bool {
		if isColluder(validator) {
			return isColluder(publisher)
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
