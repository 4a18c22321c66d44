// Package sampler draws independent rows from a Bayesian network of one-byte variables. Stored
// generators and consensus models hold such networks; new ones use package chain.
//
// It works one variable at a time over many rows, so that the variable's table stays in cache,
// and each draw costs one table lookup. The output depends only on the network and the seed.
package sampler

import (
	"fmt"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/base/bufferpool"
)

const (
	// laneCount is the number of interleaved random streams. Row r uses stream r % laneCount.
	laneCount = 8
	// blockRowCount bounds the scratch memory of Sample. It is a multiple of laneCount.
	blockRowCount = 20_000
	// entrySize is the size of a table entry: value, alias, and a little-endian uint16 threshold.
	entrySize = 4
)

// Variable is one conditional distribution.
type Variable struct {
	// Parents lists earlier variables. Their values, as digits with the first parent most
	// significant, form the context.
	Parents    []int `json:"parents"`
	ValueCount int   `json:"value_count"`
	// Table holds an alias table of Width entries for each context.
	Width int    `json:"width"`
	Table []byte `json:"table"`
	// Summands, if not empty, replaces Table. The value is then not random: it is the sum of
	// Summands[i][the value of Parents[i]], divided by sumUnit and clamped to the variable's values.
	Summands [][]int16 `json:"summands,omitempty"`
}

// Network lists variables in sampling order.
type Network []Variable

// Validate checks that no draw can index outside a table. Sample requires a valid network.
func (n Network) Validate() error {
	for index, variable := range n {
		size := variable.Width * entrySize
		for _, parent := range variable.Parents {
			if parent < 0 || parent >= index {
				return fmt.Errorf("variable %d has parent %d; expected an earlier variable", index, parent)
			}
			size = min(size*n[parent].ValueCount, 1<<31)
		}
		if len(variable.Summands) > 0 {
			if err := variable.validateSum(); err != nil {
				return fmt.Errorf("variable %d %w", index, err)
			}
			continue
		}
		if min(variable.Width, variable.ValueCount) < 1 || max(variable.Width, variable.ValueCount) > 256 ||
			size != len(variable.Table) || size == 1<<31 {
			return fmt.Errorf("variable %d has width %d, %d values and %d table bytes, which do not match",
				index, variable.Width, variable.ValueCount, len(variable.Table))
		}
		for entry := variable.Table; len(entry) > 0; entry = entry[entrySize:] {
			if value := max(entry[0], entry[1]); int(value) >= variable.ValueCount {
				return fmt.Errorf("variable %d has value %d; expected fewer than %d", index, value, variable.ValueCount)
			}
		}
	}
	return nil
}

var scratchPool bufferpool.Scratch[[]byte]

// Sample fills outputs[i] with draws of variable variables[i]. All outputs have the same length.
func (n Network) Sample(seed [32]byte, variables []int, outputs [][]byte) {
	scratch := scratchPool.Get()
	defer scratchPool.Put(scratch)
	if size := (len(n) + maxDigitCount) * blockRowCount; len(*scratch) < size {
		*scratch = make([]byte, size)
	}
	state := newRandomState(seed)
	var parents []parentColumn
	for firstRow := 0; firstRow < len(outputs[0]); firstRow += blockRowCount {
		paddedRowCount := min(blockRowCount, (len(outputs[0])-firstRow+laneCount-1)/laneCount*laneCount)
		getValues := func(variable int) []byte { return (*scratch)[variable*blockRowCount:][:paddedRowCount] }
		isComputed := make([]bool, len(n))
		for index, variable := range n {
			if len(variable.Summands) > 0 {
				if !isComputed[index] && !n.computeSumByShuffles(index, getValues(index), *scratch) {
					n.computeSums(n.listReadySums(index, isComputed), getValues)
				}
				continue
			}
			parents = n.listParentColumns(parents[:0], &variable, *scratch, paddedRowCount)
			drawValues(getValues(index), *scratch, parents, variable.Table, uint32(variable.Width), &state)
		}
		for index, variable := range variables {
			copy(outputs[index][firstRow:], getValues(variable))
		}
	}
}

func newRandomState(seed [32]byte) (state randomState) {
	source := rand.NewChaCha8(seed)
	for word := range state {
		for lane := range state[word] {
			state[word][lane] = uint32(source.Uint64())
		}
	}
	return state
}
