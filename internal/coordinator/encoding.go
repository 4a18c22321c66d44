package coordinator

import (
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// resolveEncoding returns the schema to register. New scan tables are compact by default. A raw table
// stays raw when its schema file is registered again.
func resolveEncoding(store kv.Reader, requested *schema.Schema) (*schema.Schema, error) {
	if err := requested.CheckRegisteredSize(); err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	if len(requested.Constraints) > 0 && !ledger.HasClusterVersion(store, protocol.ClusterVersion5) {
		return nil, protocol.NewUpgradeError("a table with constraints", protocol.ClusterVersion5)
	}
	if requested.Time != nil && !ledger.HasClusterVersion(store, protocol.ClusterVersion5) {
		return nil, protocol.NewUpgradeError("a table with a time", protocol.ClusterVersion5)
	}
	if requested.Label == "" && !ledger.HasClusterVersion(store, protocol.ClusterVersion5) {
		return nil, protocol.NewUpgradeError("a table without a label", protocol.ClusterVersion5)
	}
	raw := requested.ResolveEncoding(schema.EncodingRaw)
	for _, table := range ledger.GetDirectory(store).Tables {
		if table.Schema == raw.Document() {
			return raw, nil
		}
	}
	resolved := requested.ResolveEncoding(schema.EncodingCompact)
	if _, err := ledger.GetDirectory(store).FindTable(requested.Name); err != nil {
		for _, table := range ledger.GetDirectory(store).Tables {
			if strings.EqualFold(table.Name, requested.Name) {
				return nil, protocol.NewError(
					protocol.CodeConflict,
					"names %q and %q differ only in case, which Delta Sharing and SQL ignore",
					table.Name,
					requested.Name,
				)
			}
		}
		if err := requested.CheckNewNames(); err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "invalid schema: %v", err)
		}
	}
	return resolved, nil
}
