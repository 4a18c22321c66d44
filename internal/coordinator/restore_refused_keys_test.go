package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRepeatedRestoreAdmitsAnUnauthorizedReplacementOnlyForTheHolderOfThePreviousKey(t *testing.T) {
	t.Parallel()
	for name, hasPreviousKey := range map[string]bool{"founder's directory": true, "empty directory": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			founder, deputy := e.OperatorClient, e.JoinMember("deputy", protocol.RoleOperator)
			e.restoreWithoutNewestArchive(stopFunctions, func() { e.setSuspension("deputy", true) })
			invitation := deputy.Identity.NewInvitation(founder.Identity.Peer, deputy.GetCoordinators())
			invitation.IsRenewal, invitation.ReplacesKey = true, true
			coordinatortest.Call(t, deputy, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
			directory := t.TempDir()
			if hasPreviousKey {
				directory = founder.Identity.Directory
			}
			require.NoError(t, rpc.JoinAlliance(t.Context(), directory, invitation, nil))
			replacement, err := rpc.OpenClient(directory)
			require.NoError(t, err)
			t.Cleanup(replacement.Close)
			e.OperatorClient = replacement
			e.repeatRestore(nil)
			// An auditor is served only after the replay of the newer archive.
			coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})

			coordinatortest.Call(t, founder, protocol.GetStatus, protocol.Empty{})
			_, err = rpc.CallLeader(t.Context(), replacement, protocol.GetStatus, protocol.Empty{})
			if hasPreviousKey {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "is revoked")
			}
		})
	}
}

func TestOperatorCannotRenewItsCertificateForAnotherKey(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 3)
	certificateRequest, err := e.auditor.Identity.CreateCertificateRequest()
	require.NoError(t, err)
	request := protocol.RenewRequest{CertificateRequest: certificateRequest}
	_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.RenewCertificate, request)
	require.ErrorContains(t, err, "another key")
}

func TestAuditorCannotRenewItsCertificateForAnotherKey(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 3)
	certificateRequest, err := e.OperatorClient.Identity.CreateCertificateRequest()
	require.NoError(t, err)
	request := protocol.RenewRequest{CertificateRequest: certificateRequest}
	_, err = rpc.CallLeader(t.Context(), e.auditor, protocol.RenewCertificate, request)
	require.ErrorContains(t, err, "another key")
}
