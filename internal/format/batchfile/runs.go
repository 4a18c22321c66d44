package batchfile

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go/format"
)

const (
	// minRunSize is the size below which a Huffman table costs more than it saves.
	minRunSize = 256
	// typicalRunCount covers 40 columns.
	typicalRunCount = 200
)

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
	end            int
	previousBitmap []byte
}

// findRuns returns runs that cover all of a batch file but its dictionary pages. Any disjoint
// ranges would be lossless, so a wrong guess only costs space.
func findRuns(file []byte) []foundRun {
	if len(file) < len(magic)+trailerSize || !bytes.HasPrefix(file, []byte(magic)) {
		return nil
	}
	finder := runFinder{file: file, runs: make([]foundRun, 0, typicalRunCount), end: len(magic)}
	pages := file[len(magic) : len(file)-trailerSize]
	footerSize := int(binary.LittleEndian.Uint32(file[len(file)-trailerSize:]))
	for columnIndex := 0; len(pages) > footerSize; columnIndex++ {
		header, _, afterDictionary, err := cutPage(pages)
		if err != nil || header.pageType != format.DictionaryPage {
			return nil
		}
		header, page, rest, err := cutPage(afterDictionary)
		if err != nil || header.valueCount < 1 || header.valueCount > maxRowsPerByte*len(file) {
			return nil
		}
		finder.end = finder.getOffset(afterDictionary)
		if !finder.addDataPage(columnIndex, page, header.valueCount) {
			return nil
		}
		pages = rest
	}
	finder.addCoded(runKey{runFooter, 0, 8}, pages, nil)
	finder.addVerbatim(len(file))
	return finder.runs
}

func (f *runFinder) addDataPage(columnIndex int, page []byte, rowCount int) (isValid bool) {
	bitmap, presentCount, indexes, err := readDefinitionLevels(page, rowCount)
	if err != nil || len(indexes) == 0 {
		return false
	}
	if bitmap != nil {
		// Tests that are ordered together are missing together.
		f.addCoded(runKey{runBitmap, columnIndex, 1}, bitmap, f.previousBitmap)
		f.previousBitmap = bitmap
	}
	bitWidth := int(indexes[0])
	if size := countGroups(presentCount) * bitWidth; size < len(indexes) {
		f.addCoded(runKey{runIndexes, columnIndex, bitWidth}, indexes[len(indexes)-size:], nil)
	}
	f.addVerbatim(f.getOffset(page) + len(page))
	return true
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
// the file that resembles content.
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
	if len(base) == len(content) {
		baseDistance = f.getOffset(content) - f.getOffset(base)
	}
	wholeGroups := content[:len(content)/key.bitWidth*key.bitWidth]
	for part := range slices.Chunk(wholeGroups, maxRunGroupCount*key.bitWidth) {
		run := packedRun{f.end, len(part) / key.bitWidth, key.bitWidth, baseDistance}
		f.runs = append(f.runs, foundRun{run, key})
		f.end += len(part)
	}
}
