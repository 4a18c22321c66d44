package batchfile

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/huff0"

	"cirrus.example/cirrus/internal/bufferpool"
)

// A run whose width exceeds 8 holds records of that many bytes, such as compact images. Each byte
// position has its own distribution, so it is coded as a plane: a uvarint size, and that many bytes.
// The size tells the form: 1 is a constant, the record count is uncoded, and any other is Huffman.

// transposeTileSize keeps the rows that a transposition revisits in the processor's first cache.
const transposeTileSize = 64

// transpose writes input, which has rowCount rows of columnCount bytes, column by column.
func transpose(output, input []byte, rowCount, columnCount int) {
	for firstRow := 0; firstRow < rowCount; firstRow += transposeTileSize {
		for firstColumn := 0; firstColumn < columnCount; firstColumn += transposeTileSize {
			for column := firstColumn; column < min(firstColumn+transposeTileSize, columnCount); column++ {
				target := output[column*rowCount:][firstRow:min(firstRow+transposeTileSize, rowCount)]
				offset := firstRow*columnCount + column
				for index := range target {
					target[index] = input[offset]
					offset += columnCount
				}
			}
		}
	}
}

// encodeRecords returns a buffer that is valid until the next call.
func (c *runCoder) encodeRecords(records []byte, recordCount, recordSize int) []byte {
	planes := bufferpool.Get(len(records))
	defer bufferpool.Put(planes)
	transpose(planes, records, recordCount, recordSize)
	c.coded = c.coded[:0]
	for position := range recordSize {
		plane := planes[position*recordCount:][:recordCount]
		c.encoder.Reuse = huff0.ReusePolicyNone
		coded, _, err := huff0.Compress4X(plane, &c.encoder)
		if errors.Is(err, huff0.ErrUseRLE) {
			coded = plane[:1]
		} else if err != nil || len(coded) >= recordCount {
			coded = plane
		}
		c.coded = append(binary.AppendUvarint(c.coded, uint64(len(coded))), coded...)
	}
	return c.coded
}

// decodeRecords reverses encodeRecords.
func (c *runCoder) decodeRecords(records, coded []byte, recordCount, recordSize int) error {
	planes := bufferpool.Get(len(records))
	defer bufferpool.Put(planes)
	for position := range recordSize {
		size, prefixSize := binary.Uvarint(coded)
		if prefixSize <= 0 || size > uint64(len(coded)-prefixSize) {
			return errDamagedCompression
		}
		content := coded[prefixSize:][:size]
		coded = coded[prefixSize+len(content):]
		plane := planes[position*recordCount:][:recordCount]
		switch len(content) {
		case recordCount:
			copy(plane, content)
		case 1:
			for index := range plane {
				plane[index] = content[0]
			}
		default:
			values, err := c.decodeValues(content, recordCount)
			if err != nil {
				return err
			}
			copy(plane, values)
		}
	}
	transpose(records, planes, recordSize, recordCount)
	return nil
}
