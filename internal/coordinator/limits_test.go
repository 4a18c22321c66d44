package coordinator_test

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

func getProposedSize(t *testing.T, member string) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "cirrus_member_command_bytes_total" && metric.Label[0].GetValue() == member {
				return metric.Counter.GetValue()
			}
		}
	}
	return 0
}

func TestRefusedAndRepeatedCommandsTakeNoLogEntry(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.AddTable(simulator.LabSchema())
	const name = "repeating-site"
	site := cluster.JoinMember(name, protocol.RoleSite)
	charge := ledgertest.NewCharge(name, simulator.LabSchema().Name, protocol.ArtifactGenerator)
	balance := coordinatortest.Call(t, site, protocol.ChargeArtifact, charge)
	proposedSize := getProposedSize(t, name)
	require.Positive(t, proposedSize)

	require.Equal(t, balance, coordinatortest.Call(t, site, protocol.ChargeArtifact, charge))
	coordinatortest.Call(t, site, protocol.ConfirmCharges, protocol.ChargeConfirmation{})
	charge.ArtifactID = ledgertest.MakeDigest("other")
	charge.Table = strings.Repeat("x", 10_000)
	require.Equal(t, protocol.CodeNotFound, getRefusal(t, site, protocol.ChargeArtifact, charge))
	charge.Table = strings.Repeat("x", 100_000)
	require.Equal(t, protocol.CodeTooLarge, getRefusal(t, site, protocol.ChargeArtifact, charge))
	require.Equal(t, proposedSize, getProposedSize(t, name))
}

func TestOneSiteCannotExhaustTheLedgerOrStarveTheOperator(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	table := simulator.LabSchema()
	cluster.AddTable(table)
	const name = "flooding-site"
	site := cluster.JoinMember(name, protocol.RoleSite)
	chargeGenerator := func(number int) error {
		_, err := rpc.CallLeader(t.Context(), site, protocol.ChargeArtifact, protocol.Charge{
			ArtifactID: ledgertest.MakeDigest(number), Kind: protocol.ArtifactGenerator, Table: table.Name,
			Cost: budget.Budget{MicroEpsilon: 1, PicoDelta: 1},
		})
		return err
	}
	var flood errgroup.Group
	flood.SetLimit(64)
	for number := range ledger.MaxArtifactCount {
		flood.Go(func() error { return chargeGenerator(number) })
		if number%512 == 511 {
			coordinatortest.Call(
				t,
				cluster.OperatorClient,
				protocol.SetLimits,
				protocol.Limits{Site: name, QuotaBytes: int64(number)},
			)
		}
	}
	require.NoError(t, flood.Wait())
	require.Equal(t, protocol.CodeOverQuota, protocol.GetCode(chargeGenerator(-1)))
	require.NoError(t, chargeGenerator(0))

	account := coordinatortest.Call(t, site, protocol.GetAccount, protocol.Empty{})
	require.Less(t, len(account.Charges), 1000)
	require.NoError(t, site.CompleteAccount(t.Context(), name, &account))
	artifactIDs := map[any]bool{}
	for _, charge := range account.Charges {
		artifactIDs[charge.ArtifactID] = true
	}
	require.Len(t, account.Charges, ledger.MaxArtifactCount)
	require.Len(t, artifactIDs, ledger.MaxArtifactCount)
	other := cluster.JoinMember("other-site", protocol.RoleSite)
	require.Equal(
		t,
		protocol.CodeForbidden,
		getRefusal(t, other, protocol.GetAccountPage, protocol.AccountPageRequest{Site: name}),
	)
}
