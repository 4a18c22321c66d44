package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestBatchAboveTheQuotaIsRefusedBeforeItsShardsAreWritten(t *testing.T) {
	c := startCluster(t, 3)
	site := c.sites[len(c.sites)-1]
	fileSize := c.publishUpload(c.nodes[0], c.newUpload(site)).FileSize
	limits := protocol.Limits{Site: site.Name, QuotaBytes: 2*fileSize + fileSize/2}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetLimits, limits)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.nodes[0], c.newUpload(site)).State)

	// No write can succeed now.
	c.nodes[1].stop()
	c.nodes[2].stop()
	_, err := c.sendUpload(c.nodes[0], c.newUpload(site))
	requireCode(t, protocol.CodeOverQuota, err)
}
