package source

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/filepaths"
)

// hiveNullPartition is the directory name of the rows whose partition value is null.
const hiveNullPartition = "__HIVE_DEFAULT_PARTITION__"

// tableLogs lists the formats whose directories keep the files of earlier versions, each with a
// pattern that matches its log.
var tableLogs = []struct{ format, directory, pattern string }{
	{"Delta", "_delta_log", "*"},
	{"Iceberg", "metadata", "*.metadata.json"},
	{"Hudi", ".hoodie", "*"},
	{"Paimon", "snapshot", "snapshot-*"},
}

// checkNotVersioned refuses a data file of a lakehouse table. Only the table's log says which of its
// files and rows were deleted or replaced.
func checkNotVersioned(path string) error {
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil {
		resolved, err = filepaths.MakeAbsolute(resolved)
	}
	if err != nil {
		return err
	}
	for ; resolved != filepath.Dir(resolved); resolved = filepath.Dir(resolved) {
		for _, log := range tableLogs {
			logDirectory := filepath.Join(filepath.Dir(resolved), log.directory)
			if hasMatchingEntry(logDirectory, log.pattern) {
				return fmt.Errorf(
					"belongs to the %s table whose log is %s, so the files also hold deleted and replaced rows; "+
						"export the table's current version to plain Parquet in another directory",
					log.format,
					logDirectory,
				)
			}
		}
	}
	return nil
}

func hasMatchingEntry(directory, pattern string) bool {
	matches, _ := fs.Glob(os.DirFS(directory), pattern) // The patterns are valid constants.
	return len(matches) > 0
}

// virtualField is a field that a file's path or metadata defines, not its records.
type virtualField struct {
	name    string
	getCell func(line int) Cell
}

// listPartitionFields returns the values of the Hive-style directories, such as sex=F, that hold path.
// If the working directory is a symbolic link, either its name or its target's can have the partitions.
func listPartitionFields(path string) []virtualField {
	// On an error, the working directory adds no partition.
	physicalPath, _ := filepaths.MakeAbsolute(path)
	logicalPath, _ := filepath.Abs(path)
	physicalFields, logicalFields := parsePartitionFields(physicalPath), parsePartitionFields(logicalPath)
	if len(logicalFields) >= len(physicalFields) &&
		filepaths.IsSameFile(filepath.Dir(logicalPath), filepath.Dir(physicalPath)) {
		return logicalFields
	}
	return physicalFields
}

func parsePartitionFields(path string) (fields []virtualField) {
	for directory := filepath.Dir(path); ; directory = filepath.Dir(directory) {
		name, value, isPartition := strings.Cut(filepath.Base(directory), "=")
		if !isPartition {
			return fields
		}
		if value == hiveNullPartition {
			value = ""
		}
		cell := Cell{Text: unescapeSegment(value)}
		fields = append(fields, virtualField{unescapeSegment(name), func(int) Cell { return cell }})
	}
}

func unescapeSegment(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// addVirtualField appends added to the header, unless the file has a field of that name.
func (t *Table) addVirtualField(added virtualField) {
	if t.Header.Find(added.name) != nil {
		return
	}
	addedIndex := len(t.Header)
	readStored := t.ReadBlocks
	t.Header = append(slices.Clone(t.Header), added.name)
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
		storedFields := slices.DeleteFunc(slices.Clone(fields), func(field int) bool { return field == addedIndex })
		return readStored(storedFields, func(decode func() *Block) error {
			return submit(func() *Block {
				block := decode()
				for index, field := range fields {
					if field == addedIndex {
						block.Columns = slices.Insert(block.Columns, index, added.listCells(block.Lines))
					}
				}
				return block
			})
		})
	}
}

func (f virtualField) listCells(lines []int) []Cell {
	cells := make([]Cell, len(lines))
	for row, line := range lines {
		cells[row] = f.getCell(line)
	}
	return cells
}
