package table

import "cirrus.example/cirrus/internal/format/schema"

// bucket is one step of variable elimination. It coarsens one column by one stage, which turns a
// table over clique into a table over separator.
type bucket struct {
	eliminated        axis
	clique, separator scope
}

// graph holds, for each column and stage, the union of the scopes that contain exactly that axis.
type graph [][maxStageCount + 1]scope

func (g graph) connectAxes(s *scope) {
	for a := range s.iterateAxes() {
		g[a.column][a.stage].addAxes(s)
	}
}

// eliminateAxes orders the buckets greedily, smallest clique first, and passes each to visit if that
// is not nil. It returns the total number of clique cells, and stops once that exceeds cellLimit.
// It overwrites g.
func (d domain) eliminateAxes(g graph, cellLimit float64, visit func(bucket)) (cellCount float64) {
	var remaining scope
	for column := range d {
		remaining.setStage(column, d[column].finestStage)
	}
	findClique := func(a axis) *scope {
		clique := &g[a.column][a.stage]
		clique.setStage(a.column, a.stage)
		clique.retainAxes(&remaining)
		return clique
	}
	var cliqueSizes [schema.MaxColumnCount]float64 // Zero marks a size as stale.
	for remaining != (scope{}) && cellCount <= cellLimit {
		best := axis{column: -1}
		for a := range remaining.iterateAxes() {
			if cliqueSizes[a.column] == 0 {
				cliqueSizes[a.column] = d.countCells(findClique(a))
			}
			if best.column < 0 || cliqueSizes[a.column] < cliqueSizes[best.column] {
				best = a
			}
		}
		cellCount += cliqueSizes[best.column]
		clique := findClique(best)
		separator := *clique
		separator.setStage(best.column, best.stage-1)
		remaining.setStage(best.column, best.stage-1)
		for a := range separator.iterateAxes() {
			g[a.column][a.stage].addAxes(&separator)
			if a.stage == remaining.getStage(a.column) {
				cliqueSizes[a.column] = 0
			}
		}
		if visit != nil {
			visit(bucket{best, *clique, separator})
		}
	}
	return cellCount
}
