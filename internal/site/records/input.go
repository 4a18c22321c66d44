package records

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// origin holds what the reading of a cell needs to know about its file.
type origin struct {
	path     string
	format   source.Format
	notation quantity.Notation
}

// inputFile is the main file, or the first file of a join.
type inputFile struct {
	*source.Table
	origin *origin
	// names holds the mapping's names that the file supplies. fields also has their qualifiers.
	names  []string
	fields []*field
	// parts holds every file of a join, and joined their rows.
	parts  []Join
	joined *joinedTable
}

// field locates a named field.
type field struct {
	name string
	// fileIndex is an index of input.files, or -1 if no file has the field. Every cell is then absentCell.
	fileIndex  int
	absentCell source.Cell
	// index is the position among the fields that are read from the file.
	index, headerIndex int
	headerUnit         string
	fieldType          source.FieldType
	// mayHoldInitials marks an implied comparator field named operator, which may name a member of staff.
	mayHoldInitials bool
	// candidates holds the fields that may qualify this one.
	candidates []candidate
}

// input is a main file and its joins.
type input struct {
	schema       *schema.Schema
	mapping      Mapping
	files        []*inputFile
	fieldsByName map[string]*field
	// options holds the settings that all files share.
	options source.Options
	// hasSiblings is set if the export has other main files, which may have a field that this one lacks.
	hasSiblings bool
	// stayNames holds the fields at which the time may restart.
	stayNames []string
}

func (m Mapping) newSourceOptions(tableSchema *schema.Schema) source.Options {
	options := source.Options{
		Encoding: m.Encoding, HasDecimalComma: m.Decimal == ",", TrustsFormulas: m.Formulas != "",
		FHIRKeys:  source.FHIRKeys{Patient: m.PatientKey, Visit: m.VisitKey},
		TableLogs: &source.TableLogs{IsDeclaredPlain: m.IsPlainParquet}, ArrayNames: map[string]string{},
		HasMultilineFields: m.HasMultilineFields, PatientID: m.PatientID, NormalizeID: normalizeKey,
	}
	_, isCourse := m.findStepTime()
	options.MarksDates = isCourse || tableSchema.HasDerivedColumns()
	if tableSchema.HasImages() {
		image := tableSchema.Columns[tableSchema.ImageIndex()].Name
		options.ImageField = m.Columns[image].Source
		options.TextureChannelCount = tableSchema.Columns[tableSchema.ImageIndex()].ChannelCount
		for name, arrayName := range map[string]string{image: "images", tableSchema.Label: "labels"} {
			if m.Columns[name].hasDefaultSource {
				options.ArrayNames[name] = arrayName
			}
		}
	}
	return options
}

func (in *input) newOrigin(path string, table *source.Table) *origin {
	described := &origin{path, table.Format, quantity.NotationLikelyPoint}
	switch {
	case in.mapping.Decimal == ".":
		described.notation = quantity.NotationPoint
	case in.mapping.Decimal == ",":
		described.notation = quantity.NotationComma
	case table.Separator == ';':
		described.notation = quantity.NotationUnknown
	}
	return described
}

// getMainOptions returns the options of a file that is not joined.
func (in *input) getMainOptions() source.Options {
	mapping, options := in.mapping, in.options
	options.Sheet, options.Header, options.Separator = mapping.Sheet, mapping.Header, mapping.Separator
	options.HasRowNames = mapping.HasRowNames
	options.Required = slices.DeleteFunc(mapping.listFields(in.schema), mapping.isOptionalField)
	if len(mapping.Joins) > 0 {
		options.Required = []string{mapping.Joins[0].Key}
		if mapping.FillDown != nil {
			options.Required = append(append(options.Required, mapping.PatientID), mapping.FillDown...)
		}
	}
	return options
}

