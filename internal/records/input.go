package records

import (
	"cmp"
	"fmt"
	"slices"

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

// openFiles finds each of the mapping's fields in the first file that has it.
func (in *input) openFiles(tableSchema *schema.Schema, path string) error {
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

func (in *input) closeFiles() {
	for _, file := range in.files {
		file.Close()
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
