package table

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

// pairInput is an input of the pair terms that the view uses, or that colluders could make it use.
type pairInput struct {
	// key is that of labelmodel.Model.ListInputKeys.
	key int
	// codes holds the consensus of the input at each code, in multiples of 1/labelmodel.InputUnit.
	codes []estimate
	// isCertain means that the input is used whatever the colluders publish.
	isUsed, isCertain bool
}

// combineInputs selects the inputs of one column that the votes of at least half of its holders
// have, the most common first, up to the format's limit.
func (f *labelFit) combineInputs(column int) (inputs []pairInput) {
	counts := map[int]int{}
	holders := selectHolders(f.votes, f.votes, column, int(f.schema.Columns[column].MissingCode()))
	for _, votes := range holders {
		var keys []int
		for _, vote := range votes {
			keys = append(keys, vote.labels.ListInputKeys(f.schema, column)...)
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			counts[key]++
		}
	}
	keys := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(keys, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	limit := labelmodel.GetInputLimit(f.schema)
	minCount := (len(holders) + 1) / 2
	for rank, key := range keys {
		if counts[key]+f.colluderCount < minCount {
			break
		}
		lowestCount := counts[key] - f.colluderCount
		canBeDisplaced := len(keys) > limit && counts[keys[limit]]+f.colluderCount >= lowestCount
		inputs = append(inputs, pairInput{
			key:       key,
			codes:     f.estimateInput(column, key),
			isUsed:    counts[key] >= minCount && rank < limit,
			isCertain: lowestCount >= minCount && !canBeDisplaced,
		})
	}
	return inputs
}

// estimateInput combines the functions that each publisher's own shares give the input.
func (f *labelFit) estimateInput(column, key int) []estimate {
	functions := make([][]float64, len(f.votes))
	for publisher, shares := range f.ownShares {
		functions[publisher] = labelmodel.BuildInput(&f.schema.Columns[column], shares[column], key)
	}
	members := f.stratum.members
	members.publishers = slices.DeleteFunc(slices.Clone(members.publishers), func(publisher int) bool {
		return !isObserved(f.ownShares[publisher][column])
	})
	roundInput := func(value float64) float64 { return math.Round(value*labelmodel.InputUnit) / labelmodel.InputUnit }
	codes := make([]estimate, len(functions[0]))
	values := make([]float64, len(functions))
	for code := range codes {
		for publisher, function := range functions {
			values[publisher] = function[code]
		}
		markAbstentions(f.votes, values, column, int(f.schema.Columns[column].MissingCode()))
		e := members.adjustEstimate(estimateCell(sortVotes(slices.Clone(values)), f.colluderCount), values)
		codes[code] = estimate{roundInput(e.value), roundInput(e.low), roundInput(e.high)}
	}
	return codes
}

// buildBasis returns the basis whose inputs are getValue of each code of inputs[column].
func (f *labelFit) buildBasis(inputs [][]pairInput, getValue func(estimate) float64) *labelmodel.Basis {
	values := make([][][]float64, len(inputs))
	for column := range inputs {
		for _, input := range inputs[column] {
			function := make([]float64, len(input.codes))
			for code, e := range input.codes {
				function[code] = getValue(e)
			}
			values[column] = append(values[column], function)
		}
	}
	return labelmodel.NewCodeBasis(f.schema, values)
}
