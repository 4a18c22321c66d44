package sampler

import "fmt"

const (
	// SumUnit is the summand that raises the value of a sum variable by 1.
	SumUnit = 64
	// sumChunkSize keeps the partial sums in the first-level cache.
	sumChunkSize = 2048
)

func (n Network) validateSum(index int) error {
	variable := &n[index]
	if len(variable.Summands) != len(variable.Parents) || variable.ValueCount < 1 || variable.ValueCount > 256 {
		return fmt.Errorf("variable %d has %d values, %d parents and summands for %d; expected 1 to 256 values and equal counts",
			index, variable.ValueCount, len(variable.Parents), len(variable.Summands))
	}
	return nil
}

// ComputeSums writes the values of a sum variable to output, given the values of each of its parents.
func (v *Variable) ComputeSums(output []byte, parentValues [][]byte) {
	// One pass over the rows adds four parents, so the last group is padded with zero summands.
	tables := make([][4][256]int16, (len(parentValues)+3)/4)
	for parent, summands := range v.Summands {
		copy(tables[parent/4][parent%4][:], summands)
	}
	var buffer [sumChunkSize]int32
	for start := 0; start < len(output); start += sumChunkSize {
		sums := buffer[:min(sumChunkSize, len(output)-start)]
		clear(sums)
		getValues := func(parent int) []byte { return parentValues[min(parent, len(parentValues)-1)][start:] }
		for group := range tables {
			addSummands(sums, &tables[group], getValues(4*group), getValues(4*group+1), getValues(4*group+2), getValues(4*group+3))
		}
		values := output[start:][:len(sums)]
		for row, sum := range sums {
			values[row] = byte(min(uint32(max(sum, 0))/SumUnit, uint32(v.ValueCount-1)))
		}
	}
}

func addSummands(sums []int32, tables *[4][256]int16, first, second, third, fourth []byte) {
	first = first[:len(sums)]
	second = second[:len(sums)]
	third = third[:len(sums)]
	fourth = fourth[:len(sums)]
	for row := range sums {
		sums[row] += int32(tables[0][first[row]]) + int32(tables[1][second[row]]) +
			int32(tables[2][third[row]]) + int32(tables[3][fourth[row]])
	}
}
