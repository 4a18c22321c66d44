package records

import (
	"slices"
	"strings"
)

// variant is a unit that a column cannot convert, or the system of a code that it lists without one. The column is
// right if all its results have the same.
type variant struct {
	variantKey
	recordIndex int
	// name is equal for equivalent spellings.
	name, spelling string
}

// variantKey has IssueMixedUnits or IssueMixedSystems, and for the latter the test.
type variantKey struct {
	columnIndex int
	kind        IssueKind
	testIndex   int32
}

func (r *recordEncoder) addVariant(key variantKey, name, spelling string) {
	r.encoded.variants = append(r.encoded.variants, variant{key, len(r.encoded.records), name, spelling})
}

// variantLog holds the variant of each row under one variantKey, as a number from 1.
type variantLog struct {
	numbersByName map[string]int32
	numbersByRow  []int32
	spellings     []string
}

// addVariant omits a cell whose own results disagree. Other patients' results must not change it.
func (c *collector) addVariant(added variant, row int) {
	log := c.variants[added.variantKey]
	if log == nil {
		log = &variantLog{numbersByName: map[string]int32{}}
		c.variants[added.variantKey] = log
	}
	number := log.numbersByName[added.name]
	if number == 0 {
		log.spellings = append(log.spellings, strings.Clone(added.spelling))
		number = int32(len(log.spellings))
		log.numbersByName[strings.Clone(added.name)] = number
	}
	log.numbersByRow = append(log.numbersByRow, make([]int32, max(row+1-len(log.numbersByRow), 0))...)
	if earlier := log.numbersByRow[row]; earlier == 0 {
		log.numbersByRow[row] = number
	} else if earlier != number {
		c.addState(row, added.columnIndex, stateConflicting)
	}
}

// countMixedPatients returns, by column index, the patients who have any variant but the most common one.
func (c *collector) countMixedPatients() map[int]int {
	mixedCounts := map[int]int{}
	for key, log := range c.variants {
		if column := c.columns[key.columnIndex]; len(log.spellings) < 2 {
			if column.rule.Codes == nil {
				c.issues.addIssue(IssueUnconvertedUnit, column.column.Name, 0, log.spellings[0])
			}
			continue
		}
		const severalVariants = -1
		numbersByPatient := make([]int32, c.data.PatientCount)
		for row, number := range log.numbersByRow {
			if own := &numbersByPatient[c.data.Patients[row]]; number == 0 || number == *own || !c.isInScope(row) {
				continue
			} else if *own == 0 {
				*own = number
			} else {
				*own = severalVariants
			}
		}
		counts, totalCount := make([]int, len(log.spellings)+1), 0
		for _, number := range numbersByPatient {
			if number != 0 {
				totalCount++
			}
			if number > 0 {
				counts[number]++
			}
		}
		maxCount := slices.Max(counts)
		mixedCounts[key.columnIndex] = max(mixedCounts[key.columnIndex], totalCount-maxCount)
		c.issues.mergeIssue(&Issue{
			Kind: key.kind, Column: c.columns[key.columnIndex].column.Name, Count: max(totalCount-maxCount, 1),
			Examples: log.spellings,
		})
	}
	return mixedCounts
}
