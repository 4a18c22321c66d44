package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transfer"
)

// ViewKind selects what ReadBatch returns.
type ViewKind string

const (
	// ViewConsensus is the poison-resistant view, and the one to train on. Its files have the
	// schema's columns and label_probabilities.
	ViewConsensus ViewKind = "consensus"
	// ViewPublished is the accepted batches, with the rows that their sites published.
	ViewPublished ViewKind = "published"
)

// Selection chooses the rows of a view.
type Selection struct {
	Table string `json:"table"`
	// Kind defaults to ViewConsensus.
	Kind ViewKind `json:"view"`
	// IncludesRecalled keeps the batches that the version's recalls withdraw from the published view.
	IncludesRecalled bool `json:"include_recalled"`
}

// View is one table of one version.
type View struct {
	Selection
	Version *Version
	Schema  *Schema
	// Recalls holds every known recall. Those whose Index is Version.Number or more came after
	// the version, and do not change it.
	Recalls []*Entry

	model *Entry
	// omitsRecalled means that the recalls in the version withdraw their batches.
	omitsRecalled bool
}

// Batch is an accepted batch of a view.
type Batch struct {
	*Entry
	// Recall is the first recall that covers the batch, or nil. It may postdate the version.
	Recall *Entry `json:"recall,omitempty"`
}

// OpenView returns a view of all of table.
func (v *Version) OpenView(ctx context.Context, table string, kind ViewKind) (*View, error) {
	return v.OpenSelection(ctx, Selection{Table: table, Kind: kind})
}

// OpenSelection returns a view of the selected rows.
func (v *Version) OpenSelection(ctx context.Context, selection Selection) (*View, error) {
	selection.Kind = cmp.Or(selection.Kind, ViewConsensus)
	table, kind := selection.Table, selection.Kind
	if selection.IncludesRecalled && kind != ViewPublished {
		return nil, protocol.NewError(protocol.CodeInvalid, "only the published view can include recalled batches")
	}
	if kind != ViewConsensus && kind != ViewPublished {
		return nil, protocol.NewError(protocol.CodeInvalid, "view is %q; expected %q or %q", kind, ViewConsensus, ViewPublished)
	}
	tableSchema, err := v.client.GetSchema(ctx, table)
	if err != nil {
		return nil, err
	}
	logIndex, err := transfer.CallAny(ctx, v.client.nodes, protocol.GetLogIndex, protocol.LogIndexRequest{Table: table, Version: v.Number})
	if err != nil {
		return nil, err
	}
	view := &View{Selection: selection, Version: v, Schema: tableSchema, omitsRecalled: kind == ViewConsensus}
	if view.Recalls, err = v.client.getEntries(ctx, logIndex.RecallIndexes); err != nil {
		return nil, err
	}
	if kind == ViewConsensus {
		if err := view.loadModel(ctx, logIndex); err != nil {
			return nil, err
		}
	} else if !selection.IncludesRecalled && slices.ContainsFunc(view.Recalls, view.isInEffect) {
		last, err := v.GetEntry(ctx, v.Number-1)
		if err != nil {
			return nil, err
		}
		view.omitsRecalled = last.Format >= protocol.EntryFormat
	}
	return view, nil
}

// getEntries returns the entries at indexes, from the first version that has them all.
func (c *Client) getEntries(ctx context.Context, indexes []int64) ([]*Entry, error) {
	entries := make([]*Entry, len(indexes))
	if len(indexes) == 0 {
		return entries, nil
	}
	version, err := c.OpenVersion(ctx, slices.Max(indexes)+1)
	for position := 0; position < len(indexes) && err == nil; position++ {
		entries[position], err = version.GetEntry(ctx, indexes[position])
	}
	return entries, err
}

func (v *View) loadModel(ctx context.Context, logIndex protocol.LogIndex) (err error) {
	modelIndex := logIndex.ModelIndex
	if modelIndex < 0 {
		return protocol.NewError(protocol.CodeNotReady, "version %d has no consensus model of table %q, because %s; use a later version, "+
			"or the published view", v.Version.Number, v.Table, cmp.Or(logIndex.Refusal, "none had been fitted"))
	}
	if v.model, err = v.Version.GetEntry(ctx, modelIndex); err != nil {
		return err
	}
	if !slices.ContainsFunc(v.Recalls, func(recall *Entry) bool { return recall.Index > modelIndex && v.isInEffect(recall) }) {
		return nil
	}
	for _, sourceIndex := range v.model.SourceIndexes {
		source, err := v.Version.GetEntry(ctx, sourceIndex)
		if err != nil {
			return err
		}
		if v.isInEffect(v.findRecall(source)) {
			return protocol.NewError(protocol.CodeNotReady, "version %d recalls a source of its consensus model of table %q; "+
				"use a later version, which has a new model once enough sites have unrecalled batches", v.Version.Number, v.Table)
		}
	}
	return nil
}

// ListModelRecalls returns the recalls, all later than the version, of batches to which its consensus
// model was fitted. Such a recall concerns every row of the view, whichever files are read.
func (v *View) ListModelRecalls(ctx context.Context) ([]*Entry, error) {
	if v.model == nil || len(v.Recalls) == 0 || v.isInEffect(v.Recalls[len(v.Recalls)-1]) {
		return nil, nil
	}
	var recalls []*Entry
	for _, sourceIndex := range v.model.SourceIndexes {
		source, err := v.Version.GetEntry(ctx, sourceIndex)
		if err != nil {
			return nil, err
		}
		if recall := v.findRecall(source); recall != nil && !slices.Contains(recalls, recall) {
			recalls = append(recalls, recall)
		}
	}
	return recalls, nil
}

func (v *View) isWithdrawn(batch Batch) bool { return v.omitsRecalled && v.isInEffect(batch.Recall) }

func (v *View) findRecall(entry *Entry) *Entry {
	if position := slices.IndexFunc(v.Recalls, entry.IsRecalledBy); position >= 0 {
		return v.Recalls[position]
	}
	return nil
}

func (v *View) isInEffect(recall *Entry) bool {
	return recall != nil && recall.Index < v.Version.Number
}

// ListBatches yields the view's batches in log order, and ends after the first error.
func (v *View) ListBatches(ctx context.Context) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for entry, err := range v.Version.ListEntries(ctx, 0) {
			if err != nil {
				yield(Batch{}, err)
				return
			}
			if entry.Kind != EntryBatch || entry.Table != v.Table {
				continue
			}
			batch := Batch{entry, v.findRecall(entry)}
			if !v.isWithdrawn(batch) && !yield(batch, nil) {
				return
			}
		}
	}
}

// GetFileName returns a name that sorts in log order and differs whenever the content does.
func (v *View) GetFileName(batch Batch) string {
	name := fmt.Sprintf("%010d-%s-%.8s", batch.Index, batch.Site, batch.FileDigest)
	if v.Kind == ViewConsensus {
		name += fmt.Sprintf("-consensus-%.8s", v.model.FileDigest)
	}
	return name + ".parquet"
}
