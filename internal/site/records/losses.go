package records

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// Losses measures how much of an export the schema and the mapping failed to read. A patient who shares nothing
// with another adds at most 1 to each count, and a record without a patient adds to none.
type Losses struct {
	// PatientCount includes the UnusablePatientCount patients who have no usable row.
	PatientCount, UnusablePatientCount int
	// InformativePatientCount is the number of patients who have a usable row with a value besides its outcomes.
	InformativePatientCount int
	// OmittedPatientCount is the number of patients who lost a row to a doubtful outcome, key or identity.
	OmittedPatientCount int
	// Columns omits the columns that the mapping declares absent.
	Columns []ColumnLosses
	Joins   []JoinLosses
	// Outcomes omits the outcomes that are numbers.
	Outcomes []OutcomeLosses
	// Constraints is in the schema's order.
	Constraints []ConstraintLosses
	// Event is nil unless the table is a course's.
	Event *EventLosses
}

// ConstraintLosses counts the patients who have a usable row for which a constraint is true or false.
type ConstraintLosses struct {
	Text string
	// A patient is in one of these, by most such rows.
	KeptCount, BrokenCount int
	// BrokenShareSum is the sum of each patient's share of broken rows, rounded down.
	BrokenShareSum int
}

// EventLosses counts the patients whose event is at the first of several steps, and those whose event follows it.
type EventLosses struct {
	Name                     string
	AtStartCount, LaterCount int
}

// ColumnLosses counts patients by their cells in one column.
type ColumnLosses struct {
	Name string
	// FirstRowMisreadCount counts the patients whose first row has a lost or altered cell.
	FirstRowMisreadCount int
	// MisreadShareSum is the sum of each patient's share of such cells among those that are not blank, rounded down.
	MisreadShareSum int
	// A patient who has a cell that is not blank is in one of these, by most such cells or, in a tie, by the first. An
	// erased cell is a number that the grid rounds to 0.
	ReadCount, MisreadCount, ErasedCount int
	// MixedCount counts the patients whose unit or code system is not the most common one, and is not converted.
	MixedCount int
	// HasDefaultOutcome marks an outcome that every row has, whether or not the export holds it.
	HasDefaultOutcome bool
	// IsDerived marks a column whose faults are those of the records' times.
	IsDerived bool
}

// JoinLosses describes how well the keys of a joined file match the records.
type JoinLosses struct {
	Name                string
	MatchedPatientCount int
	// UnmatchedPatientCount counts the patients of the joined file whose keys no record has. It is 0
	// unless that file HasPatientIDs.
	UnmatchedPatientCount int
	HasPatientIDs         bool
}

// OutcomeLosses describes an outcome that is a category.
type OutcomeLosses struct {
	Name string
	// UnlabeledCount counts the patients who have a row that is dropped, or whose outcome is blank or the default.
	// VariedCount counts those who have a row whose records disagree, and UnsettledCount those who have either.
	UnlabeledCount, VariedCount, UnsettledCount int
	// Classes is in the order of the column's values.
	Classes []ClassLosses
}

// ClassLosses counts the patients who have a usable row of one class, and those who lose all of theirs.
type ClassLosses struct {
	Name                    string
	KeptCount, DroppedCount int
}

// columnSet is a set of column indexes.
type columnSet [schema.MaxColumnCount / 64]uint64

func (s *columnSet) addColumn(index int) { s[index/64] |= 1 << (index % 64) }

