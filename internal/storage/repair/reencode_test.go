package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestRefusedReplacementMovesLaterAttemptsPastTheLedgersMinimum(t *testing.T) {
	// The ledger answers so if the node's clock is eight days behind.
	minTimeMs := time.Now().Add(24 * time.Hour).UnixMilli()
	alliance := rpctest.StartAlliance(t, 1)
	alliance.Coordinators[0].Router.Handle(protocol.ReplaceLayouts.Path, rpc.NewCallHandler(
		func(context.Context, protocol.Peer, []protocol.LayoutReplacement) (protocol.ReplacementResponse, error) {
			refusal := protocol.NewError(protocol.CodeOutdatedLayout, "the attempt was aborted")
			return protocol.ReplacementResponse{RefusedCount: 1, Refusal: refusal, MinAttemptTimeMs: minTimeMs}, nil
		}))
	service := &Service{client: alliance.Operator, store: new(filestore.Store)}
	require.NoError(t, service.commitLayouts(t.Context(), nil))
	require.Greater(t, service.store.NewAttemptID().GetStartTimeMs(), minTimeMs)
}
