package bridge

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
)

func TestEvictedClientIsClosedAfterItsLastCall(t *testing.T) {
	profile := coordinatortest.Start(t, 1, 1).OperatorClient.Identity.Directory
	s := newState()
	defer s.close()
	inUse, err := s.acquireClient(session{ID: "in use", Profile: profile})
	require.NoError(t, err)
	isClosed := false
	closeClient := inUse.closeClient
	inUse.closeClient = func() {
		isClosed = true
		closeClient()
	}
	for index := range maxSessionCount {
		other, err := s.acquireClient(session{ID: strconv.Itoa(index), Profile: profile})
		require.NoError(t, err)
		other.releaseReference()
	}
	require.False(t, s.clients.Contains(session{ID: "in use", Profile: profile}))
	require.False(t, isClosed)
	inUse.releaseReference()
	require.True(t, isClosed)
}
