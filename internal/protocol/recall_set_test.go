package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
)

func TestRecallSetAgreesWithEachRecall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawEntry := func() *Entry {
		drawName := func() string { return []string{"", "a", "b"}[random.IntN(3)] }
		return &Entry{
			Index: random.Int64N(10), Kind: []EntryKind{EntryBatch, EntryRecall}[random.IntN(2)], Site: drawName(),
			Table: drawName(), ReleaseID: drawName(), GeneratorID: digest.Digest{byte(random.IntN(3))},
		}
	}
	coveredCount := 0
	for range 5000 {
		recalls := make([]*Entry, random.IntN(40))
		for index := range recalls {
			recalls[index] = drawEntry()
		}
		entry := drawEntry()
		expected := slices.ContainsFunc(recalls, entry.IsRecalledBy)
		require.Equal(t, expected, NewRecallSet(recalls).Covers(entry))
		if expected {
			coveredCount++
		}
	}
	require.Greater(t, coveredCount, 200)
}
