package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Hugging Face datasets takes a word such as "val" for the name of a split, and then omits all other files.
func TestFileNameHasNoSplitKeyword(t *testing.T) {
	for site, expected := range map[string]string{
		"val-de-grace": "val~-de-grace",
		"test":         "test~",
		"dev2.train_a": "dev~2.train~_a",
		"eval-val":     "eval~-val~",
		"laval-valley": "laval-valley",
		"site-1":       "site-1",
	} {
		for _, viewKind := range []ViewKind{ViewConsensus, ViewPublished} {
			view := &View{Selection: Selection{Kind: viewKind}, Model: &Entry{}, Revision: 1}
			name := view.GetFileName(Batch{Entry: &Entry{Kind: EntryBatch, Site: site}})
			require.Contains(t, name, "0000000000-"+expected+"-")
			require.NotRegexp(t, `[-._0-9](train|dev|val|test|eval)[-._0-9]`, name)
		}
	}
}
