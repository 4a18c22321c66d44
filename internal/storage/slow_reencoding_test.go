package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestNodeWithSlowReencodingIsResponsibleOnlyWithoutAnAlternative(t *testing.T) {
	healths := map[string]*protocol.StorageHealth{"a": {HasSlowReencoding: true}, "b": {IsLagging: true}, "c": {}}
	findHealth := func(name string) *protocol.StorageHealth { return healths[name] }
	require.Equal(t, "c", selectNodeForFile(ringNames, 3, findHealth))
	healths["c"].HasSlowReencoding = true
	require.Equal(t, "a", selectNodeForFile(ringNames, 3, findHealth))
}
