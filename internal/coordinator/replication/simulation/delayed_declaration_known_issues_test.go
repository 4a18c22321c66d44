package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/delayed-declare-lost.md.
func TestDelayedCopyOfARefusedDeclarationIsRefused(t *testing.T) {
	runScript(t, 5, func(s script) {
		s.dropPackets()
		s.restartHosts(1, 2, 3, 4, 5)
		s.runTicks(100, 1, 2, 3)
		require.ErrorContains(t, s.declareLostAt(2, 4), "coordinator-5 does not answer either")

		s.runTicks(100, 1, 2, 3, 5)
		err := s.declareLostAt(1, 4)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
	})
}
