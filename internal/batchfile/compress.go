package batchfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"

	"cirrus.example/cirrus/internal/bufferpool"
)

// A compressed file is:
//
//	version       1 byte
//	checksum      XXH64 of the original file, little-endian
//	run count     uvarint
//	each run      uvarints gap, count, width and coded size; then the coded bytes
//	remainder     one Zstandard frame of all the bytes outside the runs
//
// A run starts gap bytes after the previous one, and is count groups of eight width-bit values, or
// count records (see compress_records.go). Its values are unpacked to one byte each and
// Huffman-coded. It is kept as it is if its coded size is zero.
// Decompression thus knows nothing of Parquet, schemas or this release's writer.
// See journal/shard-compression.md.
const (
	compressionVersion = 1
	// maxRunGroupCount keeps a run within one block of package huff0.
	maxRunGroupCount = 16 << 10
	maxRunValueCount = maxRunGroupCount * groupSize
	// maxRecordSize excludes raw images, whose coding saves too little for its time.
	maxRecordSize = 256
	// minRunSize is the size below which a Huffman table costs more than it saves.
	minRunSize = 256
)

var (
	errDamagedCompression = errors.New("the compressed file is damaged")

	remainderEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
	})
	remainderDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
	})
	runCoders = sync.Pool{New: func() any { return &runCoder{codes: make([]byte, maxRunValueCount+groupSize)} }}
)

// packedRun locates count units of width bytes in a file.
type packedRun struct{ offset, count, width int }

func (r packedRun) getSize() int { return r.count * r.width }

type runCoder struct {
	encoder, decoder huff0.Scratch
	codes, coded     []byte
}

// Compress returns a smaller form of a batch file, in a buffer from package bufferpool. It returns
// nil for any other file, and if it would save less than a tenth.
func Compress(file []byte) []byte {
	runs := findPackedRuns(file)
	runSize := 0
	for _, run := range runs {
		runSize += run.getSize()
	}
	encoder, err := remainderEncoder()
	if err != nil || runSize < len(file)/2 {
		return nil
	}
	coder := runCoders.Get().(*runCoder)
	defer runCoders.Put(coder)
	remainder := bufferpool.Get(len(file) - runSize)[:0]
	defer bufferpool.Put(remainder)

	output := append(bufferpool.Get(len(file))[:0], compressionVersion)
	output = binary.LittleEndian.AppendUint64(output, xxhash.Sum64(file))
	output = binary.AppendUvarint(output, uint64(len(runs)))
	end := 0
	for _, run := range runs {
		remainder = append(remainder, file[end:run.offset]...)
		coded := coder.encodeRun(file, run)
		for _, field := range []int{run.offset - end, run.count, run.width, len(coded)} {
			output = binary.AppendUvarint(output, uint64(field))
		}
		end = run.offset + run.getSize()
		if len(coded) == 0 {
			coded = file[run.offset:end]
		}
		output = append(output, coded...)
	}
	output = encoder.EncodeAll(append(remainder, file[end:]...), output)
	if len(output) > len(file)-len(file)/10 {
		bufferpool.Put(output)
		return nil
	}
	return output
}

// encodeRun returns nil if the run is no larger as it is. The result is valid until the next call.
func (c *runCoder) encodeRun(file []byte, run packedRun) []byte {
	codes := file[run.offset:][:run.getSize()]
	if run.width > 8 {
		return c.encodeRecords(codes, run.count, run.width)
	}
	if run.width < 8 {
		codes = c.codes[:run.count*groupSize]
		unpackCodes(codes, file[run.offset:], run.width)
	}
	c.encoder.Reuse = huff0.ReusePolicyNone
	coded, _, err := huff0.Compress4X(codes, &c.encoder)
	if err != nil || len(coded) >= run.getSize() {
		return nil
	}
	return coded
}

// Decompress returns the file of fileSize bytes that Compress was given, in a buffer from package bufferpool.
func Decompress(compressed []byte, fileSize int) ([]byte, error) {
	const headerSize = 9
	if len(compressed) < headerSize || compressed[0] != compressionVersion {
		return nil, fmt.Errorf("the file is not compressed in format version %d; upgrade this node", compressionVersion)
	}
	runs, frame, err := parseRuns(compressed[headerSize:], fileSize)
	if err != nil {
		return nil, err
	}
	decoder, err := remainderDecoder()
	if err != nil {
		return nil, err
	}
	remainderBuffer := bufferpool.Get(fileSize)
	defer bufferpool.Put(remainderBuffer)
	remainder, err := decoder.DecodeAll(frame, remainderBuffer[:0])
	if err != nil {
		return nil, errors.Join(errDamagedCompression, err)
	}
	coder := runCoders.Get().(*runCoder)
	defer runCoders.Put(coder)
	file := bufferpool.Get(fileSize + groupSize)[:0]
	for _, run := range runs {
		gap := run.offset - len(file)
		if gap > len(remainder) {
			return nil, errDamagedCompression
		}
		file, err = coder.appendRun(append(file, remainder[:gap]...), run)
		if err != nil {
			return nil, errors.Join(errDamagedCompression, err)
		}
		remainder = remainder[gap:]
	}
	file = append(file, remainder...)
	if len(file) != fileSize || xxhash.Sum64(file) != binary.LittleEndian.Uint64(compressed[1:]) {
		return nil, errDamagedCompression
	}
	return file, nil
}

