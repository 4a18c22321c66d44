package storage_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// eraseAllButCatalogs returns the leaves of the pool log, once every running node has them and every layout.
func (c *testCluster) eraseAllButCatalogs() (leaves []string) {
	c.StopValidators()
	nodes := slices.DeleteFunc(slices.Clone(c.Storage), func(node *testNode) bool { return !node.IsRunning() })
	c.waitForFullRedundancy(nodes...)
	leaves = c.listLeavesOfCatalogs(nodes)
	c.EraseCoordinators()
	c.deleteData("archive", nodes...)
	return leaves
}

// listLeavesOfCatalogs returns the leaves of the pool log, once each of nodes has them.
func (c *testCluster) listLeavesOfCatalogs(nodes []*testNode) (leaves []string) {
	client := c.OpenClient(c.Coordinators[0].Name)
	request := protocol.CatalogRequest{Lineage: c.GetDirectory().PoolOrigin.GetLineage()}
	for hasMore := true; hasMore; request.Version = int64(len(leaves)) {
		changes := coordinatortest.Call(c.t, client, protocol.GetCatalogChanges, request)
		for _, layout := range changes.Layouts {
			request.LayoutRevision = layout.Revision
		}
		leaves, hasMore = append(leaves, changes.Leaves...), changes.HasMore
	}
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range nodes {
			tree, err := rpc.CallNode(c.t.Context(), client, node.Node, protocol.GetCatalogTree, protocol.Empty{})
			require.NoError(t, err)
			require.GreaterOrEqual(t, tree.N, int64(len(leaves)))
		}
	})
	return leaves
}

// requireRecoveredPool also verifies the audit trail, and reads every acknowledged file from node.
func (c *testCluster) requireRecoveredPool(leaves []string, node *testNode) {
	c.t.Helper()
	request := protocol.PageRequest{Version: int64(len(leaves))}
	require.Equal(c.t, leaves, coordinatortest.Call(c.t, c.Auditor, protocol.GetPage, request).Leaves)
	c.VerifyTrail()
	c.requireAllFiles(node)
}

func TestNewPoolRecoversBatchesStripesAndRecallsFromCatalogs(t *testing.T) {
	c := startCluster(t, 3)
	backupPath := c.SaveBackup()
	repeated := c.NewUpload(c.Sites[0])
	release := c.publishUpload(c.Storage[0], repeated)
	packed := c.newUploads(3)
	c.sendStripe(c.Storage[0], packed...)
	c.requireAccepted(packed...)
	recalledSite := c.Sites[2]
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, protocol.RecallRequest{
		RequestID: "1", Site: recalledSite.Name, GeneratorID: recalledSite.GeneratorID, Reason: "test",
	})
	leaves := c.eraseAllButCatalogs()

	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	c.RejoinMembers()
	c.requireRecoveredPool(leaves, c.Storage[1])
	c.StartValidators(c.Sites, nil)
	recovered := coordinatortest.Call(t, c.Sites[0].Client, protocol.GetRelease,
		protocol.ReleaseRequest{ReleaseID: repeated.ReleaseID})
	require.Equal(t, release.Version, recovered.Version)
	require.Greater(t, c.publishBatches(c.Storage[0], 1).Version, int64(len(leaves)))
	require.Contains(t, c.PublishUpload(c.Storage[0], c.NewUpload(recalledSite)).Reason, "recalled")
	c.waitForFullRedundancy(c.Storage...)
	c.waitForBackgroundPasses()
	c.requireAllFiles(c.Storage[2])
}

