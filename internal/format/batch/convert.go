package batch

import "cirrus.example/cirrus/internal/format/schema"

// ConvertRevision returns the rows of b under another revision of its schema, or b if it has that schema. A cell
// is missing if b lacks its column or target lacks its value, even in an outcome. No constraint is checked.
func (b *Batch) ConvertRevision(target *schema.Schema) *Batch {
	if b.Schema.Digest() == target.Digest() {
		return b
	}
	converted := NewPooled(target, b.RowCount)
	for index, cells := range converted.Columns {
		column := &target.Columns[index]
		sharedCount := 0
		if source := b.Schema.FindColumn(column.Name); source >= 0 {
			copy(cells, b.Columns[source])
			sharedCount = min(column.LevelCount(), b.Schema.Columns[source].LevelCount())
		}
		if column.Type == schema.TypeImage {
			continue
		}
		missingCode := column.MissingCode()
		for row, code := range cells {
			if int(code) >= sharedCount {
				cells[row] = missingCode
			}
		}
	}
	return converted
}
