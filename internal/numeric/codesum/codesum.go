// Package codesum evaluates many additive functions of a row at once. Each code of each column has a
// short vector of integers, and a row's result is the sum of the vectors of its codes. That costs one
// cache line for each cell, which is less than a matrix product with the row's features.
package codesum

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// BlockWidth lanes of 16 bits fill a cache line.
	BlockWidth   = 32
	lanesPerWord = 4
	// SliceSize is the largest number of rows in Sums.
	SliceSize = 256
	// laneBias makes the lanes of a word unsigned, so that none borrows from the next.
	laneBias = 1 << 15
	wordBias = laneBias * 0x0001_0001_0001_0001
	maxWidth = 32 * BlockWidth
)

// Table is part of the generator's stored format. A decoded Table must pass Validate before any other use.
//
// A sum beyond the range of int16 wraps around and changes the next lane by one. It does so equally
// on every processor.
type Table struct {
	Width int `json:"width"`
	// Values[column][code*Width+lane] is empty for a column that adds nothing.
	Values [][]int16 `json:"values"`

	prepareOnce sync.Once
	// columns lists those with values, and entries[block][i] belongs to columns[i].
	columns []int
	entries [][][256]entry
}

type entry = [BlockWidth / lanesPerWord]uint64

// NewTable returns a table of zeros.
func NewTable(columnCount, width int) *Table {
	return &Table{Width: width, Values: make([][]int16, columnCount)}
}

// AddValues adds values[code], rounded, to one lane of each code of a column. It saturates.
func (t *Table) AddValues(column, lane int, values []float64) {
	if len(t.Values[column]) == 0 {
		t.Values[column] = make([]int16, len(values)*t.Width)
	}
	for code, value := range values {
		element := &t.Values[column][code*t.Width+lane]
		*element = int16(min(max(math.Round(float64(*element)+value), math.MinInt16), math.MaxInt16))
	}
}

// Validate checks that the table has width lanes for the codes of tableSchema.
func (t *Table) Validate(tableSchema *schema.Schema, width int) error {
	if t == nil || t.Width != width || width > maxWidth || len(t.Values) != len(tableSchema.Columns) {
		return fmt.Errorf("table of code values does not have %d columns and %d lanes", len(tableSchema.Columns), width)
	}
	for column, values := range t.Values {
		expected := (tableSchema.Columns[column].LevelCount() + 1) * width
		if len(values) != 0 && len(values) != expected {
			return fmt.Errorf("table of code values has %d for column %d; expected %d", len(values), column, expected)
		}
	}
	return nil
}

func (t *Table) prepareEntries() {
	for column, values := range t.Values {
		if len(values) > 0 {
			t.columns = append(t.columns, column)
		}
	}
	t.entries = make([][][256]entry, (t.Width+BlockWidth-1)/BlockWidth)
	for block := range t.entries {
		t.entries[block] = make([][256]entry, len(t.columns))
	}
	for index, column := range t.columns {
		for position, value := range t.Values[column] {
			lane := position % t.Width
			word := &t.entries[lane/BlockWidth][index][position/t.Width][lane%BlockWidth/lanesPerWord]
			*word += uint64(int64(value) << (16 * (lane % lanesPerWord)))
		}
	}
}

// Sums holds the results of one slice of rows, in blocks of BlockWidth lanes.
type Sums []Block

// Block holds BlockWidth lanes of each row, as little-endian integers plus laneBias.
type Block [SliceSize][2 * BlockWidth]byte

// GetSum returns one lane of one row.
func (b *Block) GetSum(row, lane int) int32 {
	return int32(binary.LittleEndian.Uint16(b[uint(row)%SliceSize][2*(uint(lane)%BlockWidth):])) - laneBias
}

// VisitSums passes the sums of the rows [start, end) to visit, for each slice in turn. visit may change
// those rows. VisitSums is safe for concurrent use.
func (t *Table) VisitSums(columns [][]byte, visit func(start, end int, sums Sums)) {
	t.prepareOnce.Do(t.prepareEntries)
	t.prefetchEntries()
	sums := make(Sums, len(t.entries))
	codes := make([][SliceSize]byte, len(t.columns))
	for start := 0; start < len(columns[0]); start += SliceSize {
		end := min(start+SliceSize, len(columns[0]))
		for index, column := range t.columns {
			copy(codes[index][:], columns[column][start:end])
		}
		for block, entries := range t.entries {
			sumEntries(sums[block][:end-start], entries, codes)
		}
		visit(start, end, sums)
	}
}

// prefetchEntries reads the entries in order, which fills the cache faster than the lookups' misses would.
func (t *Table) prefetchEntries() {
	var checksum uint64
	for _, entries := range t.entries {
		for index, column := range t.columns {
			for code := range len(t.Values[column]) / t.Width {
				checksum += entries[index][code][0]
			}
		}
	}
	runtime.KeepAlive(checksum)
}

// sumEntries is the fastest kernel that the processor supports. All give identical output.
var sumEntries = sumEntriesPortable

// sumEntriesPortable adds four lanes with each 64-bit addition.
func sumEntriesPortable(sums [][2 * BlockWidth]byte, entries [][256]entry, codes [][SliceSize]byte) {
	codes = codes[:len(entries)]
	for row := range sums {
		var a, b, c, d, e, f, g, h uint64
		for column := range entries {
			words := &entries[column][codes[column][byte(row)]]
			a += words[0]
			b += words[1]
			c += words[2]
			d += words[3]
			e += words[4]
			f += words[5]
			g += words[6]
			h += words[7]
		}
		for index, word := range [...]uint64{a, b, c, d, e, f, g, h} {
			binary.LittleEndian.PutUint64(sums[row][8*index:], word+wordBias)
		}
	}
}
