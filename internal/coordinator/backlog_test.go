package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestConcurrentRegistrationsStayWithinThePendingLimit(t *testing.T) {
	const pendingLimit, blockCount, blockSize = 1024, 12, 100
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	directory := e.GetDirectory()
	submitBlock := func(name string) error {
		items := make([]protocol.BlockItem, blockSize)
		for index := range items {
			manifest := ledgertest.NewManifest(site.Name, site.Table, fmt.Sprint(name, "-", index))
			items[index].Registration = new(
				ledgertest.NewRegistration(directory, protocol.Sign(site.SigningKey, manifest)),
			)
		}
		outcomes, err := rpc.CallLeader(t.Context(), e.Registrar.Client, protocol.SubmitBlock, items)
		for index, outcome := range outcomes {
			isRefused := outcome.Refusal != nil && outcome.Refusal.Code == protocol.CodeOverloaded
			if !isRefused &&
				(outcome.Release == nil || outcome.Release.Manifest != items[index].Registration.Manifest.Statement) {
				return fmt.Errorf("item %d of block %s has the outcome %+v", index, name, outcome)
			}
		}
		return err
	}
	var group errgroup.Group
	for index := range blockCount {
		group.Go(func() error { return submitBlock(fmt.Sprint(index)) })
	}
	require.NoError(t, group.Wait())
	getPendingCount := func() int {
		return coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{}).PendingCount
	}
	require.LessOrEqual(t, getPendingCount(), pendingLimit)

	// A release counts twice between its commit and the end of its reservation, so the limit may not be reached yet.
	for index := 0; index < blockCount && getPendingCount() < pendingLimit; index++ {
		require.NoError(t, submitBlock(fmt.Sprint("later-", index)))
	}
	require.Equal(t, pendingLimit, getPendingCount())
}
