package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// ViewKind selects what ReadBatch returns.
type ViewKind string

const (
	// ViewConsensus is the poison-resistant view, and the one to train on. Its files have the
	// schema's columns and each outcome's prediction, such as label_probabilities.
	ViewConsensus ViewKind = "consensus"
	// ViewPublished is the accepted batches, with the rows that their sites published.
	ViewPublished ViewKind = "published"
)

// MaxDrawnRowCount limits Selection.DrawnRowCount.
const MaxDrawnRowCount = 1 << 40

// Selection chooses the rows of a view.
type Selection struct {
	Table string `json:"table"`
	// Kind defaults to ViewConsensus.
	Kind ViewKind `json:"view"`
	// Sites selects the batches of these sites, each of which must have one. It requires View.HasSiteRows.
	Sites []string `json:"sites"`
	// IncludesRecalled keeps the batches that the version's recalls withdraw from the published view.
	IncludesRecalled bool `json:"include_recalled"`
	// MaxBatchCount, if set, selects only the first batches.
	MaxBatchCount int64 `json:"max_batch_count"`
	// DrawnRowCount, if set, draws exactly this many rows from the consensus model, whatever the number
	// of batches. They depend only on the model, this count, Seed and Where.
	DrawnRowCount int64 `json:"row_count"`
	// Seed selects an independent draw of the consensus view. With one seed, a smaller draw is part of a larger one.
	Seed uint64 `json:"seed,omitempty"`
	// Where, if set, is an SQL predicate that selects rows. DrawnRowCount counts those. Without that count,
	// opening the view reads all its batches once. An empty cohort is ErrInvalid.
	Where string `json:"where,omitempty"`
}

func (s *Selection) validate() error {
	problem := ""
	switch {
	case s.Kind != ViewConsensus && s.Kind != ViewPublished:
		problem = fmt.Sprintf("view is %q; expected %q or %q", s.Kind, ViewConsensus, ViewPublished)
	case s.IncludesRecalled && s.Kind != ViewPublished:
		problem = "only the published view can include recalled batches"
	case s.Seed != 0 && s.Kind != ViewConsensus:
		problem = "a seed draws consensus rows, so it excludes the published view"
	case s.MaxBatchCount < 0:
		problem = fmt.Sprintf("the batch count is %d; expected 1 or more", s.MaxBatchCount)
	case s.DrawnRowCount < 0 || s.DrawnRowCount > MaxDrawnRowCount:
		problem = fmt.Sprintf("the row count is %d; expected 1 to %d", s.DrawnRowCount, int64(MaxDrawnRowCount))
	case s.DrawnRowCount > 0 && (s.Kind != ViewConsensus || s.MaxBatchCount > 0 || len(s.Sites) > 0):
		problem = "a row count draws consensus rows, so it excludes the published view, sites and a batch count"
	default:
		return nil
	}
	return protocol.NewError(protocol.CodeInvalid, "%s", problem)
}

// View is a sequence of batches of one table of one version, in log order. It may be empty.
type View struct {
	Selection
	Version *Version
	// Schema is revision number Revision of the table: that of Model, or in the published view the highest among
	// the version's batches.
	Schema   *Schema
	Revision int
	// Model is the entry of the consensus model, or nil in the published view.
	Model      *Entry
	BatchCount int64
	RowCount   int64
	// CohortShare is the part of the rows that Where selects. CohortWarning is set if they may be mostly privacy
	// noise; show it to the user.
	CohortShare   float64
	CohortWarning string

	// Recalls holds every known recall. Those whose Index is Version.Number or more came after
	// the version, and do not change it.
	Recalls []*Entry
	// BatchRecalls holds those that cover batches of the view, of which there are RecalledBatchCount.
	BatchRecalls       []*Entry
	RecalledBatchCount int64
	// ModelRecalls holds those that cover batches to which Model was fitted. They came after the
	// version, and concern every row of the view, whichever files are read.
	ModelRecalls []*Entry

	cohort      *cohort
	batches     protocol.BatchSelection
	description protocol.BatchDescription
	// minLogSize is the latest version at the time of the description, or zero if that was unknown.
	minLogSize int64
}

// OpenView returns a view of all of table.
func (v *Version) OpenView(ctx context.Context, table string, kind ViewKind) (*View, error) {
	return v.OpenSelection(ctx, Selection{Table: table, Kind: kind})
}

// OpenSelection returns a view of the selected rows. It returns ErrNotReady if the version has no such view.
func (v *Version) OpenSelection(ctx context.Context, selection Selection) (*View, error) {
	selection.Kind = cmp.Or(selection.Kind, ViewConsensus)
	if err := selection.validate(); err != nil {
		return nil, err
	}
	view := &View{Selection: selection, Version: v}
	if err := view.loadView(ctx); err != nil {
		return nil, fmt.Errorf("open table %q of version %d: %w", selection.Table, v.Number, err)
	}
	return view, nil
}

func (v *View) loadView(ctx context.Context) error {
	// This refuses an unknown table, of which the description would be empty.
	if _, err := v.Version.client.GetSchema(ctx, v.Table); err != nil {
		return err
	}
	if err := v.loadDescription(ctx); err != nil || v.Where == "" {
		return err
	}
	compiled, err := compileWhere(v.Schema, v.Where)
	if err != nil {
		return err
	}
	return v.applyCohort(ctx, compiled)
}

