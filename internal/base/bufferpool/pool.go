// Package bufferpool recycles large buffers, which saves clearing them, faulting their pages in
// and collecting them. A buffer that is never returned is ordinary garbage.
//
// It is not a sync.Pool, which would strand a 16 MB buffer on each processor and drop all of them
// after two collections.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minPooledSize  = 4 << 10
	maxPooledCount = 256
	// A buffer is dropped after one to two idleTimeout without use.
	idleTimeout = 30 * time.Second
)

type freeBuffer struct {
	content    []byte
	returnTime time.Time
}

var (
	mutex          sync.Mutex
	maxPooledBytes = 128 << 20
	// freeBuffers is ordered by the time of return, oldest first.
	freeBuffers       []freeBuffer
	freeBytes         int
	isExpiryScheduled bool
)

// SetCapacity replaces the limit on the total size of unused buffers.
func SetCapacity(byteCount int) {
	mutex.Lock()
	defer mutex.Unlock()
	maxPooledBytes = byteCount
}

// roundSize rounds up by at most a sixteenth, so that buffers of similar sizes are interchangeable.
func roundSize(size int) int {
	unit := 1 << max(0, bits.Len(uint(size))-5)
	return (size + unit - 1) &^ (unit - 1)
}

// Get returns a buffer of size bytes with arbitrary content.
func Get(size int) []byte {
	if buffer := removeFree(size); buffer != nil {
		return buffer[:size]
	}
	return make([]byte, size, roundSize(size))
}

func removeFree(size int) []byte {
	mutex.Lock()
	defer mutex.Unlock()
	for index, free := range slices.Backward(freeBuffers) {
		if buffer := free.content; size <= cap(buffer) && cap(buffer) <= size+size/4 {
			freeBuffers = slices.Delete(freeBuffers, index, index+1)
			freeBytes = freeBytes - cap(buffer)
			return buffer
		}
	}
	return nil
}

// Put recycles the whole capacity of buffer, to which no other reference may remain.
func Put(buffer []byte) {
	if cap(buffer) < minPooledSize {
		return
	}
	overwriteReturned(buffer[:cap(buffer)])
	mutex.Lock()
	defer mutex.Unlock()
	freeBuffers = append(freeBuffers, freeBuffer{buffer, time.Now()})
	freeBytes = freeBytes + cap(buffer)
	dropExcess()
}

// dropExcess requires mutex, and runs again later while any buffer remains.
func dropExcess() {
	for freeBytes > maxPooledBytes || len(freeBuffers) > maxPooledCount || (freeBytes > 0 && time.Since(freeBuffers[0].returnTime) >= idleTimeout) {
		freeBytes -= cap(freeBuffers[0].content)
		freeBuffers = slices.Delete(freeBuffers, 0, 1)
	}
	if freeBytes > 0 && !isExpiryScheduled {
		isExpiryScheduled = true
		time.AfterFunc(idleTimeout, func() {
			mutex.Lock()
			defer mutex.Unlock()
			isExpiryScheduled = false
			dropExcess()
		})
	}
}

// ReferenceCount recycles a shared buffer after its last user. The methods of nil do nothing.
type ReferenceCount struct {
	buffer []byte
	count  atomic.Int32
}

// Share returns a count of one reference to buffer.
func Share(buffer []byte) *ReferenceCount {
	references := &ReferenceCount{buffer: buffer}
	references.Retain()
	return references
}

// Retain adds a reference. The caller must already hold one.
func (r *ReferenceCount) Retain() {
	if r != nil {
		r.count.Add(1)
	}
}

// Release drops a reference.
func (r *ReferenceCount) Release() {
	if r != nil && r.count.Add(-1) == 0 {
		Put(r.buffer)
	}
}
