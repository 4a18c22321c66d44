package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// inputFile is the main file, or the first file of a join. That of a joinedRow has only path, Format and Separator.
type inputFile struct {
	*source.Table
	path string
	// names holds the mapping's names that the file supplies. fields also has their qualifiers.
	names  []string
	fields []locatedField
	// parts holds every file of a join, and joined their rows.
	parts  []Join
	joined *joinedTable
}

// locatedField is a named field in a file's header.
type locatedField struct {
	name        string
	headerIndex int
	headerUnit  string
}

// field locates a named field in a joined block.
type field struct {
	index      int
	headerUnit string
	file       *inputFile
}

// input is a main file and its joins. A joined block has the fields of each file in order.
type input struct {
	schema       *schema.Schema
	mapping      Mapping
	files        []*inputFile
	fieldsByName map[string]field
	// isSkipped marks a file whose patients are only counted, so the first of several equal field names suffices.
	isSkipped bool
	// binaryKeys is the collector's. loadJoins uses it before the main file is read.
	binaryKeys *binaryKeyChecker
	// fallbackSources holds the sources that name neither their column nor a field of a NumPy file or its joins.
	fallbackSources []string
	tableLogs       *source.TableLogCache
}

func (in *input) getMainOptions(required []string) source.Options {
	mapping := in.mapping
	options := source.Options{
		Required: required, Encoding: mapping.Encoding, Sheet: mapping.Sheet, Header: mapping.Header,
		Separator: mapping.Separator, HasRowNames: mapping.HasRowNames, HasDecimalComma: mapping.Decimal == ",",
		TableLogs: in.tableLogs,
	}
	if tableSchema := in.schema; tableSchema.HasImages() {
		options.ImageField = mapping.Columns[tableSchema.Columns[tableSchema.ImageIndex()].Name].Source
		options.LabelField = mapping.Columns[tableSchema.Label].Source
		options.ClassNames = tableSchema.Columns[tableSchema.LabelIndex()].Values
		options.AllowsDefaultArray = in.allowsDefaultArray
	}
	return options
}

// allowsDefaultArray implements source.Options.AllowsDefaultArray from headers alone. It refuses an explicit source
// that names another field, or that may be misspelled because an array, a partition or a whole join is unmapped.
// The other fields of a join decide nothing, because its first file may hold a single patient.
func (in *input) allowsDefaultArray(name string, otherFields source.Header) bool {
	if in.mapping.Columns[name].hasDefaultSource {
		return true
	}
	hasUnusedInput := slices.ContainsFunc(otherFields, func(other string) bool { return !in.isMappedField(other) })
	for _, join := range in.mapping.Joins {
		header, isReadable := in.readJoinedHeader(join, ExpandPatterns([]string{join.File})[0])
		if header.Find(name) != nil {
			return false
		}
		hasUnusedInput = hasUnusedInput || (isReadable && !slices.ContainsFunc(header, in.isMappedField))
	}
	if otherFields.Find(name) != nil {
		return false
	}
	isColumnName := slices.ContainsFunc(in.schema.Columns, func(column schema.Column) bool {
		return in.mapping.Columns[column.Name].Source == name && source.Header{column.Name}.Find(name) != nil
	})
	if !isColumnName {
		in.fallbackSources = append(in.fallbackSources, name)
	}
	return isColumnName || !hasUnusedInput
}

func (in *input) isMappedField(fieldName string) bool {
	isMatch := func(name string) bool { return source.Header{fieldName}.Find(name) != nil }
	return slices.ContainsFunc(in.mapping.listFields(in.schema), isMatch)
}

// readJoinedHeader returns the header of one file of join, without its key. openFiles and loadJoins return any error.
func (in *input) readJoinedHeader(join Join, path string) (_ source.Header, isReadable bool) {
	table, err := source.Open(path, in.getJoinOptions(join))
	if err != nil {
		return nil, false
	}
	defer table.Close()
	keyIndex := table.Header.Find(cmp.Or(join.FileKey, join.Key))[0]
	return slices.Concat(table.Header[:keyIndex], table.Header[keyIndex+1:]), true
}

