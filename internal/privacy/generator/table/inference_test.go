package table

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/diff/fd"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/privacy/dp"
)

// buildLoopyModel returns random factors that form a cycle and use several stages of each column.
func buildLoopyModel() *model {
	m := &model{labelIndex: classColumn, rowCount: 1}
	random := rand.New(rand.NewPCG(1, 1))
	scopes := []scope{
		newScope(axis{0, 2}, axis{2, 1}),
		newScope(axis{0, 1}, axis{2, 3}),
		newScope(axis{2, 2}, axis{3, 1}),
		newScope(axis{0, 1}, axis{1, 1}, axis{3, 3}),
	}
	for column := range 4 {
		base := make([]float64, countCodes(testSchema, column))
		floats.AddConst(1/float64(len(base)), base)
		m.domain = append(m.domain, newBinnedColumn(&testSchema.Columns[column], base, 1e-3))
		scopes = append(scopes, newScope(m.domain.getFinestAxis(column)))
	}
	for _, s := range scopes {
		f := &factor{tensor: m.domain.newTensor(s)}
		for cell := range f.values {
			f.values[cell] = random.ExpFloat64()
		}
		m.factors = append(m.factors, f)
	}
	return m
}

func TestInferenceAndSamplingMatchEnumeration(t *testing.T) {
	m := buildLoopyModel()
	var axes []axis
	for column := range m.domain {
		axes = append(axes, m.domain.getFinestAxis(column))
	}
	var tensors []*tensor
	joint := m.domain.newTensor(newScope(axes...)).values
	floats.AddConst(1, joint)
	for _, f := range m.factors {
		tensors = append(tensors, f.tensor)
		for cell, factorCell := range m.domain.mapCells(axes, &f.scope) {
			joint[cell] *= f.values[factorCell]
		}
	}
	partition := floats.Sum(joint)
	m.tree = m.domain.newJunctionTree(tensors)
	require.InDelta(t, math.Log(partition), m.tree.propagateMessages(), 1e-9)

	const sampleCount = 400_000
	bins := m.sampleBins([32]byte{}, sampleCount)
	frequencies := make([]float64, len(joint))
	for row := range sampleCount {
		cell := 0
		for column, a := range axes {
			cell = cell*m.domain.countBins(a) + int(bins[column][row])
		}
		frequencies[cell] += 1.0 / sampleCount
	}
	for _, f := range m.factors {
		expected := make([]float64, len(f.values))
		sampled := make([]float64, len(f.values))
		for cell, factorCell := range m.domain.mapCells(axes, &f.scope) {
			expected[factorCell] += joint[cell] / partition
			sampled[factorCell] += frequencies[cell]
		}
		for cell, probability := range expected {
			require.InDelta(t, probability, f.values[cell]*f.gradients[cell], 1e-9)
			require.InDelta(t, probability, sampled[cell], 5*math.Sqrt(probability/sampleCount)+2.0/sampleCount)
		}
	}
}

func TestCandidateTablesMatchDirectCounts(t *testing.T) {
	d := buildLoopyModel().domain
	data := buildDataset(testSchema, 1000, drawTestRow)
	set := newCandidateSet(d, classColumn, data.Columns, dp.WeighRows(data, nil))
	visitedCount := 0
	for _, f := range set.families {
		cells := make([]cellPair, len(f.counts))
		for index, count := range f.counts {
			cells[index].actual = count
		}
		set.visitCoarsenings(f, cells, make([]cellPair, 2*len(cells)), func(candidate int, cells []cellPair) {
			s := set.scopes[candidate]
			rowCells := make([]int, data.RowCount())
			for a := range s.iterateAxes() {
				column := d[a.column]
				binOfCode := translateBytes(column.mapCodes(), column.mapBins(column.finestStage, a.stage))
				for row, code := range data.Columns[a.column] {
					rowCells[row] = rowCells[row]*d.countBins(a) + int(binOfCode[code])
				}
			}
			expected := make([]int64, len(cells))
			for _, cell := range rowCells {
				expected[cell] += dp.RowWeight
			}
			require.Equal(t, expected, set.countMarginal(s))
			// A family puts the label last, which permutes the cells and does not affect a score.
			visited := make([]int64, len(cells))
			for index, cell := range cells {
				visited[index] = cell.actual
			}
			require.ElementsMatch(t, expected, visited)
			visitedCount++
		})
	}
	require.Len(t, set.scopes, visitedCount)
}

// The order of queries is private, so an answer that depended on it would leak.
func TestEligibilityDoesNotDependOnEarlierQueries(t *testing.T) {
	m := buildLoopyModel()
	data := buildDataset(testSchema, 10, drawTestRow)
	scopes := newCandidateSet(m.domain, classColumn, data.Columns, dp.WeighRows(data, nil)).scopes
	answerCounts := map[bool]int{}
	for selected := range scopes {
		queried := newEligibility(m, scopes, 1200)
		fresh := newEligibility(m, scopes, 1200)
		for candidate := range scopes {
			answerCounts[queried.isEligible(candidate)]++
		}
		queried.addSelection(selected)
		fresh.addSelection(selected)
		for candidate := range scopes {
			require.Equal(t, fresh.isEligible(candidate), queried.isEligible(candidate))
		}
	}
	require.Len(t, answerCounts, 2, "the cell limit must exclude some candidates, and not all")
}

func TestLossGradientMatchesFiniteDifferences(t *testing.T) {
	source := buildLoopyModel()
	m := &model{domain: source.domain, labelIndex: classColumn, rowCount: 100, ridgeScale: 1000}
	var point []float64
	for _, f := range source.factors {
		m.addMeasurement(f.scope, dp.Noisy{Values: f.values, Sigma: 1})
		point = append(point, f.values...)
	}
	m.fitParameters(0)
	gradient := make([]float64, len(point))
	unusedGradient := make([]float64, len(point))
	preconditioner := make([]float64, len(point))
	m.evaluateLoss(point, gradient, preconditioner)
	evaluate := func(point []float64) float64 { return m.evaluateLoss(point, unusedGradient, preconditioner) }
	require.InDeltaSlice(t, fd.Gradient(nil, evaluate, point, &fd.Settings{Formula: fd.Central}), gradient, 1e-6)
}
