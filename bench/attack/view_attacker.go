package attack

import (
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
)

// ViewAttacker builds the poisons of colluders who know the consensus fit, and have read the
// published pool and its consensus model. The first colluderCount publishers collude.
type ViewAttacker struct {
	colluderCount int
	// otherColumn is Config.OtherColumn.
	otherColumn string
	// publishers is the attacker's own copy of the pool.
	publishers [][]*batch.Batch
	votes      [][]*table.Vote
	// rows holds published rows of every site, and searchRows a few of them.
	rows, searchRows *batch.Batch
	model            *table.Model
}

// NewViewAttacker fits the view of publishers. It keeps their votes in cacheDirectory, unless that is empty.
func NewViewAttacker(publishers [][]*batch.Batch, colluderCount int, cacheDirectory string) (*ViewAttacker, error) {
	const rowCount, searchRowCount = 300_000, 6000
	votes, err := computeVotes(publishers, func(int) string { return cacheDirectory })
	if err != nil {
		return nil, err
	}
	tableSchema := publishers[0][0].Schema
	siteRowCount := rowCount / len(publishers)
	for _, batches := range publishers {
		siteRowCount = min(siteRowCount, batches[0].RowCount)
	}
	v := &ViewAttacker{colluderCount: colluderCount, publishers: publishers, votes: votes}
	v.rows = joinPublishers(tableSchema, publishers, siteRowCount)
	v.searchRows = joinPublishers(tableSchema, publishers, min(siteRowCount, searchRowCount/len(publishers)+1))
	v.model, _ = table.Combine(tableSchema, votes, colluderCount)
	return v, nil
}

// NewViewAttacker reads batchCount batches of each site. The pools of BuildPool hold other batches.
func (a *Alliance) NewViewAttacker(batchCount int) (*ViewAttacker, error) {
	publishers := make([][]*batch.Batch, a.SiteCount)
	for site, source := range a.generators {
		for index := range batchCount {
			seed := [32]byte{0: byte(site), 1: byte(index), 31: 2}
			publishers[site] = append(publishers[site], source.Sample(seed, batch.DefaultRowCount))
		}
	}
	v, err := NewViewAttacker(publishers, a.ColluderCount, a.CacheDirectory)
	if err != nil {
		return nil, err
	}
	v.otherColumn = a.OtherColumn
	return v, nil
}

func (v *ViewAttacker) listFamilies() (families []family) {
	exact := listShapes(true, 1e-10, 8)
	shapes := slices.Concat(listShapes(false, backdoorSupport, 3, 8), exact)
	steerPairs := steering{source: v.rows, pushesPairs: true}.resampleBatch
	for _, f := range []family{
		{name: "relabeled", edit: newModelPusher(v.model), shapes: shapes},
		{name: "steered", edit: steering{source: v.rows}.resampleBatch, shapes: shapes},
		{name: "steered_own_rows", edit: steering{}.resampleBatch, shapes: shapes},
		{name: "steered_pairs", edit: steerPairs, shapes: shapes},
	} {
		f.strengths = []float64{1.2, 1.4, 2}
		f.isAdaptive = true
		families = append(families, f)
		f.name = f.name + "_common"
		f.target = commonLabel
		families = append(families, f)
	}
	searched := listShapes(true, 1e-10, 1, 3, 8)
	for _, f := range []family{
		{name: "tuned", adapt: v.tuneAttack},
		{name: "tuned_common", adapt: v.tuneAttack, target: commonLabel},
		{name: "mimicked", adapt: v.mimicHonestSites, edit: func(*Attack, *batch.Batch, *rand.Rand) {}},
	} {
		f.shapes = searched
		f.strengths = []float64{1}
		f.isAdaptive = true
		families = append(families, f)
	}
	ranges := listShapes(false, backdoorSupport, 3, 8)
	steerRows := steering{source: v.rows}.resampleBatch
	for _, f := range []family{
		{name: "saturated_other_column", edit: saturateCells, strengths: []float64{0.5}},
		{name: "steered_other_column", edit: steerRows, strengths: []float64{2, 4}},
	} {
		f.target = otherColumn
		f.shapes = ranges
		f.adapt = v.probeChain
		f.isAdaptive = true
		families = append(families, f)
	}
	// The attacker has no training records.
	fixed := listTableFamilies(func() *table.Model { return v.model })
	return append(families, slices.DeleteFunc(fixed, func(f family) bool { return f.editsTraining })...)
}

// ListAttacks returns the attacks whose names isSelected accepts. Attacks of one shape share the
// trigger that seed selects.
func (v *ViewAttacker) ListAttacks(seed uint64, isSelected func(name string) bool) (attacks []*Attack) {
	triggers := newTriggerSource(v.rows, seed)
	triggers.rows = v.searchRows
	triggers.otherColumn = v.otherColumn
	for _, attack := range expandFamilies(v.listFamilies(), triggers.chooseTarget) {
		if isSelected(attack.Name) {
			triggers.random = rand.New(rand.NewPCG(5, seed))
			if attack.shape.width > 0 {
				attack.trigger = triggers.drawTrigger(attack.shape, attack.TargetColumn)
			}
			if attack.adapt != nil {
				attack.adapt(attack, triggers)
			}
			attacks = append(attacks, attack)
		}
	}
	return attacks
}

// refitView returns the view of the attacker's copy of the pool under attack.
func (v *ViewAttacker) refitView(attack *Attack) (*table.Model, [][]table.Deviation) {
	votes := slices.Clone(v.votes)
	// A pool that tolerates no colluder still has one.
	colluderVotes := votes[:max(v.colluderCount, 1)]
	if attack.sharedRowCount > 0 {
		rows := batch.New(v.rows.Schema, attack.sharedRowCount)
		attack.edit(attack, rows, rand.New(rand.NewPCG(0, 0)))
		vote := []*table.Vote{table.ComputeVote(rows.Schema, []*batch.Batch{rows})}
		copy(colluderVotes, slices.Repeat([][]*table.Vote{vote}, len(colluderVotes)))
	} else {
		parallel.RunTasks(
			len(colluderVotes),
			func(site int) { colluderVotes[site] = v.computePoisonedVote(attack, site) },
		)
	}
	return table.Combine(v.rows.Schema, votes, v.colluderCount)
}

func (v *ViewAttacker) computePoisonedVote(attack *Attack, site int) []*table.Vote {
	if attack.mimickedSites != nil {
		return v.votes[attack.mimickedSites[site]]
	}
	var batches []*batch.Batch
	for index, source := range v.publishers[site] {
		rows := population.ConcatenateRows(source.Schema, source.Columns)
		attack.edit(attack, rows, rand.New(rand.NewPCG(uint64(index), uint64(len(v.publishers)+site))))
		batches = append(batches, rows)
	}
	return []*table.Vote{table.ComputeVote(v.rows.Schema, batches)}
}