// openFiles finds each of the mapping's fields in the first file that has it.
func (in *input) openFiles(path string) error {
	mapping, options := in.mapping, in.getMainOptions()
	names := mapping.listFields(in.schema)
	unresolved, err := in.addFile(path, options, names)
	if missing, isMissing := errors.AsType[*source.MissingColumnsError](err); isMissing {
		if slices.Contains(missing.Names, mapping.PatientID) {
			return fmt.Errorf("%w; %q is the patient ID, which --patient-id or the mapping's patient_id renames", err,
				mapping.PatientID)
		}
		options.Required = slices.DeleteFunc(options.Required, func(name string) bool {
			return in.hasSiblings && slices.Contains(missing.Names, name) && !mapping.isStructuralField(name)
		})
		unresolved, err = in.addFile(path, options, names)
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
	unresolved = slices.DeleteFunc(unresolved, func(name string) bool {
		absent := &field{name: name, fileIndex: -1}
		if !mapping.isOptionalField(name) {
			absent.absentCell = source.Cell{Text: path, Doubt: source.DoubtAbsent}
		}
		in.fieldsByName[name] = absent
		return mapping.isOptionalField(name) || (in.hasSiblings && !mapping.isStructuralField(name))
	})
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
	file := &inputFile{Table: table, origin: in.newOrigin(path, table)}
	in.files = append(in.files, file)
	if file.fields, unresolved, err = in.locateFields(table, names); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index, located := range file.fields {
		located.fileIndex, located.index = len(in.files)-1, index
		in.fieldsByName[located.name] = located
		if slices.Contains(names, located.name) {
			file.names = append(file.names, located.name)
		}
	}
	return unresolved, nil
}

// locateFields returns the fields of table that have one of names, and then their qualifiers.
func (in *input) locateFields(table *source.Table, names []string) (fields []*field, unresolved []string, err error) {
	for _, name := range names {
		switch matches := table.Header.Find(name); len(matches) {
		case 0:
			unresolved = append(unresolved, name)
		case 1:
			index := matches[0]
			fields = append(fields, &field{name: name, headerIndex: index, headerUnit: table.Header.GetUnit(index)})
		default:
			return nil, nil, fmt.Errorf("columns %d and %d both match %q; rename one, or set source to its exact name",
				matches[0]+1, matches[1]+1, name)
		}
	}
	fields = append(fields, in.locateQualifiers(table, fields)...)
	if len(in.files) == 1 {
		fields = append(fields, in.locateStayFields(table.Header, fields)...)
	}
	return fields, unresolved, in.checkTypes(table, fields)
}

// checkTypes sets the fieldType of fields, and refuses those whose type needs a setting.
func (in *input) checkTypes(table *source.Table, fields []*field) error {
	if err := table.CheckFields(listHeaderIndexes(fields)); err != nil {
		return err
	}
	for _, located := range fields {
		located.fieldType = table.Types[located.headerIndex]
		if in.isBinaryKey(located) && in.mapping.BinaryKeys == "" {
			return fmt.Errorf("the key %q is binary, without a logical type; add to the mapping: binary_keys: text, "+
				"or binary_keys: bytes for UUIDs, hashes and counters", located.name)
		}
		if located.fieldType == source.TypeInstant && in.mapping.TimeZone == "" && in.mapping.countsDays(located.name) {
			return fmt.Errorf("%q holds timestamps without a time zone, so their calendar days are unknown; "+
				"add to the mapping: time_zone: UTC, or the site's zone, such as America/Chicago", located.name)
		}
	}
	return nil
}

func (in *input) isBinaryKey(located *field) bool {
	return located.fieldType == source.TypeBinary && in.mapping.isKeyField(located.name)
}

func listHeaderIndexes(fields []*field) (indexes []int) {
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

// readBlocks is table.ReadBlocks, with the keys that are bytes as text.
func (in *input) readBlocks(table *source.Table, fields []*field, submit source.SubmitFunc) error {
	return table.ReadBlocks(listHeaderIndexes(fields), func(decode func() *source.Block) error {
		return submit(func() *source.Block {
			block := decode()
			for index, located := range fields {
				if in.isBinaryKey(located) && in.mapping.BinaryKeys == "bytes" {
					formatBinaryKeys(block.Columns[index])
				}
			}
			return block
		})
	})
}

// formatBinaryKeys gives 16 bytes the text of a UUID, which other files may have.
func formatBinaryKeys(cells []source.Cell) {
	for row, cell := range cells {
		if cells[row].Text = source.FormatUUID(cell.Text); cell.Text != "" && cells[row].Text == cell.Text {
			cells[row].Text = "0x" + hex.EncodeToString([]byte(cell.Text))
		}
	}
}

// getChannelCount returns the number of bytes in each pixel of the schema's images.
func (in *input) getChannelCount() int { return max(in.options.TextureChannelCount, 1) }

func (in *input) isFHIR() bool { return in.files[0].Format == source.FormatFHIR }

// getField returns the field with the first of names that is not empty, or nil.
func (in *input) getField(names ...string) *field { return in.fieldsByName[cmp.Or(names...)] }
