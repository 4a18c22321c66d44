package records

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/site/records/source"
)

const wildcards = "*?["

// ExpandPatterns returns the files that patterns name. A pattern is the path of an existing file, a
// directory of Parquet files, or else has the syntax of filepath.Match. One that checkNotRecursive refuses is
// returned unexpanded.
func ExpandPatterns(patterns []string) []string { return listFiles(patterns).paths }

// fileListing holds the result of ExpandPatterns, and what it omits.
type fileListing struct {
	paths []string
	// unreadPaths holds the Parquet files that may be parts or copies of parts.
	unreadPaths []string
	// unreadablePaths holds the unreadable entries without a data name, which may be one patient's images.
	unreadablePaths []string
	// mayOmitParts reports that one of unreadablePaths may be a part or a directory of parts.
	mayOmitParts bool
	// skippedMatches holds the matches of a pattern that isAuxiliary omits, and skippedEntries those below a directory.
	skippedMatches, skippedEntries []string
}

// unreadableEntry keeps the type from its parent's listing, because os.Lstat fails if the parent is not searchable.
type unreadableEntry struct {
	path     string
	fileType fs.FileMode
}

func (e unreadableEntry) isDirectory() bool { return e.fileType.IsDir() || isDirectory(e.path) }

func (e unreadableEntry) isLink() bool {
	_, err := os.Readlink(e.path)
	return err == nil || e.fileType == fs.ModeSymlink
}

func (e unreadableEntry) isBrokenLink() bool {
	_, err := os.Stat(e.path)
	return err != nil && e.isLink()
}

func listFiles(patterns []string) (listing fileListing) {
	for _, pattern := range patterns {
		isHidden := func(match string) bool {
			if isInHiddenDirectory(match, pattern) {
				return true
			}
			isSkipped := isAuxiliary(match) && !isAuxiliary(pattern)
			if isSkipped {
				listing.skippedMatches = append(listing.skippedMatches, match)
			}
			return isSkipped
		}
		matches, _ := filepath.Glob(pattern) // An invalid pattern is reported as a missing file.
		directories, unreadableEntries := listUnreadableDirectories(pattern)
		matches = append(slices.DeleteFunc(matches, isHidden), directories...)
		if _, err := os.Stat(pattern); err == nil || len(matches) == 0 || checkNotRecursive(pattern) != nil {
			matches, unreadableEntries = []string{pattern}, nil
		}
		var paths []string
		for _, match := range matches {
			files, entries, skipped := listParquetFiles(match)
			listing.skippedEntries = append(listing.skippedEntries, skipped...)
			parts, others := selectParts(files)
			paths, listing.unreadPaths = append(paths, parts...), append(listing.unreadPaths, others...)
			unreadableEntries = append(unreadableEntries, entries...)
		}
		layout := newPartLayout(paths)
		for _, entry := range unreadableEntries {
			if hasDataName(entry) && !layout.isUnrelatedLink(entry) {
				paths = append(paths, entry.path) // It fails to open, which refuses the input.
			} else {
				listing.unreadablePaths = append(listing.unreadablePaths, entry.path)
				listing.mayOmitParts = listing.mayOmitParts || layout.mayHoldParts(entry)
			}
		}
		listing.paths = append(listing.paths, paths...)
	}
	isListed := func(path string) bool { return slices.Contains(listing.paths, path) }
	listing.unreadPaths = slices.DeleteFunc(listing.unreadPaths, isListed)
	return listing
}

// checkNotRecursive refuses a pattern with **, which matches any depth in other tools, but one in filepath.Glob.
func checkNotRecursive(pattern string) error {
	if !strings.Contains(pattern, "**") {
		return nil
	}
	if _, err := os.Stat(pattern); err == nil {
		return nil
	}
	return fmt.Errorf("%s: ** is not supported; name the directory to read every Parquet file below it, "+
		"or give one pattern for each depth, such as 'DIRECTORY/*.csv' and 'DIRECTORY/*/*.csv'", pattern)
}

// partLayout describes the paths of the files that one pattern lists.
type partLayout struct {
	// hasOtherNames reports that a file has no Parquet extension.
	hasOtherNames bool
	// isAncestor holds every directory above a file, and isPartitionKey the keys of those named key=value.
	isAncestor, isPartitionKey  map[string]bool
	isPartExtension, isPartName map[string]bool
}

