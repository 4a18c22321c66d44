// Package table screens synthetic tables for poisoned labels and planted triggers.
//
// Most statistics are lower confidence bounds on an effect size, such as an odds ratio. Honest
// hospitals differ by moderate effects over many rows, which any test of significance would
// flag, whereas a backdoor needs an extreme effect. See docs/design/screening.md.
package table

import "cirrus.example/cirrus/internal/format/check"

// The indexes of the reference checks.
const (
	labelShareIndex = iota
	labelSignalIndex
	labelRangeIndex
	labelPairIndex
	labelSubgroupIndex
	labelDeficitIndex
	labelNoiseIndex
	referenceCheckCount
)

// The indexes of the inspection checks.
const (
	valueLabelIndex = iota
	valuePairIndex
	windowLabelIndex
	windowPairIndex
	repeatedRowsIndex
	labelFloorIndex
)

const retrainAdvice = " If the records are right, privacy noise is the likely cause: " +
	"train with more patients or a larger epsilon."

// referenceFloors holds the lowest threshold of each reference check.
var referenceFloors = check.CalibrateThresholds(ListReferenceChecks(), nil, 0)

// ListReferenceChecks describes the statistics of Reference.Measure.
func ListReferenceChecks() []check.Check {
	return []check.Check{
		labelShareIndex: {
			Name:    "label_share",
			Floor:   25,
			Factor:  2,
			Ceiling: check.MaxStatistic,
			Advice:  "A label that is rare at other hospitals fills most of the batch. Check that label values are not swapped.",
		},
		labelSignalIndex: {Name: "label_signal", Floor: 0.6, Factor: 1.5, Ceiling: 0.9,
			Advice: "The label does not depend on the other columns as it does at other hospitals. " +
				"Check that label values are not swapped or joined to the wrong rows." + retrainAdvice},
		labelRangeIndex: {
			Name:    "label_range",
			Floor:   12,
			Factor:  2,
			Ceiling: check.MaxStatistic,
			Advice: "One range or category of a column almost decides the label. " +
				"Check for a code or default value that is recorded only after the outcome." + retrainAdvice,
		},
		labelPairIndex: {
			Name:    "label_pair",
			Floor:   6,
			Factor:  2,
			Ceiling: check.MaxStatistic,
			Advice: "A combination of two columns has a label rate that neither column explains. " +
				"Check for merged cohorts or test records." + retrainAdvice,
		},
		labelSubgroupIndex: {
			Name:    "label_subgroup",
			Floor:   4,
			Factor:  2.5,
			Ceiling: check.MaxStatistic,
			Advice: "A combination of three or more columns has a label rate that similar rows do not share. " +
				"Check for merged cohorts or test records." + retrainAdvice,
		},
		labelDeficitIndex: {Name: "label_deficit", Floor: 20, Factor: 2.5, Ceiling: check.MaxStatistic,
			Advice: "A large group of rows almost never has a label that similar rows often have. " +
				"Check for a department whose outcomes are not recorded." + retrainAdvice},
		labelNoiseIndex: {
			Name:    "label_noise",
			Floor:   1.8,
			Factor:  1.1,
			Ceiling: 2.4,
			Advice: "A label is much more common than at other hospitals, and depends much less on the other columns. " +
				"Check for labels that are wrong at random." + retrainAdvice,
		},
	}
}

// The lowest thresholds of the inspection checks on one batch. Those of a window are higher,
// because its failure blocks a generator for good.
const (
	valueLabelFloor = 5
	valuePairFloor  = 4
)

// ListInspectionChecks describes the statistics of Inspector.Inspect.
func ListInspectionChecks() []check.Check {
	const advice = " Check for placeholder values and duplicated records." + retrainAdvice
	return []check.Check{
		valueLabelIndex: {Name: "value_label", Floor: valueLabelFloor, Factor: 2.5, Ceiling: check.MaxStatistic,
			Advice: "One exact value has a label rate far from that of the values next to it." + advice},
		valuePairIndex: {
			Name:    "value_pair",
			Floor:   valuePairFloor,
			Factor:  2.5,
			Ceiling: check.MaxStatistic,
			Advice:  "Two exact values occur together in one class far more often than the values next to them." + advice,
		},
		windowLabelIndex: {
			Name:     "window_value_label",
			Floor:    8,
			Factor:   2.5,
			Ceiling:  check.MaxStatistic,
			IsWindow: true,
			Advice:   "Over this generator's recent batches, one exact value has an outlying label rate." + advice,
		},
		windowPairIndex: {
			Name:     "window_value_pair",
			Floor:    5,
			Factor:   2.5,
			Ceiling:  check.MaxStatistic,
			IsWindow: true,
			Advice:   "Over this generator's recent batches, two exact values occur together too often in one class." + advice,
		},
		repeatedRowsIndex: {Name: "repeated_rows", Floor: repeatedRowsFloor, Factor: repeatedRowsFactor,
			Ceiling: check.MaxStatistic,
			Advice:  "The batch consists of copies of a few rows." + advice},
		labelFloorIndex: {
			Name:    "label_floor",
			Floor:   labelFloorFloor,
			Factor:  labelFloorFactor,
			Ceiling: labelFloorCeiling,
			Advice: "Even the rows of the lowest risk often have the rarer label, as if labels were flipped at random. " +
				"Check for labels that are joined to the wrong rows." + retrainAdvice,
		},
	}
}
