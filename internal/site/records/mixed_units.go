package records

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/site/records/quantity"
)

// statedUnit is a unit in a column that converts none. Its kind is the issue to report if it conflicts with another.
type statedUnit struct {
	issueKey
	unit string
	// mayBeWard lowers the issue of a conflict with this unit to IssueIgnoredUnit.
	mayBeWard bool
}

// unitUsage counts the cells of one block that have a statedUnit.
type unitUsage struct {
	statedUnit
	firstLine, cellCount int
	columnIndex          int
	file                 string
	// resultCells is nil unless a later record may withdraw the cells.
	resultCells []resultCell
}

// resultCell has the index of a record in its block, which addUnitUsages replaces with one of withdrawalLog.results.
type resultCell struct{ index, line int }

// unitLog lists the units of one block in the order of their first cells.
type unitLog struct {
	usages        []unitUsage
	indexesByUnit map[statedUnit]int
}

func (b *encodedBlock) addUnit(key statedUnit, row, columnIndex int) {
	if key.unit == "" {
		return
	}
	log := &b.units
	index, exists := log.indexesByUnit[key]
	if !exists {
		index, key.unit = len(log.usages), strings.Clone(key.unit)
		log.indexesByUnit[key] = index
		log.usages = append(log.usages, unitUsage{statedUnit: key, firstLine: b.lines[row], columnIndex: columnIndex})
	}
	usage := &log.usages[index]
	usage.cellCount++
	if b.results != nil && slices.Contains(b.results[row].columnIndexes, columnIndex) {
		usage.resultCells = append(usage.resultCells, resultCell{row, b.lines[row]})
	}
}

// logStatedUnit logs the unit of a readable cell if its column has no schema unit and no factors. unit is the result
// of getUnit. A field that may describe another value is logged under IssueIgnoredUnit, which fails no command.
func (e *blockEncoder) logStatedUnit(fields *qualifiers, unit string, row, columnIndex int, encoded *encodedBlock) {
	encoder := e.cellEncoders[columnIndex]
	if encoder.column.Unit != "" || len(encoder.factors) > 0 || !encoder.column.IsNumeric() || encoded.isSkipped[row] {
		return
	}
	isOwnField := fields.impliedSuffix == "" || (fields.impliedSuffix == unitSuffix && !encoder.hasDeclaredUnit)
	mayBeWard := false
	if unit == "" && fields.ignoredUnits != nil {
		unit = e.getUnitText(fields.ignoredUnits, row)
		isAdjacent := fields.ignoredSuffix == adjacentUnitSuffix
		isOwnField = isAdjacent && !encoder.hasDeclaredUnit
		mayBeWard = isAdjacent && encoder.mayBeWard(unit) &&
			(len(unit) <= maxWardCodeLength || parseAgeUnit(unit) == "")
		if mayBeWard && (wardPattern.MatchString(unit) || strings.EqualFold(unit, "day")) {
			unit = ""
		}
	}
	if unit == "" || !isOwnField {
		encoded.addUnit(statedUnit{issueKey{IssueIgnoredUnit, encoder.column.Name}, unit, false}, row, columnIndex)
		unit, mayBeWard = encoder.declaredUnit, false
	}
	encoded.addUnit(statedUnit{issueKey{IssueMixedUnits, encoder.column.Name}, unit, mayBeWard}, row, columnIndex)
}

// addUnitUsages compares the units of a merged block, but defers those of results that may yet be withdrawn.
func (c *collector) addUnitUsages(block *encodedBlock, file string) {
	for _, usage := range block.units.usages {
		if !quantity.IsKnownUnit(usage.unit) && parseAgeUnit(usage.unit) == "" {
			continue
		}
		usage.file = file
		if usage.resultCells == nil {
			c.reportMixedUnits(usage)
			continue
		}
		isSkipped := func(cell resultCell) bool { return block.isSkipped[cell.index] }
		usage.resultCells = slices.DeleteFunc(usage.resultCells, isSkipped)
		for index, cell := range usage.resultCells {
			record := block.results[cell.index]
			usage.resultCells[index].index = record.position + slices.Index(record.columnIndexes, usage.columnIndex)
		}
		c.withdrawalLog.unitUsages = append(c.withdrawalLog.unitUsages, usage)
	}
}

