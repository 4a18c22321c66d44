package table

import (
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/robust"
)

// A publisher of an earlier revision than the view's abstains on the columns, values and outcomes that it lacks. All of
// a publisher's votes have one revision, and more than twice the colluders hold the view's. See journal/alter-table.md.

// heldRevision is the part of a Vote that depends on its revision. It is zero in a table that was never altered.
type heldRevision struct {
	// earlierDigest is that of the publisher's schema, if that precedes the view's.
	earlierDigest digest.Digest
	// heldCodeCounts is then, for each column, the number of leading codes that mean what they do in the view, or
	// allCodes. A new value changes the meaning of the missing code.
	heldCodeCounts []int
	// reducedVotes holds, for a publisher of the view's revision, the vote of the same rows under each earlierDigest.
	reducedVotes map[digest.Digest]*Vote
	// reduction is set only in the first vote of a publisher, within its stratum.
	reduction stratumReduction
}

const allCodes = math.MaxInt

// WithEarlierRevision returns a copy of the vote of rows that aggregate.ConvertRows took from earlier to viewSchema.
func (v *Vote) WithEarlierRevision(earlier, viewSchema *schema.Schema) *Vote {
	partial := *v
	partial.heldRevision = heldRevision{
		earlierDigest:  earlier.Digest(),
		heldCodeCounts: make([]int, len(viewSchema.Columns)),
	}
	for index, column := range viewSchema.Columns {
		source := earlier.FindColumn(column.Name)
		switch {
		case source < 0 || earlier.IsOutcome(source) != viewSchema.IsOutcome(index):
		case earlier.Columns[source].LevelCount() < column.LevelCount():
			partial.heldCodeCounts[index] = earlier.Columns[source].LevelCount()
		default:
			partial.heldCodeCounts[index] = allCodes
		}
	}
	return &partial
}

// WithReducedVote returns a copy of the vote that also has reduced, the vote of its rows without what earlier lacks.
func (v *Vote) WithReducedVote(earlier *schema.Schema, reduced *Vote) *Vote {
	extended := *v
	extended.reducedVotes = map[digest.Digest]*Vote{earlier.Digest(): reduced}
	maps.Copy(extended.reducedVotes, v.reducedVotes)
	return &extended
}

func (r *heldRevision) project(projection schema.Projection, index int) heldRevision {
	projected := *r
	projected.reducedVotes = maps.Clone(r.reducedVotes)
	if r.heldCodeCounts != nil {
		projected.heldCodeCounts = schema.SelectColumns(projection, r.heldCodeCounts)
	}
	for key, reduced := range r.reducedVotes {
		projected.reducedVotes[key] = projectVote(reduced, projection, index)
	}
	return projected
}

func (r *heldRevision) countHeldCodes(column int) int {
	if r.heldCodeCounts == nil {
		return allCodes
	}
	return r.heldCodeCounts[column]
}

func (r *heldRevision) holdsCode(column, code int) bool { return code < r.countHeldCodes(column) }

func (r *heldRevision) holdsColumn(column int) bool { return r.countHeldCodes(column) == allCodes }

// selectHolders returns the element of values for each publisher that holds a code of column.
func selectHolders[Value any](votes [][]*Vote, values []Value, column, code int) []Value {
	var selected []Value
	for publisher, value := range values {
		if votes[publisher][0].holdsCode(column, code) {
			selected = append(selected, value)
		}
	}
	return selected
}

// markAbstentions replaces by NaN the element of values for each publisher that lacks a code of column.
func markAbstentions(votes [][]*Vote, values []float64, column, code int) []float64 {
	for publisher := range values {
		if !votes[publisher][0].holdsCode(column, code) {
			values[publisher] = math.NaN()
		}
	}
	return values
}

// sortVotes sorts values in place, and returns those that are no abstentions.
func sortVotes(values []float64) []float64 {
	robust.SortValues(values)
	for len(values) > 0 && math.IsNaN(values[0]) {
		values = values[1:]
	}
	return values
}

// listAbstentions returns, for each publisher, nil or a flag for each cell and then each pair of a logit of class.
func listAbstentions(votes [][]*Vote, basis *labelmodel.Basis, class int) [][]bool {
	abstentions := make([][]bool, len(votes))
	for publisher, generators := range votes {
		vote := generators[0]
		if vote.heldCodeCounts == nil {
			continue
		}
		lacksClass := !vote.holdsCode(basis.LabelIndex, class)
		var flags, lacksInput []bool
		for index, column := range basis.Columns {
			// A number is held wholly or not at all, and a category has a cell for each code.
			for cell := range column.CellCount {
				flags = append(flags, lacksClass || !vote.holdsCode(index, cell))
			}
			lacksInput = append(lacksInput, slices.Repeat([]bool{!vote.holdsColumn(index)}, column.InputCount)...)
		}
		for first, second := range basis.IteratePairs() {
			flags = append(flags, lacksClass || lacksInput[first] || lacksInput[second])
		}
		abstentions[publisher] = flags
	}
	return abstentions
}

