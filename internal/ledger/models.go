package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
)

func init() { declareCommand[RegisterModel]("register-model", protocol.RoleStorage) }

// RegisterModel appends a durable consensus model to the pool log. It refuses a model that a
// recall, another model or a new colluder count made obsolete during its fit.
type RegisterModel protocol.ModelRegistration

func (c RegisterModel) apply(tx *transaction) (protocol.Empty, error) {
	last, err := poollog.FindLastModel(tx, c.Table)
	if err != nil || last.Index > c.PreviousModelIndex && last.FileDigest == c.Layout.FileDigest {
		return protocol.Empty{}, err
	}
	if last.Index != c.PreviousModelIndex || c.ColluderCount != alliance.get(tx).ColluderCount {
		return protocol.Empty{}, protocol.NewError(protocol.CodeConflict, "the last model or the colluder count of table %.80q changed during the fit", c.Table)
	}
	if err := c.validateSources(tx); err != nil {
		return protocol.Empty{}, err
	}
	if err := tx.commitLayout(c.Layout); err != nil {
		return protocol.Empty{}, err
	}
	entry := &protocol.Entry{
		Kind: protocol.EntryModel, TimeMs: tx.timeMs, Table: c.Table, FileDigest: c.Layout.FileDigest, FileSize: c.Layout.FileSize,
		SourceIndexes: c.SourceIndexes, ColluderCount: c.ColluderCount,
	}
	tx.appendEntry(entry)
	tx.appendEvent(&protocol.Event{Entry: entry})
	return protocol.Empty{}, nil
}

func (c RegisterModel) validateSources(store kv.Reader) error {
	recalls, err := poollog.GetEntries(store, poollog.ListRecallIndexes(store))
	if err != nil {
		return err
	}
	sources, err := poollog.GetEntries(store, c.SourceIndexes)
	if err != nil {
		return err
	}
	publishers := map[string]bool{}
	for _, source := range sources {
		if source.Kind != protocol.EntryBatch || source.Table != c.Table || slices.ContainsFunc(recalls, source.IsRecalledBy) {
			return protocol.NewError(protocol.CodeConflict, "entry %d is recalled, or is not a batch of table %.80q", source.Index, c.Table)
		}
		publishers[source.Site] = true
	}
	if len(publishers) <= 2*c.ColluderCount {
		return protocol.NewError(protocol.CodeNotReady, "the model has %d publishers; expected at least %d", len(publishers), 2*c.ColluderCount+1)
	}
	return nil
}
