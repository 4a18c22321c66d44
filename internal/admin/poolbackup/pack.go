package poolbackup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol/filerecord"
)

// packSize is the size of the original files at which a pack ends.
const packSize = 32 << 20

// pack is an object with the files of a stream from Start to End: a list of their digests, then one
// filerecord.Record for each, in any order. The list tells a restore whether it needs the rest.
type pack struct {
	_          struct{} `cbor:",toarray"`
	Start, End uint64
	// FileCount is zero for a range without files, which has no object.
	FileCount  int
	ListDigest digest.Digest
	Size       int64
	// abandonedCount is set from manifest.AbandonedFiles.
	abandonedCount int
}

// getName depends only on the files, so a repeated backup finds the packs of an interrupted one.
// Completing a pack changes its name, so the backups that have the earlier one stay intact.
func (p pack) getName(s stream) string {
	name := fmt.Sprintf("%s/%012d-%s", s.getDirectory(), p.Start, p.ListDigest)
	if p.abandonedCount > 0 {
		name += fmt.Sprintf("-without-%d", p.abandonedCount)
	}
	return name
}

func encodeDigests(fileDigests []digest.Digest) (list []byte) {
	for _, fileDigest := range fileDigests {
		list = append(list, fileDigest[:]...)
	}
	return list
}

// packReader reads the list of a pack, and then its records.
type packReader struct {
	pack
	io.ReadCloser
	// fileDigests is nil if the list is corrupt.
	fileDigests []digest.Digest
	listSize    int
}

func openPack(ctx context.Context, store objectstore.Store, s stream, stored pack) (*packReader, error) {
	object, err := openObject(ctx, store, stored.getName(s))
	if err != nil {
		return nil, err
	}
	list := make([]byte, stored.FileCount*len(digest.Digest{}))
	if _, err := io.ReadFull(object, list); err != nil {
		return nil, errors.Join(fmt.Errorf("read the list of files: %w", err), object.Close())
	}
	reader := &packReader{pack: stored, ReadCloser: object, listSize: len(list)}
	if digest.Sum(list) == stored.ListDigest {
		for fileDigest := range slices.Chunk(list, len(digest.Digest{})) {
			reader.fileDigests = append(reader.fileDigests, digest.Digest(fileDigest))
		}
	}
	return reader, nil
}

// readRecords returns unverified records, which refer to buffer. With an error, it returns those before the damage.
func (r *packReader) readRecords(buffer *[]byte) (map[digest.Digest]filerecord.Record, error) {
	size := max(0, int(r.Size)-r.listSize)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	readSize, readError := io.ReadFull(r, *buffer)
	if readError != nil {
		readError = fmt.Errorf("read %d of %d bytes: %w", r.listSize+readSize, r.Size, readError)
	}
	records := map[digest.Digest]filerecord.Record{}
	for rest := (*buffer)[:readSize]; len(rest) > 0; {
		header, err := filerecord.ReadHeader(bytes.NewReader(rest))
		end := filerecord.HeaderSize + int(header.ContentSize)
		if err == nil && end > len(rest) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			offset := r.listSize + readSize - len(rest)
			return records, errors.Join(readError, fmt.Errorf("the record at offset %d: %w", offset, err))
		}
		records[header.FileDigest] = filerecord.Record{Header: header, Content: rest[filerecord.HeaderSize:end]}
		rest = rest[end:]
	}
	if readError == nil && r.fileDigests == nil {
		readError = errors.New("the list of files is corrupt")
	}
	return records, readError
}

func loadPack(
	ctx context.Context, store objectstore.Store, s stream, stored pack, buffer *[]byte,
) (map[digest.Digest]filerecord.Record, error) {
	reader, err := openPack(ctx, store, s, stored)
	if err != nil {
		return nil, err
	}
	records, err := reader.readRecords(buffer)
	return records, errors.Join(err, reader.Close())
}
