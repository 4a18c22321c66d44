package coordinator

import (
	"context"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

// proposeTable adds a table. During an upgrade its checks have no ceilings, until updateChecks adds them.
func (s *Server) proposeTable(
	ctx context.Context,
	peer protocol.Peer,
	command ledger.AddTable,
) (protocol.Empty, error) {
	hasCeilings := func() bool { return readLocal(s, ledger.GetClusterVersion) >= protocol.ClusterVersion4 }
	if hasCeilings() {
		return proposeCommand(ctx, s, peer, command)
	}
	for _, checks := range [][]check.Check{command.ReferenceChecks, command.InspectionChecks} {
		for index := range checks {
			checks[index].Ceiling = 0
		}
	}
	empty, err := proposeCommand(ctx, s, peer, command)
	// If the upgrade ended meanwhile, it may have missed this table.
	if err == nil && hasCeilings() && !s.updateChecks(ctx) {
		err = protocol.NewError(protocol.CodeUnavailable, "the checks of table %s were not updated", command.Name)
	}
	return empty, err
}

// updateChecks gives each table the screening checks of this release, and reports whether it need
// not be repeated.
func (s *Server) updateChecks(ctx context.Context) (isDone bool) {
	isDone = true
	for _, table := range readLocal(s, ledger.GetDirectory).Tables {
		parsed, err := kind.ParseSchema([]byte(table.Schema))
		if err != nil {
			slog.Error(
				"the schema of a table cannot be parsed, so it keeps its checks",
				"table",
				table.Name,
				"error",
				err,
			)
			continue
		}
		command := ledger.UpdateChecks{
			Table:           table.Name,
			ReferenceChecks: kind.ListReferenceChecks(parsed), InspectionChecks: kind.ListInspectionChecks(parsed),
		}
		if slices.Equal(table.ReferenceChecks, command.ReferenceChecks) &&
			slices.Equal(table.InspectionChecks, command.InspectionChecks) {
			continue
		}
		_, err = proposeCommand(ctx, s, s.client.Identity.Peer, command)
		if protocol.GetCode(err) == protocol.CodeConflict {
			slog.Warn("a table keeps the checks of a newer release", "table", table.Name, "error", err)
		} else if err != nil {
			isDone = false
		}
	}
	return isDone
}
