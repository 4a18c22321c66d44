package pki

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestConcurrentLoadKeepsTheSavedConfirmation(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator := loadMember(OperatorName)
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))

	// The confirmation falls between the two steps of another process's LoadIdentity.
	loader := loadMember(OperatorName)
	require.True(t, loader.IsConfirmationDue())
	confirmation := protocol.GenerationConfirmation{Generation: protocol.FoundingGeneration + 1}
	require.NoError(t, operator.RecordConfirmation(confirmation))
	require.NoError(t, loader.RefreshCredentials())

	require.False(t, loadMember(OperatorName).IsConfirmationDue())
}
