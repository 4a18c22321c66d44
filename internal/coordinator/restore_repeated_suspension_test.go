package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRepeatedRestoreKeepsASuspensionBeforeResume(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.JoinMember("suspended", protocol.RoleReader)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	e.setSuspension("suspended", true)
	e.repeatRestore(nil)
	// Only the newer archive lists this member.
	require.Eventually(t, func() bool { return e.getMember("later").Name != "" }, time.Minute, 10*time.Millisecond)

	isSuspended := e.getMember("suspended").IsSuspended
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isSuspended) })
}
