package records

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/records/source"
)

// joinCache holds the rows of each joined file, so that several input files load it once. The key
// is the join's index and its fields.
type joinCache map[string]map[string][]source.Cell

// loadJoins reads the needed fields of every joined file into memory.
func (in *input) loadJoins(cache joinCache, issues issueLog) error {
	for index, join := range in.mapping.Joins {
		file := in.files[index+1]
		cacheKey := fmt.Sprint(index, file.fields)
		if file.rowsByKey = cache[cacheKey]; file.rowsByKey != nil {
			continue
		}
		file.rowsByKey = map[string][]source.Cell{}
		cache[cacheKey] = file.rowsByKey
		keyField := file.Header.Find(cmp.Or(join.FileKey, join.Key))[0]
		err := file.ReadBlocks(append([]int{keyField}, file.fields...), func(decode func() *source.Block) error {
			file.indexBlock(decode(), issues)
			return checkRowCount(len(file.rowsByKey), maxRowCount)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", file.path, err)
		}
	}
	return nil
}

// indexBlock adds the rows of a block whose first column is the key.
func (f *inputFile) indexBlock(block *source.Block, issues issueLog) {
	for _, line := range block.MalformedLines {
		issues.addIssue(IssueMalformedRecord, filepath.Base(f.path), line, "")
	}
	for row, line := range block.Lines {
		cells := make([]source.Cell, len(f.fields))
		for index := range cells {
			cells[index] = block.Columns[index+1][row]
			cells[index].Text = strings.Clone(cells[index].Text) // Releases the rest of the line.
		}
		key := normalizeKey(block.Columns[0][row])
		if known, exists := f.rowsByKey[key]; exists && !slices.Equal(known, cells) {
			issues.addIssue(IssueConflictingKey, filepath.Base(f.path), line, "")
		} else if key != "" {
			f.rowsByKey[strings.Clone(key)] = cells
		}
	}
}

// joinBlock appends the fields of the joined files to a block of the main file.
func (in *input) joinBlock(block *source.Block, issues issueLog) {
	for index, join := range in.mapping.Joins {
		file, firstColumn := in.files[index+1], len(block.Columns)
		for range file.fields {
			block.Columns = append(block.Columns, make([]source.Cell, len(block.Lines)))
		}
		for row, key := range in.getCells(block, join.Key) {
			cells, exists := file.rowsByKey[normalizeKey(key)]
			if !exists {
				issues.addIssue(IssueUnmatchedKey, filepath.Base(file.path), block.Lines[row], "")
			}
			for offset, cell := range cells {
				block.Columns[firstColumn+offset][row] = cell
			}
		}
	}
}
