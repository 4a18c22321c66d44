// Package kv is the ordered key-value interface between the ledger and its replicated store.
//
// Methods return no errors: a replica that cannot read its disk must stop, not diverge.
package kv

import "iter"

// Reader is a consistent view of the store.
type Reader interface {
	// Get returns the value of key, or nil if it is absent. The caller must not modify it.
	Get(key []byte) []byte
	// Scan yields the pairs with start <= key < end in key order. Each pair is valid only
	// until the next one is yielded.
	Scan(start, end []byte) iter.Seq2[[]byte, []byte]
}

// ReadWriter is a transaction that reads its own writes.
type ReadWriter interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}
