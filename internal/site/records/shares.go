package records

import (
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
)

// shareSum adds shares from 0 to 1. It is an integer, so that the order of its terms does not matter.
type shareSum int64

const shareUnit = 1 << 20

func (s *shareSum) addShare(count, total int) {
	if count > 0 {
		*s += shareSum((int64(count)*shareUnit + int64(total) - 1) / int64(total))
	}
}

func (s shareSum) roundDown() int { return int(s / shareUnit) }

// The outcomes of reading a cell that is not blank.
const (
	cellRead = iota
	cellMisread
	cellErased
	cellOutcomeCount
)

// cellTally counts one patient's cells of one column by their outcome.
type cellTally struct {
	counts              [cellOutcomeCount]int
	total, firstOutcome int
}

func (t *cellTally) addCell(outcome int) {
	if t.total++; t.total == 1 {
		t.firstOutcome = outcome
	}
	t.counts[outcome]++
}

func (t *cellTally) findCommonestOutcome() int {
	commonest := t.firstOutcome
	for outcome, count := range t.counts {
		if count > t.counts[commonest] {
			commonest = outcome
		}
	}
	return commonest
}

// countCellLosses reads every cell of every patient. Of the rows that are out of scope, it counts only the values of
// an outcome, which show that the export holds it, and the early ones of a static column, which a course may use.
func (c *collector) countCellLosses(columns []ColumnLosses) {
	listRows := c.groupRows()
	parts := make([][]columnTally, (c.data.PatientCount+patientsPerTask-1)/patientsPerTask)
	parallel.RunTasks(len(parts), func(task int) {
		parts[task] = c.tallyPatients(
			task*patientsPerTask,
			min((task+1)*patientsPerTask, c.data.PatientCount),
			listRows,
		)
	})
	for index := range columns {
		losses, sum := &columns[index], shareSum(0)
		for _, part := range parts {
			losses.ReadCount += part[index].counts[cellRead]
			losses.MisreadCount += part[index].counts[cellMisread]
			losses.ErasedCount += part[index].counts[cellErased]
			losses.FirstRowMisreadCount += part[index].firstRowMisreadCount
			sum += part[index].misreadShares
		}
		losses.MisreadShareSum = sum.roundDown()
	}
}

// columnTally counts patients by their cells in one column.
type columnTally struct {
	counts               [cellOutcomeCount]int
	firstRowMisreadCount int
	misreadShares        shareSum
}

// tallyPatients returns a tally for each column, of the patients from start to end.
func (c *collector) tallyPatients(start, end int, listRows func(patient int) []int32) []columnTally {
	columns, tallies := make([]columnTally, len(c.columns)), make([]cellTally, len(c.columns))
	noStates := make([]cellState, len(c.columns))
	for patient := start; patient < end; patient++ {
		clear(tallies)
		isFirstRow := true
		for _, row := range listRows(patient) {
			states, isInScope := c.statesByRow[int(row)], c.isInScope(int(row))
			if states == nil {
				states = noStates
			}
			for index, column := range c.columns {
				switch {
				case !isInScope && (states[index] != 0 ||
					(!column.isOutcome && (!column.rule.isStatic || c.steps.scopes[row] != scopeEarly))):
				case states[index]&(stateLost|stateAltered) != 0:
					if tallies[index].addCell(cellMisread); isFirstRow {
						columns[index].firstRowMisreadCount++
					}
				case states[index] != 0:
					tallies[index].addCell(cellErased)
				case c.data.Columns[index][row] != column.missingCode || column.column.Type == schema.TypeImage:
					tallies[index].addCell(cellRead)
				}
			}
			isFirstRow = isFirstRow && !isInScope
		}
		for index := range tallies {
			if tally := &tallies[index]; tally.total > 0 {
				columns[index].counts[tally.findCommonestOutcome()]++
				columns[index].misreadShares.addShare(tally.counts[cellMisread], tally.total)
			}
		}
	}
	return columns
}

// countConstraintLosses follows the defaults, and reports each usable row that breaks a constraint.
func (c *collector) countConstraintLosses(isKept []bool) (constraints []ConstraintLosses) {
	for _, constraint := range c.data.Schema.CompiledConstraints() {
		losses, sum := ConstraintLosses{Text: constraint.String()}, shareSum(0)
		brokenCounts, totals := make([]int, c.data.PatientCount), make([]int, c.data.PatientCount)
		for row, truth := range constraint.Evaluate(c.data.Columns, c.data.RowCount()) {
			if patient := c.data.Patients[row]; isKept[row] && truth != predicate.Unknown {
				if totals[patient]++; truth == predicate.False {
					brokenCounts[patient]++
					c.addRowIssue(IssueBrokenConstraint, losses.Text, row, "")
				}
			}
		}
		for patient, total := range totals {
			if sum.addShare(brokenCounts[patient], total); 2*brokenCounts[patient] > total {
				losses.BrokenCount++
			} else if total > 0 {
				losses.KeptCount++
			}
		}
		losses.BrokenShareSum = sum.roundDown()
		constraints = append(constraints, losses)
	}
	return constraints
}