func newPartLayout(paths []string) partLayout {
	layout := partLayout{
		isAncestor: map[string]bool{}, isPartitionKey: map[string]bool{}, isPartExtension: map[string]bool{},
		isPartName: map[string]bool{},
	}
	for _, path := range paths {
		layout.isPartExtension[filepath.Ext(path)], layout.isPartName[filepath.Base(path)] = true, true
		layout.hasOtherNames = layout.hasOtherNames || !hasParquetExtension(path)
		for directory := filepath.Dir(path); !layout.isAncestor[directory]; directory = filepath.Dir(directory) {
			layout.isAncestor[directory] = true
			if key, _, isPartition := strings.Cut(filepath.Base(directory), "="); isPartition {
				layout.isPartitionKey[key] = true
			}
		}
	}
	return layout
}

// isInPartDirectory reports that the parent of path is above a part, or only partitions separate it from such a directory.
func (l partLayout) isInPartDirectory(path string) bool {
	for directory := filepath.Dir(path); !l.isAncestor[directory]; directory = filepath.Dir(directory) {
		if key, _, isPartition := strings.Cut(filepath.Base(directory), "="); !isPartition || !l.isPartitionKey[key] {
			return false
		}
	}
	return true
}

// partNamePattern matches Spark's parts, and the short extensions of Parquet.
var partNamePattern = regexp.MustCompile(`^part-|\.(pq|parq)$`)

// resemblesPart needs two of a part's extension, name and directory, because a patient's raw image may have one.
func (l partLayout) resemblesPart(path string) bool {
	hasPartExtension := l.isPartExtension[filepath.Ext(path)]
	name := filepath.Base(path)
	hasPartName := (l.isPartName[name] && !isDigits(name)) || generatedNamePattern.MatchString(name) ||
		partNamePattern.MatchString(name)
	if l.isInPartDirectory(path) {
		return hasPartExtension || hasPartName
	}
	return hasPartExtension && hasPartName
}

// isUnrelatedLink reports that entry is a link such as images/patient_id=7, with no part's key or directory.
func (l partLayout) isUnrelatedLink(entry unreadableEntry) bool {
	path := entry.path
	key, _, _ := strings.Cut(filepath.Base(path), "=")
	return entry.isLink() && !hasParquetExtension(path) && !l.isPartitionKey[key] && !l.isInPartDirectory(path)
}

// documentNamePattern matches the formats of per-patient images and documents. It omits .csv, because Spark's output
// directories often have that extension.
var documentNamePattern = regexp.MustCompile(
	`(?i)\.(png|jpe?g|dcm|dicom|tiff?|bmp|gif|nii|pdf|txt|rtf|docx?|html?|xml|hl7|json|jsonl|ndjson)(\.gz)?$`,
)

// mayHoldParts reports that an unreadable path could supply records if it were restored. It follows selectParts.
func (l partLayout) mayHoldParts(entry unreadableEntry) bool {
	path := entry.path
	if documentNamePattern.MatchString(path) && !l.isPartExtension[filepath.Ext(path)] {
		return entry.isDirectory()
	}
	info, err := os.Stat(path)
	return err != nil || info.IsDir() || l.hasOtherNames || hasParquetExtension(path) ||
		generatedNamePattern.MatchString(filepath.Base(path))
}

// partitionNamePattern matches key=value, but not a name that ends with Base64 padding.
var partitionNamePattern = regexp.MustCompile(`^[^=]+=[^=.]`)

// hasDataName reports that entry has a Parquet extension, or is a directory or broken link named key=value.
func hasDataName(entry unreadableEntry) bool {
	return hasParquetExtension(entry.path) ||
		(partitionNamePattern.MatchString(filepath.Base(entry.path)) && (entry.isDirectory() || entry.isBrokenLink()))
}

func hasParquetExtension(path string) bool {
	name := strings.ToLower(filepath.Base(path))
	return filepath.Ext(name) == ".parquet" || codecNamePattern.MatchString(name)
}

// hiddenDirectoryPattern is narrower than isAuxiliary, because a directory such as _2024 may hold data.
var hiddenDirectoryPattern = regexp.MustCompile(`^(\.|_tmp|_temporary$|_delta_log$)`)

// isInHiddenDirectory reports that a leading wildcard in a directory of pattern matched a hidden or temporary one.
func isInHiddenDirectory(match, pattern string) bool {
	for strings.ContainsAny(filepath.Dir(pattern), wildcards) && filepath.Dir(pattern) != pattern {
		match, pattern = filepath.Dir(match), filepath.Dir(pattern)
		if strings.HasPrefix(filepath.Base(pattern), "*") && hiddenDirectoryPattern.MatchString(filepath.Base(match)) {
			return true
		}
	}
	return false
}

