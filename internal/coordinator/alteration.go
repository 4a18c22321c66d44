package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

func (s *Server) alterTable(
	ctx context.Context, peer protocol.Peer, request protocol.AlterTableRequest,
) (protocol.Alteration, error) {
	requested, err := kind.ParseSchema([]byte(request.Schema))
	if err == nil {
		err = requested.CheckRegisteredSize()
	}
	if err != nil {
		return protocol.Alteration{}, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	alteration, err := readLinearizable(ctx, s, func(store kv.Reader) (protocol.Alteration, error) {
		return planAlteration(store, requested)
	})
	if err != nil {
		return alteration, err
	}
	return proposeCommand(ctx, s, peer, ledger.AlterTable(alteration))
}

// planAlteration returns the revision to which requested is equivalent, or else the next one.
func planAlteration(store kv.Reader, requested *schema.Schema) (alteration protocol.Alteration, _ error) {
	if !ledger.HasClusterVersion(store, protocol.ClusterVersion5) {
		return alteration, protocol.NewUpgradeError("altering a table", protocol.ClusterVersion5)
	}
	table, err := ledger.GetDirectory(store).FindTable(requested.Name)
	if err != nil {
		return alteration, err
	}
	var refusal error
	for index, revision := range table.ListRevisions() {
		selected, _ := table.SelectRevision(revision) // The table lists it.
		registered, err := kind.ParseSchema([]byte(selected.Schema))
		if err != nil {
			return alteration, err
		}
		encoding := schema.EncodingRaw
		if registered.HasCompactImages() {
			encoding = schema.EncodingCompact
		}
		requested = requested.ResolveEncoding(encoding)
		var additions []string
		if additions, refusal = registered.ListAdditions(requested); refusal == nil && len(additions) == 0 {
			return protocol.Alteration{Table: table.Name, Revision: index + 1, Schema: selected.Schema}, nil
		}
		alteration = protocol.Alteration{Table: table.Name, Revision: index + 2, Schema: requested.Document()}
		// Earlier releases registered columns that differ only in case.
		if refusal == nil && registered.CheckColumnCase(true) == nil {
			refusal = requested.CheckColumnCase(true)
		}
	}
	if refusal != nil {
		return alteration, protocol.NewError(
			protocol.CodeInvalid,
			"the schema cannot follow revision %d of table %s:\n%v",
			alteration.Revision-1,
			table.Name,
			refusal,
		)
	}
	return alteration, nil
}
