package admission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestSixteenColludersCannotTakeAllUploadMemory(t *testing.T) {
	const maxBatchSize = 75 << 20
	controller := NewController()
	for index := range 16 {
		_, _ = controller.Admit(t.Context(), fmt.Sprint("colluder-", index), maxBatchSize)
	}
	_, err := controller.Admit(t.Context(), "honest", 1)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// Each validator's first four downloads start at once. Uploads have a window of their own.
func TestColludingValidatorsLeaveReadersAShareOfTheWindow(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		for index := range 6 {
			requestDownloads(t.Context(), c, ClassValidator, fmt.Sprint("colluder-", index), 4, 0)
		}
		upload, err := c.Admit(t.Context(), "honest", 1)
		require.NoError(t, err)
		require.NoError(t, upload.EnterStage(StageProcessing))
		require.False(t, upload.WasQueued())
		upload.Release()

		startedCount := countStarted(requestDownloads(t.Context(), c, ClassReader, "reader", windowCount, 0))
		require.Equal(t, windowCount/2, startedCount)
	})
}
