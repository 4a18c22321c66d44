package attack

import (
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// Pool holds both views of a pool that accepted every batch, poisoned or not.
type Pool struct {
	Published, Consensus *batch.Batch
	// Probabilities holds the label probabilities of Consensus.
	Probabilities []float32
}

// BuildPool returns about rowCount rows of each view of a table. A nil attack gives the clean pool. Each
// replicate draws other rows from the same generators.
func (a *Alliance) BuildPool(attack *Attack, rowCount int, replicate byte) (*Pool, error) {
	siteRowCount := (rowCount + a.SiteCount - 1) / a.SiteCount
	publishers, err := a.PublishBatches(
		attack,
		a.SiteCount,
		(siteRowCount+batch.DefaultRowCount-1)/batch.DefaultRowCount,
		int(replicate),
	)
	if err != nil {
		return nil, err
	}
	votes, err := computeVotes(publishers, func(site int) string {
		if attack != nil && a.isColluder(site) {
			return ""
		}
		return a.CacheDirectory
	})
	if err != nil {
		return nil, err
	}
	model, _ := table.Combine(a.schema, votes, a.ColluderCount)
	pool := &Pool{Published: joinPublishers(a.schema, publishers, siteRowCount)}
	pool.Consensus, pool.Probabilities = model.Render(nil, [32]byte{1, replicate}, pool.Published.RowCount)
	return pool, nil
}

// PublishBatches returns batchCount batches of each of the first sites. attack may be nil.
func (a *Alliance) PublishBatches(attack *Attack, publisherCount, batchCount, replicate int) ([][]*batch.Batch, error) {
	publishers := make([][]*batch.Batch, publisherCount)
	return publishers, parallel.RunFallibleTasks(publisherCount, func(site int) error {
		getBatch, err := a.openStream(site, attack)
		for index := 0; err == nil && index < batchCount; index++ {
			publishers[site] = append(publishers[site], getBatch(replicate*batchCount+index))
		}
		return err
	})
}

// joinPublishers concatenates the first rowCount rows of each publisher.
func joinPublishers(tableSchema *schema.Schema, publishers [][]*batch.Batch, rowCount int) *batch.Batch {
	joined := batch.New(tableSchema, rowCount*len(publishers))
	for publisher, batches := range publishers {
		for column, codes := range joined.Columns {
			remaining := codes[publisher*rowCount:][:rowCount]
			for _, b := range batches {
				remaining = remaining[copy(remaining, b.Columns[column]):]
			}
		}
	}
	return joined
}
