package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/dp/budget"
	"cirrus.example/cirrus/internal/protocol"
)

// Card describes one table of one version.
type Card struct {
	// Citation identifies the version's content: pool ID, version number and root hash.
	Citation string  `json:"citation"`
	Version  int64   `json:"version"`
	Table    string  `json:"table"`
	Schema   *Schema `json:"schema"`
	// The counts cover the published view, so they leave out the batches that a recall withdraws.
	BatchCount       int           `json:"batch_count"`
	RowCount         int64         `json:"row_count"`
	ByteCount        int64         `json:"byte_count"`
	Classes          []ClassCount  `json:"classes"`
	Sites            []SiteSummary `json:"sites"`
	HasConsensusView bool          `json:"has_consensus_view"`
	// ConsensusSiteCount is the number of sites to whose batches the consensus model was fitted.
	ConsensusSiteCount int `json:"consensus_site_count"`
	// RecalledBatchCount covers the withdrawn batches, and those that a later version recalls.
	RecalledBatchCount int `json:"recalled_batch_count"`
	// Recalls lists the recalls of this version's batches, later ones included.
	Recalls []*Entry `json:"recalls"`
}

// ClassCount is the number of rows with one label value.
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

	generatorCosts map[digest.Digest]budget.Budget
}

// GetCitation returns a string that identifies the version's content.
func (v *Version) GetCitation() string {
	return fmt.Sprintf("%s/%d/%s", v.client.GetPoolID(), v.Number, v.RootHash)
}

// BuildCard summarizes table from the version's log. It downloads no batch.
func (v *Version) BuildCard(ctx context.Context, table string) (*Card, error) {
	cards, err := v.BuildCards(ctx, []string{table})
	if err != nil {
		return nil, err
	}
	return cards[0], nil
}

// BuildCards is BuildCard for several tables, in one pass over the log.
func (v *Version) BuildCards(ctx context.Context, tables []string) (cards []*Card, err error) {
	builders := map[string]*cardBuilder{}
	for _, table := range tables {
		if builders[table], err = v.newCardBuilder(ctx, table); err != nil {
			return nil, err
		}
	}
	for entry, err := range v.ListEntries(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if builder := builders[entry.Table]; builder != nil && entry.Kind == EntryBatch {
			builder.addEntry(entry)
		}
	}
	cards = make([]*Card, len(tables))
	for index, table := range tables {
		cards[index] = builders[table].finishCard()
	}
	return cards, nil
}

type cardBuilder struct {
	card *Card
	view *View
	// sourceIndexes holds the batches to which the consensus model was fitted.
	sourceIndexes  map[int64]bool
	sites          map[string]SiteSummary
	consensusSites map[string]bool
}

func (v *Version) newCardBuilder(ctx context.Context, table string) (*cardBuilder, error) {
	view, err := v.OpenView(ctx, table, ViewPublished)
	if err != nil {
		return nil, err
	}
	consensus, err := v.OpenView(ctx, table, ViewConsensus)
	if err != nil && protocol.GetCode(err) != protocol.CodeNotReady {
		return nil, err
	}
	builder := &cardBuilder{view.createEmptyCard(), view, map[int64]bool{}, map[string]SiteSummary{}, map[string]bool{}}
	if consensus != nil {
		builder.card.HasConsensusView = true
		for _, index := range consensus.model.SourceIndexes {
			builder.sourceIndexes[index] = true
		}
	}
	return builder, nil
}

func (b *cardBuilder) addEntry(entry *Entry) {
	batch := Batch{entry, b.view.findRecall(entry)}
	b.card.addRecall(batch.Recall)
	if b.view.isWithdrawn(batch) {
		return
	}
	b.card.addBatch(batch)
	b.sites[batch.Site] = b.sites[batch.Site].addBatch(batch)
	if b.sourceIndexes[batch.Index] {
		b.consensusSites[batch.Site] = true
	}
}

func (b *cardBuilder) finishCard() *Card {
	b.card.ConsensusSiteCount = len(b.consensusSites)
	b.card.Sites = slices.AppendSeq([]SiteSummary{}, maps.Values(b.sites))
	slices.SortFunc(b.card.Sites, func(a, b SiteSummary) int { return cmp.Compare(a.Site, b.Site) })
	return b.card
}

func (v *View) createEmptyCard() *Card {
	card := &Card{
		Citation: v.Version.GetCitation(), Version: v.Version.Number, Table: v.Table, Schema: v.Schema,
		Recalls: []*Entry{},
	}
	for _, value := range v.Schema.Columns[v.Schema.LabelIndex()].Values {
		card.Classes = append(card.Classes, ClassCount{Value: value})
	}
	return card
}

func (c *Card) addBatch(batch Batch) {
	c.BatchCount++
	c.RowCount += int64(batch.RowCount)
	c.ByteCount += batch.FileSize
	for class, rowCount := range batch.ClassCounts[:min(len(batch.ClassCounts), len(c.Classes))] {
		c.Classes[class].RowCount += int64(rowCount)
	}
}

func (c *Card) addRecall(recall *Entry) {
	if recall != nil {
		c.RecalledBatchCount++
		if !slices.Contains(c.Recalls, recall) {
			c.Recalls = append(c.Recalls, recall)
		}
	}
}

func (s SiteSummary) addBatch(batch Batch) SiteSummary {
	if s.generatorCosts == nil {
		s.Site, s.generatorCosts = batch.Site, map[digest.Digest]budget.Budget{}
	}
	s.BatchCount++
	s.RowCount += int64(batch.RowCount)
	if s.generatorCosts[batch.GeneratorID] = batch.GeneratorCost; len(s.generatorCosts) > s.GeneratorCount {
		var total budget.Budget
		for _, cost := range s.generatorCosts {
			total = total.Add(cost)
		}
		s.GeneratorCount, s.Epsilon, s.Delta = len(s.generatorCosts), total.Epsilon(), total.Delta()
	}
	return s
}
