package table

import (
	"slices"
	"sync"
)

// eligibility decides which candidates may be selected next in one round.
//
// A candidate is eligible if it shares no column but the label with the round's selections, and
// if the junction tree stays within cellLimit when the candidate is added after each prefix of
// those selections. That is a function of released values alone. It can only change from true to
// false, so cached answers equal fresh ones, whichever candidates private scores caused to be
// asked about.
type eligibility struct {
	model     *model
	scopes    []scope
	cellLimit float64
	// graphs[i] is the model's graph after the round's first i selections.
	graphs       []graph
	isColumnUsed []bool
	// passedCounts holds the number of graphs that each candidate fits, or -1 once it failed.
	passedCounts []int
}

var graphPool = sync.Pool{New: func() any { return new(graph) }}

func newEligibility(m *model, scopes []scope, cellLimit float64) *eligibility {
	g := make(graph, len(m.domain))
	for _, f := range m.factors {
		g.connectAxes(&f.scope)
	}
	return &eligibility{
		model: m, scopes: scopes, graphs: []graph{g},
		cellLimit:    max(cellLimit, m.domain.eliminateAxes(slices.Clone(g), 1e18, nil)),
		isColumnUsed: make([]bool, len(g)), passedCounts: make([]int, len(scopes)),
	}
}

func (e *eligibility) isEligible(candidate int) bool {
	s := &e.scopes[candidate]
	passedCount := e.passedCounts[candidate]
	if passedCount < 0 {
		return false
	}
	e.passedCounts[candidate] = -1
	for a := range s.iterateAxes() {
		if e.isColumnUsed[a.column] {
			return false
		}
	}
	scratch := graphPool.Get().(*graph)
	defer graphPool.Put(scratch)
	for _, g := range slices.Backward(e.graphs[passedCount:]) {
		*scratch = append((*scratch)[:0], g...)
		scratch.connectAxes(s)
		if e.model.domain.eliminateAxes(*scratch, e.cellLimit, nil) > e.cellLimit {
			return false
		}
	}
	e.passedCounts[candidate] = len(e.graphs)
	return true
}

func (e *eligibility) addSelection(candidate int) {
	g := slices.Clone(e.graphs[len(e.graphs)-1])
	g.connectAxes(&e.scopes[candidate])
	e.graphs = append(e.graphs, g)
	for a := range e.scopes[candidate].iterateAxes() {
		e.isColumnUsed[a.column] = a.column != e.model.labelIndex
	}
}
