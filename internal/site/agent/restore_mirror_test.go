package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestChargesAreConfirmedAfterARestoreWithoutTheMirror(t *testing.T) {
	registry := joinRegistry(t)
	mirrorDirectory := t.TempDir()
	require.NoError(t, registry.site.SetMirror(filepath.Join(mirrorDirectory, "mirror")))
	used := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
	require.NoError(t, registry.reconcileLedgers(t.Context(), used))
	account, err := registry.exchange.GetAccount(t.Context())
	require.NoError(t, err)
	account.RestoreID = 1
	_, err = registry.synchronizeCharges(t.Context(), account)
	require.NoError(t, err)

	require.NoError(t, os.RemoveAll(mirrorDirectory))
	_, err = registry.synchronizeCharges(t.Context(), account)
	require.NoError(t, err)
}

func TestOnlyReceiptsAreResentWithoutTheLedger(t *testing.T) {
	for _, fault := range []string{"unreachable mirror", "lost ledger"} {
		t.Run(fault, func(t *testing.T) {
			registry := joinRegistry(t)
			lostPath := filepath.Join(registry.site.Directory(), "budget.ledger")
			if fault == "unreachable mirror" {
				lostPath = filepath.Join(t.TempDir(), "mirror")
				require.NoError(t, registry.site.SetMirror(lostPath))
			}
			used := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
			unused := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
			// The exchange lacks this charge, as after a restore.
			require.NoError(t, registry.site.SaveReceipts([]protocol.Charge{newCharge(used)}))
			require.NoError(t, os.Remove(lostPath))

			require.NoError(t, registry.ensureCharged(t.Context(), used))
			require.ErrorContains(t, registry.ensureCharged(t.Context(), unused), lostPath)
			account, err := registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			require.Equal(t, []protocol.Charge{newCharge(used)}, account.Charges)
		})
	}
}

func TestOldBackupWithoutTheMirrorChargesNothingUnderItsOutdatedCap(t *testing.T) {
	for _, receiptState := range []string{"intact", "corrupt", "unconfirmed"} {
		t.Run(receiptState, func(t *testing.T) {
			registry := joinRegistry(t)
			site, mirrorPath := registry.site, filepath.Join(t.TempDir(), "mirror")
			require.NoError(t, site.SetMirror(mirrorPath))
			used := createEmptyArtifact(t, site, protocol.ArtifactGenerator, smallCost)
			require.NoError(t, registry.reconcileLedgers(t.Context(), used))
			unused := createEmptyArtifact(t, site, protocol.ArtifactGenerator, smallCost)
			switch receiptState {
			case "corrupt":
				require.NoError(t, os.WriteFile(filepath.Join(site.Directory(), "budget.receipts"), nil, 0o600))
			case "unconfirmed":
				require.NoError(t, site.SaveUnconfirmedCharges())
			}
			// Only the mirror holds the lowered cap.
			settingsPath := filepath.Join(site.Directory(), "budget.settings")
			oldSettings, err := os.ReadFile(settingsPath)
			require.NoError(t, err)
			require.NoError(t, site.SetCap(smallCost))
			require.NoError(t, os.WriteFile(settingsPath, oldSettings, 0o600))
			require.NoError(t, os.Rename(mirrorPath, mirrorPath+".saved"))
			account, err := registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			account.RestoreID = 1

			if _, err = registry.synchronizeCharges(t.Context(), account); receiptState == "intact" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "budget mirror")
			}
			require.ErrorContains(t, registry.ensureCharged(t.Context(), unused), "budget mirror")
			require.NoError(t, os.Rename(mirrorPath+".saved", mirrorPath))
			require.Equal(t, protocol.CodeOverBudget, protocol.GetCode(registry.ensureCharged(t.Context(), unused)))
			account, err = registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			require.Equal(t, smallCost, account.Spent)
		})
	}
}
