package table

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A generator shrinks its effects until the variance of the noise in a row's logit is at most maxLogitVariance.
	maxLogitVariance = 0.8 * 0.8
	// The prior of a number's curve leaves it about numberDegreeCount degrees of freedom.
	numberDegreeCount = 2
	// A category's level counts as a whole degree of freedom from minDegreeShare of the rows on.
	minDegreeShare = 0.01
	// The nearest of three equal members' pairs has about half of their variance, and by chance less.
	maxVarianceRatio = 3
)

// memberNoise describes how much noisier a stratum's votes on one logit are than the typical ones. A few members
// cannot show that for a single coefficient, so it is measured on all main effects. Its zero value means no noisier.
type memberNoise struct {
	// factors is nil, or holds the ratio of the standard deviations for each cell and then each pair.
	factors []float64
	// shrinkage is the largest part of an effect that the members' generators may have lost to their priors.
	shrinkage float64
}

// measureMemberNoise takes votes[publisher][coefficient], and the result of listAbstentions.
func (f *labelFit) measureMemberNoise(votes [][]float32, abstentions [][]bool) memberNoise {
	if members := f.stratum.members.publishers; len(members) < 2 || slices.Equal(members, f.stratum.typical) {
		return memberNoise{}
	}
	// Each variance is that of a column's term in the logit of one of the stratum's rows.
	typicalVariances := make([]float64, len(f.basis.Columns))
	values := make([]float64, len(votes))
	var typicalSum, degreeSum float64
	for index, column := range f.basis.Columns {
		if column.CellCount == 0 {
			continue
		}
		for level, share := range f.shareRanges[index].shares {
			readCoefficient(values, votes, abstentions, column.CellOffset+level)
			noise := f.stratum.estimateNoise(values)
			typicalVariances[index] += share * noise * noise
		}
		typicalSum += typicalVariances[index]
		degreeSum += f.countDegreesOfFreedom(index)
	}
	variance := f.estimateMemberVariance(votes, abstentions)
	computeFactor := func(degreeCount, typicalVariance float64) float64 {
		return max(math.Sqrt(degreeCount*variance/cmp.Or(typicalVariance, math.Inf(1))), 1)
	}
	noise := memberNoise{
		factors:   slices.Repeat([]float64{computeFactor(degreeSum, typicalSum)}, len(votes[0])),
		shrinkage: clampValue((degreeSum*variance-typicalSum)/maxLogitVariance, 0, 1),
	}
	for index, column := range f.basis.Columns {
		for cell := range column.CellCount {
			noise.factors[column.CellOffset+cell] = computeFactor(
				f.countDegreesOfFreedom(index),
				typicalVariances[index],
			)
		}
	}
	return noise
}

// estimateMemberVariance returns the variance that one degree of freedom adds to a member's logit. It is the median over
// the pairs of members. Colluders may be in half of those, so it is limited by a rank that honest pairs reach.
func (f *labelFit) estimateMemberVariance(votes [][]float32, abstentions [][]bool) float64 {
	members := f.stratum.members.publishers
	isInformed := func(publisher, cell int) bool {
		return (abstentions[publisher] == nil || !abstentions[publisher][cell]) &&
			!slices.Contains(f.uninformedMembers[cell], publisher)
	}
	var variances []float64
	for position, first := range members {
		for _, second := range members[:position] {
			var squareSum, degreeSum float64
			for index, column := range f.basis.Columns {
				if column.CellCount == 0 {
					continue
				}
				comparedShare := 0.0
				for level, share := range f.shareRanges[index].shares {
					if cell := column.CellOffset + level; isInformed(first, cell) && isInformed(second, cell) {
						difference := float64(votes[first][cell] - votes[second][cell])
						squareSum += share * difference * difference
						comparedShare += share
					}
				}
				degreeSum += comparedShare * f.countDegreesOfFreedom(index)
			}
			if degreeSum > 0 {
				variances = append(variances, squareSum/degreeSum/2)
			}
		}
	}
	if len(variances) == 0 {
		return 0
	}
	slices.Sort(variances)
	honestCount := max(len(members)-f.colluderCount, 2)
	honestVariance := variances[min(honestCount*(honestCount-1)/2, len(variances))-1]
	return min(variances[len(variances)/2], maxVarianceRatio*honestVariance)
}

// countDegreesOfFreedom returns about how many independent weights the main effect of a column has in the stratum.
func (f *labelFit) countDegreesOfFreedom(column int) float64 {
	count := -1.0
	for _, share := range f.shareRanges[column].shares {
		count += min(share/minDegreeShare, 1)
	}
	if f.schema.Columns[column].IsNumeric() {
		count = min(count, numberDegreeCount)
	}
	return max(count, 0)
}