type codedRun struct {
	packedRun
	content []byte
	isCoded bool
}

func parseRuns(input []byte, fileSize int) (runs []codedRun, frame []byte, err error) {
	readField := func() int {
		value, size := binary.Uvarint(input)
		if size <= 0 || value > uint64(fileSize) {
			err = errDamagedCompression
			return 0
		}
		input = input[size:]
		return int(value)
	}
	end := 0
	for range readField() {
		var run codedRun
		run.offset = end + readField()
		run.count = readField()
		run.width = readField()
		size := readField()
		run.isCoded = size > 0
		if !run.isCoded {
			size = run.getSize()
		}
		end = run.offset + run.getSize()
		isValid := run.width >= 1 && (run.count <= maxRunGroupCount || (run.width > 8 && run.count <= maxRunValueCount))
		if err != nil || !isValid || end > fileSize || size > len(input) {
			return nil, nil, errDamagedCompression
		}
		run.content = input[:size]
		input = input[size:]
		runs = append(runs, run)
	}
	return runs, input, err
}

func (c *runCoder) appendRun(file []byte, run codedRun) ([]byte, error) {
	if !run.isCoded {
		return append(file, run.content...), nil
	}
	if run.width > 8 {
		file = slices.Grow(file, run.getSize())[:len(file)+run.getSize()]
		return file, c.decodeRecords(file[run.offset:], run.content, run.count, run.width)
	}
	codes, err := c.decodeValues(run.content, run.count*groupSize)
	if err != nil {
		return nil, err
	}
	return appendPacked(file, codes, run.width), nil
}

// decodeValues returns a buffer that is valid until the next call.
func (c *runCoder) decodeValues(coded []byte, valueCount int) ([]byte, error) {
	_, streams, err := huff0.ReadTable(coded, &c.decoder)
	if err != nil {
		return nil, err
	}
	// The capacity of the destination gives the number of values.
	return c.decoder.Decoder().Decompress4X(c.codes[:0:valueCount], streams)
}

// findPackedRuns returns the null bitmaps, dictionary indexes and compact images of a batch file, in order. Any
// disjoint ranges would be lossless, so a wrong guess only costs space.
func findPackedRuns(file []byte) (runs []packedRun) {
	footer, err := readFooter(file)
	if err != nil || len(footer.RowGroups) != 1 {
		return nil
	}
	end := 0
	addRun := func(content []byte, width int) {
		offset := cap(file) - cap(content)
		if offset < end || len(content) < minRunSize || width < 1 || width > 8 {
			return
		}
		// Coding several values as one byte lets a value cost less than a bit.
		if 8%width == 0 {
			width = 8
		}
		for part := range slices.Chunk(content[:len(content)/width*width], maxRunGroupCount*width) {
			runs = append(runs, packedRun{offset: offset, count: len(part) / width, width: width})
			offset += len(part)
		}
		end = offset
	}
	rowGroup := &footer.RowGroups[0]
	for _, chunk := range rowGroup.Columns {
		page, err := readDataPage(file, chunk.MetaData.DataPageOffset)
		if err != nil {
			continue
		}
		if chunk.MetaData.Type == format.FixedLenByteArray {
			run := packedRun{offset: cap(file) - cap(page), count: int(rowGroup.NumRows)}
			run.width = len(page) / max(1, run.count)
			if run.offset >= end && run.width > 8 && run.width <= maxRecordSize && run.count >= minRunSize && run.count <= maxRunValueCount {
				runs = append(runs, run)
				end = run.offset + run.getSize()
			}
			continue
		}
		bitmap, presentCount, indexes, err := readDefinitionLevels(page, int(rowGroup.NumRows))
		if err != nil || len(indexes) == 0 {
			continue
		}
		addRun(bitmap, 1)
		width := int(indexes[0])
		if size := countGroups(presentCount) * width; size < len(indexes) {
			addRun(indexes[len(indexes)-size:], width)
		}
	}
	return runs
}
