package agent

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

func TestCopiesOfOneSiteShareItsLocalCap(t *testing.T) {
	const copyCount = 4
	cluster := coordinatortest.Start(t, 1, 1)
	original := t.TempDir()
	cluster.AddTable(simulator.LabSchema())
	require.NoError(t, JoinAlliance(t.Context(), original, cluster.InviteMember("site", protocol.RoleSite)))
	cost := budget.Budget{MicroEpsilon: ledgertest.SiteCap.MicroEpsilon / copyCount, PicoDelta: 1}

	registries := make([]*chargeRegistry, copyCount)
	artifacts := make([]state.ArtifactInfo, copyCount)
	for index := range registries {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		site, err := state.Open(directory)
		require.NoError(t, err)
		require.NoError(t, site.SetCap(budget.Cap{Budget: cost}))
		created, err := site.CreateArtifacts(simulator.LabSchema(), state.Fit{
			Kind: protocol.ArtifactGenerator, Cost: cost, BuildModel: func() ([]byte, error) { return nil, nil },
		})
		require.NoError(t, err)
		client, err := exchangeclient.Open(site)
		require.NoError(t, err)
		defer client.Close()
		artifacts[index] = created[0]
		registries[index] = &chargeRegistry{site: site, exchange: client, lock: semaphore.NewWeighted(1)}
		require.NoError(t, registries[index].reconcileLedgers(t.Context()))
	}

	codes := make([]protocol.Code, copyCount)
	var charges sync.WaitGroup
	for index, registry := range registries {
		charges.Go(func() { codes[index] = protocol.GetCode(registry.reconcileLedgers(t.Context(), artifacts[index])) })
	}
	charges.Wait()
	require.ElementsMatch(
		t,
		[]protocol.Code{"", protocol.CodeOverBudget, protocol.CodeOverBudget, protocol.CodeOverBudget},
		codes,
	)
	account, err := registries[0].exchange.GetAccount(t.Context())
	require.NoError(t, err)
	require.Equal(t, cost, account.Spent.Budget)
}

var smallCost = budget.Budget{MicroEpsilon: 100_000, PicoDelta: 1}

// joinRegistry returns the registry of a new site, whose local cap is above the exchange's.
func joinRegistry(t *testing.T) *chargeRegistry {
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.AddTable(simulator.LabSchema())
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	require.NoError(t, site.SetCap(budget.Cap{Budget: ledgertest.SiteCap.Add(ledgertest.SiteCap)}))
	client, err := exchangeclient.Open(site)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return &chargeRegistry{site: site, exchange: client, lock: semaphore.NewWeighted(1)}
}

func createEmptyArtifact(
	t *testing.T,
	site *state.Site,
	kind protocol.ArtifactKind,
	cost budget.Budget,
) state.ArtifactInfo {
	created, err := site.CreateArtifacts(simulator.LabSchema(), state.Fit{
		Kind: kind, Cost: cost, BuildModel: func() ([]byte, error) { return nil, nil },
	})
	require.NoError(t, err)
	return created[0]
}

func TestCorruptReceiptsDuringARestoreBypassNoCap(t *testing.T) {
	for name, testCase := range map[string]struct {
		cost, localCap budget.Budget
		expectedCode   protocol.Code
		expectedSpent  budget.Budget
	}{
		"above the local cap":      {smallCost, smallCost, protocol.CodeOverBudget, smallCost},
		"above the exchange's cap": {ledgertest.SiteCap, ledgertest.SiteCap.Add(smallCost), protocol.CodeOverBudget, smallCost},
		"below both caps":          {smallCost, ledgertest.SiteCap, "", smallCost.Add(smallCost)},
	} {
		t.Run(name, func(t *testing.T) {
			registry := joinRegistry(t)
			used := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
			require.NoError(t, registry.reconcileLedgers(t.Context(), used))
			unconfirmed := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, testCase.cost)
			require.NoError(t, registry.site.SetCap(budget.Cap{Budget: testCase.localCap}))
			require.NoError(t, os.WriteFile(filepath.Join(registry.site.Directory(), "budget.receipts"), nil, 0o600))
			account, err := registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			account.RestoreID = 1
			// Only the final confirmation can fail, because this exchange was not really restored.
			_, _ = registry.synchronizeCharges(t.Context(), account)

			require.NoError(t, registry.reconcileLedgers(t.Context(), used))
			account, err = registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			require.Equal(t, testCase.expectedSpent, account.Spent.Budget)
			require.Equal(
				t,
				testCase.expectedCode,
				protocol.GetCode(registry.reconcileLedgers(t.Context(), unconfirmed)),
			)
		})
	}
}

func TestUnconfirmedChargesCountAgainstTheCap(t *testing.T) {
	registry := joinRegistry(t)
	first := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
	createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, ledgertest.SiteCap)
	require.NoError(t, registry.site.SaveUnconfirmedCharges())
	require.Equal(t, protocol.CodeOverBudget, protocol.GetCode(registry.reconcileLedgers(t.Context(), first)))
}

func TestInventedChargesDoNotExhaustTheLocalCap(t *testing.T) {
	registry := joinRegistry(t)
	require.NoError(t, registry.reconcileLedgers(t.Context()))
	_, err := registry.exchange.ChargeArtifact(t.Context(), protocol.Charge{
		ArtifactID: digest.Digest{1}, Kind: protocol.ArtifactGenerator, Table: "labs", Cost: ledgertest.SiteCap,
	})
	require.NoError(t, err)
	require.NoError(t, registry.reconcileLedgers(t.Context()))
	local, err := registry.site.GetBudget()
	require.NoError(t, err)
	require.Zero(t, local.Spent)
	receipts, err := registry.site.LoadReceipts()
	require.NoError(t, err)
	require.Empty(t, receipts)
}

// This is a limit, which docs/design/privacy.md states.
func TestExchangeChargesTheDeclaredEpsilon(t *testing.T) {
	registry := joinRegistry(t)
	artifact := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, ledgertest.SiteCap.Add(smallCost))
	_, err := registry.exchange.ChargeArtifact(t.Context(), protocol.Charge{
		ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table, Cost: smallCost,
	})
	require.NoError(t, err)
}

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
			require.NoError(t, site.SetCap(budget.Cap{Budget: smallCost}))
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
			require.Equal(t, smallCost, account.Spent.Budget)
		})
	}
}

func TestReceiptsFromABackupBypassNoCapDuringARestore(t *testing.T) {
	registry := joinRegistry(t)
	require.NoError(t, registry.site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, ledgertest.SiteCap)
	// Only the mirror still knows this artifact, which may have been used.
	require.NoError(t, os.RemoveAll(registry.site.GetArtifactDirectory()))
	require.NoError(t, os.Mkdir(registry.site.GetArtifactDirectory(), 0o700))
	require.NoError(t, os.Remove(filepath.Join(registry.site.Directory(), "budget.ledger")))

	account, err := registry.exchange.GetAccount(t.Context())
	require.NoError(t, err)
	account.RestoreID = 1
	// Only the final confirmation can fail, because this exchange was not really restored.
	_, _ = registry.synchronizeCharges(t.Context(), account)
	later := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
	err = registry.reconcileLedgers(t.Context(), later)
	require.Equal(t, protocol.CodeOverBudget, protocol.GetCode(err), "%v", err)
}
