package coordinatortest

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/ledgerbackup"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// SaveBackup returns the path of a new backup, without its tiles.
func (c *Cluster) SaveBackup() string {
	var backup bytes.Buffer
	require.NoError(c.t, ledgerbackup.DownloadBackup(c.t.Context(), c.OperatorClient, &backup))
	path := filepath.Join(c.t.TempDir(), "ledger.backup")
	require.NoError(c.t, os.WriteFile(path, backup.Bytes(), 0o600))
	return path
}

// EraseCoordinators stops every founding coordinator, and deletes its data.
func (c *Cluster) EraseCoordinators() {
	for index, node := range c.Coordinators {
		c.StopCoordinator(index)
		c.EraseDisk(node.Name)
	}
}

// TryRestore stops the first coordinator, and runs a restore on it.
func (c *Cluster) TryRestore(options restore.Options) (*restore.Report, error) {
	c.StopCoordinator(0)
	return coordinator.RestoreLedger(c.t.Context(), c.GetProfileDirectory(c.Coordinators[0].Name), options)
}

// Restore runs a restore that must keep the pool ID, and starts the first coordinator.
func (c *Cluster) Restore(options restore.Options) *restore.Report {
	c.t.Helper()
	report, err := c.TryRestore(options)
	require.NoError(c.t, err)
	c.RestartCoordinator(0)
	return report
}

// RestoreAsNewPool runs a restore that must change the pool ID, and gives OperatorClient its new key.
func (c *Cluster) RestoreAsNewPool(options restore.Options) *restore.Report {
	c.t.Helper()
	options.AllowsNewPoolID, options.OperatorName = true, c.Operator
	options.InvitationPath = filepath.Join(c.t.TempDir(), "invitation")
	report := c.Restore(options)
	invitation, err := pki.LoadInvitation(options.InvitationPath)
	require.NoError(c.t, err, "the pool has kept its ID")
	c.OperatorClient = c.RedeemInvitation(invitation)
	return report
}

// RejoinMember replaces the key of a member, as 'invite --new-key' and 'join' do.
func (c *Cluster) RejoinMember(peer protocol.Peer) *rpc.Client {
	invitation, err := enrollment.PrepareInvitation(c.t.Context(), c.OperatorClient, peer)
	require.NoError(c.t, err)
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	Call(c.t, c.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
	return c.RedeemInvitation(invitation)
}

// RedeemInvitation joins in the member's profile directory. A site gets the key ledgertest.GetSigningKey(name).
func (c *Cluster) RedeemInvitation(invitation pki.Invitation) *rpc.Client {
	name := invitation.Profile.Name
	var signingKey ed25519.PublicKey
	if invitation.Profile.Role == protocol.RoleSite {
		signingKey = ledgertest.GetPublicKey(name)
	}
	require.NoError(c.t, enrollment.JoinAlliance(c.t.Context(), c.GetProfileDirectory(name), invitation, signingKey))
	return c.OpenClient(name)
}

// RejoinMembers lets the reader, the auditor and the sites join a new pool. The validators must be stopped.
func (e *Exchange) RejoinMembers() {
	e.Reader, e.Auditor = e.RejoinMember(e.Reader.Identity.Peer), e.RejoinMember(e.Auditor.Identity.Peer)
	for _, site := range e.Sites {
		site.Client = e.RejoinMember(site.Client.Identity.Peer)
		restoreID := Call(e.t, site.Client, protocol.GetAccount, protocol.Empty{}).RestoreID
		Call(e.t, site.Client, protocol.ConfirmCharges, protocol.ChargeConfirmation{RestoreID: restoreID})
	}
	e.Registrar = e.NewRegistrar()
}
