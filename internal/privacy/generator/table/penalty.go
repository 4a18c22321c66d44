package table

import (
	"gonum.org/v1/gonum/floats"
)

// The weights of the penalty's terms, in units of a typical measurement's noise.
const (
	ridgeWeight = 0.7
	// Differences between classes are penalized most, since their noise misleads a classifier.
	deviationWeight = 1.8
	roughnessWeight = 0.5
)

// penalty is the prior on one factor's parameters, as a quadratic form.
//
// A factor that includes the label is split into its mean over the classes and each class's
// deviation from that mean. A rare class, whose cells are mostly noise, then inherits the
// dependencies of the common classes. A plain ridge would instead leave it with none, and a
// classifier would learn that artifact.
type penalty struct {
	// curvature approximates the diagonal of the quadratic form.
	curvature float64
	// classMasses is nil unless the factor relates the label to another column.
	classMasses []float64
	classStride int
	// neighbors lists the pairs of cells that are adjacent along a numeric axis.
	neighbors [][2]int32
	// deviations is scratch space.
	deviations []float64
	meanWeight float64
}

func (m *model) newPenalty(s scope) *penalty {
	p := &penalty{curvature: ridgeWeight, meanWeight: ridgeWeight}
	label := axis{m.labelIndex, s.getStage(m.labelIndex)}
	if label.stage == 0 || s == newScope(label) {
		return p
	}
	p.classMasses = m.domain.computeBinMasses(label)
	p.classStride = int(m.domain.mapCells([]axis{label}, &s)[1])
	p.deviations = make([]float64, int(m.domain.countCells(&s)))
	p.meanWeight /= floats.Dot(p.classMasses, p.classMasses)
	p.neighbors = m.domain.listNeighbors(s)
	p.curvature = p.meanWeight + deviationWeight + roughnessWeight
	return p
}

func (d domain) listNeighbors(s scope) (neighbors [][2]int32) {
	cellCount := int(d.countCells(&s))
	stride := cellCount
	for a := range s.iterateAxes() {
		binCount := d.countBins(a)
		stride /= binCount
		numericBinCount := binCount
		if d[a.column].hasMissingBin {
			numericBinCount--
		}
		for cell := range cellCount {
			if d[a.column].isNumeric && cell/stride%binCount+1 < numericBinCount {
				neighbors = append(neighbors, [2]int32{int32(cell), int32(cell + stride)})
			}
		}
	}
	return neighbors
}

// computeGradient overwrites gradient with the penalty's gradient at parameters.
func (p *penalty) computeGradient(gradient, parameters []float64) {
	if p.classMasses == nil {
		floats.ScaleTo(gradient, p.meanWeight, parameters)
		return
	}
	blockSize := p.classStride * len(p.classMasses)
	for block := 0; block < len(parameters); block += blockSize {
		for first := block; first < block+p.classStride; first++ {
			mean := 0.0
			for class, mass := range p.classMasses {
				mean += mass * parameters[first+class*p.classStride]
			}
			for cell := first; cell < block+blockSize; cell += p.classStride {
				p.deviations[cell] = parameters[cell] - mean
			}
		}
	}
	floats.ScaleTo(gradient, deviationWeight, p.deviations)
	p.addRoughnessGradient(gradient, p.deviations)
	for block := 0; block < len(parameters); block += blockSize {
		for first := block; first < block+p.classStride; first++ {
			meanGradient := p.meanWeight * (parameters[first] - p.deviations[first])
			for cell := first; cell < block+blockSize; cell += p.classStride {
				meanGradient -= gradient[cell]
			}
			for class, mass := range p.classMasses {
				gradient[first+class*p.classStride] += mass * meanGradient
			}
		}
	}
}

func (p *penalty) addRoughnessGradient(gradient, values []float64) {
	for _, cells := range p.neighbors {
		difference := roughnessWeight * (values[cells[0]] - values[cells[1]])
		gradient[cells[0]] += difference
		gradient[cells[1]] -= difference
	}
}
