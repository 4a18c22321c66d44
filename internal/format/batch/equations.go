package batch

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
)

// A drawn row rarely satisfies an equality of numbers, but always passes it if a cell is missing. Rejection would
// therefore select for missing cells and for the most common levels. See journal/constraints.md.
const (
	// EquationRowCount is the size of the sample that ChooseEquations needs.
	EquationRowCount = 20_000
	// A constraint determines a number if it allows at most one in levelsPerSolution of its levels, in most of
	// probedRowCount rows that break it, and if those are not the same few levels in every row.
	levelsPerSolution, probedRowCount, minDistinctSolutionCount = 16, 500, 3
	// A constraint is solved clause by clause unless one number repairs all but maxUnsolvedShare of the rows that break it.
	maxUnsolvedShare = 0.05
)

// Equation is a constraint that determines a number, by their indexes in the schema. It is part of stored formats.
type Equation struct {
	Constraint int `json:"constraint"`
	Column     int `json:"column"`
	// Clause is 0 for the whole constraint, or else 1 plus an index into its ListClauses.
	Clause int `json:"clause,omitempty"`
}

func (e Equation) getPredicate(tableSchema *schema.Schema) *predicate.Predicate {
	constraint := tableSchema.CompiledConstraints()[e.Constraint]
	if e.Clause == 0 {
		return constraint
	}
	return constraint.ListClauses()[e.Clause-1]
}

// ValidateEquations checks that SolveEquations can apply equations to rows of tableSchema.
func ValidateEquations(tableSchema *schema.Schema, equations []Equation) error {
	constraints := tableSchema.CompiledConstraints()
	for _, e := range equations {
		if e.Constraint < 0 || e.Constraint >= len(constraints) ||
			e.Clause < 0 || e.Clause > len(constraints[e.Constraint].ListClauses()) ||
			!slices.Contains(e.getPredicate(tableSchema).ListColumnIndexes(), e.Column) {
			return fmt.Errorf("clause %d of constraint %d does not name column %d", e.Clause, e.Constraint, e.Column)
		}
	}
	return nil
}

// SolveEquations gives each row that breaks one of equations the nearest level of its column that passes, if any does.
// Its results are part of stored formats.
func (b *Batch) SolveEquations(equations []Equation) {
	for _, e := range equations {
		b.solveEquation(e)
	}
}

// brokenRows holds the cells that a constraint reads, in some of the rows that break it.
type brokenRows struct {
	constraint *predicate.Predicate
	rows       []int
	columns    [][]byte
}

// selectBrokenRows leaves out the rows in which the column of e is missing.
func (b *Batch) selectBrokenRows(e Equation, maxRowCount int) *brokenRows {
	s := &brokenRows{constraint: e.getPredicate(b.Schema), columns: make([][]byte, len(b.Columns))}
	missingCode := b.Schema.Columns[e.Column].MissingCode()
	for row, truth := range s.constraint.Evaluate(b.Columns, b.RowCount) {
		if truth == predicate.False && b.Columns[e.Column][row] != missingCode && len(s.rows) < maxRowCount {
			s.rows = append(s.rows, row)
		}
	}
	s.copyCells(b)
	return s
}

func (s *brokenRows) copyCells(b *Batch) {
	for _, column := range s.constraint.ListColumnIndexes() {
		s.columns[column] = slices.Grow(s.columns[column][:0], len(s.rows))[:len(s.rows)]
		for position, row := range s.rows {
			s.columns[column][position] = b.Columns[column][row]
		}
	}
}

// solveEquation returns the number of rows that no level repairs.
func (b *Batch) solveEquation(e Equation) int {
	s, codes, levelCount := b.selectBrokenRows(
		e,
		b.RowCount,
	), b.Columns[e.Column], b.Schema.Columns[e.Column].LevelCount()
	for trial := 2; trial < 2*levelCount && len(s.rows) > 0; trial++ {
		for position, row := range s.rows {
			// Odd rows search downward first, so that two equally near levels are equally likely.
			offset := trial / 2 * (1 - (trial+row)%2*2)
			s.columns[e.Column][position] = byte(min(max(int(codes[row])+offset, 0), levelCount-1))
		}
		remaining := s.rows[:0]
		for position, truth := range s.constraint.Evaluate(s.columns, len(s.rows)) {
			if row := s.rows[position]; truth == predicate.False {
				remaining = append(remaining, row)
			} else {
				codes[row] = s.columns[e.Column][position]
			}
		}
		if len(remaining) < len(s.rows) {
			s.rows = remaining
			s.copyCells(b)
		}
	}
	return len(s.rows)
}

// isEquation reports whether the constraint of e determines its column in the rows of b.
func (b *Batch) isEquation(e Equation) bool {
	s, levelCount := b.selectBrokenRows(e, probedRowCount), len(b.Schema.Columns[e.Column].Levels())
	solutionCounts, maxSolutionCount := make([]int, len(s.rows)), max(levelCount/levelsPerSolution, 1)
	distinctCount := 0
	for level := range levelCount {
		for position := range s.rows {
			s.columns[e.Column][position] = byte(level)
		}
		isSolution := false
		for position, truth := range s.constraint.Evaluate(s.columns, len(s.rows)) {
			if truth != predicate.False {
				solutionCounts[position], isSolution = solutionCounts[position]+1, true
			}
		}
		if isSolution {
			distinctCount++
		}
	}
	solutionCounts = slices.DeleteFunc(solutionCounts, func(count int) bool { return count == 0 })
	slices.Sort(solutionCounts)
	return len(solutionCounts) > 0 && solutionCounts[len(solutionCounts)/2] <= maxSolutionCount &&
		distinctCount >= minDistinctSolutionCount*solutionCounts[len(solutionCounts)/2]
}