// findUnmappedJoinedField describes the first field of any joined file that the mapping does not name, or returns "".
func (in *input) findUnmappedJoinedField() string {
	for _, join := range in.mapping.Joins {
		for _, path := range ExpandPatterns([]string{join.File}) {
			header, _ := in.readJoinedHeader(join, path)
			for _, fieldName := range header {
				if fieldName != "" && !in.isMappedField(fieldName) {
					return fieldName + " in " + path
				}
			}
		}
	}
	return ""
}

// openFiles finds each of the mapping's fields in the first file that has it.
func (in *input) openFiles(path string, revisions source.Revisions) error {
	mapping := in.mapping
	unresolved := mapping.listFields(in.schema)
	options := in.getMainOptions(unresolved)
	options.Revisions = revisions
	if len(mapping.Joins) > 0 {
		options.Required = []string{mapping.Joins[0].Key}
		if mapping.FillDown != nil {
			options.Required = append(append(options.Required, mapping.PatientID), mapping.FillDown...)
		}
	}
	unresolved, err := in.addFile(path, options, unresolved)
	if missing, isMissing := errors.AsType[*source.MissingColumnsError](err); isMissing &&
		slices.Contains(missing.Names, mapping.PatientID) {
		return fmt.Errorf("%w; %q is the patient ID, which --patient-id or the mapping's patient_id renames", err,
			mapping.PatientID)
	}
	if err != nil {
		return err
	}
	for _, join := range mapping.Joins {
		if slices.Contains(unresolved, join.Key) {
			return fmt.Errorf("join key %q is not a column of %s or of an earlier join", join.Key, path)
		}
		if unresolved, err = in.openJoin(join, unresolved); err != nil {
			return err
		}
	}
	if len(unresolved) > 0 {
		return fmt.Errorf("%s and its joins: %w", path, &source.MissingColumnsError{Names: unresolved})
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
	if file.fields, unresolved, err = in.locateFields(table.Header, names); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := table.CheckFields(listHeaderIndexes(file.fields)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, located := range file.fields {
		in.fieldsByName[located.name] = field{len(in.fieldsByName), located.headerUnit, file}
		if slices.Contains(names, located.name) {
			file.names = append(file.names, located.name)
		}
	}
	return unresolved, nil
}

// locateFields returns the fields of header that have one of names, each followed by its qualifiers.
func (in *input) locateFields(
	header source.Header, names []string,
) (fields []locatedField, unresolved []string, _ error) {
	for _, name := range names {
		switch matches := header.Find(name); {
		case len(matches) == 0:
			unresolved = append(unresolved, name)
		case len(matches) == 1 || in.isSkipped:
			located := locatedField{name, matches[0], header.GetUnit(matches[0])}
			fields = slices.Concat(fields, []locatedField{located}, in.locateQualifiers(header, located))
		default:
			return nil, nil, fmt.Errorf("columns %d and %d both match %q; rename one, or set source to its exact name",
				matches[0]+1, matches[1]+1, name)
		}
	}
	return fields, unresolved, nil
}

func listHeaderIndexes(fields []locatedField) (indexes []int) {
	for _, located := range fields {
		indexes = append(indexes, located.headerIndex)
	}
	return indexes
}

func (in *input) closeFiles() {
	for _, file := range in.files {
		file.Close()
	}
}

// getCellFile returns the file that supplies the named field of a row, after joinBlock.
func (in *input) getCellFile(encoded *encodedBlock, name string, row int) *inputFile {
	if files := encoded.filesByField[name]; files != nil {
		return files[row]
	}
	return in.fieldsByName[name].file
}

// getPatientFile is getCellFile for the patient ID. The mapping must have one.
func (in *input) getPatientFile(encoded *encodedBlock, row int) *source.Table {
	return in.getCellFile(encoded, in.mapping.PatientID, row).Table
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
		return file.ReadBlocks(listHeaderIndexes(file.fields), submit)
	}
	filler := cellFiller{input: in, carried: make([]source.Cell, len(in.mapping.FillDown))}
	return file.ReadBlocks(listHeaderIndexes(file.fields), func(decode func() *source.Block) error {
		block := decode()
		filler.fillBlock(block)
		return submit(func() *source.Block { return block })
	})
}
