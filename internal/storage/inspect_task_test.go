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
	node := c.Storage[0]
	upload := c.NewUpload(c.Sites[0])
	node.Server.ReplaceInspector(upload.Manifest, panickingInspector{})
	_, err := upload.Send(c.t.Context(), node.Address)
	requireCode(t, protocol.CodeInvalid, err)
	require.ErrorContains(t, err, "failed to inspect")
	require.Equal(t, protocol.StateAccepted, c.publishUpload(node, c.NewUpload(c.Sites[1])).State)
}