// measureDistortion returns the largest change that solving e makes in its column's distribution function, plus the share
// of its observed cells that stay broken. It does not modify b.
func (b *Batch) measureDistortion(e Equation) float64 {
	original := slices.Clone(b.Columns[e.Column])
	defer copy(b.Columns[e.Column], original)
	brokenCount := b.solveEquation(e)
	var changes [256]float64
	for row, code := range original {
		changes[code]--
		changes[b.Columns[e.Column][row]]++
	}
	cumulative, largest := 0.0, 0.0
	for _, change := range changes {
		cumulative += change
		largest = max(largest, math.Abs(cumulative))
	}
	missingCount := bytes.Count(original, []byte{b.Schema.Columns[e.Column].MissingCode()})
	return (largest + float64(brokenCount)) / float64(b.RowCount-missingCount+1)
}

// measureDeterminedShare returns the share of the observed cells of the column of e in which a distant level would break
// its constraint. It does not modify b.
func (b *Batch) measureDeterminedShare(e Equation) float64 {
	columns, levelCount := slices.Clone(b.Columns), b.Schema.Columns[e.Column].LevelCount()
	columns[e.Column] = slices.Clone(columns[e.Column])
	observedCount := 1.0
	for row, code := range columns[e.Column] {
		if int(code) < levelCount {
			columns[e.Column][row], observedCount = byte((int(code)+levelCount/2)%levelCount), observedCount+1
		}
	}
	return countBrokenRows(e.getPredicate(b.Schema), columns, b.RowCount) / observedCount
}

// listEquations returns e for each number that its predicate determines, unless that names one of laterColumns.
func (b *Batch) listEquations(e Equation, laterColumns []int) (equations []Equation) {
	columns := e.getPredicate(b.Schema).ListColumnIndexes()
	if slices.ContainsFunc(columns, func(column int) bool { return slices.Contains(laterColumns, column) }) {
		return nil
	}
	for _, e.Column = range columns {
		if b.isEquation(e) {
			equations = append(equations, e)
		}
	}
	return equations
}

// listCandidates returns the result of listEquations for constraint index, or for each of its clauses if no single
// number satisfies them all.
func (b *Batch) listCandidates(index int, laterColumns []int) (candidates [][]Equation) {
	whole := b.listEquations(Equation{Constraint: index}, laterColumns)
	clauseCount := len(b.Schema.CompiledConstraints()[index].ListClauses())
	if clauseCount == 1 {
		return [][]Equation{whole}
	}
	if sufficient := slices.DeleteFunc(slices.Clone(whole), b.leavesBrokenRows); len(sufficient) > 0 {
		return [][]Equation{sufficient}
	}
	for clause := range clauseCount {
		if own := b.listEquations(Equation{Constraint: index, Clause: clause + 1}, laterColumns); own != nil {
			candidates = append(candidates, own)
		}
	}
	if candidates == nil {
		return [][]Equation{whole}
	}
	return candidates
}

// leavesBrokenRows reports whether solving e leaves over maxUnsolvedShare of the rows that break it. It does not modify b.
func (b *Batch) leavesBrokenRows(e Equation) bool {
	defer copy(b.Columns[e.Column], slices.Clone(b.Columns[e.Column]))
	brokenCount := countBrokenRows(e.getPredicate(b.Schema), b.Columns, b.RowCount)
	b.solveEquation(e)
	return countBrokenRows(e.getPredicate(b.Schema), b.Columns, b.RowCount) > maxUnsolvedShare*brokenCount
}

func countBrokenRows(constraint *predicate.Predicate, columns [][]byte, rowCount int) (count float64) {
	for _, truth := range constraint.Evaluate(columns, rowCount) {
		if truth == predicate.False {
			count++
		}
	}
	return count
}

// ChooseEquations takes a model's sample, and solves it. It returns the constraints that determine a number and name none
// of laterColumns, in an order in which none breaks an earlier one. Each is solved for the number that it distorts
// least: a small difference cannot be computed from two large numbers that were drawn with errors.
func (b *Batch) ChooseEquations(laterColumns []int) (equations []Equation) {
	// candidates holds, for each remaining constraint or clause, the columns that no chosen one names.
	var candidates [][]Equation
	for index := range b.Schema.CompiledConstraints() {
		candidates = append(candidates, b.listCandidates(index, laterColumns)...)
	}
	for {
		candidates = slices.DeleteFunc(candidates, func(own []Equation) bool { return len(own) == 0 })
		if len(candidates) == 0 {
			return equations
		}
		// The constraint with the fewest choices comes first, before the others have taken them.
		next := slices.MinFunc(candidates, func(first, second []Equation) int { return len(first) - len(second) })
		best, smallest := next[0], math.Inf(1)
		for _, e := range next {
			if distortion := b.measureDistortion(e); distortion < smallest {
				best, smallest = e, distortion
			}
		}
		b.solveEquation(best)
		equations = append(equations, best)
		named := best.getPredicate(b.Schema).ListColumnIndexes()
		for index, own := range candidates {
			candidates[index] = slices.DeleteFunc(
				own,
				func(e Equation) bool { return slices.Contains(named, e.Column) },
			)
		}
	}
}
