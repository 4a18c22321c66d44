package batch

import "cirrus.example/cirrus/internal/format/schema"

// Collector fills a batch with selected rows of other batches.
type Collector struct {
	rows *Batch
	// predictions is row-major.
	predictions []float32
	filledCount int
}

// NewCollector returns a collector with room for rowCount rows.
func NewCollector(tableSchema *schema.Schema, rowCount int) *Collector {
	return &Collector{rows: NewPooled(tableSchema, rowCount)}
}

// AddRows copies as many of the rows of source at indexes as fit, and their part of the row-major predictions,
// which may be nil.
func (c *Collector) AddRows(source *Batch, predictions []float32, indexes []int32) {
	indexes = indexes[:min(len(indexes), c.CountMissingRows())]
	for column, cells := range source.Columns {
		size := source.Schema.Columns[column].CellSize()
		output := c.rows.Columns[column][c.filledCount*size:]
		for offset, row := range indexes {
			if size == 1 {
				output[offset] = cells[row]
			} else {
				copy(output[offset*size:], cells[int(row)*size:][:size])
			}
		}
	}
	width := len(predictions) / source.RowCount
	for _, row := range indexes {
		c.predictions = append(c.predictions, predictions[int(row)*width:][:width]...)
	}
	if source.CourseIDs != nil {
		for _, row := range indexes {
			c.rows.CourseIDs = append(c.rows.CourseIDs, source.CourseIDs[row])
		}
	}
	c.filledCount += len(indexes)
}

// CountMissingRows returns the number of rows that still fit.
func (c *Collector) CountMissingRows() int { return c.rows.RowCount - c.filledCount }

// GetRows returns the batch and its predictions, once no row is missing.
func (c *Collector) GetRows() (*Batch, []float32) { return c.rows, c.predictions }
