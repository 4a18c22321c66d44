package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/resume-report-lost-with-the-leader.md.
func TestResumeNamesAMemberThatAnEarlierLeaderRevoked(t *testing.T) {
	e := startExchange(t, 1, 7)
	second := e.redeemInvitation(e.loseRedemption(), "second")
	for hasMore := true; hasMore; {
		hasMore = coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
	}
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, second, protocol.ListMembers, protocol.Empty{}))
	e.StopCoordinator(0)
	e.RestartCoordinator(0)

	changes := e.resumeUnderSamePoolID()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, changes, "deputy") })
}
