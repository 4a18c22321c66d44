package source

import (
	"cmp"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/filepaths"
)

const versionedTableFormat = "belongs to the %s table whose log is %s, " +
	"so the files also hold deleted and replaced rows; %s"

// hiveNullPartition is the directory name of the rows whose partition value is null.
const hiveNullPartition = "__HIVE_DEFAULT_PARTITION__"

// tableLog describes a format whose directories keep the files of earlier versions.
type tableLog struct {
	format, directory string
	// isLog recognizes the entries of the log. If it is nil, the directory's name alone identifies the format.
	isLog func(entries []fs.DirEntry) bool
}

var tableLogs = []tableLog{
	{"Delta", "_delta_log", nil},
	{"Iceberg", "metadata", isIcebergLog},
	{"Hudi", ".hoodie", nil},
	{"Paimon", "snapshot", isPaimonLog},
}

var (
	// icebergVersionPattern matches the specification's names v<V> and <V>-<uuid>, with or without compression.
	icebergVersionPattern  = regexp.MustCompile(`^(v\d+|v?\d+-[[:xdigit:]-]{36})(\.\w+)?\.metadata\.json(\.gz)?$`)
	icebergMetadataPattern = regexp.MustCompile(`\.metadata\.json(\.gz)?$`)
	icebergManifestPattern = regexp.MustCompile(`\.avro$`)
	paimonSnapshotPattern  = regexp.MustCompile(`^snapshot-\d+$`)
)

// isIcebergLog accepts metadata with another name only beside a manifest, because a patient's file may have that name.
func isIcebergLog(entries []fs.DirEntry) bool {
	hasMatch := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return pattern.MatchString(entry.Name()) })
	}
	return hasMatch(icebergVersionPattern) || (hasMatch(icebergMetadataPattern) && hasMatch(icebergManifestPattern))
}

func isPaimonLog(entries []fs.DirEntry) bool {
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return paimonSnapshotPattern.MatchString(entry.Name()) && !entry.IsDir()
	})
}

// TableLogs refuses the data files of lakehouse tables. Only a table's log says which of its files and rows were
// deleted or replaced. It is not safe for concurrent use.
type TableLogs struct {
	// IsDeclaredPlain accepts a failed search, and a directory such as metadata, whose name an unrelated one may have.
	IsDeclaredPlain bool
	isVisited       map[string]bool
}

// CheckFile searches above path, also under the name by which the working directory was entered.
func (l *TableLogs) CheckFile(path string) error {
	if l == nil {
		return nil
	}
	path = filepaths.ResolveParents(path)
	physicalPath, err := filepaths.MakeAbsolute(path)
	if err != nil {
		return err
	}
	if err := l.checkAncestors(physicalPath); err != nil || !filepath.IsLocal(path) {
		return err
	}
	logicalPath, err := filepath.Abs(path)
	return cmp.Or(err, l.checkAncestors(logicalPath), l.checkAncestors(path))
}

// checkAncestors searches path, each of its parents, and those of the target of each symbolic link among them.
func (l *TableLogs) checkAncestors(path string) error {
	if l.isVisited == nil {
		l.isVisited = map[string]bool{}
	}
	for ; !l.isVisited[path]; path = filepath.Dir(path) {
		l.isVisited[path] = true
		err := l.checkDirectory(path)
		if target, linkError := os.Readlink(path); err == nil && linkError == nil {
			err = l.checkAncestors(filepaths.ResolvePath(path, target))
		}
		if err != nil {
			l.isVisited = nil // A later call must fail too.
			return err
		}
	}
	return nil
}

func (l *TableLogs) checkDirectory(directory string) error {
	for _, log := range tableLogs {
		path := filepath.Join(directory, log.directory)
		entries, err := filepaths.ReadOptionalDirectory(path)
		_, entryError := os.Lstat(path) // It succeeds for a broken link.
		advice := "export the table's current version to plain Parquet in another directory"
		if log.isLog == nil && entryError == nil && (err != nil || len(entries) > 0) {
			return fmt.Errorf(versionedTableFormat, log.format, path, advice)
		}
		advice += ", or set the mapping's plain_parquet: true if the file belongs to no such table"
		switch {
		case l.IsDeclaredPlain:
		case err != nil:
			return fmt.Errorf("may belong to a lakehouse table, whose log could not be searched for (%w); %s", err,
				advice)
		case log.isLog != nil && log.isLog(entries):
			return fmt.Errorf(versionedTableFormat, log.format, path, advice)
		}
	}
	return nil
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
