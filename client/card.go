package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// Card describes one table of one version.
type Card struct {
	// Citation identifies the version's content: pool ID, version number and root hash.
	Citation string `json:"citation"`
	Version  int64  `json:"version"`
	Table    string `json:"table"`
	// Schema is revision number Revision of the table, that of the published view.
	Schema   *Schema `json:"schema"`
	Revision int     `json:"revision"`
	// The counts cover the published view, so they leave out the batches that a recall withdraws.
	BatchCount int           `json:"batch_count"`
	RowCount   int64         `json:"row_count"`
	ByteCount  int64         `json:"byte_count"`
	Classes    []ClassCount  `json:"classes"`
	Sites      []SiteSummary `json:"sites"`

	HasConsensusView bool `json:"has_consensus_view"`
	// ConsensusRefusal is the cause for which the version has no consensus view.
	ConsensusRefusal string `json:"consensus_refusal,omitempty"`
	// ConsensusRevision is below Revision while too few publishers hold that.
	ConsensusRevision int `json:"consensus_revision,omitempty"`
	// ConsensusSiteCount is the number of sites to whose batches the consensus model was fitted.
	ConsensusSiteCount int `json:"consensus_site_count"`
	// ColluderCount is the number of dishonest sites that the model tolerates.
	ColluderCount int `json:"colluder_count,omitempty"`
	// MemberCount and AllianceColluderCount are set if the table had a member list when its model was registered.
	MemberCount           int `json:"member_count,omitempty"`
	AllianceColluderCount int `json:"alliance_colluder_count,omitempty"`
	// ColluderClaim is set if the model tolerates fewer colluders than the alliance did then.
	ColluderClaim string `json:"colluder_claim,omitempty"`
	// CurrentMembership is set if the table has a member list now. Unlike the model's counts, it can change.
	CurrentMembership *TableMembership `json:"current_membership,omitempty"`
	// ShiftBounds limits what those can do to a table's model. Scans and models of earlier releases have none.
	ShiftBounds []ShiftBound `json:"shift_bounds,omitempty"`
	// ColumnShifts has the largest such shifts that a search found for each column that is no outcome.
	ColumnShifts []ColumnShift `json:"column_shifts,omitempty"`
	// ConsensusClasses describes each class of a consensus view of scans. Its shares give each site one vote.
	ConsensusClasses []ViewClass `json:"consensus_classes,omitempty"`

	// RecalledBatchCount covers the withdrawn batches, and those that a later version recalls.
	RecalledBatchCount int `json:"recalled_batch_count"`
	// Recalls lists the recalls of this version's batches, later ones included.
	Recalls []*Entry `json:"recalls"`
}

// ShiftBound is the most by which the colluders can shift the effect of a number of values.
type ShiftBound = protocol.ShiftBound

// ColumnShift is how far a search could shift the effects on one column. It proves no limit.
type ColumnShift = protocol.ColumnShift

// ViewClass is the share of one class in a consensus view, and the number of sites that hold it.
type ViewClass = protocol.ViewClass

// TableMembership is the sites that publish and score in a table, and the number of them that may collude.
type TableMembership = protocol.TableMembership

// ClassCount is the number of rows with one value of the first outcome that is a category.
type ClassCount struct {
	Value    string `json:"value"`
	RowCount int64  `json:"row_count"`
}

// SiteSummary is one site's contribution.
type SiteSummary struct {
	Site           string `json:"site"`
	BatchCount     int    `json:"batch_count"`
	RowCount       int64  `json:"row_count"`
	GeneratorCount int    `json:"generator_count"`
	// Epsilon and Delta are summed over the distinct generators.
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
}

// GetCitation returns a string that identifies the version's content.
func (v *Version) GetCitation() string {
	return fmt.Sprintf("%s/%d/%s", v.client.GetPoolID(), v.Number, v.RootHash)
}

