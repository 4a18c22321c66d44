package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/coordinator/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
)

// The leader applies a registration some time before the commit of its block returns.
func TestAppliedRegistrationCountsOnceTowardThePendingLimit(t *testing.T) {
	const pendingLimit = 1024
	d := &driver{
		backlog: scheduler.NewBacklog(), pending: map[uint64]*pendingRelease{},
		verdictWaits: map[releaseKey]*verdictWait{}, reservations: map[releaseKey]int{},
	}
	for index := range uint64(pendingLimit) {
		manifest := ledgertest.NewManifest("site", "labs", fmt.Sprint(index))
		require.NoError(t, d.addReservation(&manifest))
		state := &panel.State{Submission: new(protocol.Submission)}
		state.Sequence, state.Manifest = index+1, manifest
		d.addPending(state, time.Time{})
	}
	err := d.addReservation(new(ledgertest.NewManifest("site", "labs", "next")))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.NoError(t, d.addReservation(new(ledgertest.NewManifest("site", "labs", "0"))), "a repeat is no new release")
}
