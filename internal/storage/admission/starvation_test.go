package admission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColludersCannotTakeAllUploadMemory(t *testing.T) {
	const colluderCount, maxBatchSize, maxUsage = 6, 75 << 20, 1536 << 20
	controller := NewController()
	// Each site takes the largest upload that fits, and then smaller ones.
	fillMemory := func(site string) {
		for size := int64(maxBatchSize); size > 0; size -= 1 << 20 {
			_, _ = controller.Admit(t.Context(), site, size)
		}
	}
	for index := range colluderCount {
		fillMemory(fmt.Sprint("colluder-", index))
	}
	for index := range 10 {
		_, err := controller.Admit(t.Context(), fmt.Sprint("honest-", index), maxBatchSize)
		require.NoError(t, err)
	}
	for index := range 100 {
		fillMemory(fmt.Sprint("other-", index))
	}
	require.Less(t, controller.totalUsage, int64(maxUsage))
}
