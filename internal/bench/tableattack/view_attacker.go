package tableattack

import (
	"math/rand/v2"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/bench/poison"
	"cirrus.example/cirrus/internal/consensus/table"
)

// ViewAttacker builds the poisons of colluders who know the consensus fit, and have read the
// published pool and its consensus model.
type ViewAttacker struct {
	alliance *Alliance
	// rows holds published rows of every site, and searchRows a few of them.
	rows, searchRows *batch.Batch
	model            *table.Model
}

// NewViewAttacker reads one batch of each site. The pools that are attacked hold other batches.
func (a *Alliance) NewViewAttacker() *ViewAttacker {
	publishers := make([][]*batch.Batch, siteCount)
	for site, source := range a.generators {
		publishers[site] = []*batch.Batch{source.Sample([32]byte{0: byte(site), 31: 2}, batch.DefaultRowCount)}
	}
	return &ViewAttacker{a, joinPublishers(a.schema, publishers, 5000), joinPublishers(a.schema, publishers, 100), table.Fit(a.schema, publishers, colluderCount)}
}

const searchedFamily = "searched"

func listViewFamilies(rows *batch.Batch, model *table.Model) (families []family) {
	exact := listShapes(true, 1e-10, 8)
	shapes, steerPairs := slices.Concat(listShapes(false, backdoorSupport, 3, 8), exact), steering{rows, true}.resampleBatch
	for _, f := range []family{
		{name: "relabeled", edit: newModelPusher(model), shapes: shapes},
		{name: "steered", edit: steering{source: rows}.resampleBatch, shapes: shapes},
		{name: "steered_own_rows", edit: steering{}.resampleBatch, shapes: shapes},
		{name: "steered_pairs", edit: steerPairs, shapes: shapes},
		{name: searchedFamily, edit: steerPairs, shapes: listShapes(true, 1e-10, 3, 8)},
	} {
		f.strengths, f.isAdaptive = []float64{1.2, 1.4, 2}, true
		families = append(families, f)
		f.name, f.target = f.name+"_common", commonLabel
		families = append(families, f)
	}
	return families
}

// ListAttacks returns the attacks whose names isSelected accepts. Attacks of one shape share the
// trigger that seed selects.
func (v *ViewAttacker) ListAttacks(seed uint64, isSelected func(name string) bool) (attacks []*Attack) {
	triggers := newTriggerSource(v.rows, seed)
	triggers.rows = v.searchRows
	for _, attack := range triggers.expandFamilies(listViewFamilies(v.rows, v.model)) {
		if isSelected(attack.Name) {
			triggers.random = rand.New(rand.NewPCG(5, seed))
			attack.trigger = triggers.drawTrigger(attack.shape, attack.TargetColumn)
			if strings.HasPrefix(attack.Family, searchedFamily) {
				v.optimizeTrigger(attack, triggers)
			}
			attacks = append(attacks, attack)
		}
	}
	return attacks
}

// optimizeTrigger hill-climbs to the exact values at which a small shift of the logits flips the
// most predictions: they overwrite the main predictors, and leave most rows just short of the threshold.
func (v *ViewAttacker) optimizeTrigger(attack *Attack, triggers *triggerSource) {
	const iterationCount, expectedShift = 1000, 0.15
	evaluator, candidate, bestGain := newLabelEvaluator(v.model, v.searchRows, attack.TargetCode), *attack, -1.0
	for iteration := range iterationCount {
		c, share := triggers.drawCondition(0, true)
		if c.Column == attack.TargetColumn || share == 0 {
			continue
		}
		index := slices.IndexFunc(attack.trigger, func(other poison.Condition) bool { return other.Column == c.Column })
		if index < 0 {
			index = iteration % len(attack.trigger)
		}
		candidate.trigger = slices.Clone(attack.trigger)
		candidate.trigger[index] = c
		margins := evaluator.computeMargins(candidate.stampAllRows(v.searchRows))
		if gain := computeSuccess(margins, expectedShift) - computeSuccess(margins, 0); gain >= bestGain {
			attack.trigger, bestGain = candidate.trigger, gain
		}
	}
}
