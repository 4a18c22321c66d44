package coordinator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// resumeWithoutSuspension resumes from a backup while the only archive with the suspension of deputy is stopped.
func resumeWithoutSuspension(t *testing.T) (_ *exchange, deputy *rpc.Client, report string) {
	e, stopFunctions := startWithArchives(t, 1)
	deputy = e.JoinMember("deputy", protocol.RoleOperator)
	backup := e.downloadBackup()
	e.setSuspension(deputy.Identity.Name, true)
	stopFunctions[0]()
	e.copyToStorageNode(0)
	e.loseAndRestore(backup)
	response := coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.Resume,
		protocol.ResumeRequest{AllowsNewPoolID: true},
	)
	return e, deputy, strings.Join(response.Changes, "\n")
}

func TestResumeReportsThatWaivedArchivesMayHoldSuspensions(t *testing.T) {
	t.Parallel()
	_, _, report := resumeWithoutSuspension(t)
	require.Contains(t, report, "may have lost suspensions")
}

// See journal/bugs/recovery/waived-archives-lose-suspensions.md.
func TestSuspensionInAWaivedArchiveAppliesOnceItsNodeReturns(t *testing.T) {
	t.Parallel()
	e, deputy, _ := resumeWithoutSuspension(t)
	e.runStorageNode()
	code := getRefusal(t, deputy, protocol.ListMembers, protocol.Empty{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, protocol.CodeForbidden, code) })
}
