package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/directio"
	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/protocol"
)

// A segment is a sequence of records, each a header and a shard, padded to whole blocks. A header
// is the fields of record in little-endian order, and their XXH64 digest.
const (
	segmentNameFormat = "%016x.v1.segment"
	blockSize         = 4096
	fieldsSize        = 80
	headerSize        = fieldsSize + 8
)

var zeroBlock [blockSize]byte

// segmentID is a sequence number followed by 32 random bits. A header repeats it, so a site cannot
// upload pixels that the search for the next header after a corrupt one would accept.
type segmentID uint64

func (id segmentID) drawSuccessor() segmentID { return (id>>32+1)<<32 | segmentID(rand.Uint32()) }

type position struct {
	Segment segmentID
	Offset  int64
}

// location is the position of a record and the size of its shard.
type location struct {
	position
	Size int64
}

func (l location) getPaddedSize() int64 {
	return (headerSize + l.Size + blockSize - 1) / blockSize * blockSize
}

func (l location) isLarge() bool { return l.Size > maxCachedShardSize }

type record struct {
	location
	protocol.Attempt
	ShardDigest uint64
}

// encodeFixed encodes a struct of fixed-size fields.
func encodeFixed(value any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// decodeFixed reverses encodeFixed. It returns the zero value and false for short input.
func decodeFixed[Value any](encoded []byte) (value Value, isComplete bool) {
	_, err := binary.Decode(encoded, binary.LittleEndian, &value)
	return value, err == nil
}

func (r *record) encodeHeader(header []byte) {
	copy(header, encodeFixed(r))
	binary.LittleEndian.PutUint64(header[fieldsSize:], xxhash.Sum64(header[:fieldsSize]))
}

func decodeHeader(header *[headerSize]byte, expected position) (decoded record, isValid bool) {
	if binary.LittleEndian.Uint64(header[fieldsSize:]) == xxhash.Sum64(header[:fieldsSize]) {
		decoded, isValid = decodeFixed[record](header[:])
	}
	return decoded, isValid && decoded.position == expected && decoded.Size > 0 && decoded.Size <= maxSegmentSize
}

// scanRecords returns the records from start on. It skips blocks that are deleted or corrupt, and
// bad sectors; the node repairs their shards.
func scanRecords(segment io.ReaderAt, start position, segmentSize int64) (records []record, _ error) {
	var header [headerSize]byte
	for current := start; current.Offset < segmentSize; {
		_, err := segment.ReadAt(header[:], current.Offset)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, diskerror.ErrBadSector) {
			return nil, err
		}
		found, isValid := decodeHeader(&header, current)
		if err == nil && isValid && current.Offset+found.getPaddedSize() <= segmentSize {
			records = append(records, found)
			current.Offset += found.getPaddedSize()
		} else {
			current.Offset += blockSize
		}
	}
	return records, nil
}

func (s *Store) getPath(id segmentID) string {
	return filepath.Join(s.directory, fmt.Sprintf(segmentNameFormat, uint64(id)))
}

// listSegments returns the segments in the order of their creation.
func (s *Store) listSegments() (ids []segmentID, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		var id segmentID
		// Sscanf ignores trailing text, such as the suffix of an operator's copy.
		_, err := fmt.Sscanf(entry.Name(), segmentNameFormat, &id)
		if err == nil && entry.Name() == filepath.Base(s.getPath(id)) {
			ids = append(ids, id)
		} else if filepath.Ext(entry.Name()) == filepath.Ext(segmentNameFormat) {
			return nil, fmt.Errorf(
				"segment %s in %s has an unknown format version; upgrade this node",
				entry.Name(),
				s.directory,
			)
		}
	}
	return ids, err
}

func (s *Store) scanSegment(start position) (records []record, end position, err error) {
	file, err := os.Open(s.getPath(start.Segment))
	if err != nil {
		return nil, end, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	records, scanError := scanRecords(diskerror.RetryingReader{File: file, Directory: s.directory}, start, size)
	// A killed process leaves unsynced records, and an indexed record must be durable.
	return records, position{start.Segment, size}, errors.Join(err, scanError, file.Sync(), file.Close())
}

var errTruncatedSegment = errors.New("the segment ends before the shard does")

// IsShardLost reports whether readError of Get shows that the store has no such shard to read, now or later.
func IsShardLost(readError error) bool {
	return errors.Is(readError, fs.ErrNotExist) || errors.Is(readError, diskerror.ErrBadSector) ||
		errors.Is(readError, errTruncatedSegment)
}

func (s *Store) readShard(found location, isDirect bool) ([]byte, error) {
	file, err := os.Open(s.getPath(found.Segment))
	if err != nil {
		return nil, err
	}
	buffer := bufferpool.Get(int(found.getPaddedSize()) + blockSize)
	blocks := directio.AlignBuffer(buffer, blockSize)[:found.getPaddedSize()]
	segment := directio.NewFile(file, isDirect || found.isLarge())
	_, err = diskerror.RetryingReader{File: segment, Directory: s.directory}.ReadAt(blocks, found.Offset)
	if errors.Is(err, io.EOF) {
		err = errTruncatedSegment
	}
	return append(buffer[:0], blocks[headerSize:][:found.Size]...), errors.Join(err, file.Close())
}

// eraseRecord frees the blocks of a record, and so also hides it from scanRecords.
func (s *Store) eraseRecord(found location) error {
	file, err := os.OpenFile(s.getPath(found.Segment), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err = punchHole(file, found.Offset, found.getPaddedSize()); errors.Is(err, errors.ErrUnsupported) {
		_, err = file.WriteAt(zeroBlock[:], found.Offset)
	}
	return errors.Join(err, file.Close())
}
