package agent

import (
	"os"
	"path/filepath"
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
	"cirrus.example/cirrus/test/knownissue"
)

var smallCost = budget.Budget{MicroEpsilon: 100_000, PicoDelta: 1}

// joinRegistry returns the registry of a new site, whose local cap is above the exchange's.
func joinRegistry(t *testing.T) *chargeRegistry {
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.AddTable(simulator.LabSchema())
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	require.NoError(t, site.SetCap(ledgertest.SiteCap.Add(ledgertest.SiteCap)))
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
			require.NoError(t, registry.site.SetCap(testCase.localCap))
			require.NoError(t, os.WriteFile(filepath.Join(registry.site.Directory(), "budget.receipts"), nil, 0o600))
			account, err := registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			account.RestoreID = 1
			// Only the final confirmation can fail, because this exchange was not really restored.
			_, _ = registry.synchronizeCharges(t.Context(), account)

			require.NoError(t, registry.reconcileLedgers(t.Context(), used))
			account, err = registry.exchange.GetAccount(t.Context())
			require.NoError(t, err)
			require.Equal(t, testCase.expectedSpent, account.Spent)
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

func TestExchangeRefusesAnUnderstatedEpsilon(t *testing.T) {
	registry := joinRegistry(t)
	artifact := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, ledgertest.SiteCap.Add(smallCost))
	_, err := registry.exchange.ChargeArtifact(t.Context(), protocol.Charge{
		ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table, Cost: smallCost,
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
