package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeFarAboveTheMedianDeclinesUploads(t *testing.T) {
	require.True(t, isImbalanced(17, []int{0, 2, 3, 40}))
	require.False(t, isImbalanced(110, []int{0, 100, 100, 100}))
	require.False(t, isImbalanced(100, nil))
}