// listUnreadableDirectories returns the directories in which filepath.Glob ignores an error, each of which fails to
// open, and the broken links that it skips where pattern expects a directory.
func listUnreadableDirectories(pattern string) (directories []string, brokenLinks []unreadableEntry) {
	parentPattern, name := filepath.Split(pattern)
	parentPattern = strings.TrimRight(parentPattern, string(filepath.Separator))
	if !strings.ContainsAny(parentPattern, wildcards) {
		return nil, nil
	}
	directories, brokenLinks = listUnreadableDirectories(parentPattern)
	parents, _ := filepath.Glob(parentPattern)
	for _, parent := range parents {
		_, err := os.Lstat(parent + string(filepath.Separator) + name)
		if err == nil || strings.ContainsAny(name, wildcards) {
			_, err = os.ReadDir(parent)
		}
		switch {
		case isInHiddenDirectory(filepath.Join(parent, name), pattern), filepath.Base(parent) == "lost+found":
		case isBrokenLink(parent):
			brokenLinks = append(brokenLinks, unreadableEntry{parent, fs.ModeSymlink})
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			if info, err := os.Stat(parent); err != nil || info.IsDir() {
				directories = append(directories, parent)
			}
		}
	}
	return directories, brokenLinks
}

// isBrokenLink reports that path is a symbolic link whose target is missing or inaccessible.
func isBrokenLink(path string) bool {
	return unreadableEntry{path: path}.isBrokenLink()
}

// isUnreadableFile reports that a file without Parquet's leading signature fails to open or to read, or has the
// trailing one, as a part with a damaged header does. It opens only a regular file, because opening a FIFO blocks.
func isUnreadableFile(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err != nil
	}
	file, err := os.Open(path)
	if err != nil {
		return true
	}
	defer func() { _ = file.Close() }() // It was only read.
	var signature [4]byte
	for _, offset := range []int64{0, max(info.Size()-int64(len(signature)), 0)} {
		if _, err := file.ReadAt(signature[:], offset); err != nil && !errors.Is(err, io.EOF) {
			return true
		}
	}
	return string(signature[:]) == "PAR1"
}

// hasUnusableHeader reports that path is a regular file that begins with ORC's signature or 512 zeros. That exceeds
// DICOM's preamble of 128 zeros. An empty file is intact: it is a marker, or an empty bucket of Hive.
func hasUnusableHeader(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }() // It was only read.
	var header, zeros [512]byte
	byteCount, _ := file.ReadAt(header[:], 0) // isUnreadableFile reports read errors.
	return (byteCount > 0 && header == zeros) || string(header[:3]) == "ORC"
}

// generatedNamePattern matches the whole name that Hive, or Athena and Trino, give to a part.
var generatedNamePattern = regexp.MustCompile(
	`^(\d{6}_\d+(_copy_\d+)?|\d{8}_\d{6}_\d{5}_[a-z0-9]{5}_([0-9a-f-]{36}|bucket-\d+))` +
		`(\.(gz|gzip|snappy|zst|zstd|lz4|br|brotli))?$`,
)

// selectParts separates the Parquet files of a directory tree that may be copies. Those lack the extension that other
// files have, or continue the name of another file, and have no generated name.
func selectParts(files []string) (parts, others []string) {
	expectsExtension := slices.ContainsFunc(files, hasParquetExtension)
	isListed := map[string]bool{}
	for _, path := range files {
		isListed[path] = true
	}
	continuesOtherName := func(path string) bool {
		for index := len(path) - len(filepath.Base(path)); index < len(path); index++ {
			if !isDigits(path[index:index+1]) &&
				(isListed[path[:index]] || isListed[path[:index]+filepath.Ext(path)]) &&
				path[index:] != filepath.Ext(path) {
				return true
			}
		}
		return false
	}
	for _, path := range files {
		if hasParquetExtension(path) || generatedNamePattern.MatchString(filepath.Base(path)) ||
			(!expectsExtension && !continuesOtherName(path)) {
			parts = append(parts, path)
		} else {
			others = append(others, path)
		}
	}
	return parts, others
}

