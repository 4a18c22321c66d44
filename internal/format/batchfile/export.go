package batchfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// Export returns the file that a user gets for a stored batch. That is stored itself, unless it holds compact
// scans, or declares false null counts, as releases 0.1.0 to 0.3.0 did. The caller verifies stored first.
func Export(tableSchema *schema.Schema, stored []byte) ([]byte, error) {
	isAccurate, err := hasTrueNullCounts(tableSchema, stored)
	if err != nil {
		return nil, fmt.Errorf("read a batch file of table %q: %w", tableSchema.Name, err)
	}
	if isAccurate && !tableSchema.HasCompactImages() {
		return stored, nil
	}
	rows, err := Decode(tableSchema, stored)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(rows.Bytes())
	// The page statistics that Encode omits are longer than any null count that it adds.
	return Pad(Encode(rows), ComputeExportSize(tableSchema, rows.RowCount, len(stored))), nil
}

// ComputeExportSize returns the size of Export's result, so that a listing needs no download.
func ComputeExportSize(tableSchema *schema.Schema, rowCount, storedSize int) int {
	if !tableSchema.HasCompactImages() {
		return storedSize
	}
	// The larger sizes and offsets in the metadata are longer varints.
	const metadataGrowth = 32
	return storedSize + rowCount*(schema.ImageSize-imaging.RecordSize) + metadataGrowth
}

// Pad extends file to at least size bytes. The padding precedes the footer, where no offset points.
func Pad(file []byte, size int) []byte {
	footerEnd := len(file) - trailerSize
	footerStart := footerEnd - int(binary.LittleEndian.Uint32(file[footerEnd:]))
	return slices.Insert(file, footerStart, make([]byte, max(0, size-len(file)))...)
}

// hasTrueNullCounts only looks for a count of zero in a column with nulls. No writer declared another false count.
func hasTrueNullCounts(tableSchema *schema.Schema, file []byte) (bool, error) {
	rowGroup, err := readRowGroup(tableSchema, file)
	if err != nil {
		return false, err
	}
	allPresent := appendLevelRun(nil, int(rowGroup.NumRows))
	for index := range tableSchema.Columns {
		chunk := &rowGroup.Columns[index].MetaData
		columnType := tableSchema.Columns[index].Type
		if columnType == schema.TypeImage || columnType == schema.TypeCourseID || chunk.Statistics.NullCount > 0 {
			continue
		}
		page, err := readDataPage(file, chunk.DataPageOffset)
		if err != nil || !bytes.HasPrefix(page, allPresent) {
			return false, err
		}
	}
	return true, nil
}
