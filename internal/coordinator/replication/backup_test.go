package replication

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

func (g *testGroup) forceQuorum(member *testMember, backup io.Reader) error {
	replica, err := Open(g.makeConfig(member))
	require.NoError(g.t, err)
	defer func() { require.NoError(g.t, replica.Close()) }()
	status, _ := replica.GetStatus()
	return replica.ForceQuorum(backup, "alliance", func(kv.ReadWriter) []protocol.Node { return status.Members })
}

func TestForcedQuorumStopsOldMembersAndAdmitsEmptyOnes(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	group.commitCommands(0, 5)
	for _, member := range group.members {
		group.waitForCommandCount(member, 5)
	}
	for _, member := range group.members {
		member.stop()
	}
	survivor := group.members[0]
	old := group.members[1]
	empty := group.members[2]
	require.NoError(t, os.RemoveAll(empty.getDataDirectory()))
	require.ErrorContains(t, group.forceQuorum(empty, nil), "holds no ledger")
	require.NoError(t, group.forceQuorum(survivor, nil))
	group.startMember(survivor)
	require.NoError(t, survivor.FinishRollForward())
	group.commitCommands(5, 10)

	group.startMember(old)
	group.startMember(empty)
	waitUntil(t, "the old member stops", func() bool { return *old.runError.Load() == ErrSuperseded })
	group.waitForCommandCount(empty, 10)
	waitUntil(t, "the empty member votes", func() bool { return len(survivor.readStatus().Learners) == 1 })
}

func TestOnlyAnIntactBackupOfTheSameAllianceIsRestored(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	group.commitCommands(0, 5)
	member := group.members[0]
	var backup, foreign bytes.Buffer
	require.NoError(t, member.WriteBackup(&backup, "alliance"))
	require.NoError(t, member.WriteBackup(&foreign, "other"))
	for offset := range backup.Len() {
		require.Error(t, VerifyBackup(bytes.NewReader(backup.Bytes()[:offset])))
	}
	damaged := bytes.Clone(backup.Bytes())
	damaged[len(damaged)-1] ^= 1

	member.stop()
	require.ErrorContains(t, group.forceQuorum(member, bytes.NewReader(backup.Bytes())), "may be newer than the backup")
	require.NoError(t, os.RemoveAll(member.getDataDirectory()))
	require.ErrorContains(t, group.forceQuorum(member, &foreign), `belongs to "other"`)
	require.ErrorContains(t, group.forceQuorum(member, bytes.NewReader(damaged)), "damaged")
	require.NoError(t, group.forceQuorum(member, &backup))
	group.startMember(member)
	group.commitCommands(5, 10)
}