// BuildCard summarizes table. It reads neither the batches nor their entries.
func (v *Version) BuildCard(ctx context.Context, table string) (*Card, error) {
	view, err := v.OpenView(ctx, table, ViewPublished)
	if err != nil {
		return nil, err
	}
	card := &Card{
		Citation: v.GetCitation(),
		Version:  v.Number,
		Table:    table,
		Schema:   view.Schema,
		Revision: view.Revision,
	}
	err = errors.Join(card.addTotals(ctx, view), card.addModel(ctx, view), card.addMembership(ctx, v.client))
	if err != nil {
		return nil, fmt.Errorf("summarize table %q of version %d: %w", table, v.Number, err)
	}
	return card, nil
}

// BuildCards is BuildCard for several tables.
func (v *Version) BuildCards(ctx context.Context, tables []string) (cards []*Card, err error) {
	cards = make([]*Card, len(tables))
	for index, table := range tables {
		if cards[index], err = v.BuildCard(ctx, table); err != nil {
			return nil, err
		}
	}
	return cards, nil
}

func (c *Card) addTotals(ctx context.Context, view *View) error {
	request := view.batches
	request.MinLogSize = view.minLogSize
	summary, err := callStorage(ctx, view.Version.client, protocol.SummarizeTable, request)
	if err != nil {
		return err
	}
	c.BatchCount = int(summary.Totals.BatchCount)
	c.RowCount = summary.Totals.RowCount
	c.ByteCount = summary.Totals.ByteCount
	c.Classes = make([]ClassCount, c.Schema.ClassCount())
	for class := range c.Classes {
		c.Classes[class].Value = c.Schema.Columns[c.Schema.LabelIndex()].Values[class]
		if class < len(summary.Totals.ClassCounts) {
			c.Classes[class].RowCount = summary.Totals.ClassCounts[class]
		}
	}
	c.Sites = []SiteSummary{}
	for _, site := range summary.Sites {
		c.Sites = append(c.Sites, SiteSummary{
			Site: site.Site, BatchCount: int(site.BatchCount), RowCount: site.RowCount,
			GeneratorCount: site.GeneratorCount, Epsilon: site.Cost.Epsilon(), Delta: site.Cost.Delta(),
		})
	}
	c.RecalledBatchCount = int(summary.RecalledBatchCount)
	c.Recalls, err = view.Version.getRecalls(ctx, summary.RecallIndexes)
	return err
}

func (c *Card) addMembership(ctx context.Context, client *Client) error {
	if err := client.refreshDirectory(ctx, protocol.ReaderDirectoryRequest{}); err != nil {
		return err
	}
	directory := client.getDirectory()
	table, err := directory.FindTable(c.Table)
	if err == nil && !table.MemberSet.IsOpen() {
		c.CurrentMembership = new(directory.GetMembership(table))
	}
	return err
}

func (c *Card) addModel(ctx context.Context, view *View) error {
	c.ConsensusRefusal = view.Version.findRefusal(&view.description)
	if c.ConsensusRefusal != "" {
		return nil
	}
	model, err := view.Version.getModel(ctx, &view.description)
	if err != nil {
		return err
	}
	c.HasConsensusView = true
	c.ConsensusRevision = model.Revision.GetNumber()
	c.ColluderCount = model.ColluderCount
	c.ConsensusClasses = model.Classes
	c.ColumnShifts = model.ColumnShifts
	c.MemberCount = model.MemberCount
	c.AllianceColluderCount = model.AllianceColluderCount
	c.ColluderClaim = protocol.DescribeClaim(model.MemberCount, model.ColluderCount, model.AllianceColluderCount)
	if !slices.ContainsFunc(model.ShiftBounds, ShiftBound.IsOutdated) {
		c.ShiftBounds = model.ShiftBounds
	}
	c.ConsensusSiteCount = model.PublisherCount
	if model.PublisherCount > 0 {
		return nil
	}
	// The models of releases 0.1.0 to 0.3.0 do not count their sites, and have few sources.
	sources, err := view.Version.GetEntries(ctx, model.SourceIndexes)
	sites := map[string]bool{}
	for _, source := range sources {
		sites[source.Site] = true
	}
	c.ConsensusSiteCount = len(sites)
	return err
}
