package protocol

import "cirrus.example/cirrus/internal/format/check"

// CalibrationSet holds one Calibration of each site, sorted by check, so that a further one yields new thresholds
// without a pass over the others. The zero value is empty.
type CalibrationSet struct {
	siteCount             int
	reference, inspection checkColumns
	effects               check.EffectSet
}

// checkColumns holds, for each check, the statistics of the sites whose calibration included it.
type checkColumns []check.SortedValues[float64]

// NewCalibrationSet takes one calibration of each site.
func NewCalibrationSet(sites []Calibration) *CalibrationSet {
	set := new(CalibrationSet)
	for _, site := range sites {
		set.AddCalibration(site)
	}
	return set
}

// AddCalibration adds a site.
func (s *CalibrationSet) AddCalibration(site Calibration) {
	site = site.resolveIgnored()
	s.siteCount++
	s.reference.addStatistics(site.Reference)
	s.inspection.addStatistics(site.Inspection)
	s.effects.AddEffects(site.Effects)
}

// RemoveCalibration undoes an AddCalibration of an equal site.
func (s *CalibrationSet) RemoveCalibration(site Calibration) {
	site = site.resolveIgnored()
	s.siteCount--
	s.reference.removeStatistics(site.Reference)
	s.inspection.removeStatistics(site.Inspection)
	s.effects.RemoveEffects(site.Effects)
}

func (c Calibration) resolveIgnored() Calibration {
	if c.IsIgnored {
		return Calibration{Reference: c.Reference.MakeZeros(), Inspection: c.Inspection.MakeZeros()}
	}
	return c
}

func (c *checkColumns) addStatistics(statistics check.Statistics) {
	for index, value := range statistics {
		if index == len(*c) {
			*c = append(*c, nil)
		}
		(*c)[index].InsertValue(value)
	}
}

func (c *checkColumns) removeStatistics(statistics check.Statistics) {
	for index, value := range statistics {
		(*c)[index].RemoveValue(value)
	}
}

// computeThresholds takes each threshold from the sites whose calibration included the check. A check
// that was added to a calibrated table has its highest threshold until enough of them have.
func (c *checkColumns) computeThresholds(checks []check.Check, siteCount, colluderCount int) []float64 {
	thresholds := make([]float64, len(checks))
	for index, declared := range checks {
		var measured check.SortedValues[float64]
		if index < len(*c) {
			measured = (*c)[index]
		}
		thresholds[index] = declared.ComputeThreshold(measured, colluderCount)
		if declared.Factor > 0 && siteCount > 2*colluderCount && len(measured) <= 2*colluderCount {
			thresholds[index] = declared.GetMaxThreshold()
		}
	}
	return thresholds
}

// CalibrateThresholds sets the thresholds, Exemptions and IsCalibrated from each member's calibration.
func (t *Table) CalibrateThresholds(sites []Calibration, colluderCount int) {
	t.calibrateFromSet(NewCalibrationSet(sites), colluderCount)
}

func (t *Table) calibrateFromSet(set *CalibrationSet, colluderCount int) {
	t.IsCalibrated = set.siteCount > 2*colluderCount
	t.Exemptions = set.effects.FindShared(colluderCount)
	t.ReferenceThresholds = set.reference.computeThresholds(t.ReferenceChecks, set.siteCount, colluderCount)
	t.InspectionThresholds = set.inspection.computeThresholds(t.InspectionChecks, set.siteCount, colluderCount)
}
