package worker

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

func TestCacheLeavesTheReservedSpaceFree(t *testing.T) {
	entries := &cache{directory: filepath.Join(t.TempDir(), "table-labs"), reservedSpace: math.MaxInt64}
	content := []byte("vote")
	entries.WriteCache(aggregate.Generator{}, content)
	require.Nil(t, entries.ReadCache(aggregate.Generator{}))

	entries.reservedSpace = 0
	entries.WriteCache(aggregate.Generator{}, content)
	require.Equal(t, content, entries.ReadCache(aggregate.Generator{}))
}

func TestCopyRequestsOnlyMissingVotesAndSkipsDamagedOnes(t *testing.T) {
	source, target := VoteDirectory(t.TempDir()), VoteDirectory(t.TempDir())
	var votes protocol.CachedVotes
	for index := range byte(7) {
		content := bytes.Repeat([]byte{index}, maxCopySize/2)
		votes = append(votes, protocol.CachedVote{Key: digest.Digest{index}, Content: content})
	}
	require.NoError(t, source.WriteVotes(votes))
	require.NoError(t, target.WriteVotes(votes[:1]))
	require.NoError(t, os.Truncate(filepath.Join(string(source), votes[6].Key.String()), 10))
	var responseLengths []int
	require.NoError(t, target.CopyVotes(source.ListKeys(), func(keys []digest.Digest) (protocol.CachedVotes, error) {
		response := source.ReadVotes(keys)
		responseLengths = append(responseLengths, len(response))
		return response, nil
	}))
	require.Equal(t, []int{2, 2, 1, 0}, responseLengths)
	require.Equal(t, votes[:6], target.openCache().readEntries(target.ListKeys(), math.MaxInt))

	target.KeepVotes([]digest.Digest{{2}, {9}})
	require.Equal(t, []digest.Digest{{2}}, target.ListKeys())
}

func TestOnlyUncachedGeneratorsAreComputedUnlessTheyShareAVote(t *testing.T) {
	for document, expectedCount := range map[string]int{testDocument: 1, scanDocument: 2} {
		job := newJob(t)
		job.Schemas[0] = document
		entries := job.newCache(schema.MustParse(document))
		for _, publisher := range job.Publishers {
			entries.WriteCache(publisher.Generators[0], nil)
		}
		changed := &job.Publishers[3]
		changed.Generators = append(changed.Generators, aggregate.Generator{FileDigests: []digest.Digest{{9}}})
		uncached := job.ListUncached(entries.listKeys())
		require.Len(t, uncached, 1)
		require.Equal(t, changed.Generators[2-expectedCount:], uncached[0].Generators)
	}
}
