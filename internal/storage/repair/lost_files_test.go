package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestShortenedListOfLostBatchesGivesTheirNumber(t *testing.T) {
	lost := &lostFileSet{files: map[protocol.Attempt]lostFile{}}
	for index := range byte(24) {
		lost.setFile(lostFile{
			layout: &protocol.Layout{Attempt: protocol.Attempt{AttemptID: protocol.AttemptID{index}}},
			batch:  &protocol.Entry{Site: "site-1", ReleaseID: fmt.Sprint("release-", index)},
		})
	}
	descriptions := lost.describeLostBatches()
	require.Len(t, descriptions, maxReportedLostFileCount+1)
	require.Contains(t, descriptions[maxReportedLostFileCount], "14 more batches")
}
