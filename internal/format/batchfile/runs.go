package batchfile

import "slices"

// minRunSize is the size below which a Huffman table costs more than it saves.
const minRunSize = 256

// packedRun locates groupCount groups of bitWidth-bit values in a file.
type packedRun struct {
	offset, groupCount, bitWidth int
	// baseDistance, if not zero, is the distance back to a range with similar bytes.
	baseDistance int
}

func (r packedRun) getSize() int { return r.groupCount * r.bitWidth }

func (r packedRun) getContent(file []byte) []byte { return file[r.offset:][:r.getSize()] }

func (r packedRun) getBase(file []byte) []byte { return file[r.offset-r.baseDistance:][:r.getSize()] }

type runKind int

const (
	// runVerbatim keeps headers out of the remainder, which is then the same in all files of a table.
	runVerbatim runKind = iota
	runBitmap
	runIndexes
	runFooter
)

// runKey identifies the corresponding runs of a table's files.
type runKey struct {
	kind                  runKind
	columnIndex, bitWidth int
}

type foundRun struct {
	packedRun
	key runKey
}

// runFinder collects disjoint runs in the order of their offsets.
type runFinder struct {
	file []byte
	runs []foundRun
	// end is the offset up to which the file has been assigned to runs or to the remainder.
	end int
}

// findRuns returns runs that cover all of a batch file but its dictionary pages. Any disjoint
// ranges would be lossless, so a wrong guess only costs space.
func findRuns(file []byte) []foundRun {
	footer, err := readFooter(file)
	if err != nil || len(footer.RowGroups) != 1 {
		return nil
	}
	rowGroup := &footer.RowGroups[0]
	finder := runFinder{file: file, runs: make([]foundRun, 0, 4*len(rowGroup.Columns)+3)}
	var previousBitmap []byte
	for columnIndex := range rowGroup.Columns {
		metadata := &rowGroup.Columns[columnIndex].MetaData
		page, err := readDataPage(file, metadata.DataPageOffset)
		if err != nil || metadata.DictionaryPageOffset == 0 || metadata.DataPageOffset < int64(finder.end) {
			return nil
		}
		bitmap, presentCount, indexes, err := readDefinitionLevels(page, int(rowGroup.NumRows))
		if err != nil || len(indexes) == 0 {
			return nil
		}
		finder.end = int(metadata.DataPageOffset)
		if bitmap != nil {
			// Tests that are ordered together are missing together.
			finder.addCoded(runKey{runBitmap, columnIndex, 1}, bitmap, previousBitmap)
			previousBitmap = bitmap
		}
		bitWidth := int(indexes[0])
		if size := countGroups(presentCount) * bitWidth; size < len(indexes) {
			finder.addCoded(runKey{runIndexes, columnIndex, bitWidth}, indexes[len(indexes)-size:], nil)
		}
		finder.addVerbatim(finder.getOffset(page) + len(page))
	}
	finder.addCoded(runKey{runFooter, 0, 8}, file[finder.end:], nil)
	finder.addVerbatim(len(file))
	return finder.runs
}

func (f *runFinder) getOffset(part []byte) int { return cap(f.file) - cap(part) }

// addVerbatim covers the bytes up to end.
func (f *runFinder) addVerbatim(end int) {
	for f.end < end {
		run := packedRun{offset: f.end, groupCount: min(end-f.end, maxRunGroupCount), bitWidth: 1}
		f.runs = append(f.runs, foundRun{packedRun: run})
		f.end += run.getSize()
	}
}

// addCoded covers the bytes up to the last whole group of content. base is nil, or an earlier part of
// the file that is as long as content.
func (f *runFinder) addCoded(key runKey, content, base []byte) {
	if len(content) < minRunSize || key.bitWidth < 1 || key.bitWidth > 8 {
		return
	}
	// Coding several values as one byte lets a value cost less than a bit.
	if 8%key.bitWidth == 0 {
		key.bitWidth = 8
	}
	f.addVerbatim(f.getOffset(content))
	baseDistance := 0
	if base != nil {
		baseDistance = f.getOffset(content) - f.getOffset(base)
	}
	wholeGroups := content[:len(content)/key.bitWidth*key.bitWidth]
	for part := range slices.Chunk(wholeGroups, maxRunGroupCount*key.bitWidth) {
		run := packedRun{f.end, len(part) / key.bitWidth, key.bitWidth, baseDistance}
		f.runs = append(f.runs, foundRun{run, key})
		f.end += len(part)
	}
}
