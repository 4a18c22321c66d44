package batchfile

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/huffman"
)

// A compressed file is:
//
//	version       1 byte
//	checksum      XXH64 of the original file, little-endian
//	run count     uvarint
//	each run      uvarints gap, group count, bit width, base distance and coded size; then the coded bytes
//	remainder     one Zstandard frame of all the bytes outside the runs
//
// A run is a sequence of bit-packed values, which starts gap bytes after the previous run. It is
// unpacked to one byte a value and Huffman-coded, or kept as it is if its coded size is zero. If the
// base distance is not zero, the run is first XORed with the bytes that far before it; version 1 lacks
// that field. Decompression thus knows nothing of Parquet, schemas or this release's writer.
// See journal/shard-compression.md.
const (
	compressionVersion = 2
	// headerSize covers the version and the checksum.
	headerSize = 9
	// maxRunGroupCount keeps a run within one block of package huff0.
	maxRunGroupCount = 16 << 10
	maxRunCodeCount  = maxRunGroupCount * groupSize
	// maxCachedRemainderCount exceeds the number of tables that are published at a time.
	maxCachedRemainderCount = 32
)

var (
	remainderEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
	})
	// remainders is keyed by the XXH64 of the content. New fails only for a capacity below 1.
	remainders, _ = lru.New[uint64, codedRemainder](maxCachedRemainderCount)
	runEncoders   = sync.Pool{New: func() any { return new(runEncoder) }}
)

// codedRemainder holds the dictionary pages, which are equal in all files of a table.
type codedRemainder struct{ content, frame []byte }

// Compressor compresses files whose columns have the same distributions, such as those of one
// generator. It keeps the Huffman codes that it derives from the first file, until one is twice as large.
// Any other file is compressed without loss too, but less well. The zero value is ready, and safe for
// concurrent use.
type Compressor struct {
	// models maps a runKey to a *runModel.
	models sync.Map
}

// runModel is how one run is coded in every file.
type runModel struct {
	// code is nil if the run is kept as it is.
	code     *huffman.Code
	usesBase bool
	// sampleSize is the size of the run from which the model was derived.
	sampleSize int
}

type runEncoder struct {
	scratch    huff0.Scratch
	difference [maxRunCodeCount + groupSize]byte
	codes      [maxRunCodeCount]byte
	coded      [2 * maxRunCodeCount]byte
}

// Compress returns a smaller form of a batch file, in a buffer from package bufferpool. It returns
// nil for any other file, and if it would save less than a tenth.
func (c *Compressor) Compress(file []byte) []byte {
	runs := findRuns(file)
	codedRunSize := 0
	for _, run := range runs {
		if run.key.kind != runVerbatim {
			codedRunSize += run.getSize()
		}
	}
	if codedRunSize <= len(file)/2 {
		return nil
	}
	encoder := runEncoders.Get().(*runEncoder)
	defer runEncoders.Put(encoder)
	remainder := bufferpool.Get(len(file) - codedRunSize)[:0]
	defer bufferpool.Put(remainder)

	output := append(bufferpool.Get(len(file))[:0], compressionVersion)
	output = binary.LittleEndian.AppendUint64(output, xxhash.Sum64(file))
	output = binary.AppendUvarint(output, uint64(len(runs)))
	end := 0
	for _, run := range runs {
		remainder = append(remainder, file[end:run.offset]...)
		output = binary.AppendUvarint(output, uint64(run.offset-end))
		output = encoder.appendRun(output, file, run.packedRun, c.getModel(encoder, file, run))
		end = run.offset + run.getSize()
	}
	frame, err := compressRemainder(append(remainder, file[end:]...))
	if err != nil || len(output)+len(frame) > len(file)-len(file)/10 {
		bufferpool.Put(output)
		return nil
	}
	return append(output, frame...)
}

func compressRemainder(content []byte) (frame []byte, _ error) {
	key := xxhash.Sum64(content)
	if cached, isCached := remainders.Get(key); isCached && bytes.Equal(cached.content, content) {
		return cached.frame, nil
	}
	encoder, err := remainderEncoder()
	if err != nil {
		return nil, err
	}
	frame = encoder.EncodeAll(content, nil)
	remainders.Add(key, codedRemainder{bytes.Clone(content), frame})
	return frame, nil
}

func (c *Compressor) getModel(encoder *runEncoder, file []byte, run foundRun) *runModel {
	if run.key.kind == runVerbatim {
		return &runModel{}
	}
	cached, isCached := c.models.Load(run.key)
	if isCached && run.getSize() <= 2*cached.(*runModel).sampleSize {
		return cached.(*runModel)
	}
	model := &runModel{sampleSize: run.getSize()}
	bestSize := run.getSize()
	for _, usesBase := range []bool{false, true} {
		if usesBase && run.baseDistance == 0 {
			break
		}
		codes := encoder.unpackRun(file, run.packedRun, usesBase)
		code, err := huffman.NewCompleteCode(codes, run.bitWidth, &encoder.scratch)
		if err != nil {
			continue
		}
		if coded := code.EncodeBlock(encoder.coded[:], codes); coded != nil && len(coded) < bestSize {
			model.code = code
			model.usesBase = usesBase
			bestSize = len(coded)
		}
	}
	c.models.Store(run.key, model)
	return model
}

// appendRun appends the fields after the gap, and the coded bytes.
func (e *runEncoder) appendRun(output, file []byte, run packedRun, model *runModel) []byte {
	if !model.usesBase {
		run.baseDistance = 0
	}
	var content []byte
	if model.code != nil {
		content = model.code.EncodeBlock(e.coded[:], e.unpackRun(file, run, run.baseDistance > 0))
	}
	codedSize := len(content)
	if codedSize == 0 || codedSize >= run.getSize() {
		content = run.getContent(file)
		codedSize = 0
		run.baseDistance = 0
	}
	for _, field := range []int{run.groupCount, run.bitWidth, run.baseDistance, codedSize} {
		output = binary.AppendUvarint(output, uint64(field))
	}
	return append(output, content...)
}

// unpackRun returns one byte for each value. The result is valid until the next call.
func (e *runEncoder) unpackRun(file []byte, run packedRun, usesBase bool) []byte {
	packed := file[run.offset:]
	if usesBase {
		packed = e.difference[:]
		subtle.XORBytes(packed, run.getContent(file), run.getBase(file))
	}
	if run.bitWidth == 8 {
		return packed[:run.getSize()]
	}
	codes := e.codes[:run.groupCount*groupSize]
	unpackCodes(codes, packed, run.bitWidth)
	return codes
}
