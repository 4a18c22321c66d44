package dataset

import (
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/texture"
)

// DescribeTextures converts d from the result of tableSchema.DeriveInputSchema to tableSchema itself.
func (d *Dataset) DescribeTextures(tableSchema *schema.Schema) {
	const chunkRowCount = 16_384
	t := tableSchema.Texture()
	columns := make([][]byte, len(t.Columns))
	for pixels := range slices.Chunk(d.Pixels(), chunkRowCount*t.ChannelCount*schema.ImageSize) {
		for _, row := range texture.Describe(t, pixels) {
			for index, value := range row {
				columns[index] = append(columns[index], tableSchema.Columns[t.FirstIndex+index].EncodeNumber(value))
			}
		}
	}
	d.Schema, d.Columns = tableSchema, slices.Replace(d.Columns, t.FirstIndex, t.FirstIndex+1, columns...)
}