// AddUnreadFiles names the files that the directories of patterns and joins omit because they may be copies,
// are unreadable, or have a leading underscore.
func (r *Report) AddUnreadFiles(patterns []string, joins []Join) {
	for _, join := range joins {
		patterns = append(slices.Clip(patterns), join.File)
	}
	issues := issueLog{}
	listing := listFiles(patterns)
	r.MayOmitParts = listing.mayOmitParts
	for _, path := range listing.unreadPaths {
		issues.addIssue(IssueUnreadFile, "", 0, path)
	}
	for _, path := range listing.unreadablePaths {
		issues.addIssue(IssueUnreadablePath, "", 0, path)
	}
	for _, path := range listing.listSkippedData() {
		issues.addIssue(IssueSkippedName, "", 0, path)
	}
	r.Issues = append(r.Issues, issues.buildReport().Issues...)
}

// reservedNamePattern matches the markers, summaries, logs and temporary directories of Hadoop, Spark, Hive, Impala
// and Delta.
var reservedNamePattern = regexp.MustCompile(
	`^_(tmp|task_tmp|started_|committed_|SCRATCH|DYN\d|_magic|(SUCCESS|temporary|logs|metadata|common_metadata|` +
		`spark_metadata|impala_insert_staging|delta_log|delta_index|change_data|symlink_format_manifest|` +
		`orc_acid_version|metadata_acid|checkpoints?|\$folder\$)$)`,
)

