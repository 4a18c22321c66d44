package replication

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnIntactBackupOfTheSameAllianceIsRead(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	group.commitCommands(0, 5)
	member := group.members[0]
	var backup, foreign bytes.Buffer
	require.NoError(t, member.WriteBackup(t.Context(), &backup, "alliance"))
	require.NoError(t, member.WriteBackup(t.Context(), &foreign, "other"))
	for offset := range backup.Len() {
		require.Error(t, VerifyBackup(bytes.NewReader(backup.Bytes()[:offset])))
	}
	damaged := bytes.Clone(backup.Bytes())
	damaged[len(damaged)-1] ^= 1

	require.ErrorContains(t, VerifyBackup(bytes.NewReader(damaged)), "damaged")
	require.NoError(t, VerifyBackup(&backup))
	for _, err := range readBackup(&foreign, "alliance") {
		require.ErrorContains(t, err, `belongs to "other"`)
	}
}
