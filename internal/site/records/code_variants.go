package records

import (
	"cmp"
	"slices"
	"strings"
)

// codeVariant is a mapped test code in its own case. system is empty unless a FHIR coding has one.
type codeVariant struct{ spelling, system string }

// codeUsage counts the records of one block that have a codeVariant.
type codeUsage struct {
	codeVariant
	// exactColumns holds the indexes of the columns that list the code in this case.
	exactColumns           []int
	columnName             string
	firstLine, recordCount int
}

// codeLog lists the variants of one block in the order of their first records.
type codeLog struct {
	usages           []codeUsage
	indexesByVariant map[codeVariant]int
}

func (e *blockEncoder) logCodeVariant(variant codeVariant, row, columnIndex int, encoded *encodedBlock) {
	log := &encoded.codes
	index, exists := log.indexesByVariant[variant]
	if !exists {
		index = len(log.usages)
		log.indexesByVariant[variant] = index
		log.usages = append(log.usages, codeUsage{
			codeVariant: variant, exactColumns: e.columnsBySpelling[variant.spelling],
			columnName: e.cellEncoders[columnIndex].column.Name, firstLine: encoded.lines[row],
		})
	}
	log.usages[index].recordCount++
}

// reportCodeVariants adds an issue for each code of block that has occurred in another case or system. It compares
// the records of different patients, so it must change neither a row nor Losses.
func (c *collector) reportCodeVariants(block *encodedBlock) {
	for _, usage := range block.codes.usages {
		usage.spelling = strings.Clone(usage.spelling) // Releases the rest of the line.
		code := strings.ToLower(usage.spelling)
		first := c.firstUsagesByCode[code]
		first.spelling, first.system = cmp.Or(first.spelling, usage.spelling), cmp.Or(first.system, usage.system)
		if first.exactColumns == nil {
			first.exactColumns = usage.exactColumns
		}
		c.firstUsagesByCode[code] = first
		kind, example := IssueAmbiguousCode, first.spelling+" and "+usage.spelling
		isShared := func(columnIndex int) bool { return slices.Contains(first.exactColumns, columnIndex) }
		switch {
		case usage.exactColumns != nil && !slices.ContainsFunc(usage.exactColumns, isShared):
			kind, example = IssueConflictingCode, usage.spelling
		case usage.system != "" && usage.system != first.system:
			example = usage.spelling + " in " + first.system + " and " + usage.system
		case usage.spelling == first.spelling:
			continue
		}
		c.issues.mergeIssue(&Issue{
			Kind: kind, Column: usage.columnName, Count: usage.recordCount, FirstLine: usage.firstLine,
			FirstFile: c.findFile(c.data.RowCount()), Examples: []string{example},
		})
	}
}
