package coordinator

import (
	"cmp"
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func init() {
	addRoutes(func(s *Server) {
		handleCommand(s, protocol.Invite, func(request protocol.InviteRequest) ledger.Invite { return ledger.Invite(request) })
		handleCommand(s, protocol.ReplaceKey, func(request protocol.InviteRequest) ledger.ReplaceKey { return ledger.ReplaceKey(request) })
		handleCommand(s, protocol.SetLimits, func(request protocol.Limits) ledger.SetLimits { return ledger.SetLimits(request) })
		handleCommand(s, protocol.SetSuspension, func(request protocol.Suspension) ledger.SetSuspension {
			request.IgnoresCalibrations = request.IsSuspended
			return ledger.SetSuspension(request)
		})
		handleCommand(s, protocol.SetColluderCount, func(request protocol.Tolerance) ledger.SetColluderCount { return ledger.SetColluderCount(request) })
		handleCommand(s, protocol.Recall, func(request protocol.RecallRequest) ledger.Recall { return ledger.Recall(request) })
		handleCommand(s, protocol.SetTableMembership, func(r protocol.TableMembershipRequest) ledger.SetTableMembership {
			return ledger.SetTableMembership(r)
		})
		rpc.Handle(s.router, protocol.AddTable, s.addTable)
	})
}

func (s *Server) addTable(ctx context.Context, peer protocol.Peer, request protocol.AddTableRequest) (protocol.Empty, error) {
	parsed, err := schema.Parse([]byte(request.Schema))
	if err != nil {
		return protocol.Empty{}, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	parsed, err = readLinearizable(ctx, s, func(store kv.Reader) (*schema.Schema, error) { return resolveEncoding(store, parsed) })
	if err != nil {
		return protocol.Empty{}, err
	}
	return proposeCommand(ctx, s, peer, ledger.AddTable{
		Name: parsed.Name, Schema: parsed.Document(), MinRowCount: cmp.Or(request.MinRowCount, batch.DefaultMinRowCount),
		ReferenceChecks: screen.ListReferenceChecks(parsed), InspectionChecks: screen.ListInspectionChecks(parsed),
		MemberSet: request.MemberSet,
	})
}
