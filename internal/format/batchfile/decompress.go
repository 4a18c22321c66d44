package batchfile

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/base/bufferpool"
)

var (
	errDamagedCompression = errors.New("the compressed file is damaged")

	remainderDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
	})
	runDecoders = sync.Pool{New: func() any { return new(runDecoder) }}
)

type runDecoder struct {
	scratch huff0.Scratch
	codes   [(maxRunGroupCount + 1) * groupSize]byte
}

// Decompress returns the file of fileSize bytes that a Compressor was given, in a buffer from
// package bufferpool.
func Decompress(compressed []byte, fileSize int) ([]byte, error) {
	if len(compressed) < headerSize || compressed[0] < 1 || compressed[0] > compressionVersion {
		return nil, fmt.Errorf("the file is not compressed in a format version up to %d; upgrade this node",
			compressionVersion)
	}
	runs, frame, err := parseRuns(compressed[headerSize:], compressed[0], fileSize)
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
	runReader := runDecoders.Get().(*runDecoder)
	defer runDecoders.Put(runReader)
	file := bufferpool.Get(fileSize + groupSize)[:0]
	for _, run := range runs {
		gap := run.offset - len(file)
		if gap > len(remainder) {
			return nil, errDamagedCompression
		}
		file, err = runReader.appendRun(append(file, remainder[:gap]...), run)
		if err != nil || len(file) != run.offset+run.getSize() {
			return nil, errors.Join(errDamagedCompression, err)
		}
		if run.baseDistance > 0 {
			subtle.XORBytes(run.getContent(file), run.getContent(file), run.getBase(file))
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

func parseRuns(input []byte, version byte, fileSize int) (runs []codedRun, frame []byte, err error) {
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
	runCount := readField()
	const maxReservedCount = 256
	runs = make([]codedRun, 0, min(runCount, maxReservedCount))
	for range runCount {
		var run codedRun
		run.offset = end + readField()
		run.groupCount = readField()
		run.bitWidth = readField()
		if version > 1 {
			run.baseDistance = readField()
		}
		size := readField()
		run.isCoded = size > 0
		if !run.isCoded {
			size = run.getSize()
		}
		end = run.offset + run.getSize()
		isValid := run.groupCount <= maxRunGroupCount && run.bitWidth >= 1 && run.bitWidth <= 8
		hasValidBase := run.baseDistance == 0 || (run.baseDistance >= run.getSize() && run.baseDistance <= run.offset)
		if err != nil || !isValid || !hasValidBase || end > fileSize || size > len(input) {
			return nil, nil, errDamagedCompression
		}
		run.content = input[:size]
		input = input[size:]
		runs = append(runs, run)
	}
	return runs, input, err
}

func (c *runDecoder) appendRun(file []byte, run codedRun) ([]byte, error) {
	if !run.isCoded {
		return append(file, run.content...), nil
	}
	_, streams, err := huff0.ReadTable(run.content, &c.scratch)
	if err != nil {
		return nil, err
	}
	// The capacity of the destination gives the number of values.
	codeCount := run.groupCount * groupSize
	codes, err := c.scratch.Decoder().Decompress4X(c.codes[:0:codeCount], streams)
	if err != nil {
		return nil, err
	}
	return appendPacked(file, codes, run.bitWidth), nil
}
