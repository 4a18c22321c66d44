package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See the first of the limits in journal/bugs/recovery/removed-nodes-confirm-old-disks.md.
func TestRemovedStorageNodesConfirmNoOldDiskWithEquallyOldProfiles(t *testing.T) {
	t.Parallel()
	e, old := rollBackPastReplacement(t, 1)
	e.saveProfileMemberships(0, old)
	e.RestartCoordinator(0)
	e.runStorageNodeAt(0) // The replacement stays stopped.

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := rpc.CallLeader(ctx, e.auditor, protocol.GetLatest, protocol.LatestRequest{})
	var memberNames []string
	if err == nil {
		memberNames = e.listMemberNames()
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if err == nil {
			require.Contains(t, memberNames, "later", "the leader serves a ledger that lacks an acknowledged join")
		}
	})
}
