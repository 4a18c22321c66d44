package table

import (
	"math"
	"slices"
)

// A stratum's coefficient starts to leave the common one at minErrorCount standard errors, and follows its members
// fully from one more on. Otherwise a colluder could select the noise of a single honest member.
const minErrorCount = 2

// labelStratum is the publishers for whose rows a labelFit builds the model. Its zero value stands for all of them.
// Each share, input and coefficient is the common one, moved as far as the members agree. Its interval keeps the
// common one's, because colluders may dissolve the stratum.
type labelStratum struct {
	members holderGroup
	// typical is the members of the first stratum. Their votes show the least noise that any stratum is assumed to have.
	typical []int
}

// newLabelStratum takes the inputs of all strata, and gives indexes among the publishers that hold label.
func newLabelStratum(strata []*fitInput, index, label int) labelStratum {
	p := strata[index]
	if !p.hasSeparatedPair {
		return labelStratum{}
	}
	holders := selectHolders(p.votes, listPublishers(p.votes), label, 0)
	listPositions := func(input *fitInput) (positions []int) {
		for _, publisher := range input.listHolders(label, 0) {
			positions = append(positions, slices.Index(holders, publisher))
		}
		return positions
	}
	return labelStratum{
		members: holderGroup{publishers: listPositions(p), isDeciding: len(strata) > 1, colluderCount: p.colluderCount},
		typical: listPositions(strata[0]),
	}
}

// listUninformedMembers returns, for each cell and then each pair, the members that have too few rows to measure it.
// They vote for no effect, which must not move the stratum's.
func (f *labelFit) listUninformedMembers() [][]int {
	uninformed := make([][]int, f.basis.CellCount+f.basis.PairCount)
	for _, publisher := range f.stratum.members.publishers {
		var lacksInput []bool
		for index, column := range f.basis.Columns {
			shares := f.ownShares[publisher][index]
			for code, share := range shares[:column.CellCount] {
				isInformed := share >= absentRatio*cellHolderShare
				if f.schema.Columns[index].IsNumeric() && code < len(shares)-1 {
					isInformed = isObserved(shares)
				}
				if !isInformed {
					uninformed[column.CellOffset+code] = append(uninformed[column.CellOffset+code], publisher)
				}
			}
			lacksInput = append(lacksInput, slices.Repeat([]bool{!isObserved(shares)}, column.InputCount)...)
		}
		pair := f.basis.CellCount
		for first, second := range f.basis.IteratePairs() {
			if lacksInput[first] || lacksInput[second] {
				uninformed[pair] = append(uninformed[pair], publisher)
			}
			pair++
		}
	}
	return uninformed
}

// adjustCoefficient moves common, the estimate of coefficient index, toward the members. votes has NaN for an abstention.
func (s *labelStratum) adjustCoefficient(
	common estimate, votes []float64, uninformed []int, noise memberNoise, index int,
) estimate {
	members := s.members
	if len(members.publishers) == 0 {
		return common
	}
	if len(uninformed) > 0 || slices.ContainsFunc(votes, math.IsNaN) {
		isUninformed := make([]bool, len(votes))
		for _, publisher := range uninformed {
			isUninformed[publisher] = true
		}
		members.publishers = slices.DeleteFunc(slices.Clone(members.publishers), func(publisher int) bool {
			return math.IsNaN(votes[publisher]) || isUninformed[publisher]
		})
	}
	adjusted := members.adjustEstimate(common, votes)
	if change := adjusted.value - common.value; change != 0 {
		standardError := s.estimateNoise(votes) / math.Sqrt(float64(len(members.publishers)-members.colluderCount))
		if noise.factors != nil {
			standardError *= noise.factors[index]
		}
		// Shrinkage is the same at all members, so their agreement on it is no evidence.
		shrunk := (1 - noise.shrinkage) * common.value
		explained := clampValue(adjusted.value, min(shrunk, common.value), max(shrunk, common.value))
		errorCount := math.Abs(adjusted.value-explained) / max(standardError, math.SmallestNonzeroFloat64)
		adjusted.value = common.value + change*clampValue(errorCount-minErrorCount, 0, 1)
	}
	return adjusted
}

// estimateNoise returns the standard deviation of the typical publishers' votes, or 0 if they are too few.
func (s *labelStratum) estimateNoise(votes []float64) float64 {
	typical := make([]float64, len(s.typical))
	for index, publisher := range s.typical {
		typical[index] = votes[publisher]
	}
	typical = sortVotes(typical)
	// Colluders must not decide a quartile.
	trimCount := s.members.colluderCount
	if len(typical) <= 2*trimCount {
		return 0
	}
	if len(typical) < 4*trimCount {
		typical = typical[trimCount : len(typical)-trimCount]
	}
	return estimateSpread(typical)
}
