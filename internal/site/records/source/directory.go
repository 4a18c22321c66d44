package source

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/parquet-go/parquet-go"

	"cirrus.example/cirrus/internal/base/filepaths"
)

// hiveNullPartition is the directory name of the rows whose partition value is null.
const hiveNullPartition = "__HIVE_DEFAULT_PARTITION__"

// tableLog describes a format whose directories keep the files of earlier versions.
type tableLog struct {
	format, directory string
	// isLog recognizes the entries of the log. If it is nil, the directory's name alone identifies the format.
	isLog func(directory string, entries []fs.DirEntry) bool
	// footerKey is the Parquet metadata that identifies the format if the directory is unreadable.
	footerKey string
}

var tableLogs = []tableLog{
	{"Delta", "_delta_log", nil, ""},
	{"Iceberg", "metadata", isIcebergLog, "iceberg.schema"},
	{"Hudi", ".hoodie", nil, ""},
	{"Paimon", "snapshot", isPaimonLog, ""},
}

var (
	// icebergVersionPattern matches the specification's names v<V> and <V>-<uuid>, with or without compression.
	icebergVersionPattern  = regexp.MustCompile(`^(v\d+|v?\d+-[[:xdigit:]-]{36})(\.\w+)?\.metadata\.json(\.gz)?$`)
	icebergMetadataPattern = regexp.MustCompile(`\.metadata\.json(\.gz)?$`)
	icebergManifestPattern = regexp.MustCompile(`\.avro$`)
	paimonSnapshotPattern  = regexp.MustCompile(`^snapshot-\d+$`)
)

// isIcebergLog accepts metadata with another name only beside a manifest, because a patient's file may have that name.
func isIcebergLog(_ string, entries []fs.DirEntry) bool {
	hasMatch := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return pattern.MatchString(entry.Name()) })
	}
	return hasMatch(icebergVersionPattern) || (hasMatch(icebergMetadataPattern) && hasMatch(icebergManifestPattern))
}

func isPaimonLog(directory string, entries []fs.DirEntry) bool {
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		if !paimonSnapshotPattern.MatchString(entry.Name()) {
			return false
		}
		info, err := os.Stat(filepath.Join(directory, entry.Name()))
		return err != nil || !info.IsDir()
	})
}

// TableLogCache remembers the readable directories that hold no table log, so that the parts of one export do not each
// list them. A nil cache remembers nothing.
type TableLogCache struct{ plainDirectories sync.Map }

func (c *TableLogCache) detectLog(log tableLog, directory string) (isLog bool, _ error) {
	if c != nil {
		if _, isPlain := c.plainDirectories.Load(directory); isPlain {
			return false, nil
		}
	}
	entries, err := os.ReadDir(directory)
	isLog = len(entries) > 0 && (log.isLog == nil || log.isLog(directory, entries))
	if c != nil && err == nil && !isLog {
		c.plainDirectories.Store(directory, nil)
	}
	return isLog, err
}

// checkNotVersioned refuses a data file of a lakehouse table. Only the table's log says which of its
// files and rows were deleted or replaced.
func checkNotVersioned(file *os.File, size int64, cache *TableLogCache) error {
	directories, err := listParentDirectories(file.Name())
	if err != nil {
		return err
	}
	for _, directory := range directories {
		for _, log := range tableLogs {
			logDirectory := filepath.Join(directory, log.directory)
			isLog, err := cache.detectLog(log, logDirectory)
			isUnreadable := err != nil && !errors.Is(err, syscall.ENOTDIR) && hasDirectoryEntry(logDirectory)
			if isLog || (isUnreadable && (log.isLog == nil || hasFooterKey(file, size, log.footerKey))) {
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

// listParentDirectories returns the directories above path, and above the target of each symbolic link in it.
func listParentDirectories(path string) (directories []string, err error) {
	for path = filepaths.ResolveParents(path); ; path = filepath.Dir(path) {
		resolved, err := filepath.EvalSymlinks(path)
		if err == nil {
			resolved, err = filepaths.MakeAbsolute(resolved)
		}
		if err != nil {
			return nil, err
		}
		if directories == nil { // The first path is the file.
			resolved = filepath.Dir(resolved)
		}
		for ; !slices.Contains(directories, resolved); resolved = filepath.Dir(resolved) {
			directories = append(directories, resolved)
		}
		if !filepath.IsAbs(path) { // Its absolute form may pass through an unsearchable directory.
			directories = append(directories, path)
		}
		if path == filepath.Dir(path) || filepath.Base(path) == ".." { // filepath.Dir("..") is no parent.
			return directories, nil
		}
	}
}

// hasDirectoryEntry is also true for a broken link.
func hasDirectoryEntry(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func hasFooterKey(file *os.File, size int64, key string) bool {
	if key == "" {
		return false
	}
	footer, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return false // openParquet reports it.
	}
	_, hasKey := footer.Lookup(key)
	return hasKey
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
