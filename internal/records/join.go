package records

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"cirrus.example/cirrus/internal/records/source"
)

// maxJoinCount is the number of bits in a joinSet.
const maxJoinCount = 32

// joinSet is a set of indexes into the mapping's joins.
type joinSet uint32

// joinedTable holds the rows of the files of one join.
type joinedTable struct {
	joinIndex int
	name      string
	rowsByKey map[string]*joinedRow
}

type joinedRow struct {
	cells     []source.Cell
	isMatched atomic.Bool
}

// joinCache holds the joined tables, so that several input files load each once. The key is the
// join's index and its fields.
type joinCache map[string]*joinedTable

func (in *input) getJoinOptions(join Join) source.Options {
	return source.Options{
		Required: []string{cmp.Or(join.FileKey, join.Key)}, Encoding: in.mapping.Encoding, Sheet: join.Sheet,
		HasDecimalComma: in.mapping.Decimal == ",", IsLookup: true,
	}
}

// openJoin opens the first file of join, and returns the names that it lacks. A join that only repeats
// the key and the fields of an earlier one adds its files to that one.
func (in *input) openJoin(join Join, names []string) (unresolved []string, err error) {
	paths := ExpandPatterns([]string{join.File})
	if unresolved, err = in.addFile(paths[0], in.getJoinOptions(join), names); err != nil {
		return nil, err
	}
	file := in.files[len(in.files)-1]
	if len(file.fields) == 0 {
		for index, earlier := range in.files[1 : len(in.files)-1] {
			isLacking := func(name string) bool { return file.Header.Find(name) == nil }
			if in.mapping.Joins[index].Key == join.Key && earlier.names != nil &&
				!slices.ContainsFunc(earlier.names, isLacking) {
				file = earlier
				break
			}
		}
	}
	for _, path := range paths {
		join.File = path
		file.parts = append(file.parts, join)
	}
	return unresolved, nil
}

// loadJoins reads the needed fields of every joined file into memory.
func (in *input) loadJoins(cache joinCache, issues issueLog) error {
	for index, join := range in.mapping.Joins {
		file, name := in.files[index+1], filepath.Base(join.File)
		if len(file.fields) == 0 {
			if file.parts != nil {
				issues.addIssue(IssueUnusedJoin, name, 0, "")
			}
			continue
		}
		cacheKey := fmt.Sprint(index, file.fields)
		if cache[cacheKey] == nil {
			cache[cacheKey] = &joinedTable{index, name, map[string]*joinedRow{}}
			for _, part := range file.parts {
				if err := in.loadPart(part, file, cache[cacheKey], issues); err != nil {
					return err
				}
			}
		}
		file.joined = cache[cacheKey]
	}
	return nil
}

// loadPart adds the rows of one file, which must have the fields of its join's first file.
func (in *input) loadPart(part Join, first *inputFile, joined *joinedTable, issues issueLog) error {
	table, err := source.Open(part.File, in.getJoinOptions(part))
	if err != nil {
		return err
	}
	defer table.Close()
	fields, _, err := in.locateFields(table.Header, first.names)
	if err != nil {
		return fmt.Errorf("%s: %w", part.File, err)
	}
	isSame := func(a, b locatedField) bool { return a.name == b.name && a.headerUnit == b.headerUnit }
	if !slices.EqualFunc(fields, first.fields, isSame) {
		return fmt.Errorf("%s: expected the fields %q with the same units as in %s", part.File, first.names, first.path)
	}
	keyIndex := table.Header.Find(cmp.Or(part.FileKey, part.Key))[0]
	err = table.ReadBlocks(append([]int{keyIndex}, listHeaderIndexes(fields)...),
		func(decode func() *source.Block) error {
			joined.indexBlock(decode(), filepath.Base(part.File), issues)
			return checkRowCount(len(joined.rowsByKey), maxRowCount)
		})
	if err != nil {
		return fmt.Errorf("%s: %w", part.File, err)
	}
	return nil
}

// indexBlock adds the rows of a block whose first column is the key.
func (t *joinedTable) indexBlock(block *source.Block, fileName string, issues issueLog) {
	for _, record := range block.Malformed {
		issues.addIssue(IssueMalformedRecord, fileName, record.Line, record.Cause)
	}
	for row, line := range block.Lines {
		cells := make([]source.Cell, len(block.Columns)-1)
		for index := range cells {
			cells[index] = block.Columns[index+1][row]
			cells[index].Text = strings.Clone(cells[index].Text) // Releases the rest of the line.
		}
		key := normalizeKey(block.Columns[0][row])
		switch known := t.rowsByKey[key]; {
		case known == nil && key != "":
			t.rowsByKey[strings.Clone(key)] = &joinedRow{cells: cells}
		case known != nil && !slices.Equal(known.cells, cells):
			issues.addIssue(IssueConflictingKey, fileName, line, "")
		}
	}
}

func (t *joinedTable) countUnmatchedKeys() (count int) {
	for _, row := range t.rowsByKey {
		if !row.isMatched.Load() {
			count++
		}
	}
	return count
}

// joinBlock appends the fields of the joined files to a block of the main file.
func (in *input) joinBlock(block *source.Block, encoded *encodedBlock) {
	for index, join := range in.mapping.Joins {
		file, firstColumn := in.files[index+1], len(block.Columns)
		if file.joined == nil {
			continue
		}
		for range file.fields {
			block.Columns = append(block.Columns, make([]source.Cell, len(block.Lines)))
		}
		for row, key := range in.getCells(block, join.Key) {
			match := file.joined.rowsByKey[normalizeKey(key)]
			if match == nil {
				encoded.issues.addIssue(IssueUnmatchedKey, file.joined.name, block.Lines[row], key.String())
				continue
			}
			match.isMatched.Store(true)
			encoded.flags[row].matchedJoins |= 1 << index
			for offset, cell := range match.cells {
				block.Columns[firstColumn+offset][row] = cell
			}
		}
	}
}
