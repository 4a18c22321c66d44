package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

func TestAnnouncementOfAReplacementHidesTheFitDuration(t *testing.T) {
	start := time.Date(2027, 1, 8, 2, 0, 0, 0, time.UTC)
	labs := state.ArtifactInfo{Table: "labs", Kind: protocol.ArtifactGenerator}
	scans := state.ArtifactInfo{Table: "scans", Kind: protocol.ArtifactGenerator}
	active := map[digest.Digest]*activation{{1}: {artifact: labs, isCharged: true}}
	for _, end := range []time.Time{start.Add(3 * time.Second), start.Add(40 * time.Second)} {
		require.Equal(t, start.Add(time.Minute), newActivation(labs, active, end).nextAttempt)
		require.Equal(t, end, newActivation(scans, active, end).nextAttempt)
	}
}
