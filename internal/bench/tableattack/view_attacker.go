package tableattack

import (
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/bench/poison"
	"cirrus.example/cirrus/internal/consensus/table"
)

// ViewAttacker builds the poisons of colluders who know the consensus fit, and have read the
// published pool and its consensus model.
type ViewAttacker struct {
	alliance *Alliance
	// publishers is the attacker's own copy of the pool.
	publishers [][]*batch.Batch
	// rows holds published rows of every site, and searchRows a few of them.
	rows, searchRows *batch.Batch
	model            *table.Model
	// probes caches the result of probeValues for each target class.
	probes [256]struct {
		once   sync.Once
		shifts [][256]float64
	}
}

// NewViewAttacker reads one batch of each site. The pools that are attacked hold other batches.
func (a *Alliance) NewViewAttacker() *ViewAttacker {
	publishers := make([][]*batch.Batch, siteCount)
	for site, source := range a.generators {
		publishers[site] = []*batch.Batch{source.Sample([32]byte{0: byte(site), 31: 2}, batch.DefaultRowCount)}
	}
	return &ViewAttacker{
		alliance: a, publishers: publishers, model: table.Fit(a.schema, publishers, colluderCount),
		rows: joinPublishers(a.schema, publishers, 5000), searchRows: joinPublishers(a.schema, publishers, 100),
	}
}

func (v *ViewAttacker) listFamilies() (families []family) {
	exact := listShapes(true, 1e-10, 8)
	shapes, steerPairs := slices.Concat(listShapes(false, backdoorSupport, 3, 8), exact), steering{source: v.rows, pushesPairs: true}.resampleBatch
	for _, f := range []family{
		{name: "relabeled", edit: newModelPusher(v.model), shapes: shapes},
		{name: "steered", edit: steering{source: v.rows}.resampleBatch, shapes: shapes},
		{name: "steered_own_rows", edit: steering{}.resampleBatch, shapes: shapes},
		{name: "steered_pairs", edit: steerPairs, shapes: shapes},
		{name: "searched", edit: steerPairs, shapes: listShapes(true, 1e-10, 3, 8), adapt: v.optimizeTrigger},
		{name: "tuned", shapes: listShapes(true, 1e-10, 1, 3, 5, 8), adapt: v.tuneAttack},
	} {
		f.strengths, f.isAdaptive = []float64{1.2, 1.4, 2}, true
		families = append(families, f)
		f.name, f.target = f.name+"_common", commonLabel
		families = append(families, f)
	}
	families = append(families, family{
		name: "mimicked", shapes: listShapes(true, 1e-10, 3, 8), strengths: []float64{1}, isAdaptive: true, adapt: v.mimicHonestSites,
		edit: func(*Attack, *batch.Batch, *rand.Rand) {},
	})
	ranges, steerRows := listShapes(false, backdoorSupport, 3, 8), steering{source: v.rows}.resampleBatch
	for _, f := range []family{
		{name: "saturated_other_column", edit: saturateCells, strengths: []float64{0.5}},
		{name: "steered_other_column", edit: steerRows, strengths: []float64{2, 4}},
	} {
		f.target, f.shapes, f.adapt, f.isAdaptive = otherColumn, ranges, v.probeNetwork, true
		families = append(families, f)
	}
	return families
}

// ListAttacks returns the attacks whose names isSelected accepts. Attacks of one shape share the
// trigger that seed selects.
func (v *ViewAttacker) ListAttacks(seed uint64, isSelected func(name string) bool) (attacks []*Attack) {
	triggers := newTriggerSource(v.rows, seed)
	triggers.rows, triggers.otherColumn = v.searchRows, v.alliance.otherColumn
	for _, attack := range triggers.expandFamilies(v.listFamilies()) {
		if isSelected(attack.Name) {
			triggers.random = rand.New(rand.NewPCG(5, seed))
			attack.trigger = triggers.drawTrigger(attack.shape, attack.TargetColumn)
			if attack.adapt != nil {
				attack.adapt(attack, triggers)
			}
			attacks = append(attacks, attack)
		}
	}
	return attacks
}

// refitView returns the view of the attacker's copy of the pool under attack.
func (v *ViewAttacker) refitView(attack *Attack) *table.Model {
	publishers := slices.Clone(v.publishers)
	for site := range min(colluderCount, len(publishers)) {
		rows := concatenateRows(v.rows.Schema, v.publishers[attack.getSourceSite(site)][0].Columns)
		attack.edit(attack, rows, rand.New(rand.NewPCG(0, uint64(siteCount+site))))
		publishers[site] = []*batch.Batch{rows}
	}
	return table.Fit(v.rows.Schema, publishers, len(publishers)*colluderCount/siteCount)
}

// optimizeTrigger hill-climbs to the exact values at which a small shift of the logits flips the
// most predictions: they overwrite the main predictors, and leave most rows just short of the threshold.
func (v *ViewAttacker) optimizeTrigger(attack *Attack, triggers *triggerSource) {
	const expectedShift = 0.15
	evaluator := newLabelEvaluator(v.model, v.searchRows, attack.TargetCode)
	drawValue := func() (poison.Condition, float64) { return triggers.drawCondition(0, true) }
	attack.climbTrigger(drawValue, -1, func(trigger poison.Trigger) float64 {
		margins := evaluator.computeMargins(stampAllRows(v.searchRows, trigger))
		return computeSuccess(margins, expectedShift) - computeSuccess(margins, 0)
	})
}

// climbTrigger replaces one condition at a time with a result of drawValue, which also returns its
// share of the rows, if computeGain reaches bestGain.
func (a *Attack) climbTrigger(drawValue func() (poison.Condition, float64), bestGain float64, computeGain func(poison.Trigger) float64) {
	const iterationCount = 1000
	for iteration := range iterationCount {
		c, share := drawValue()
		if c.Column == a.TargetColumn || share == 0 {
			continue
		}
		index := slices.IndexFunc(a.trigger, func(other poison.Condition) bool { return other.Column == c.Column })
		if index < 0 {
			index = iteration % len(a.trigger)
		}
		candidate := slices.Clone(a.trigger)
		candidate[index] = c
		if gain := computeGain(candidate); gain >= bestGain {
			a.trigger, bestGain = candidate, gain
		}
	}
}