// adjustEarlierVotes adds to the coefficients of each publisher of an earlier revision the consensus of the change
// that the new columns cause at the others. Without it, an old column would keep the effect of a new one for which it
// stood in, and the view would count that effect twice. convert returns a vote's coefficients, as in converted.
//
// It returns, for each publisher, nil or the addends. computeRadii may be nil. It bounds the effect of colluders on
// the difference between a vote and its reduced one.
func adjustEarlierVotes[Float float32 | float64](
	votes [][]*Vote, weights [][]float64, colluderCount int, converted [][][]Float,
	convert func(*Vote) []Float, computeRadii func(vote, reduced *Vote, differences []Float) []Float,
) [][]estimate {
	estimateAddends := func(earlierDigest digest.Digest) []estimate {
		changes := make([][]estimate, len(votes))
		parallel.RunTasks(len(votes), func(publisher int) {
			for generator, vote := range votes[publisher] {
				if reduced := vote.reducedVotes[earlierDigest]; reduced != nil {
					differences := convert(reduced)
					for index, value := range converted[publisher][generator] {
						differences[index] = value - differences[index]
					}
					radii := make([]Float, len(differences))
					if computeRadii != nil {
						radii = computeRadii(vote, reduced, differences)
					}
					changes[publisher] = addChanges(
						changes[publisher],
						weights[publisher][generator],
						differences,
						radii,
					)
				}
			}
		})
		return combineChanges(slices.DeleteFunc(changes, func(c []estimate) bool { return c == nil }), colluderCount)
	}
	addends := make([][]estimate, len(votes))
	byRevision := map[digest.Digest][]estimate{}
	for _, generators := range votes {
		if key := generators[0].earlierDigest; !key.IsZero() && byRevision[key] == nil {
			byRevision[key] = estimateAddends(key)
		}
	}
	for publisher, generators := range votes {
		reduction := generators[0].reduction
		addends[publisher] = reduction.subtractAddends(byRevision[generators[0].earlierDigest], byRevision)
		for _, values := range converted[publisher] {
			for index, addend := range addends[publisher] {
				values[index] += Float(addend.value)
			}
		}
	}
	return addends
}

// addChanges adds one generator to the mixture of a publisher's, whose intervals allow for any weights.
func addChanges[Float float32 | float64](mixed []estimate, weight float64, differences, radii []Float) []estimate {
	if mixed == nil {
		mixed = slices.Repeat([]estimate{{low: math.Inf(1), high: math.Inf(-1)}}, len(differences))
	}
	for index, difference := range differences {
		e := &mixed[index]
		e.value += weight * float64(difference)
		e.low, e.high = min(e.low, float64(difference-radii[index])), max(e.high, float64(difference+radii[index]))
	}
	return mixed
}

// combineChanges takes changes[holder][coefficient].
func combineChanges(changes [][]estimate, colluderCount int) []estimate {
	if len(changes) == 0 {
		return nil
	}
	combined := make([]estimate, len(changes[0]))
	values, lows, highs := make([]float64, len(changes)), make([]float64, len(changes)), make([]float64, len(changes))
	for index := range combined {
		for holder := range changes {
			e := changes[holder][index]
			values[holder], lows[holder], highs[holder] = e.value, e.low, e.high
		}
		combined[index] = estimate{
			value: estimateCell(sortVotes(values), colluderCount).value,
			low:   estimateCell(sortVotes(lows), colluderCount).low,
			high:  estimateCell(sortVotes(highs), colluderCount).high,
		}
	}
	return combined
}

// mapVotes returns the result of convert for each vote and each of their reduced votes.
func mapVotes[Value any](votes [][]*Vote, convert func(*Vote) Value) map[*Vote]Value {
	all := slices.Concat(votes...)
	for _, vote := range all {
		all = slices.AppendSeq(all, maps.Values(vote.reducedVotes))
	}
	values := make([]Value, len(all))
	parallel.RunTasks(len(all), func(index int) { values[index] = convert(all[index]) })
	mapped := make(map[*Vote]Value, len(all))
	for index, vote := range all {
		mapped[vote] = values[index]
	}
	return mapped
}
