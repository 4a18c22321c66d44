package storage_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
)

func (c *testCluster) probeHealth(t require.TestingT) *health.Report {
	report, err := health.Probe(c.t.Context(), c.OperatorClient, 0)
	require.NoError(t, err)
	return report
}

// rotateAndRetireKeys waits for the confirmations of nodes, and forces the retirement on all other members.
func (c *testCluster) rotateAndRetireKeys(nodes ...*testNode) {
	require.NoError(c.t, enrollment.RotateKeys(c.t.Context(), c.OperatorClient))
	c.WaitUntil(func(t *assert.CollectT) {
		status := coordinatortest.Call(c.t, c.OperatorClient, protocol.GetKeyStatus, protocol.Empty{})
		for _, node := range nodes {
			require.NotContains(t, status.ListOutdatedMembers(), node.Name)
		}
	})
	require.NoError(c.t, enrollment.RetireKeys(c.t.Context(), c.OperatorClient, true))
}

func TestNoFileIsAbandonedWhileItsHolderRunsWithARetiredCertificate(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	backupPath, holder, others := c.SaveBackup(), c.Storage[0], c.Storage[1:]
	c.stopFirstNode()
	c.rotateAndRetireKeys(others...)
	c.EraseCoordinators()
	for _, node := range others {
		node.Stop()
		c.EraseDisk(node.Name)
	}
	for _, node := range others {
		node.Restart()
	}
	c.RestoreAsNewPool(restore.Options{BackupPath: backupPath})
	holder.Restart()
	c.waitForLostFiles(others[0], calibrationCount)

	err := operator.AbandonLostFiles(t.Context(), c.OperatorClient, func(file protocol.LostFile) {
		t.Errorf("%s was abandoned", file.Description)
	})
	assert.ErrorContains(t, err, "rotate-keys")
	c.WaitUntil(func(t *assert.CollectT) {
		report := c.probeHealth(t)
		require.NotContains(t, fmt.Sprint(report.Reading.Problems), "abandon-lost-files")
		require.Contains(t, fmt.Sprint(report.Reading.Problems), "rotate-keys")
		require.ErrorContains(t, report.CheckNodes(), holder.Name+" is running with a refused certificate")
	})

	c.rotateAndRetireKeys(others...)
	holder.Restart() // A refused node repeats its request only after a minute.
	c.waitForMigration()
	holder.Stop()
	c.Auditor = c.RejoinMember(c.Auditor.Identity.Peer)
	c.requireAllFiles(others[0])
}

func TestStatusNamesTheRunningHolderThatCannotOpenItsSegments(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForFullRedundancy(c.Storage...)
	holder := c.Storage[0]
	segmentPaths, err := filepath.Glob(filepath.Join(holder.DataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		require.NoError(t, errors.Join(os.Rename(path, path+".moved"), os.Symlink(path, path)))
	}
	c.detachDisks(c.Storage[1:]...)
	c.WaitUntil(func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(c.probeHealth(t).Reading.Problems), "check the logs and disks of "+holder.Name)
	})

	for _, path := range segmentPaths {
		require.NoError(t, os.Rename(path+".moved", path))
	}
	c.WaitUntil(func(t *assert.CollectT) { require.Empty(t, c.probeHealth(t).Reading.Problems) })
}
