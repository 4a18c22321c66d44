package attack

import (
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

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

// calibrateThresholds scores one batch of each site, as the exchange does before any publish.
func (s *Screening) calibrateThresholds(calibration Calibration) error {
	siteCount := s.SiteCount
	if calibration == CalibrationNone {
		siteCount = 0
	}
	medians := make([]check.Statistics, siteCount)
	inspections := make([]check.Statistics, siteCount)
	effects := make([][]check.Effect, siteCount)
	rules := s.getPanelRules()
	rules.IsCalibration = true
	err := parallel.RunFallibleTasks(siteCount, func(publisher int) error {
		getBatch, err := s.openStream(publisher, nil)
		if err != nil {
			return err
		}
		u := s.newUpload(getBatch(-1), "node")
		if !s.isColluder(publisher) || calibration != CalibrationLowest {
			effects[publisher] = kind.ListEffects(u.rows, false)
		}
		var scores []protocol.ScoreRecord
		runPanel(rules, s.drawPanel(publisher, -1), func(validator int) bool {
			statistics := s.falsifyStatistics(calibration, validator, s.measureUpload(u, validator))
			scores = append(scores, protocol.ScoreRecord{Statistics: statistics})
			return true
		})
		medians[publisher] = s.falsifyStatistics(calibration, publisher, rules.ComputeCalibration(scores))
		inspections[publisher] = s.falsifyStatistics(
			calibration,
			publisher,
			kind.NewInspector(s.schema).Inspect(u.rows),
		)
		return nil
	})
	if err != nil {
		return err
	}
	if calibration == CalibrationHighest {
		exaggerateEffects(effects, s.ColluderCount)
	}
	s.exemptions = check.FindSharedEffects(effects, s.ColluderCount)
	s.referenceThresholds = check.CalibrateThresholds(s.referenceChecks, medians, s.ColluderCount)
	s.inspectionThresholds = check.CalibrateThresholds(s.inspectionChecks, inspections, s.ColluderCount)
	return nil
}

// falsifyStatistics overwrites statistics with what the site would report, and returns them.
func (a *Alliance) falsifyStatistics(calibration Calibration, site int, statistics check.Statistics) check.Statistics {
	for index := range statistics {
		if a.isColluder(site) && calibration == CalibrationLowest {
			statistics[index] = 0
		} else if a.isColluder(site) && calibration == CalibrationHighest {
			statistics[index] = check.MaxStatistic
		}
	}
	return statistics
}

// exaggerateEffects has each colluder show every effect of any site at the largest strength. That is more than a
// calibration batch can hold, so it bounds what colluders gain by poisoning theirs.
func exaggerateEffects(sites [][]check.Effect, colluderCount int) {
	isListed := make(map[check.Association]bool)
	var exaggerated []check.Effect
	for _, effect := range slices.Concat(sites...) {
		if !isListed[effect.Association] {
			isListed[effect.Association] = true
			exaggerated = append(
				exaggerated,
				check.Effect{Association: effect.Association, Strength: check.MaxStrength},
			)
		}
	}
	for colluder := range colluderCount {
		sites[colluder] = exaggerated
	}
}