// indexLowestRanks returns the lowest rank of the remaining results that state a unit, or math.MaxInt32, for each
// match key that has a preliminary or corrected result. The keys have the code 0.
func (c *collector) indexLowestRanks() map[loggedResult]int32 {
	ranksByKey := map[loggedResult]int32{}
	hasValue := func(result loggedResult) bool { return result.code != c.encoders[result.columnIndex].missingCode }
	for _, result := range c.withdrawalLog.results {
		if result.rank%ranksPerMinute != 0 && hasValue(result) {
			ranksByKey[result.buildMatchKey(0)] = math.MaxInt32
		}
	}
	for _, usage := range c.withdrawalLog.unitUsages {
		for _, cell := range usage.resultCells {
			result := c.withdrawalLog.results[cell.index]
			if rank, exists := ranksByKey[result.buildMatchKey(0)]; exists && hasValue(result) {
				ranksByKey[result.buildMatchKey(0)] = min(rank, result.rank)
			}
		}
	}
	return ranksByKey
}

// reportRemainingUnits compares the units of the results that applyWithdrawals has not set to missing, and that no
// result with a unit and the same row, test and minute replaces by its status.
func (c *collector) reportRemainingUnits() {
	if len(c.withdrawalLog.unitUsages) == 0 {
		return
	}
	lowestRanks := c.indexLowestRanks()
	var usages []unitUsage
	for _, usage := range c.withdrawalLog.unitUsages {
		usage.resultCells = slices.DeleteFunc(usage.resultCells, func(cell resultCell) bool {
			result := c.withdrawalLog.results[cell.index]
			lowestRank, exists := lowestRanks[result.buildMatchKey(0)]
			return result.code == c.encoders[usage.columnIndex].missingCode || (exists && lowestRank < result.rank)
		})
		if len(usage.resultCells) > 0 {
			usage.firstLine, usage.cellCount = usage.resultCells[0].line, len(usage.resultCells)
			usages = append(usages, usage)
		}
	}
	slices.SortStableFunc(usages, func(first, second unitUsage) int {
		return cmp.Compare(first.resultCells[0].index, second.resultCells[0].index)
	})
	for _, usage := range usages {
		c.reportMixedUnits(usage)
	}
}

// reportMixedUnits adds an issue if the unit of usage conflicts with an earlier one of its column. It
// compares the records of different patients, so it must change neither a row nor Losses.
func (c *collector) reportMixedUnits(usage unitUsage) {
	earlier := c.consistentUnits[usage.issueKey]
	var conflict *statedUnit
	for index, other := range earlier {
		if (conflict == nil || conflict.mayBeWard) && areUnitsConflicting(other.unit, usage.unit) {
			conflict = &earlier[index]
		}
	}
	if conflict != nil {
		kind := usage.kind
		if conflict.mayBeWard || usage.mayBeWard {
			kind = IssueIgnoredUnit
		}
		c.issues.mergeIssue(&Issue{
			Kind: kind, Column: usage.column, Count: usage.cellCount, FirstLine: usage.firstLine,
			FirstFile: usage.file, Examples: []string{conflict.unit + " and " + usage.unit},
		})
	}
	isSame := func(other statedUnit) bool {
		return other.mayBeWard == usage.mayBeWard &&
			quantity.NormalizeUnit(other.unit) == quantity.NormalizeUnit(usage.unit)
	}
	// A possible ward must not hide a conflict between two later units.
	if (conflict == nil || (conflict.mayBeWard && !usage.mayBeWard)) && !slices.ContainsFunc(earlier, isSame) {
		c.consistentUnits[usage.issueKey] = append(earlier, usage.statedUnit)
	}
}

// areUnitsConflicting reports whether one measurement has different numbers in the two units. It is false for
// units that may be equivalent, such as mmol/L and mEq/L.
func areUnitsConflicting(first, second string) bool {
	if firstTime, secondTime := parseAgeUnit(first), parseAgeUnit(second); firstTime != "" && secondTime != "" {
		return firstTime != secondTime
	}
	if conversion, exists := quantity.FindConversion(first, second); exists {
		return !isSameConversion(conversion, quantity.Identity)
	}
	isConvertible := func(unit, target string) bool {
		_, exists := quantity.FindConversion(unit, target)
		return exists
	}
	isMolar := func(unit string) bool { return isConvertible(unit, "mol/L") || isConvertible(unit, "Eq/L") }
	return (isConvertible(first, "g/L") && isMolar(second)) || (isMolar(first) && isConvertible(second, "g/L"))
}
