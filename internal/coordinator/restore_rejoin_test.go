package coordinator_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/join-before-resume-readmits-a-lost-join.md.
func TestJoinBeforeResumeAdmitsNoKeyOfALostJoin(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	lost := e.JoinMember("deputy", protocol.RoleOperator)
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	require.NoError(t, os.RemoveAll(e.GetProfileDirectory("deputy")))
	rejoined := e.JoinMember("deputy", protocol.RoleOperator)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, lost, protocol.ListMembers, protocol.Empty{}))
	e.resumeUnderSamePoolID()

	require.Empty(t, getRefusal(t, rejoined, protocol.ListMembers, protocol.Empty{}))
	code := getRefusal(t, lost, protocol.ListMembers, protocol.Empty{})
	require.Equal(t, protocol.CodeForbidden, code)
}
