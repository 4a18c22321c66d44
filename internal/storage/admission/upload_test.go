package admission

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

const maxBatchSize = 75 << 20

// fillMemory has each of siteCount sites take the largest upload that fits, and then smaller ones.
func fillMemory(t *testing.T, c *Controller, siteCount int) (uploads []*Upload) {
	for index := range siteCount {
		for size := int64(maxBatchSize); size > 0; size -= 1 << 20 {
			if upload, err := c.Admit(t.Context(), fmt.Sprint("colluder-", index), size); err == nil {
				uploads = append(uploads, upload)
			}
		}
	}
	return uploads
}

func TestColludersCannotTakeAllUploadMemory(t *testing.T) {
	for _, colluderCount := range []int{6, 16, 200} {
		testController(t, func(t *testing.T, c *Controller) {
			fillMemory(t, c, colluderCount)
			require.LessOrEqual(t, c.totalUsage, int64(totalMemory))
			var uploads []*Upload
			for index := range 10 {
				upload, err := c.Admit(t.Context(), fmt.Sprint("honest-", index), maxBatchSize)
				require.NoError(t, err)
				require.True(t, upload.IsSpooled())
				uploads = append(uploads, upload)
			}
			_, err := c.Admit(t.Context(), "honest-0", 1)
			require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err), "a site spools one upload at a time")

			// The complete bodies get their memory in turns.
			completed := make(chan *Upload, len(uploads))
			for _, upload := range uploads {
				go func() {
					assert.NoError(t, upload.WaitForMemory())
					completed <- upload
				}()
			}
			for range uploads {
				synctest.Wait()
				require.LessOrEqual(t, len(completed)*maxBatchSize, spoolMemory)
				(<-completed).Release()
			}
		})
	}
}

func TestOverloadedNodeSpoolsNoUpload(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		processed := fillMemory(t, c, 16)[:2]
		for _, upload := range processed {
			upload.RecordReceipt()
		}
		_, err := c.Admit(t.Context(), "honest", maxBatchSize)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		processed[0].Release()
		_, err = c.Admit(t.Context(), "honest", maxBatchSize)
		require.NoError(t, err)
	})
}

// Each validator's first four downloads start at once. Uploads have a window of their own.
func TestColludingValidatorsLeaveReadersAShareOfTheWindow(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		for index := range 6 {
			requestDownloads(t.Context(), c, ClassValidator, fmt.Sprint("colluder-", index), 4, 0)
		}
		permit, err := c.WaitForPermit(t.Context(), PermitRequest{Site: "honest"})
		require.NoError(t, err)
		require.Zero(t, permit.GetWait())
		permit.EnterStage(StageStoring)
		permit.EnterStage(StageFailed)

		startedCount := countStarted(requestDownloads(t.Context(), c, ClassReader, "reader", windowCount, 0))
		require.Equal(t, windowCount/2, startedCount)
	})
}