func (s *columnSet) hasColumn(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

// countLosses reads the rows before default values are applied and those that are not isKept are removed.
func (c *collector) countLosses(isKept []bool) Losses {
	isInformative := func(row int) bool {
		return isKept[row] && slices.ContainsFunc(c.columns, func(column *columnEncoder) bool {
			return column.column.Type == schema.TypeImage ||
				(!column.isOutcome && !column.isDerived() && c.data.Columns[column.index][row] != column.missingCode)
		})
	}
	return Losses{
		PatientCount: c.data.PatientCount, InformativePatientCount: c.countPatients(isInformative),
		OmittedPatientCount: c.countPatients(func(row int) bool { return c.isOmitted[row] && c.isInScope(row) }),
		Columns:             c.countColumnLosses(), Joins: c.countJoinLosses(), Outcomes: c.countOutcomeLosses(isKept),
	}
}

// countPatients counts those who have a row for which isCounted.
func (c *collector) countPatients(isCounted func(row int) bool) (count int) {
	hasRow := make([]bool, c.data.PatientCount)
	for row, patient := range c.data.Patients {
		if !hasRow[patient] && isCounted(row) {
			hasRow[patient] = true
			count++
		}
	}
	return count
}

func (c *collector) countOutcomeLosses(isKept []bool) (outcomes []OutcomeLosses) {
	for _, label := range c.columns {
		if !label.isOutcome || label.column.IsNumeric() {
			continue
		}
		isUnlabeled := func(row int) bool {
			return c.isStep(row) && (!isKept[row] || c.data.Columns[label.index][row] == label.missingCode)
		}
		isVaried := func(row int) bool {
			return c.isStep(row) && c.hasVariedOutcome[cellPosition{int32(row), byte(label.index)}]
		}
		outcomes = append(outcomes, OutcomeLosses{
			label.column.Name, c.countPatients(isUnlabeled), c.countPatients(isVaried),
			c.countPatients(func(row int) bool { return isUnlabeled(row) || isVaried(row) }),
			c.countClassLosses(label, isKept),
		})
	}
	return outcomes
}

func (c *collector) countClassLosses(label *columnEncoder, isKept []bool) (classes []ClassLosses) {
	labels := c.data.Columns[label.index]
	for code, name := range label.column.Values {
		hasClass := func(row int) bool {
			return labels[row] == byte(code) || (labels[row] == label.missingCode && label.defaultCode == byte(code))
		}
		keptCount := c.countPatients(func(row int) bool { return isKept[row] && hasClass(row) })
		// A later row of a table with one row per patient is dropped on purpose.
		isReadable := func(row int) bool {
			return !c.data.Schema.HasImages() || c.getState(row, c.data.Schema.ImageIndex()) == 0
		}
		droppedCount := c.countPatients(func(row int) bool {
			return hasClass(row) && c.isInScope(row) && (isKept[row] || c.isOmitted[row] || !isReadable(row))
		}) - keptCount
		classes = append(classes, ClassLosses{name, keptCount, droppedCount})
	}
	return classes
}

func (c *collector) countColumnLosses() (columns []ColumnLosses) {
	mixedCounts := c.countMixedPatients()
	for _, column := range c.columns {
		columns = append(columns, ColumnLosses{Name: column.column.Name, MixedCount: mixedCounts[column.index]})
	}
	c.countCellLosses(columns)
	for index, column := range c.columns {
		if c.data.RowCount() > 0 && !column.rule.Absent && columns[index] == (ColumnLosses{Name: column.column.Name}) {
			c.issues.mergeIssue(&Issue{Kind: IssueEmptyColumn, Column: column.column.Name, Count: c.data.RowCount()})
		}
		columns[index].IsDerived = column.isDerived()
		columns[index].HasDefaultOutcome = column.isOutcome && column.defaultCode != column.missingCode
	}
	return slices.DeleteFunc(columns, func(losses ColumnLosses) bool {
		return c.columns[c.data.Schema.FindColumn(losses.Name)].rule.Absent
	})
}

// countJoinLosses describes each join once, although input files with different headers load it separately.
func (c *collector) countJoinLosses() (losses []JoinLosses) {
	tablesByJoin := map[int][]*joinedTable{}
	for _, table := range c.joins {
		tablesByJoin[table.joinIndex] = append(tablesByJoin[table.joinIndex], table)
	}
	for _, index := range slices.Sorted(maps.Keys(tablesByJoin)) {
		tables := tablesByJoin[index]
		lacksPatientIDs := func(table *joinedTable) bool { return !table.hasPatientIDs }
		join := JoinLosses{Name: tables[0].name, HasPatientIDs: !slices.ContainsFunc(tables, lacksPatientIDs)}
		if join.HasPatientIDs {
			join.UnmatchedPatientCount = countUnmatchedPatients(tables)
		}
		for _, matchedJoins := range c.joinsByPatient {
			join.MatchedPatientCount += int(matchedJoins >> index & 1)
		}
		losses = append(losses, join)
	}
	return losses
}
