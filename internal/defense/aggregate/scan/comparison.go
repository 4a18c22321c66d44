package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// maxDirectionCount keeps the cost of scoring linear in the number of publishers.
	maxDirectionCount = 64
	// minEnergy keeps the ratios finite. Where the ridge is negligible, the reference has energy 1.
	minEnergy = 0.1
	// featureRidge is filterRidge in the unit of extractInputs.
	featureRidge = filterRidge / (256.0 * 256)
)

// comparison scores the moments of one class against those of some reference publishers.
//
// A score is the larger of two ratios: the energy in the direction where it most exceeds the reference's,
// to the median of those energies, and the energy in another publisher's such direction to the
// colluderCount+1-th largest there. The second has little sampling noise, and is large if colluders
// share a trigger.
type comparison struct {
	// scores has one element for each publisher, near 1 if it is typical.
	scores []float32
	// inverses[publisher] inverts the mean of the reference without that publisher.
	inverses     []linalg.Matrix
	medianEnergy float32
	// Row i of directions belongs to owners[i], and is scaled so that the honest energy along it is 1.
	directions linalg.Matrix
	owners     []int
}

// compareWithTypicalHalf requires more than 2*colluderCount moments. The second round compares with
// the more typical half alone, because a trigger in the reference hides itself.
func compareWithTypicalHalf(moments []linalg.Matrix, colluderCount int) *comparison {
	all := findLargestIndexes(make([]float32, len(moments)), len(moments))
	first := compareMoments(moments, all, colluderCount)
	return compareMoments(moments, findLargestIndexes(first.scores, len(moments))[len(moments)/2:], colluderCount)
}

// compareMoments takes the indexes of at least two reference publishers.
func compareMoments(moments []linalg.Matrix, reference []int, colluderCount int) *comparison {
	c := &comparison{scores: make([]float32, len(moments)), inverses: invertReferences(moments, reference)}
	directions := linalg.NewMatrix(len(moments), featureCount)
	parallel.RunTasks(len(moments), func(publisher int) {
		c.scores[publisher] = c.findDeviatingDirection(directions.Row(publisher), publisher, moments[publisher])
	})
	c.medianEnergy = max(slices.Sorted(slices.Values(c.scores))[len(moments)/2], minEnergy)
	linalg.Scale(c.scores, 1/c.medianEnergy)
	c.owners = findLargestIndexes(c.scores, maxDirectionCount)
	c.directions = linalg.NewMatrix(len(c.owners), featureCount)
	for row, owner := range c.owners {
		copy(c.directions.Row(row), directions.Row(owner))
	}
	energies := linalg.NewMatrix(len(moments), len(c.owners))
	parallel.RunTasks(len(moments), func(publisher int) {
		copy(energies.Row(publisher), c.computeDirectionEnergies(moments[publisher]))
	})
	energies = energies.Transpose()
	for row, owner := range c.owners {
		honestEnergy := max(slices.Sorted(slices.Values(energies.Row(row)))[len(moments)-1-colluderCount], minEnergy)
		linalg.Scale(c.directions.Row(row), float32(1/math.Sqrt(float64(honestEnergy))))
		for publisher, energy := range energies.Row(row) {
			if publisher != owner {
				c.scores[publisher] = max(c.scores[publisher], energy/honestEnergy)
			}
		}
	}
	return c
}

// partEnergies measures some of a publisher's rows. It is zero if they are too few to score.
type partEnergies struct {
	// own is the energy in the direction where the rows most exceed the reference.
	own float32
	// shared has the energy along each of comparison.directions.
	shared []float32
}

func (c *comparison) measurePart(publisher int, moments linalg.Matrix) partEnergies {
	if moments.RowCount == 0 {
		return partEnergies{}
	}
	return partEnergies{
		own:    c.findDeviatingDirection(make([]float32, featureCount), publisher, moments),
		shared: c.computeDirectionEnergies(moments),
	}
}

