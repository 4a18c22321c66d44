package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestRenderingIsLimitedForEachMember(t *testing.T) {
	renderer := new(Service)
	start := time.Now()
	reserve := func(member string, size int64, elapsed time.Duration) time.Duration {
		delay, err := renderer.reserveRendering(member, size, start.Add(elapsed))
		require.NoError(t, err)
		return delay
	}
	require.Zero(t, reserve("busy", renderBurstBytes, 0))
	for seconds := range int(maxRenderDelay / time.Second) {
		require.Equal(t, time.Duration(seconds+1)*time.Second, reserve("busy", renderBytesPerSecond, 0))
	}
	_, err := renderer.reserveRendering("busy", renderBytesPerSecond, start)
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.Zero(t, reserve("other", renderBytesPerSecond, 0))
	require.Equal(t, maxRenderDelay, reserve("busy", renderBytesPerSecond, time.Second), "a refusal costs nothing")
}
