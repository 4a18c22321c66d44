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

	"cirrus.example/cirrus/internal/base/bufferpool"
)

// A compressed file is:
//
//	version       1 byte
//	checksum      XXH64 of the original file, little-endian
//	run count     uvarint
//	each run      uvarints gap, group count, bit width and coded size; then the coded bytes
//	remainder     one Zstandard frame of all the bytes outside the runs
//
// A run is a sequence of bit-packed values, which starts gap bytes after the previous run. It is
// unpacked to one byte a value and Huffman-coded, or kept as it is if its coded size is zero.
// Decompression thus knows nothing of Parquet, schemas or this release's writer.
// See journal/shard-compression.md.
const (
	compressionVersion = 1
	// maxRunGroupCount keeps a run within one block of package huff0.
	maxRunGroupCount = 16 << 10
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
	runCoders = sync.Pool{New: func() any { return &runCoder{codes: make([]byte, (maxRunGroupCount+1)*groupSize)} }}
)

// packedRun locates groupCount groups of bitWidth-bit values in a file.
type packedRun struct{ offset, groupCount, bitWidth int }

func (r packedRun) getSize() int { return r.groupCount * r.bitWidth }

type runCoder struct {
	encoder, decoder huff0.Scratch
	codes            []byte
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
		for _, field := range []int{run.offset - end, run.groupCount, run.bitWidth, len(coded)} {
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
	if run.bitWidth != 8 {
		codes = c.codes[:run.groupCount*groupSize]
		unpackCodes(codes, file[run.offset:], run.bitWidth)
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
		run.groupCount = readField()
		run.bitWidth = readField()
		size := readField()
		run.isCoded = size > 0
		if !run.isCoded {
			size = run.getSize()
		}
		end = run.offset + run.getSize()
		isValid := run.groupCount <= maxRunGroupCount && run.bitWidth >= 1 && run.bitWidth <= 8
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
	_, streams, err := huff0.ReadTable(run.content, &c.decoder)
	if err != nil {
		return nil, err
	}
	// The capacity of the destination gives the number of values.
	codeCount := run.groupCount * groupSize
	codes, err := c.decoder.Decoder().Decompress4X(c.codes[:0:codeCount], streams)
	if err != nil {
		return nil, err
	}
	return appendPacked(file, codes, run.bitWidth), nil
}

// findPackedRuns returns the null bitmaps and dictionary indexes of a batch file, in order. Any
// disjoint ranges would be lossless, so a wrong guess only costs space.
func findPackedRuns(file []byte) (runs []packedRun) {
	footer, err := readFooter(file)
	if err != nil || len(footer.RowGroups) != 1 {
		return nil
	}
	end := 0
	addRun := func(content []byte, bitWidth int) {
		offset := cap(file) - cap(content)
		if offset < end || len(content) < minRunSize || bitWidth < 1 || bitWidth > 8 {
			return
		}
		// Coding several values as one byte lets a value cost less than a bit.
		if 8%bitWidth == 0 {
			bitWidth = 8
		}
		for part := range slices.Chunk(content[:len(content)/bitWidth*bitWidth], maxRunGroupCount*bitWidth) {
			runs = append(runs, packedRun{offset: offset, groupCount: len(part) / bitWidth, bitWidth: bitWidth})
			offset += len(part)
		}
		end = offset
	}
	rowGroup := &footer.RowGroups[0]
	for _, chunk := range rowGroup.Columns {
		page, err := readDataPage(file, chunk.MetaData.DataPageOffset)
		if err != nil || chunk.MetaData.DictionaryPageOffset == 0 {
			continue
		}
		bitmap, presentCount, indexes, err := readDefinitionLevels(page, int(rowGroup.NumRows))
		if err != nil || len(indexes) == 0 {
			continue
		}
		addRun(bitmap, 1)
		bitWidth := int(indexes[0])
		if size := countGroups(presentCount) * bitWidth; size < len(indexes) {
			addRun(indexes[len(indexes)-size:], bitWidth)
		}
	}
	return runs
}
