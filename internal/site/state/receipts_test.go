package state

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestNoFlippedBitInventsAReceipt(t *testing.T) {
	site := createSite(t)
	artifact := createArtifact(t, site)
	expected := []protocol.Charge{
		{ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table, Cost: artifact.Cost},
	}
	require.NoError(t, site.SaveReceipts(expected))
	path := site.getPath(receiptsFile)
	current, err := os.ReadFile(path)
	require.NoError(t, err)

	for _, content := range [][]byte{current, uncheckedReceiptsFormat.Marshal(expected)} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		receipts, err := site.LoadReceipts()
		require.NoError(t, err)
		require.Equal(t, expected, receipts)
		for bitIndex := range 8 * len(content) {
			corrupt := slices.Clone(content)
			corrupt[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			_, err := site.LoadReceipts()
			require.ErrorIs(t, err, ErrReceiptsCorrupt, "bit %d", bitIndex)
		}
	}
}
