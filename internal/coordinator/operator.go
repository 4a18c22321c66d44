package coordinator

import (
	"cmp"
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) addTable(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.AddTableRequest,
) (protocol.Empty, error) {
	parsed, err := kind.ParseSchema([]byte(request.Schema))
	if err != nil {
		return protocol.Empty{}, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	parsed, err = readLinearizable(
		ctx,
		s,
		func(store kv.Reader) (*schema.Schema, error) { return resolveEncoding(store, parsed) },
	)
	if err != nil {
		return protocol.Empty{}, err
	}
	version := readLocal(s, ledger.GetClusterVersion)
	_, err = proposeCommand(ctx, s, peer, ledger.AddTable{
		Name:             parsed.Name,
		Schema:           parsed.Document(),
		MinRowCount:      cmp.Or(request.MinRowCount, batch.DefaultMinRowCount),
		ReferenceChecks:  kind.ListReferenceChecks(parsed),
		InspectionChecks: listInspectionChecks(parsed, version),
		MemberSet:        request.MemberSet,
	})
	// If the version has risen meanwhile, upgradeLedger may have ended without seeing the table.
	if err == nil && version < protocol.LatestClusterVersion &&
		readLocal(s, ledger.GetClusterVersion) == protocol.LatestClusterVersion && !s.updateChecks(ctx) {
		err = protocol.NewError(
			protocol.CodeUnavailable,
			"table %s was added, but its checks were not updated",
			parsed.Name,
		)
	}
	return protocol.Empty{}, err
}