func TestNewPoolRecoversALaterRevisionAndTheAcceptanceOfAPendingRelease(t *testing.T) {
	c := startCluster(t, 1)
	c.StopValidators()
	pending := c.NewUpload(c.Sites[0])
	_, err := pending.Send(t.Context(), c.Storage[0].Address)
	require.NoError(t, err)
	backupPath := c.SaveBackup()
	c.StopValidators = c.StartValidators(c.Sites, nil)
	accepted := c.publishUpload(c.Storage[0], pending)
	require.Equal(t, protocol.StateAccepted, accepted.State)
	altered := schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: age, type: integer, min: 0, max: 110}, {name: lactate, type: float, min: 0.1, max: 30},
		{name: label, type: category, values: ["0", "1"]},
		{name: weight, type: float, min: 1, max: 300}]}`)
	alteration := protocol.AlterTableRequest{Schema: altered.Document()}
	coordinatortest.Call(t, c.OperatorClient, protocol.AlterTable, alteration)
	directory := c.GetDirectory()
	c.WaitUntil(func(t *assert.CollectT) {
		copied, err := rpc.CallNode(c.t.Context(), c.OpenClient(c.Coordinators[0].Name), c.Storage[0].Node,
			protocol.CopyDirectory, protocol.DirectoryRequest{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, copied.Revision, directory.Revision)
	})
	leaves := c.eraseAllButCatalogs()

	require.Empty(t, c.RestoreAsNewPool(restore.Options{BackupPath: backupPath}).RejectedReleases)
	c.RejoinMembers()
	c.requireRecoveredPool(leaves, c.Storage[0])
	request := protocol.ReleaseRequest{ReleaseID: pending.ReleaseID}
	require.Equal(t, accepted.Version, coordinatortest.Call(t, c.Sites[0].Client, protocol.GetRelease, request).Version)
	revisions := c.GetDirectory().Tables[0].LaterRevisions
	require.Len(t, revisions, 1)
	require.Equal(t, directory.Tables[0].LaterRevisions[0].Schema, revisions[0].Schema)
}

func TestNewPoolRecoversTheTablesAndViewsOfSitesThatTheBackupLacks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := coordinatortest.StartWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage,
		StorageOptions: storage.Options{CacheSize: 1},
	})
	exchange := &coordinatortest.Exchange{Cluster: cluster, Schema: testSchema.ResolveEncoding(schema.EncodingRaw)}
	c := &testCluster{Exchange: exchange, t: t}
	c.Auditor = c.JoinMember("auditor", protocol.RoleAuditor)
	backupPath := c.SaveBackup()
	c.Sites = c.AddSites(testSchema, 6)
	calibrateTable := func() {
		c.StopValidators = c.StartValidators(c.Sites, nil)
		for _, site := range c.Sites[:3] {
			calibration := c.NewUpload(site)
			calibration.IsCalibration = true
			require.Equal(t, protocol.StateCalibrated, c.PublishUpload(c.Storage[0], calibration).State)
		}
	}
	calibrateTable()
	last := c.publishBatches(c.Storage[0], minPublisherCount)
	c.WaitUntil(func(t *assert.CollectT) {
		request := protocol.PageRequest{Version: last.Version + 1}
		_, err := rpc.CallLeader(c.t.Context(), c.Auditor, protocol.GetPage, request)
		require.NoError(t, err, "the pool has no model yet")
	})
	leaves := c.eraseAllButCatalogs()

	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	c.Auditor = c.RejoinMember(c.Auditor.Identity.Peer)
	c.requireRecoveredPool(leaves, c.Storage[0])
	require.Equal(t, testSchema.Document(), c.GetDirectory().Tables[0].Schema)

	for _, site := range c.Sites {
		invitation := c.InviteMember(site.Name, protocol.RoleSite)
		site.Client = c.RedeemInvitation(invitation)
		for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
			charge := ledgertest.NewCharge(site.Name, site.Table, kind)
			coordinatortest.Call(t, site.Client, protocol.ChargeArtifact, charge)
		}
		restoreID := coordinatortest.Call(t, site.Client, protocol.GetAccount, protocol.Empty{}).RestoreID
		coordinatortest.Call(t, site.Client, protocol.ConfirmCharges, protocol.ChargeConfirmation{RestoreID: restoreID})
	}
	calibrateTable()
	c.publishBatches(c.Storage[0], 1)
	// The recovered model has a source of this site, so its view is withdrawn.
	recall := protocol.RecallRequest{RequestID: "1", Site: c.Sites[1].Name, Reason: "test"}
	version := coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall).Index
	page := coordinatortest.Call(t, c.Auditor, protocol.GetPage, protocol.PageRequest{Version: version})
	require.Contains(t, page.Leaves[version-1], "recalled batch")
	c.VerifyTrail()
}

func TestNewPoolRecoversTheSealedFilesThatMovedToANodeThatTheBackupLacks(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.stopSealing()
	options := restore.Options{BackupPath: c.SaveBackup(), TileDirectory: c.saveTiles()}
	added, removed := c.startNewNode(), c.Storage[0]
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{removed.Name}})
	removed.Stop()
	c.publishBatches(added, 1)
	leaves := c.eraseAllButCatalogs()

	report := c.RestoreAsNewPool(options)
	require.Empty(t, report.RemovedStorageNodes)
	c.RejoinMembers()
	directory := c.GetDirectory()
	require.Empty(t, directory.NextStorageNodes)
	require.ElementsMatch(t, []protocol.Node{c.Storage[1].Node, c.Storage[2].Node, added.Node}, directory.StorageNodes)
	c.waitForFullRedundancy(c.Storage[1:]...)
	c.Storage[1].Stop()
	c.requireRecoveredPool(leaves, added)
}

func TestNewPoolSanctionsAndChargesASiteThatTheBackupLacks(t *testing.T) {
	c := startCluster(t, 1)
	backupPath := c.SaveBackup()
	charge := ledgertest.NewCharge("lost", testSchema.Name, protocol.ArtifactGenerator)
	lost := &coordinatortest.Site{
		Name: "lost", Table: charge.Table, Client: c.JoinMember("lost", protocol.RoleSite),
		SigningKey: ledgertest.GetSigningKey("lost"), GeneratorID: charge.ArtifactID,
	}
	coordinatortest.Call(t, lost.Client, protocol.ChargeArtifact, charge)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], c.NewUpload(lost)).State)
	c.eraseAllButCatalogs()

	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	c.RejoinMembers()
	c.StartValidators(c.Sites, nil)
	c.publishBatches(c.Storage[0], minPublisherCount)
	coordinator := c.OpenClient(c.Coordinators[0].Name)
	request := protocol.CatalogRequest{Lineage: c.GetDirectory().PoolOrigin.GetLineage()}
	c.WaitUntil(func(t *assert.CollectT) {
		changes, err := rpc.CallLeader(c.t.Context(), coordinator, protocol.GetCatalogChanges, request)
		require.NoError(t, err)
		require.Contains(t, strings.Join(changes.Leaves, ""), "source_indexes", "the pool has no model yet")
	})

	suspension := protocol.Suspension{Name: lost.Name, IsSuspended: true, Reason: "test"}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension, suspension)
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall,
		protocol.RecallRequest{RequestID: "1", Site: lost.Name, Reason: "test"})
	invitation, err := enrollment.PrepareInvitation(t.Context(), c.OperatorClient, lost.Client.Identity.Peer)
	require.NoError(t, err)
	_, err = rpc.CallLeader(t.Context(), c.OperatorClient, protocol.Invite, invitation.NewRequest(ledgertest.SiteCap))
	require.ErrorContains(t, err, "suspended")

	suspension.IsSuspended = false
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension, suspension)
	client := c.RedeemInvitation(c.InviteMember(lost.Name, protocol.RoleSite))
	account := coordinatortest.Call(t, client, protocol.GetAccount, protocol.Empty{})
	require.Equal(t, []protocol.Charge{charge}, account.Charges)
	c.VerifyTrail()
}

func TestRepeatedRestoreRecoversTheCatalogsThatWereSilent(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	options := restore.Options{BackupPath: c.SaveBackup()}
	c.Storage[0].Stop()
	c.publishBatches(c.Storage[1], 1)
	leaves := c.listLeavesOfCatalogs(c.Storage[1:])
	c.EraseCoordinators()
	c.deleteData("archive", c.Storage...)
	c.Storage[1].Stop()
	c.Storage[2].Stop()

	first := options
	first.AllowsNewPoolID, first.OperatorName = true, c.Operator
	first.InvitationPath = filepath.Join(t.TempDir(), "invitation")
	_, err := c.TryRestore(first)
	require.NoError(t, err)
	c.Storage[1].Restart()
	c.Storage[2].Restart()
	first.BackupPath = ""
	_, err = c.TryRestore(first)
	require.ErrorContains(t, err, "--backup")

	require.Empty(t, c.RestoreAsNewPool(options).RemovedStorageNodes)
	c.RejoinMembers()
	c.requireRecoveredPool(leaves, c.Storage[1])
}

func TestLaterRestoresFromOneBackupRecoverTheCatalogsOfTheNewPools(t *testing.T) {
	c := startCluster(t, 3)
	options := restore.Options{BackupPath: c.SaveBackup()}
	for range 3 {
		c.publishBatches(c.Storage[0], 1)
		leaves := c.eraseAllButCatalogs()
		c.RestoreAsNewPool(options)
		c.RejoinMembers()
		c.requireRecoveredPool(leaves, c.Storage[1])
		c.StopValidators = c.StartValidators(c.Sites, nil)
	}
}
