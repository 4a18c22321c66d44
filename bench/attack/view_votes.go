package attack

import (
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
)

// computeVotes returns one vote for each publisher. It keeps the vote in the publisher's cache
// directory, unless that is empty.
func computeVotes(publishers [][]*batch.Batch, getCacheDirectory func(publisher int) string) ([][]*table.Vote, error) {
	votes := make([][]*table.Vote, len(publishers))
	return votes, parallel.RunFallibleTasks(len(publishers), func(publisher int) error {
		vote, err := computeVote(publishers[publisher], getCacheDirectory(publisher))
		votes[publisher] = []*table.Vote{vote}
		return err
	})
}

func computeVote(batches []*batch.Batch, cacheDirectory string) (*table.Vote, error) {
	tableSchema := batches[0].Schema
	key := []any{"vote", aggregate.FitVersion}
	for _, b := range batches {
		key = append(key, digest.Sum(b.Bytes()))
	}
	return loadCached(cacheDirectory, key, tableSchema, table.LoadVote, func() (*table.Vote, error) {
		return table.ComputeVote(tableSchema, batches), nil
	})
}
