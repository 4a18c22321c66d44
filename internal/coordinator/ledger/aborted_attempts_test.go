package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestRecordsOfAbortedAttemptsExpireAndNoneIsCommitted(t *testing.T) {
	const dayCount, dayMs = 100, int64(24 * time.Hour / time.Millisecond)
	for version, expectedCount := range map[protocol.ClusterVersion]int{
		protocol.ClusterVersion4: dayCount, protocol.ClusterVersion5: 8,
	} {
		tx := newStorageTransaction()
		tx.setClusterVersion(version)
		newLayout := func(file byte) protocol.Layout {
			layout := newCurrentLayout(tx, file, 0)
			layout.AttemptID = protocol.NewAttemptID(tx.timeMs)
			return layout
		}
		tx.timeMs = 20_000 * dayMs
		committed := newLayout(1)
		require.NoError(t, tx.commitLayout(committed))
		var aborted []protocol.Layout
		for range dayCount {
			tx.timeMs += dayMs
			layout := newLayout(2)
			response := applyStorageCommand(t, tx, AbortAttempts{layout.Attempt, committed.Attempt})
			require.Equal(t, []protocol.Attempt{layout.Attempt}, response.Aborted)
			aborted = append(aborted, layout)
		}
		require.Len(t, abortedAttempts.listKeys(tx), expectedCount)
		for _, layout := range aborted {
			require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitLayout(layout)))
		}
		require.NoError(t, tx.commitLayout(committed), "a move keeps its attempt")

		// Neither a random ID nor the leader's clock alone raises the minimum.
		fresh := newLayout(3)
		applyStorageCommand(t, tx, AbortAttempts{{AttemptID: protocol.AttemptID{0xf0}}})
		tx.timeMs += 1000 * dayMs
		applyStorageCommand(t, tx, AbortAttempts{aborted[dayCount-1].Attempt})
		require.NoError(t, tx.commitLayout(fresh))
	}
}
