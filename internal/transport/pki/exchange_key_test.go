package pki

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestGetPoolKeyUsesAMembersKeyOnlyAfterARetirement(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator := loadMember(OperatorName)
	getPoolKey := func(memberKey string) string {
		poolKey, err := operator.GetExchangeKey().GetPoolKey("renamed", memberKey)
		require.NoError(t, err)
		return poolKey
	}
	firstKey := getPoolKey("")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	secondKey := FormatPoolKey("renamed", generation.Introduction)
	require.Equal(t, firstKey, getPoolKey(secondKey))

	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{retirement}))
	require.Equal(t, firstKey, getPoolKey(firstKey))
	for _, memberKey := range []string{"", "renamed+invalid", operator.PoolKey} {
		require.Equal(t, secondKey, getPoolKey(memberKey))
	}
}
