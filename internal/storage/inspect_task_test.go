package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/protocol"
)

// panickingInspector dereferences its nil interface in every method.
type panickingInspector struct{ screen.Inspector }

func TestInspectionPanicRefusesOnlyItsUpload(t *testing.T) {
	c := startCluster(t, 1)
	node := c.nodes[0]
	upload := c.newUpload(c.sites[0])
	node.server.ReplaceInspector(upload.Manifest, panickingInspector{})
	_, err := c.sendUpload(node, upload)
	requireCode(t, protocol.CodeInvalid, err)
	require.ErrorContains(t, err, "failed to inspect")
	require.Equal(t, protocol.StateAccepted, c.publishUpload(node, c.newUpload(c.sites[1])).State)
}
