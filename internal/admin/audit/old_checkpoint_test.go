package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/test/knownissue"
)

func TestCheckpointWithoutRecallCountsIsRefused(t *testing.T) {
	// Release 0.5.0 writes this format, and saves neither RecalledCount nor RecalledReleaseIDs.
	oldFormat := codec.Format{Name: "cirrus audit checkpoint", Version: 1}
	_, err := decodeState(oldFormat.Marshal(savedState{State: newVerifierState()}))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
