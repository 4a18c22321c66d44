package table

import (
	"slices"

	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
)

const (
	// maxTrialsPerRow bounds the mean number of later outcomes' levels that are tried for a row, because the search is
	// NP-complete. Beyond it, a level counts as allowed, and batch.DrawValidRows rejects the row if it was not.
	maxTrialsPerRow = 4096
	// maxCachedCount bounds the memory of one step's results.
	maxCachedCount = 1 << 18
)

// levelFilter finds the levels of one outcome with which the later outcomes can satisfy the constraints.
type levelFilter struct {
	// steps holds that outcome and, if isConstrained, each later one that a constraint names.
	steps               []filterStep
	isConstrained       bool
	remainingTrialCount int
}

type filterStep struct {
	column, levelCount int
	// constraints are those of which column is drawn last.
	constraints []*predicate.Predicate
	// inputs are the earlier columns that the constraints of this step and of later ones read.
	inputs []int
	// cache holds the results of checkRows by the codes of inputs.
	cache map[string]bool
}

func newLevelFilter(tableSchema *schema.Schema, column, rowCount int) *levelFilter {
	f := &levelFilter{remainingTrialCount: maxTrialsPerRow * rowCount}
	remaining := slices.Clone(tableSchema.CompiledConstraints())
	var inputs []int
	for _, index := range slices.Backward(chain.OrderColumns(tableSchema)) {
		step := filterStep{column: index, levelCount: tableSchema.Columns[index].LevelCount(), cache: map[string]bool{}}
		remaining = slices.DeleteFunc(remaining, func(constraint *predicate.Predicate) bool {
			isNamed := slices.Contains(constraint.ListColumnIndexes(), index)
			if isNamed {
				step.constraints = append(step.constraints, constraint)
				inputs = append(inputs, constraint.ListColumnIndexes()...)
			}
			return isNamed
		})
		if f.isConstrained = slices.Contains(inputs, index); f.isConstrained {
			inputs = slices.DeleteFunc(inputs, func(input int) bool { return input == index })
			step.inputs = slices.Compact(slices.Sorted(slices.Values(inputs)))
			f.steps = slices.Insert(f.steps, 0, step)
		} else if index == column {
			f.steps = []filterStep{step}
		}
		if index == column {
			break
		}
	}
	return f
}

// checkLevel writes level to the column of steps[index], and reports for each row whether that step and the later
// ones can then satisfy their constraints.
func (f *levelFilter) checkLevel(index int, columns [][]byte, rowCount, level int) []bool {
	step := &f.steps[index]
	for row := range rowCount {
		columns[step.column][row] = byte(level)
	}
	isAllowed := slices.Repeat([]bool{true}, rowCount)
	for _, constraint := range step.constraints {
		for row, truth := range constraint.Evaluate(columns, rowCount) {
			isAllowed[row] = isAllowed[row] && truth != predicate.False
		}
	}
	if index+1 < len(f.steps) {
		f.checkRows(index+1, columns, isAllowed)
	}
	return isAllowed
}

// checkRows clears isAllowed for each row in which no level of steps[index] passes checkLevel.
func (f *levelFilter) checkRows(index int, columns [][]byte, isAllowed []bool) {
	step := &f.steps[index]
	if len(step.cache) > maxCachedCount {
		clear(step.cache)
	}
	var newKeys []string
	key := make([]byte, len(step.inputs))
	readKey := func(row int) {
		for position, input := range step.inputs {
			key[position] = columns[input][row]
		}
	}
	var uncachedRows []int
	for row := range isAllowed {
		if !isAllowed[row] {
			continue
		}
		readKey(row)
		result, isCached := step.cache[string(key)]
		if !isCached {
			newKeys = append(newKeys, string(key))
			step.cache[newKeys[len(newKeys)-1]] = true
		}
		// Until the search below, true may be the placeholder of an earlier row with the same key.
		if isCached && (!result || len(newKeys) == 0) {
			isAllowed[row] = result
		} else {
			uncachedRows = append(uncachedRows, row)
		}
	}
	for _, failedKey := range f.selectUnsatisfiableKeys(index, len(columns), newKeys) {
		step.cache[failedKey] = false
	}
	for _, row := range uncachedRows {
		readKey(row)
		isAllowed[row] = step.cache[string(key)]
	}
}

// selectUnsatisfiableKeys returns the keys for which every level of steps[index] fails, or nil if the trials run out.
func (f *levelFilter) selectUnsatisfiableKeys(index, columnCount int, keys []string) []string {
	step := &f.steps[index]
	columns := make([][]byte, columnCount)
	columns[step.column] = make([]byte, len(keys))
	for trial := 0; trial < step.levelCount && len(keys) > 0; trial++ {
		if f.remainingTrialCount -= len(keys); f.remainingTrialCount < 0 {
			return nil
		}
		if len(step.inputs) > 0 && len(columns[step.inputs[0]]) != len(keys) {
			for position, input := range step.inputs {
				columns[input] = make([]byte, len(keys))
				for row, key := range keys {
					columns[input][row] = key[position]
				}
			}
		}
		// The highest and the lowest level come first, since one of them satisfies an inequality if any level does.
		level, failedKeys := (trial+step.levelCount-1)%step.levelCount, keys[:0]
		for row, isAllowed := range f.checkLevel(index, columns, len(keys), level) {
			if !isAllowed {
				failedKeys = append(failedKeys, keys[row])
			}
		}
		keys = failedKeys
	}
	return keys
}
