package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/empty-pool-log-admits-a-foreign-archive.md.
func TestRestoreDoesNotAdoptAForeignArchiveIfAPoolLogIsEmpty(t *testing.T) {
	for name, isTrialEmpty := range map[string]bool{"empty trial": true, "empty alliance": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial, e := startWithStoppedArchives(t, 0), &exchange{Cluster: coordinatortest.StartWithoutStorage(t, 1, 3), t: t}
			e.auditor = e.JoinMember("auditor", protocol.RoleAuditor)
			if isTrialEmpty {
				trial, e = e, trial
			}
			// A restore gives the trial's archive the higher epoch.
			stopFunctions := trial.runStorageNodesUntilArchived()
			earlierEpoch := trial.getArchiveEnd(2).Epoch
			trial.loseAndRestore(nil)
			trial.resumeUnderSamePoolID()
			require.Eventually(t, func() bool { return trial.getArchiveEnd(2).Epoch > earlierEpoch },
				time.Minute, 10*time.Millisecond)
			stopFunctions[2]()

			e.JoinMember("member", protocol.RoleReader)
			e.runStorageNodesUntilArchived()[2]()
			e.StopCoordinator(0)
			e.copyUnidentifiedDataFrom(trial, "storage-3")
			e.runStorageNodeAt(2)
			e.loseAndRestore(nil)
			// This call waits for the roll forward. It fails if the adopted ledger lacks a catalog's publisher.
			_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})

			memberNames := e.listMemberNames()
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, memberNames, "member") })
		})
	}
}

func (e *exchange) runStorageNodesUntilArchived() (stopFunctions []func()) {
	for index := range e.StorageNodes {
		stopFunctions = append(stopFunctions, e.runStorageNodeAt(index))
		require.Eventually(e.t, func() bool { return !e.getArchiveEnd(index).IsZero() },
			time.Minute, 10*time.Millisecond)
	}
	return stopFunctions
}
