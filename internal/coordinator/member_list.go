package coordinator

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) listMembers(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.MemberList, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) (protocol.MemberList, error) {
		return ledger.ListMembers(store, time.Now().UnixMilli()), nil
	})
}
