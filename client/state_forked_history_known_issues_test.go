package client

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/renewal-keeps-a-forked-checkpoint-of-release-5.md.
func TestReplacedKeyHistoryDiscardsAStateWithoutAKeyHistory(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	forked := openKeyBranch(t, operatorDirectory)
	verifyOwnCheckpoint(t, forked, 5)
	forked.SaveState()
	state := forked.readStateFile().state
	require.NotEmpty(t, state.Checkpoint)
	state.KeyHistory = nil // Release 0.5.0 omits it.
	document, err := json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(forked.getStatePath(), document, 0o600))
	replaceKeyHistory(t, forked, operatorDirectory)

	err = openWithoutState(t, forked.rpc.Identity.Directory).loadState()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
