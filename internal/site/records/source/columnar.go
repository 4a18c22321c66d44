package source

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// columnReader appends the next rowCount cells of one column to cells.
type columnReader func(cells []Cell, rowCount int) ([]Cell, error)

// readColumns implements ReadBlocks for formats that store each column apart, by decoding the
// columns in parallel.
func (t *Table) readColumns(
	fields []int, openColumn func(field int) (columnReader, error), submit SubmitFunc,
) (err error) {
	defer recoverError(&err)
	readers := make([]columnReader, len(fields))
	for index, field := range fields {
		if readers[index], err = openColumn(field); err != nil {
			return fmt.Errorf("column %q: %w", t.Header[field], err)
		}
	}
	rowsPerBlock := min(blockRowCount, 1+maxColumnarBlockSize/max(t.rowSize, 1))
	imageIndex := slices.IndexFunc(fields, func(field int) bool { return slices.Contains(t.imageFields, field) })
	for firstRow := 0; firstRow < t.RowCount; {
		rowCount := min(rowsPerBlock, t.RowCount-firstRow)
		block := newBlock(len(fields), rowCount)
		if imageIndex >= 0 {
			images, err := readImageCells(readers[imageIndex], block.Columns[imageIndex], rowCount)
			if err != nil {
				return t.wrapColumnError(fields[imageIndex], err)
			}
			block.Columns[imageIndex], rowCount = images, len(images)
		}
		for row := range rowCount {
			block.Lines = append(block.Lines, firstRow+row+1)
		}
		var group errgroup.Group
		for index, readCells := range readers {
			if index == imageIndex {
				continue
			}
			group.Go(func() (err error) {
				defer recoverError(&err)
				if block.Columns[index], err = readCells(block.Columns[index], rowCount); err != nil {
					return t.wrapColumnError(fields[index], err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := submit(func() *Block { return block }); err != nil {
			return err
		}
		firstRow += rowCount
	}
	return nil
}

// readImageCells fills the empty cells until they number maxRowCount, or hold maxColumnarBlockSize bytes.
func readImageCells(readCells columnReader, cells []Cell, maxRowCount int) (_ []Cell, err error) {
	for size := 0; len(cells) < maxRowCount && size < maxColumnarBlockSize; size += len(cells[len(cells)-1].Text) {
		if cells, err = readCells(cells, 1); err != nil {
			return nil, err
		}
	}
	return cells, nil
}

func (t *Table) wrapColumnError(field int, err error) error {
	return fmt.Errorf("column %q is truncated or corrupt (%w); export the file again", t.Header[field], err)
}
