package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// See journal/resume-revokes-its-caller.md. Resume may succeed or refuse, but the caller must keep its key.
func TestResumeKeepsTheKeyOfItsCaller(t *testing.T) {
	e := startExchange(t, 1, 7)
	second := e.redeemInvitation(e.loseRedemption(), "second")
	t.Logf("Resume returned the code %q", getRefusal(t, second, protocol.Resume, protocol.ResumeRequest{}))

	code := getRefusal(t, second, protocol.ListMembers, protocol.Empty{})
	require.Empty(t, code)
}
