package codesum

import "encoding/binary"

// Entry holds what one code adds to the lanes of a Block.
type Entry = [BlockWidth / lanesPerWord]uint64

// AddLane adds value to one lane of e, modulo BlockWidth.
func AddLane(e *Entry, lane int, value int16) {
	e[lane%BlockWidth/lanesPerWord] += uint64(int64(value) << (16 * (lane % lanesPerWord)))
}

// Fill sets the sums of every row to entry.
func (b *Block) Fill(entry *Entry) {
	for index, word := range entry {
		binary.LittleEndian.PutUint64(b[0][8*index:], word+wordBias)
	}
	first := b[0]
	for row := range b {
		b[row] = first
	}
}

// AddEntries adds the entry of each row's code to its sums. A caller can thus draw a column from the sums of
// the earlier ones.
func (b *Block) AddEntries(entries *[256]Entry, codes []byte) {
	if len(codes) > 0 {
		addEntries(b[:len(codes)], entries, codes)
	}
}

// addEntries is the fastest kernel that the processor supports. All give identical output.
var addEntries = addEntriesPortable

func addEntriesPortable(rows [][2 * BlockWidth]byte, entries *[256]Entry, codes []byte) {
	for row, code := range codes {
		for index, word := range &entries[code] {
			lanes := rows[row][8*index:][:8]
			binary.LittleEndian.PutUint64(lanes, binary.LittleEndian.Uint64(lanes)+word)
		}
	}
}
