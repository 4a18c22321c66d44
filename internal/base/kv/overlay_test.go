package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func listPairs(store Reader, start, end []byte, maxCount int) (pairs []string) {
	for key, value := range store.Scan(start, end) {
		if len(pairs) == maxCount {
			break
		}
		pairs = append(pairs, string(key)+"="+string(value))
	}
	return pairs
}

func TestOverlayAgreesWithDirectWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return []byte{byte('a' + random.IntN(12))} }
	base := NewMemory()
	for range 200 {
		expected := base.Clone()
		overlay := NewOverlay(base)
		for range random.IntN(12) {
			key := drawKey()
			value := []byte("xy")[:random.IntN(3)]
			if random.IntN(3) == 0 {
				expected.Delete(key)
				overlay.Delete(key)
			} else {
				expected.Set(key, value)
				overlay.Set(key, value)
			}
			start := drawKey()
			end := drawKey()
			maxCount := random.IntN(12)
			require.Equal(t, expected.Get(start), overlay.Get(start))
			require.Equal(t, listPairs(expected, start, end, maxCount), listPairs(overlay, start, end, maxCount))
		}
		for _, change := range overlay.ListChanges(func(string) bool { return false }) {
			require.Equal(t, base.Get([]byte(change.Key)), change.OldValue)
			require.NotEqual(t, change.OldValue, change.NewValue)
			base.Delete([]byte(change.Key))
			if change.NewValue != nil {
				base.Set([]byte(change.Key), change.NewValue)
			}
		}
		require.Equal(t, listPairs(expected, nil, []byte("z"), -1), listPairs(base, nil, []byte("z"), -1))
	}
}
