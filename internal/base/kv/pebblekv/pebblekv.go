// Package pebblekv holds what the stores on Pebble share: the interfaces of package kv, a file
// system that waits while the disk is full, and the detection of updates that Pebble skipped.
package pebblekv

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// Reader implements kv.Reader.
type Reader struct {
	source     pebble.Reader
	checkError func(error)
}

// NewReader returns a Reader of source. checkError must return only if its argument is nil.
func NewReader(source pebble.Reader, checkError func(error)) Reader {
	return Reader{source, checkError}
}

// Get implements kv.Reader.
func (r Reader) Get(key []byte) []byte {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	r.checkError(err)
	value = append([]byte{}, value...)
	r.checkError(closer.Close())
	return value
}

// Scan implements kv.Reader. A nil end is unbounded.
func (r Reader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if end != nil && bytes.Compare(start, end) >= 0 {
			return
		}
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		r.checkError(err)
		defer func() { r.checkError(iterator.Close()) }()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			r.checkError(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

// Close closes the source.
func (r Reader) Close() { r.checkError(r.source.Close()) }

// Writer implements kv.ReadWriter.
type Writer struct {
	Reader
	batch *pebble.Batch
}

// NewWriter returns a Writer of an indexed batch. For checkError, see NewReader.
func NewWriter(batch *pebble.Batch, checkError func(error)) Writer {
	return Writer{NewReader(batch, checkError), batch}
}

// Set implements kv.ReadWriter.
func (w Writer) Set(key, value []byte) { w.checkError(w.batch.Set(key, value, nil)) }

// Delete implements kv.ReadWriter.
func (w Writer) Delete(key []byte) { w.checkError(w.batch.Delete(key, nil)) }

// DeleteRange deletes the pairs with start <= key < end.
func (w Writer) DeleteRange(start, end []byte) { w.checkError(w.batch.DeleteRange(start, end, nil)) }
