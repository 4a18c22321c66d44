package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// The predecessor may have disclosed all of its entries, whatever it last announced as acknowledged.
func TestNewLeaderReadsNoViewBeforeItsOwnTerm(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	config := group.makeConfig(group.members[0])
	defer config.Client.Close()
	config.Directory = t.TempDir()
	replica, err := Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, replica.Close()) }()

	status := Status{Term: 2, Leader: replica.self}
	for index, term := range []uint64{1, 1, 2, 2} {
		replica.store.Update(false, func(transaction core.Transaction) {
			applyCommand(core.NewStateWriter(transaction), []byte{byte(index)})
		})
		status.IsLeader = term == status.Term
		replica.retainView(status, core.Position{Term: term, Index: uint64(index + 1)})
	}
	replica.published.Store(&publication{status: status})

	replica.acknowledged.set(1)
	replica.agreed.set(4)
	var commandCount uint64
	require.NoError(t, replica.ViewEarliest(t.Context(), func(kv.Reader) bool { return true }, func(state kv.Reader) {
		commandCount = getCommandCount(state)
		replica.acknowledged.set(4)
	}))
	require.EqualValues(t, 3, commandCount)
}
