package records

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/records/source"
	"cirrus.example/cirrus/internal/schema"
)

// inputFile is the main file or a joined one.
type inputFile struct {
	*source.Table
	path string
	// fields holds the header indexes that are read.
	fields []int
	// rowsByKey holds the fields of a joined file.
	rowsByKey map[string][]source.Cell
}

// field locates a named field in a joined block.
type field struct {
	index      int
	headerUnit string
	file       *inputFile
}

// input is a main file and its joins. A joined block has the fields of each file in order.
type input struct {
	mapping      Mapping
	files        []*inputFile
	fieldsByName map[string]field
}

// open finds each of the mapping's fields in the first file that has it.
func (in *input) open(tableSchema *schema.Schema, path string) error {
	mapping := in.mapping
	unresolved := mapping.listFields(tableSchema)
	options := source.Options{Required: unresolved, Encoding: mapping.Encoding, Sheet: mapping.Sheet}
	if len(mapping.Joins) > 0 {
		options.Required = []string{mapping.Joins[0].Key}
		if mapping.FillDown != nil {
			options.Required = append(append(options.Required, mapping.PatientID), mapping.FillDown...)
		}
	}
	if tableSchema.Kind == schema.KindScan {
		options.ImageField = mapping.Columns[tableSchema.Columns[tableSchema.ImageIndex()].Name].Source
		options.LabelField = mapping.Columns[tableSchema.Label].Source
		options.ClassNames = tableSchema.Columns[tableSchema.LabelIndex()].Values
	}
	unresolved, err := in.addFile(path, options, unresolved)
	if err != nil {
		return err
	}
	for _, join := range mapping.Joins {
		if slices.Contains(unresolved, join.Key) {
			return fmt.Errorf("join key %q is not a column of %s or of an earlier join", join.Key, path)
		}
		options = source.Options{Required: []string{cmp.Or(join.FileKey, join.Key)}, Encoding: mapping.Encoding, Sheet: join.Sheet, IsLookup: true}
		if unresolved, err = in.addFile(join.File, options, unresolved); err != nil {
			return err
		}
	}
	if len(unresolved) > 0 {
		return fmt.Errorf("%s and its joins: %w", path, source.NewMissingColumnsError(unresolved))
	}
	return nil
}

// addFile opens a file, and returns the names that it lacks.
func (in *input) addFile(path string, options source.Options, names []string) (unresolved []string, err error) {
	table, err := source.Open(path, options)
	if err != nil {
		return nil, err
	}
	file := &inputFile{Table: table, path: path}
	in.files = append(in.files, file)
	for _, name := range names {
		switch matches := table.Header.Find(name); len(matches) {
		case 0:
			unresolved = append(unresolved, name)
		case 1:
			in.fieldsByName[name] = field{len(in.fieldsByName), table.Header.GetUnit(matches[0]), file}
			file.fields = append(file.fields, matches[0])
		default:
			return nil, fmt.Errorf("%s: columns %d and %d both match %q; rename one, or set source to its exact name",
				path, matches[0]+1, matches[1]+1, name)
		}
	}
	return unresolved, nil
}

func (in *input) close() {
	for _, file := range in.files {
		file.Close()
	}
}

// loadJoins reads the needed fields of every joined file into memory.
func (in *input) loadJoins(issues issueLog) error {
	for index, join := range in.mapping.Joins {
		file := in.files[index+1]
		file.rowsByKey = map[string][]source.Cell{}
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

// getCells returns the cells of the named field, or nil if name is not a field.
func (in *input) getCells(block *source.Block, name string) []source.Cell {
	if located, exists := in.fieldsByName[name]; exists {
		return block.Columns[located.index]
	}
	return nil
}

// readBlocks reads the main file. With fill_down, a block depends on the one before, so it is
// decoded here.
func (in *input) readBlocks(submit source.SubmitFunc) error {
	file := in.files[0]
	if in.mapping.FillDown == nil {
		return file.ReadBlocks(file.fields, submit)
	}
	filler := cellFiller{input: in, carried: make([]source.Cell, len(in.mapping.FillDown))}
	return file.ReadBlocks(file.fields, func(decode func() *source.Block) error {
		block := decode()
		filler.fillBlock(block)
		return submit(func() *source.Block { return block })
	})
}

// cellFiller implements fill_down. It carries no cell to another patient, or past a malformed
// record, which may have started one.
type cellFiller struct {
	*input
	carried   []source.Cell
	patientID string
}

func (f *cellFiller) fillBlock(block *source.Block) {
	malformedLines := block.MalformedLines
	patientField := f.fieldsByName[f.mapping.PatientID]
	for row, line := range block.Lines {
		for ; len(malformedLines) > 0 && malformedLines[0] < line; malformedLines = malformedLines[1:] {
			clear(f.carried)
		}
		if cell := block.Columns[patientField.index][row]; !cell.IsBlank() && normalizeKey(cell) != f.patientID {
			f.patientID = normalizeKey(cell)
			clear(f.carried)
		}
		for index, name := range f.mapping.FillDown {
			cell := &f.getCells(block, name)[row]
			if cell.IsBlank() {
				*cell = f.carried[index]
			}
			f.carried[index] = *cell
		}
	}
	if len(malformedLines) > 0 {
		clear(f.carried)
	}
}
