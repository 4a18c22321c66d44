package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestBatchAboveTheQuotaIsRefusedBeforeItsShardsAreWritten(t *testing.T) {
	c := startCluster(t, 3)
	site := c.Sites[len(c.Sites)-1]
	fileSize := c.publishUpload(c.Storage[0], c.NewUpload(site)).FileSize
	limits := protocol.Limits{Site: site.Name, QuotaBytes: 2*fileSize + fileSize/2}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetLimits, limits)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], c.NewUpload(site)).State)

	// No write can succeed now.
	c.Storage[1].Stop()
	c.Storage[2].Stop()
	_, err := c.NewUpload(site).Send(c.t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeOverQuota, err)
}
