package network

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// stateCluster is a set of states, and its best split into two.
type stateCluster struct {
	states []int
	halves [2][]int
	// spread is the weighted sum of squares along the bin that halves splits.
	spread float64
}

// mergeStates clusters the states into at most maxCount with similar distributions.
func (c conditional) mergeStates(maxCount int) (merged conditional, clusterOfState []byte) {
	states := make([]int, len(c.shares))
	for state := range states {
		states[state] = state
	}
	clusters := []stateCluster{c.newCluster(states)}
	for len(clusters) < maxCount && clusters[0].spread > 0 {
		clusters = append(clusters[1:], c.newCluster(clusters[0].halves[0]), c.newCluster(clusters[0].halves[1]))
		slices.SortStableFunc(clusters, func(a, b stateCluster) int { return cmp.Compare(b.spread, a.spread) })
	}
	merged = conditional{c.binCount, make([]float64, len(clusters)*c.binCount), make([]float64, len(clusters))}
	clusterOfState = make([]byte, len(states))
	for index, cluster := range clusters {
		for _, state := range cluster.states {
			clusterOfState[state] = byte(index)
			merged.shares[index] += c.shares[state]
			floats.AddScaled(merged.getState(index), c.shares[state], c.getState(state))
		}
		floats.Scale(1/merged.shares[index], merged.getState(index))
	}
	return merged, clusterOfState
}

// newCluster splits states at the mean of the bin whose probability varies most. It compares square
// roots, whose squared differences approximate the information that merging loses.
func (c conditional) newCluster(states []int) stateCluster {
	cluster := stateCluster{states: states}
	roots := make([]float64, len(states))
	weights := make([]float64, len(states))
	for bin := range c.binCount {
		for index, state := range states {
			roots[index], weights[index] = math.Sqrt(c.getState(state)[bin]), c.shares[state]
		}
		mean, variance := stat.PopMeanVariance(roots, weights)
		spread := variance * floats.Sum(weights)
		if spread > cluster.spread && floats.Min(roots) < mean && mean < floats.Max(roots) {
			cluster.spread = spread
			cluster.halves = [2][]int{}
			for index, state := range states {
				if roots[index] < mean {
					cluster.halves[0] = append(cluster.halves[0], state)
				} else {
					cluster.halves[1] = append(cluster.halves[1], state)
				}
			}
		}
	}
	return cluster
}
