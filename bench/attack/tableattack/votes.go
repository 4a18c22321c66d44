package tableattack

import (
	"fmt"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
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
	if cacheDirectory == "" {
		return table.ComputeVote(tableSchema, batches), nil
	}
	key := []any{aggregate.FitVersion}
	for _, b := range batches {
		key = append(key, digest.Sum(b.Bytes()))
	}
	path := filepath.Join(cacheDirectory, fmt.Sprintf("%s.vote", digest.Sum(codec.Marshal(key))))
	if encoded, err := os.ReadFile(path); err == nil {
		if cached, err := table.LoadVote(tableSchema, encoded); err == nil {
			return cached, nil
		}
	}
	vote := table.ComputeVote(tableSchema, batches)
	return vote, os.WriteFile(path, vote.Marshal(), 0o644)
}
