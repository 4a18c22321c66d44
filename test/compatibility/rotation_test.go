package compatibility

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// registerKey makes the ledger list the member's key. An archive holds no keys, so the test's are new.
func (a *alliance) registerKey(operator *rpc.Client, name string) {
	member := a.openClient(name).Identity
	invitation := operator.Identity.NewInvitation(member.Peer, operator.GetCoordinators())
	invitation.IsRenewal = true
	coordinatortest.Call(a.t, operator, protocol.Invite, invitation.NewRequest(budget.Budget{}))
	if member.Role == protocol.RoleSite {
		require.NoError(a.t, agent.JoinAlliance(a.ctx, member.Directory, invitation))
	} else {
		require.NoError(a.t, rpc.JoinAlliance(a.ctx, member.Directory, invitation, nil))
	}
}

func TestStoredAllianceRotatesItsKeys(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		for _, name := range append([]string{localcluster.ReaderName, localcluster.AuditorName}, siteNames...) {
			a.registerKey(operator, name)
		}
		a.waitUntil(func(t *assert.CollectT) { require.NoError(t, operator.RotateKeys(a.ctx)) })
		require.NoError(t, operator.RetireKeys(a.ctx, true))
		require.Equal(t, expected.Pool, a.readPool(expected.Pool.Version))
		a.startValidators(siteNames)
		a.publishSamples("labs", siteNames[:1], protocol.Manifest{ReleaseID: "rotated"}, protocol.StateAccepted)

		auditor := a.openClient(localcluster.AuditorName)
		var newer bytes.Buffer
		_, err := audit.Export(a.ctx, auditor, &newer)
		require.NoError(t, err)
		newerPath := a.getPath("newer.jsonl")
		require.NoError(t, os.WriteFile(newerPath, newer.Bytes(), 0o600))
		stored, err := os.ReadFile(a.getPath(auditFile))
		require.NoError(t, err)
		verifier := auditor.Identity.PoolVerifier
		_, err = audit.Verify(bytes.NewReader(stored), verifier, nil)
		require.ErrorIs(t, err, audit.ErrRetiredKey)
		report, err := audit.Verify(bytes.NewReader(stored), verifier.WithRetiredKeys(), nil)
		require.NoError(t, err)
		require.NoError(t, audit.ConfirmPrefix(report.Head, newerPath, verifier))
		report.TrailHash[0] ^= 1
		require.ErrorContains(t, audit.ConfirmPrefix(report.Head, newerPath, verifier), "does not begin with")
	})
}

func TestRetirementDeletesTheExchangeKeyOfAnEarlierAlliance(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		// The alliance that 0.5.0 stored has already retired its founding keys.
		if len(a.listPaths(pki.OperatorName+"/key-history.json")) > 0 {
			require.Empty(t, a.listPaths("*/exchange.key"))
			return
		}
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		a.waitUntil(func(t *assert.CollectT) { require.NoError(t, operator.RotateKeys(a.ctx)) })
		for _, name := range storageNames {
			require.FileExists(t, a.getPath(name+"/exchange.key"))
		}
		require.NoError(t, operator.RetireKeys(a.ctx, true))
		a.waitUntil(func(t *assert.CollectT) {
			for _, name := range append([]string{coordinatorName}, storageNames...) {
				require.NoFileExists(t, a.getPath(name+"/exchange.key"))
			}
		})
	})
}
