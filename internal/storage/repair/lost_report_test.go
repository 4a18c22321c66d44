package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestShortenedListOfLostFilesGivesTheirNumber(t *testing.T) {
	layout := &protocol.Layout{DataShardCount: 1}
	files := []lostFile{
		{layout: layout, contents: []lostContent{{}}},
		{layout: layout, contents: []lostContent{{entry: &protocol.Entry{Kind: protocol.EntryModel}}}},
	}
	for index := range 24 {
		entry := &protocol.Entry{Kind: protocol.EntryBatch, Site: "site-1", ReleaseID: fmt.Sprint("release-", index)}
		files = append(files, lostFile{layout: layout, contents: []lostContent{{entry: entry}}})
	}
	descriptions := describeLostFiles(files)
	require.Len(t, descriptions, maxReportedLostFileCount+2)
	require.Contains(t, descriptions[maxReportedLostFileCount], "14 more batches")
	require.Contains(t, descriptions[maxReportedLostFileCount+1], "2 models")
}
