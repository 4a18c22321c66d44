// Package bufferpool recycles large transient buffers, which saves clearing them, faulting their
// pages in and collecting them.
package bufferpool

import (
	"math/bits"
	"sync"
)

// pools[i] holds buffers of 2^i bytes.
var pools [bits.UintSize]sync.Pool

// Get returns a buffer of size bytes with arbitrary content.
func Get(size int) []byte {
	sizeClass := bits.Len(uint(max(1, size) - 1))
	if buffer, isPooled := pools[sizeClass].Get().(*[]byte); isPooled {
		return (*buffer)[:size]
	}
	return make([]byte, size, 1<<sizeClass)
}

// Put recycles a buffer from Get, to which no other reference may remain. It ignores nil.
func Put(buffer []byte) {
	if buffer != nil {
		pools[bits.Len(uint(cap(buffer)))-1].Put(&buffer)
	}
}
