package source

import (
	"archive/zip"
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"

	"cirrus.example/cirrus/internal/format/npz"
	"cirrus.example/cirrus/internal/numeric/texture"
)

var imageShapePattern = regexp.MustCompile(`^(784|(1,)?28,28(,1)?)$`)

// array is an open .npy entry. An item is one element, or one image.
type array struct {
	npz.Header
	reader   io.Reader
	itemSize int
	// shape is that of a texture.
	shape texture.Shape
}

func (t *Table) openNumPy(reader io.ReaderAt, size int64, options Options) error {
	archive, err := zip.NewReader(reader, size)
	if err != nil {
		return fmt.Errorf("not a complete .npz file: %w", err)
	}
	archive.RegisterDecompressor(zip.Deflate, func(compressed io.Reader) io.ReadCloser {
		return flate.NewReader(bufio.NewReaderSize(compressed, 1<<16))
	})
	t.Format = FormatNumPy
	for _, entry := range archive.File {
		t.Header = append(t.Header, strings.TrimSuffix(entry.Name, ".npy"))
	}
	for name, arrayName := range options.ArrayNames {
		if matches := t.Header.Find(arrayName); matches != nil && t.Header.Find(name) == nil {
			t.Header[matches[0]] = name
		}
	}
	imageIndexes := t.Header.Find(options.ImageField)
	if imageIndexes == nil || options.ImageField == "" {
		// The file's own names may be patient IDs.
		return fmt.Errorf(`has other arrays (%d in total); expected "images" and "labels", `+
			"or the mapping's source for each, and a schema with images", len(t.Header))
	}
	images, err := t.openArray(archive.File[imageIndexes[0]], true, options.TextureChannelCount)
	if err != nil {
		return fmt.Errorf("array %q %w", options.ImageField, err)
	}
	t.RowCount = images.RowCount
	openColumn := func(field int) (columnReader, error) {
		opened, err := t.openArray(archive.File[field], field == imageIndexes[0], options.TextureChannelCount)
		switch {
		case err != nil:
			return nil, err
		case opened.RowCount != t.RowCount:
			return nil, fmt.Errorf("its length differs from that of array %q", options.ImageField)
		case field == imageIndexes[0] && options.TextureChannelCount > 0:
			return opened.newReader(func(item []byte) Cell {
				return Cell{Text: string(opened.shape.ConvertImage(item, options.TextureChannelCount))}
			}), nil
		case field == imageIndexes[0]:
			return opened.newReader(func(item []byte) Cell { return Cell{Text: string(item)} }), nil
		case opened.Kind == 'b':
			t.Types[field] = TypeBooleanArray
		case opened.Kind != 'S' && opened.Kind != 'U':
			t.Types[field] = TypeNumberArray
		}
		return opened.newReader(opened.convertItem), nil
	}
	t.checkField = func(field int) (err error) {
		if field < len(archive.File) && t.RowCount <= math.MaxInt32 { // Another is virtual, or beyond the row limit.
			_, err = openColumn(field)
		}
		return err
	}
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error { return t.readColumns(fields, openColumn, submit) }
	return nil
}

func (t *Table) openArray(entry *zip.File, isImage bool, textureChannelCount int) (*array, error) {
	reader, err := entry.Open()
	if err != nil {
		return nil, fmt.Errorf("cannot be opened: %w", err)
	}
	t.closers = append(t.closers, reader)
	return parseArray(reader, isImage, textureChannelCount)
}

func parseArray(reader io.Reader, isImage bool, textureChannelCount int) (*array, error) {
	header, err := npz.ReadHeader(reader)
	if err != nil {
		return nil, err
	}
	parsed := &array{Header: header, reader: reader, itemSize: header.ElementSize}
	switch itemShape := header.ItemShape; {
	case isImage && header.DataType != "u1":
		return nil, fmt.Errorf("has dtype %s; expected uint8 pixels from 0 to 255", header.DataType)
	case isImage && textureChannelCount == 0 && !imageShapePattern.MatchString(itemShape):
		return nil, fmt.Errorf("has shape (N,%s); expected (N,28,28)", itemShape)
	case isImage && header.IsFortranOrder:
		return nil, errors.New("is in Fortran order; save it after numpy.ascontiguousarray")
	case isImage && textureChannelCount > 0:
		parsed.shape, err = texture.ParseShape(itemShape, textureChannelCount)
		parsed.itemSize = parsed.shape.Size()
	case isImage:
		parsed.itemSize = 28 * 28
	case itemShape != "" && itemShape != "1":
		return nil, fmt.Errorf("has shape (N,%s); expected one value for each image", itemShape)
	}
	return parsed, err
}

func (a *array) newReader(convert func(item []byte) Cell) columnReader {
	bufferRowCount := min(blockRowCount, 1+maxColumnarBlockSize/max(a.itemSize, 1))
	buffer := make([]byte, bufferRowCount*a.itemSize)
	remainingCount := a.RowCount
	return func(cells []Cell, rowCount int) (_ []Cell, err error) {
		for start := 0; err == nil && start < rowCount; start += bufferRowCount {
			count := min(bufferRowCount, rowCount-start)
			_, err = io.ReadFull(a.reader, buffer[:count*a.itemSize])
			for row := range count {
				cells = append(cells, convert(buffer[row*a.itemSize:][:a.itemSize]))
			}
		}
		remainingCount -= rowCount
		if err == nil && remainingCount == 0 {
			// The archive verifies an entry's checksum only at its end.
			_, err = io.ReadAll(io.LimitReader(a.reader, 1))
		}
		return cells, err
	}
}

func (a *array) convertItem(item []byte) Cell {
	switch unusedBitCount := 64 - 8*len(item); {
	case a.Kind == 'S':
		return Cell{Text: strings.TrimRight(string(item), "\x00")}
	case a.Kind == 'U':
		var characters []rune
		for encoded := range slices.Chunk(item, 4) {
			characters = append(characters, rune(a.decodeBits(encoded)))
		}
		return Cell{Text: strings.TrimRight(string(characters), "\x00")}
	case a.Kind == 'f' && len(item) == 4:
		return newNarrowFloatCell(math.Float32frombits(uint32(a.decodeBits(item))), float32Precision)
	case a.Kind == 'f':
		return newFloatCell(math.Float64frombits(a.decodeBits(item)))
	case a.Kind == 'b':
		return Cell{Number: float64(item[0]), IsNumber: true, IsBoolean: true}
	case a.Kind == 'i':
		return newIntegerCell(int64(a.decodeBits(item)) << unusedBitCount >> unusedBitCount)
	}
	return newIntegerCell(a.decodeBits(item))
}

func (a *array) decodeBits(encoded []byte) (bits uint64) {
	for index, value := range encoded {
		if a.IsBigEndian {
			index = len(encoded) - 1 - index
		}
		bits |= uint64(value) << (8 * index)
	}
	return bits
}