// listSkippedData returns the skipped names with a leading underscore that are not reserved, and that match a pattern
// or hold a Parquet file. It omits the files that are read under any path.
func (l fileListing) listSkippedData() (paths []string) {
	isCandidate := func(path string) bool {
		name := filepath.Base(path)
		return strings.HasPrefix(name, "_") && !reservedNamePattern.MatchString(name)
	}
	skippedPaths := slices.Concat(l.skippedMatches, l.skippedEntries)
	if !slices.ContainsFunc(skippedPaths, isCandidate) {
		return nil
	}
	isVisited := map[string]bool{}
	markVisited := func(path string) (isFirstVisit bool) {
		resolved, err := resolveLinks(path)
		if err != nil {
			resolved = path
		}
		isFirstVisit = !isVisited[resolved]
		isVisited[resolved] = true
		return isFirstVisit
	}
	for _, path := range l.paths {
		markVisited(path)
	}
	var holdsData func(path string, isMatch bool) bool
	holdsData = func(path string, isMatch bool) bool {
		if !isCandidate(path) || !markVisited(path) {
			return false
		}
		if !isDirectory(path) {
			return isMatch || isParquetPart(path)
		}
		files, _, skipped := listParquetFiles(path) // Without Parquet files it returns path, which is visited.
		return slices.ContainsFunc(files, markVisited) ||
			slices.ContainsFunc(skipped, func(entry string) bool { return holdsData(entry, false) })
	}
	for index, path := range skippedPaths {
		if holdsData(path, index < len(l.skippedMatches)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// isAuxiliary matches the markers, checksums, temporary directories and lock files that Spark and Excel
// write beside data, and the directory of fsck, which only root can read.
func isAuxiliary(path string) bool {
	name := filepath.Base(path)
	return (strings.HasPrefix(name, "_") && !isUnderscorePartition(path)) || strings.HasPrefix(name, ".") ||
		strings.HasPrefix(name, "~$") || name == "lost+found"
}

// isUnderscorePartition tells the partition _key=1 from Hive's temporary _tmp.key=1, from a padded pseudonym, and from
// one that was renamed to hide it among the partitions of key.
func isUnderscorePartition(path string) bool {
	key, _, isPartition := strings.Cut(filepath.Base(path), "=")
	if !isPartition || strings.Contains(key, ".") {
		return false
	}
	others, _ := fs.Glob(os.DirFS(filepath.Dir(path)), "[^_.]*=*") // The pattern is valid.
	// An empty value looks like Base64 padding.
	if !partitionNamePattern.MatchString(filepath.Base(path)) {
		return others == nil
	}
	return !slices.ContainsFunc(others, func(name string) bool {
		otherKey, _, _ := strings.Cut(name, "=")
		return partitionNamePattern.MatchString(name) || strings.HasSuffix(key, "_"+otherKey)
	})
}

// listParquetFiles returns the Parquet files below path, the entries that it cannot read, and the auxiliary ones.
// If it cannot list path itself or finds no Parquet file, it returns path, which fails to open if it is a directory.
func listParquetFiles(path string) (files []string, unreadableEntries []unreadableEntry, skipped []string) {
	if !isDirectory(path) {
		return []string{path}, nil, nil
	}
	isVisited := map[string]bool{}
	var unusableFiles []string
	// Links are followed last, so that a directory is read under its own name, and only once.
	for roots := []string{path}; len(roots) > 0; roots = roots[1:] {
		// The suffix follows a linked root. os.DirFS would reject names that are not UTF-8.
		root := roots[0] + string(filepath.Separator) + "."
		err := filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
			entryPath := filepath.Clean(name)
			current := unreadableEntry{path: entryPath}
			if entry != nil { // It is nil for a root that cannot be searched.
				current.fileType = entry.Type()
			}
			var resolved string
			if err == nil && entry.IsDir() {
				resolved, err = resolveLinks(entryPath)
			}
			switch {
			case err != nil && entryPath == filepath.Clean(path):
				return err
			case name != root && entry.IsDir() && isAuxiliary(entryPath):
				skipped = append(skipped, entryPath)
				return fs.SkipDir
			case err != nil:
				unreadableEntries = append(unreadableEntries, current)
				return fs.SkipDir
			case entry.IsDir():
				if isVisited[resolved] {
					return fs.SkipDir
				}
				isVisited[resolved] = true
			case isAuxiliary(entryPath):
				skipped = append(skipped, entryPath)
			case entry.Type() == fs.ModeSymlink && isDirectory(entryPath):
				roots = append(roots, entryPath)
			case isParquetPart(entryPath):
				files = append(files, entryPath)
			case isUnreadableFile(entryPath) && (current.isBrokenLink() || !hasCopyName(entryPath)):
				// A broken link may name a directory, which is read even with the name of a copy.
				unreadableEntries = append(unreadableEntries, current)
			case hasUnusableHeader(entryPath) && !hasCopyName(entryPath):
				unusableFiles = append(unusableFiles, entryPath)
			}
			return nil
		})
		if err != nil {
			return []string{path}, nil, nil
		}
	}
	if files == nil {
		return []string{path}, nil, skipped
	}
	layout := newPartLayout(files)
	for _, unusableFile := range unusableFiles {
		if layout.resemblesPart(unusableFile) {
			unreadableEntries = append(unreadableEntries, unreadableEntry{path: unusableFile})
		}
	}
	return files, unreadableEntries, skipped
}

// resolveLinks makes the path absolute last, because an ancestor of the working directory may be unsearchable.
func resolveLinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepaths.MakeAbsolute(resolved)
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

var (
	// copyNamePattern matches backups and unfinished files, which would repeat the rows of another part.
	copyNamePattern = regexp.MustCompile(
		`(\.parquet.+|[._-](bak|backup|old|orig|tmp|temp)\d*|\.(part|inprogress|_copying_)|~)$`,
	)
	// codecNamePattern matches a part whose name ends with its compression codec.
	codecNamePattern = regexp.MustCompile(`\.parquet\.(gz|gzip|snappy|zst|zstd|lz4|br|brotli)$`)
)

// isParquetPart also accepts a file without the extension, as Hive and Athena write them.
func isParquetPart(path string) bool {
	return strings.EqualFold(filepath.Ext(path), ".parquet") || (!hasCopyName(path) && source.HasParquetSignature(path))
}

// hasCopyName reports that a file without the extension .parquet is never read, whatever its content.
func hasCopyName(path string) bool {
	name := strings.ToLower(filepath.Base(path))
	// A name that only adds or replaces the extension of another part is that of a copy.
	stem := strings.TrimSuffix(path, filepath.Ext(path))
	return (copyNamePattern.MatchString(name) && !codecNamePattern.MatchString(name)) ||
		(stem != path && (source.HasParquetSignature(stem) || source.HasParquetSignature(stem+".parquet")))
}

// validatePaths refuses the lists in which one patient could count as two.
func validatePaths(paths []string) error {
	if len(paths) == 0 {
		return errors.New("no input file is given")
	}
	var earlierFiles []fs.FileInfo
	for _, path := range paths {
		if err := checkNotRecursive(path); err != nil {
			return err
		}
		file, err := os.Stat(path)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(earlierFiles, func(earlier fs.FileInfo) bool { return os.SameFile(earlier, file) })
		if index >= 0 {
			return fmt.Errorf("%s and %s are the same file; name each input once", paths[index], path)
		}
		if source.IsFHIR(path) != source.IsFHIR(paths[0]) {
			return fmt.Errorf("only one of %s and %s is FHIR; add the other with the mapping's joins", paths[0], path)
		}
		earlierFiles = append(earlierFiles, file)
	}
	return nil
}
