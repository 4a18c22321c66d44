package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembersAreListedAndInvitationsCancelled(t *testing.T) {
	a := alliance{startCluster(t, "--sites", "1", "--coordinators", "1", "--storage-nodes", "1")}
	listMembers := func() string { return a.runAs("auditor", "alliance", "members").requireExitStatus(t, 0).stdout }
	cancelInvitation := func(name string) commandResult {
		return a.runAs("operator", "alliance", "cancel-invitation", "--name", name)
	}
	invitationPath := a.inviteSite(t, "newcomer")
	for _, expected := range []string{`coordinator-1 +coordinator`, `reader +reader +active`, `site-1 +site`, `newcomer +site +invited until`} {
		require.Regexp(t, expected, listMembers())
	}
	a.runAs("reader", "alliance", "members").requireExitStatus(t, 1)

	cancelInvitation("newcomer").requireExitStatus(t, 0)
	require.NotContains(t, listMembers(), "newcomer")
	runCommand("cirrus", "site", "join", "--dir", t.TempDir(), "--invitation", invitationPath).requireExitStatus(t, 1)
	require.Contains(t, cancelInvitation("site-1").requireExitStatus(t, 1).stderr, "already joined")

	runCommand(
		"cirrus",
		"site",
		"join",
		"--dir",
		t.TempDir(),
		"--invitation",
		a.inviteSite(t, "newcomer"),
	).requireExitStatus(
		t,
		0,
	)
	require.Regexp(t, `newcomer +site +active`, listMembers())
}
