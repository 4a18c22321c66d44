package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// Hugging Face datasets takes "val" between hyphens for the name of a split, and then omits all other files.
func TestConsensusFileNameOmitsTheSite(t *testing.T) {
	view := &View{Selection: Selection{Kind: ViewConsensus}, Model: &Entry{}}
	name := view.GetFileName(Batch{Entry: &Entry{Kind: EntryBatch, Site: "val-de-grace"}})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, name, "-val-") })
}
