package source

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
)

// rowGroupPages reads one leaf column, with one row group open at a time. Column.Pages keeps the dictionary and
// the last page of every finished row group in memory.
type rowGroupPages struct {
	remaining   []parquet.RowGroup
	columnIndex int
	current     parquet.Pages
}

// ReadPage returns io.EOF after the last row group.
func (p *rowGroupPages) ReadPage() (parquet.Page, error) {
	for p.current != nil || len(p.remaining) > 0 {
		if p.current == nil {
			p.current, p.remaining = p.remaining[0].ColumnChunks()[p.columnIndex].Pages(), p.remaining[1:]
		}
		page, err := p.current.ReadPage()
		// A wrapped io.EOF reports a truncated page.
		if !errors.Is(err, io.EOF) || errors.Unwrap(err) != nil {
			return page, err
		}
		if err := p.Close(); err != nil {
			return nil, err
		}
	}
	return nil, io.EOF
}

// Close closes the open row group, if any.
func (p *rowGroupPages) Close() (err error) {
	if p.current != nil {
		err, p.current = p.current.Close(), nil
	}
	return err
}
