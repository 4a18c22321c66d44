package panels_test

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// registerWithScriptedLeader returns the result of a registration whose attempts fail with first, and then second.
func registerWithScriptedLeader(t *testing.T, first, second protocol.Code) error {
	alliance := rpctest.StartAlliance(t, 1)
	router := alliance.Coordinators[0].Router
	rpc.Handle(router, protocol.GetDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return protocol.Directory{Revision: 1, Tables: []protocol.Table{{}}}, nil
		})
	rpc.Handle(router, protocol.ClaimPanels, func(
		ctx context.Context, _ protocol.Peer, _ protocol.PanelClaim,
	) (response protocol.PanelGrant, _ error) {
		<-ctx.Done()
		return response, ctx.Err()
	})
	var hasFailed atomic.Bool
	rpc.Handle(router, protocol.SubmitBlock,
		func(context.Context, protocol.Peer, []protocol.BlockItem) ([]protocol.BlockOutcome, error) {
			if !hasFailed.Swap(true) {
				return nil, protocol.NewError(first, "first attempt")
			}
			return []protocol.BlockOutcome{{Refusal: protocol.NewError(second, "second attempt")}}, nil
		})

	identity, err := pki.LoadIdentity(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"))
	require.NoError(t, err)
	client := rpc.NewClient(identity)
	defer client.Close()
	members := membership.NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	_, err = rpc.RetryTransient(
		t.Context(),
		func(ctx context.Context) (any, error) { return nil, members.Refresh(ctx) },
	)
	require.NoError(t, err)
	runner := panels.NewRunner(client, members, identity.GetExchangeKey())
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { runner.Run(ctx) })
	_, err = runner.RegisterRelease(ctx, protocol.ReleaseRegistration{}, nil)
	return err
}

func TestRefusalAfterAnUnknownOutcomeIsFinalOnlyIfPermanent(t *testing.T) {
	t.Parallel()
	for _, codes := range []struct{ first, second, expected protocol.Code }{
		{protocol.CodeOutcomeUnknown, protocol.CodeForbidden, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeOverQuota, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeConflict, protocol.CodeConflict},
		{protocol.CodeUnavailable, protocol.CodeOverQuota, protocol.CodeOverQuota},
	} {
		err := registerWithScriptedLeader(t, codes.first, codes.second)
		require.Equal(t, codes.expected, protocol.GetCode(err), "%+v: %v", codes, err)
	}
}
