package agent

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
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
		require.NoError(t, site.SetCap(cost))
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
	require.Equal(t, cost, account.Spent)
}