// scoreParts returns the score of each element of parts[publisher]. Both ratios compare a part with other
// publishers' parts, because a whole publisher has more rows and averages the privacy noise of its generators.
// Each publisher contributes one value to a denominator, however many parts it has.
func (c *comparison) scoreParts(parts [][]partEnergies, colluderCount int) [][]float32 {
	ownEnergies := make([]float32, len(parts))
	sharedEnergies := linalg.NewMatrix(len(c.owners), len(parts))
	for publisher, publisherParts := range parts {
		for _, part := range publisherParts {
			ownEnergies[publisher] = max(ownEnergies[publisher], part.own)
			for row, energy := range part.shared {
				sharedEnergies.Row(row)[publisher] = max(sharedEnergies.Row(row)[publisher], energy)
			}
		}
	}
	medianEnergy := max(slices.Sorted(slices.Values(ownEnergies))[len(parts)/2], c.medianEnergy)
	honestEnergies := make([]float32, len(c.owners))
	for row := range honestEnergies {
		_, energy := findHonestRange(sharedEnergies.Row(row), colluderCount)
		honestEnergies[row] = max(energy, 1)
	}
	scores := make([][]float32, len(parts))
	for publisher, publisherParts := range parts {
		for _, part := range publisherParts {
			score := part.own / medianEnergy
			for row, energy := range part.shared {
				if c.owners[row] != publisher {
					score = max(score, energy/honestEnergies[row])
				}
			}
			scores[publisher] = append(scores[publisher], score)
		}
	}
	return scores
}

func (c *comparison) computeDirectionEnergies(moments linalg.Matrix) []float32 {
	products := linalg.NewMatrix(len(c.owners), featureCount)
	linalg.Multiply(products, c.directions, moments)
	energies := make([]float32, len(c.owners))
	for row := range energies {
		energies[row] = linalg.Dot(products.Row(row), c.directions.Row(row))
	}
	return energies
}

// invertReferences leaves each publisher out of its own reference. Otherwise the energy of one of n
// reference publishers could not exceed n, and among few publishers all the others would seem to be outliers.
func invertReferences(moments []linalg.Matrix, reference []int) []linalg.Matrix {
	mean := linalg.NewMatrix(featureCount, featureCount)
	count := float32(len(reference))
	for _, publisher := range reference {
		linalg.AddScaled(mean.Data, moments[publisher].Data, 1/count)
	}
	inverses := slices.Repeat([]linalg.Matrix{linalg.InvertCovariance(mean, featureRidge)}, len(moments))
	parallel.RunTasks(len(reference), func(index int) {
		others := linalg.WrapMatrix(slices.Clone(mean.Data), featureCount, featureCount)
		linalg.Combine(others.Data, count/(count-1), moments[reference[index]].Data, -1/(count-1))
		inverses[reference[index]] = linalg.InvertCovariance(others, featureRidge)
	})
	return inverses
}

// findDeviatingDirection estimates by power iteration the leading generalized eigenvector and
// eigenvalue of moments, relative to the reference of publisher.
func (c *comparison) findDeviatingDirection(
	direction []float32,
	publisher int,
	moments linalg.Matrix,
) (energy float32) {
	product := make([]float32, featureCount)
	copy(direction, getNoisePool()[publisher%noisePoolSize:])
	multiplyVector(product, moments, direction)
	for range powerIterationCount {
		multiplyVector(direction, c.inverses[publisher], product)
		// The squared length of direction under the reference is direction·product.
		linalg.Scale(direction, float32(1/math.Sqrt(max(float64(linalg.Dot(direction, product)), 1e-12))))
		multiplyVector(product, moments, direction)
	}
	return linalg.Dot(direction, product)
}

func multiplyVector(product []float32, m linalg.Matrix, vector []float32) {
	for row := range product {
		product[row] = linalg.Dot(m.Row(row), vector)
	}
}
