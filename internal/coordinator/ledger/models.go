package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// RegisterModel appends a durable consensus model to the pool log, or the refusal of one. It fails for a
// fit that a recall, a suspension, a removal, another model, new publishers or a new colluder count made obsolete.
type RegisterModel protocol.ModelRegistration

func (c RegisterModel) apply(tx *transaction) (protocol.Empty, error) {
	last, err := poollog.FindLastModel(tx, c.Table)
	if err != nil || c.isRecordedBy(last) {
		return protocol.Empty{}, err
	}
	// A withdrawal during the fit concerns the previous model, and this one is checked on its own.
	isSuperseded := last.Index != c.PreviousModelIndex && !last.IsWithdrawal()
	membership := getMembership(tx, c.Table)
	if isSuperseded || c.ColluderCount != membership.ColluderCount {
		return protocol.Empty{}, protocol.NewError(
			protocol.CodeConflict,
			"the last model or the colluder count of table %.80q changed during the fit",
			c.Table,
		)
	}
	sources, err := c.validateSources(tx)
	if err != nil {
		return protocol.Empty{}, err
	}
	if err := c.validateNumbers(); err != nil {
		return protocol.Empty{}, err
	}
	var layout protocol.Layout
	if c.Refusal == "" {
		layout = c.Layout
		if err := tx.commitLayout(layout); err != nil {
			return protocol.Empty{}, err
		}
	}
	entry := &protocol.Entry{
		Kind:          protocol.EntryModel,
		TimeMs:        tx.timeMs,
		Table:         c.Table,
		Revision:      c.Revision,
		FileDigest:    layout.FileDigest,
		FileSize:      layout.FileSize,
		SourceIndexes: c.SourceIndexes,
		ColluderCount: c.ColluderCount,
		ShiftBounds:   c.ShiftBounds,
		ColumnShifts:  c.ColumnShifts,
		Classes:       c.Classes,
		Reason:        c.Refusal,
	}
	if !membership.IsOpen() {
		entry.MemberCount = len(membership.Members)
		entry.AllianceColluderCount = membership.AllianceColluderCount
	}
	event := &protocol.Event{Entry: entry}
	if HasClusterVersion(tx, protocol.ClusterVersion2) {
		sites := collectSites(sources)
		entry.PublisherCount = len(sites)
		tx.setCoveredSites(c.Table, sites)
		event.Deviations = tx.saveViewStatus(c.Table, protocol.ViewStatus{
			PublisherCount: len(sites), ShiftBounds: c.ShiftBounds, Classes: c.Classes, Deviations: c.Deviations,
		})
	}
	tx.appendEntry(entry)
	if entry.HasModel() {
		tx.indexSources(entry, sources)
	}
	tx.appendEvent(event)
	return protocol.Empty{}, nil
}

// isRecordedBy reports whether c repeats the command that appended last.
func (c RegisterModel) isRecordedBy(last *protocol.Entry) bool {
	if c.Refusal != "" {
		return last.Index > c.PreviousModelIndex && last.IsRefusal() &&
			slices.Equal(last.SourceIndexes, c.SourceIndexes)
	}
	return last.Index > c.PreviousModelIndex && last.FileDigest == c.Layout.FileDigest
}

// validateSources returns the sources of the model.
func (c RegisterModel) validateSources(store kv.Reader) ([]*protocol.Entry, error) {
	recalls := parseRecalls(store)
	sources, err := getSources(store, c.SourceIndexes, recalls)
	if err != nil {
		return nil, err
	}
	recallSet := protocol.NewRecallSet(recalls)
	for _, source := range sources {
		if source.Kind != protocol.EntryBatch || source.Table != c.Table || recallSet.Covers(source) {
			return nil, protocol.NewError(
				protocol.CodeConflict,
				"entry %d is recalled, or is not a batch of table %.80q",
				source.Index,
				c.Table,
			)
		}
	}
	sites := collectSites(sources)
	if len(sites) <= 2*c.ColluderCount {
		return nil, protocol.NewError(
			protocol.CodeNotReady,
			"the model has %d publishers; expected at least %d",
			len(sites),
			2*c.ColluderCount+1,
		)
	}
	if HasClusterVersion(store, protocol.ClusterVersion2) {
		if cause, _ := checkModel(store, c.Table, c.ColluderCount, sites); cause != "" {
			return nil, protocol.NewError(
				protocol.CodeConflict,
				"the view of table %.80q cannot be served: %s",
				c.Table,
				cause,
			)
		}
	}
	return sources, c.checkRevision(store, sources)
}
