package coordinator

import (
	"context"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

// inspectionCheckVersions holds the first cluster version at which every storage node computes a check.
var inspectionCheckVersions = map[string]protocol.ClusterVersion{"label_floor": protocol.ClusterVersion5}

// listInspectionChecks returns the checks of a table that is added at version. The ledger refuses an inspection
// that lacks one of them, so a newer check would stop every upload to a node that is not upgraded yet.
func listInspectionChecks(tableSchema *schema.Schema, version protocol.ClusterVersion) []check.Check {
	checks := kind.ListInspectionChecks(tableSchema)
	isTooNew := func(c check.Check) bool { return inspectionCheckVersions[c.Name] > version }
	if index := slices.IndexFunc(checks, isTooNew); index >= 0 {
		return checks[:index]
	}
	return checks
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
