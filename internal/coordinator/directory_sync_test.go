package coordinator_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/declare-lost-stale-authorization.md.
func TestKilledCoordinatorKeepsAnAppliedSuspension(t *testing.T) {
	t.Parallel()
	e := &exchange{Cluster: coordinatortest.StartWithoutStorage(t, 1, 1), t: t}
	e.JoinMember("second", protocol.RoleOperator)
	e.setSuspension("second", true)
	expectedRevision := e.GetDirectory().Revision

	// Pebble buffers unsynced writes in the process, so a copy of the open database equals the state after a kill.
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(e.getDataDirectory(e.Coordinators[0].Name))))
	store, err := pebblestore.Open(image, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.GreaterOrEqual(t, ledger.GetRevision(core.NewStateReader(store)), expectedRevision)
}
