package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/trailhead"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const maxEventPageSize = 1000

func (s *Server) getTrailHead(
	ctx context.Context,
	_ protocol.Peer,
	_ protocol.Empty,
) (protocol.SignedTrailHead, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) (protocol.SignedTrailHead, error) {
		tree, err := poollog.GetTree(store, poollog.GetVersion(store))
		if err != nil {
			return protocol.SignedTrailHead{}, err
		}
		trail := ledger.GetTrailHead(store)
		signers, err := poollog.SelectSigners(store, s.exchangeKey)
		if err != nil {
			return protocol.SignedTrailHead{}, err
		}
		head := trailhead.Head{
			EventCount: trail.EventCount,
			TrailHash:  trail.Hash,
			Version:    tree.N,
			RootHash:   tree.Hash,
		}
		signed, err := trailhead.Sign(head, signers...)
		return protocol.SignedTrailHead{Note: signed}, err
	})
}

func (s *Server) listEvents(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.EventRange,
) ([]protocol.Event, error) {
	return readLinearizable(ctx, s, withHistory(ctx, s, func(store kv.Reader) ([]protocol.Event, error) {
		eventCount := ledger.GetTrailHead(store).EventCount
		if request.Start >= request.End || request.End > eventCount {
			return nil, protocol.NewError(
				protocol.CodeInvalid,
				"start is %d and end is %d; expected start < end <= %d",
				request.Start,
				request.End,
				eventCount,
			)
		}
		return ledger.ListEvents(store, request.Start, int(min(request.End-request.Start, maxEventPageSize))), nil
	}))
}