func (v *View) loadDescription(ctx context.Context) (err error) {
	v.batches = protocol.BatchSelection{
		Version:       v.Version.Number,
		Table:         v.Table,
		Sites:         v.Sites,
		OmitsRecalled: v.Kind == ViewConsensus,
	}
	if v.Kind == ViewPublished && !v.IncludesRecalled {
		if v.batches.OmitsRecalled, err = v.Version.withdrawsPublishedBatches(ctx); err != nil {
			return err
		}
	}
	description, err := v.describeSelection(ctx)
	if err != nil {
		return err
	}
	v.description = description
	if v.Recalls, err = v.Version.getRecalls(ctx, description.RecallIndexes); err != nil {
		return err
	}
	if v.Kind == ViewConsensus {
		if v.Model, err = v.Version.getModel(ctx, &description); err != nil {
			return err
		}
		v.ModelRecalls = selectEntries(v.Recalls, description.ModelRecallIndexes)
	}
	if err := v.loadSchema(ctx); err != nil {
		return err
	}
	if err := v.checkRowOrigin(ctx); err != nil {
		return err
	}
	if len(description.EmptySites) > 0 {
		return protocol.NewError(
			protocol.CodeNotFound,
			"it has no batch from sites %q; its card lists the sites",
			description.EmptySites,
		)
	}
	if v.DrawnRowCount > 0 {
		v.RowCount = v.DrawnRowCount
		v.BatchCount = (v.RowCount + drawnBatchRowCount - 1) / drawnBatchRowCount
		return nil
	}
	v.BatchCount = description.BatchCount
	v.RowCount = description.RowCount
	v.RecalledBatchCount = description.RecalledBatchCount
	v.BatchRecalls = selectEntries(v.Recalls, description.BatchRecallIndexes)
	return nil
}

// checkRowOrigin refuses to select the sites of drawn rows, and to draw from a model that only relabels batches.
func (v *View) checkRowOrigin(ctx context.Context) error {
	drawsRows := v.DrawnRowCount > 0 || v.Seed != 0
	if len(v.Sites) == 0 && !drawsRows {
		return nil
	}
	hasSiteRows, err := v.HasSiteRows(ctx)
	switch {
	case err != nil:
		return err
	case len(v.Sites) > 0 && !hasSiteRows:
		return protocol.NewError(
			protocol.CodeInvalid,
			"consensus rows belong to no site; selecting sites requires the published view",
		)
	case drawsRows && hasSiteRows:
		return protocol.NewError(
			protocol.CodeInvalid,
			"its scan model relabels published scans and draws no rows, so it has no row count or seed; use a later version",
		)
	}
	return nil
}

// withdrawsPublishedBatches reports whether the version's recalls apply to its published view.
func (v *Version) withdrawsPublishedBatches(ctx context.Context) (bool, error) {
	if v.Number == 0 {
		return false, nil
	}
	last, err := v.GetEntries(ctx, []int64{v.Number - 1})
	return err == nil && last[0].Format >= protocol.EntryFormat, err
}

// getModel returns the entry of the version's consensus model, or ErrNotReady.
func (v *Version) getModel(ctx context.Context, description *protocol.BatchDescription) (*Entry, error) {
	if refusal := v.findRefusal(description); refusal != "" {
		return nil, protocol.NewError(protocol.CodeNotReady,
			"it has no consensus view, because %s; use a later version, or the published view", refusal)
	}
	entries, err := v.GetEntries(ctx, []int64{description.ModelIndex})
	if err != nil {
		return nil, err
	}
	if !entries[0].HasModel() {
		return nil, newVerificationError(
			fmt.Errorf("entry %d is a %s; expected a model", description.ModelIndex, entries[0].Kind),
		)
	}
	return entries[0], nil
}

// findRefusal returns the cause for which the version has no consensus view, or "".
func (v *Version) findRefusal(description *protocol.BatchDescription) string {
	if description.ModelIndex < 0 {
		return description.Refusal
	}
	// Before cluster version 2, the ledger did not withdraw such a model.
	if slices.ContainsFunc(description.ModelRecallIndexes, func(index int64) bool { return index < v.Number }) {
		return "it recalls a source of its model"
	}
	return ""
}

// selectEntries returns the entries with the sorted indexes.
func selectEntries(entries []*Entry, indexes []int64) []*Entry {
	return slices.DeleteFunc(append([]*Entry{}, entries...), func(entry *Entry) bool {
		_, isSelected := slices.BinarySearch(indexes, entry.Index)
		return !isSelected
	})
}

// ListWarnings describes the withheld classes and the recalls that concern the view's rows. Show them to the user.
func (v *View) ListWarnings() []string {
	return append(v.ListClassWarnings(), v.ListRecallWarnings()...)
}

// ListClassWarnings is the part of ListWarnings that names withheld classes.
func (v *View) ListClassWarnings() []string {
	if v.Model == nil {
		return nil
	}
	cause := protocol.DescribeWithheldClasses(v.Model.Classes, v.Model.ColluderCount)
	if cause == "" {
		return nil
	}
	return []string{"this consensus view withholds classes: " + cause + "; the published view has their rows"}
}

// ListRecallWarnings is the part of ListWarnings that describes recalls.
func (v *View) ListRecallWarnings() (warnings []string) {
	listReasons := func(recalls []*Entry) (reasons []string) {
		for _, recall := range recalls {
			reasons = append(reasons, recall.Site+": "+recall.Reason)
		}
		slices.Sort(reasons)
		return slices.Compact(reasons)
	}
	if len(v.ModelRecalls) > 0 {
		warnings = append(
			warnings,
			fmt.Sprintf("this consensus model was fitted to batches that are now recalled: %q; "+
				"read the latest version", listReasons(v.ModelRecalls)),
		)
	}
	if v.RecalledBatchCount > 0 {
		warnings = append(
			warnings,
			fmt.Sprintf("%d of these batches are recalled: %q", v.RecalledBatchCount, listReasons(v.BatchRecalls)),
		)
	}
	return warnings
}
