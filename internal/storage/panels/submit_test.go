package panels

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestOnlyScoresThatALaterSetRepeatsAreDropped(t *testing.T) {
	newSubmission := func(sequence uint64, signatures ...byte) *submission {
		set := &protocol.ScoreSet{Sequence: sequence, InvitedCount: 5}
		for _, signature := range signatures {
			set.Scores = append(set.Scores, protocol.ScoreRecord{Signature: []byte{signature}})
		}
		return &submission{item: protocol.BlockItem{Scores: set}}
	}
	repeated := newSubmission(1, 1)
	kept := []*submission{
		newSubmission(2, 1),
		{item: protocol.BlockItem{Registration: new(protocol.ReleaseRegistration)}},
		// The panel was abandoned and resumed between these two sets.
		newSubmission(3, 1),
		newSubmission(3, 2, 3),
		newSubmission(1, 1, 2),
	}
	require.Equal(t, kept, dropRepeatedScores(slices.Concat([]*submission{repeated}, kept)))
}
