package source

import (
	"fmt"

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
	for firstRow := 0; firstRow < t.RowCount; firstRow += rowsPerBlock {
		rowCount := min(rowsPerBlock, t.RowCount-firstRow)
		block := newBlock(len(fields), rowCount)
		for row := range rowCount {
			block.Lines = append(block.Lines, firstRow+row+1)
		}
		var group errgroup.Group
		for index, readCells := range readers {
			group.Go(func() (err error) {
				defer recoverError(&err)
				if block.Columns[index], err = readCells(block.Columns[index], rowCount); err != nil {
					return fmt.Errorf("column %q is truncated or corrupt (%w); export the file again",
						t.Header[fields[index]], err)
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
	}
	return nil
}
