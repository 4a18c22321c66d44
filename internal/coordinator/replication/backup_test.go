package replication

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/slowtest"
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

func TestLargestRecordFitsABackupAndACopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	member := group.members[0]
	require.NoError(t, member.runOnNode(t.Context(), func() error {
		member.store.Update(true, func(transaction core.Transaction) {
			// A chunk ends only after the record that fills it.
			core.NewStateWriter(transaction).Set([]byte("a"), make([]byte, chunkSize-100))
			core.NewStateWriter(transaction).Set([]byte("b"), make([]byte, protocol.MaxTablesSize))
		})
		return nil
	}))
	var backup bytes.Buffer
	require.NoError(t, member.WriteBackup(t.Context(), &backup, "alliance"))
	require.NoError(t, VerifyBackup(&backup))

	var chunk core.StateChunk
	member.View(func(state kv.Reader) { chunk.Pairs, _ = core.ReadPairs(state, nil, chunkSize) })
	frame, err := appendFrame(nil, &core.Message{CopyChunk: &core.CopyChunk{State: &chunk}})
	require.NoError(t, err)
	require.Greater(t, len(frame), protocol.MaxTablesSize)
	_, err = readFrame(bytes.NewReader(frame))
	require.NoError(t, err)
}
