package sampler

import (
	"encoding/binary"
	"slices"
)

// maxMergedTableSize is in bytes. Loading a larger table into the cache costs about as much as the draw
// that the merge saves.
const maxMergedTableSize = 128 << 10

// MergeChains returns a network with the same distribution of outputs and fewer draws, and the new
// indexes of outputs. A variable is merged into its only child if it is that child's only parent.
func (n Network) MergeChains(outputs []int) (merged Network, mergedOutputs []int) {
	n = slices.Clone(n)
	useCounts := make([]int, len(n))
	for _, output := range outputs {
		useCounts[output]++
	}
	for _, variable := range n {
		for _, parent := range variable.Parents {
			useCounts[parent]++
		}
	}
	for child := len(n) - 1; child >= 0; child-- {
		for useCounts[child] > 0 && len(n[child].Parents) == 1 && useCounts[n[child].Parents[0]] == 1 {
			parent := n[child].Parents[0]
			variable, isMerged := mergeVariables(&n[parent], &n[child])
			if !isMerged {
				break
			}
			n[child] = variable
			useCounts[parent] = 0
		}
	}
	newIndexes := make([]int, len(n))
	renumber := func(indexes []int) (renumbered []int) {
		for _, index := range indexes {
			renumbered = append(renumbered, newIndexes[index])
		}
		return renumbered
	}
	for index, variable := range n {
		if useCounts[index] > 0 {
			newIndexes[index] = len(merged)
			variable.Parents = renumber(variable.Parents)
			merged = append(merged, variable)
		}
	}
	return merged, renumber(outputs)
}

// mergeVariables returns the distribution of child given the parents of parent, unless it is too large
// or one of them is a sum.
func mergeVariables(parent, child *Variable) (merged Variable, isMerged bool) {
	if len(parent.Summands) > 0 || len(child.Summands) > 0 {
		return merged, false
	}
	merged = Variable{Parents: parent.Parents, ValueCount: child.ValueCount}
	contextCount := len(parent.Table) / entrySize / parent.Width
	if contextCount*child.Width*entrySize > maxMergedTableSize {
		return merged, false
	}
	values := make([][]byte, contextCount)
	weights := make([][]float64, contextCount)
	for context := range contextCount {
		var masses [256]float64
		parent.visitOutcomes(context, func(parentValue byte, parentMass float64) {
			child.visitOutcomes(int(parentValue), func(value byte, mass float64) { masses[value] += parentMass * mass })
		})
		for value, mass := range masses {
			if mass > 0 {
				values[context] = append(values[context], byte(value))
				weights[context] = append(weights[context], mass)
			}
		}
		merged.Width = max(merged.Width, len(values[context]))
		if contextCount*merged.Width*entrySize > maxMergedTableSize {
			return merged, false
		}
	}
	for context := range contextCount {
		merged.AppendContext(values[context], weights[context])
	}
	return merged, true
}

// visitOutcomes passes both values of each of a context's entries to visit, with masses that sum to Width.
func (v *Variable) visitOutcomes(context int, visit func(value byte, mass float64)) {
	for entry := range slices.Chunk(v.Table[context*v.Width*entrySize:][:v.Width*entrySize], entrySize) {
		mass := float64(binary.LittleEndian.Uint16(entry[2:])) / (1 << 16)
		visit(entry[0], mass)
		visit(entry[1], 1-mass)
	}
}
