package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
)

// searchBudget bounds the number of subgroup searches times the number of features. The widest
// schema gets 8 searches.
const searchBudget = 1024

// groupClasses merges the two smallest groups of classes until at most maxGroupCount remain. A
// trigger for one class is as pure within its group, and only the expected rate is higher.
func groupClasses(classCounts []float64, maxGroupCount int) (groups [][]int) {
	sizes := slices.Clone(classCounts)
	for class := range sizes {
		groups = append(groups, []int{class})
	}
	for len(groups) > maxGroupCount {
		source := floats.MinIdx(sizes)
		classes := groups[source]
		size := sizes[source]
		groups = slices.Delete(groups, source, source+1)
		sizes = slices.Delete(sizes, source, source+1)
		target := floats.MinIdx(sizes)
		groups[target], sizes[target] = append(groups[target], classes...), sizes[target]+size
	}
	return groups
}

// replaceLabels returns the columns of b, with each row's group in place of its class. It writes
// the groups to labels, which must have one entry for each row.
func (r *Reference) replaceLabels(b *batch.Batch, labels []byte) [][]byte {
	if len(r.groups) == b.Schema.ClassCount() {
		return b.Columns
	}
	for row, class := range b.Labels() {
		labels[row] = r.groupOfClass[class]
	}
	columns := slices.Clone(b.Columns)
	columns[b.Schema.LabelIndex()] = labels
	return columns
}
