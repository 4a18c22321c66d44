package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// A version serves the last model of each table, so the ledger appends a withdrawal before any
// change after which that model would miss a condition of checkModel. Readers need no rule of
// their own, and no earlier version changes.

// viewPublishers is grouped by table, and keyed by the sites that are known to have an unrecalled
// batch. The value tells whether the table's last model covers the site.
var viewPublishers = newCollection[bool]("view-publisher")

// checkModel returns the cause for which a model of coveredSites must not be served, or else "" and the number of
// new publishers that it tolerates.
func checkModel(
	store kv.Reader, table string, colluderCount int, coveredSites map[string]bool,
) (cause string, publisherMargin int) {
	membership := getMembership(store, table)
	if current := membership.ColluderCount; colluderCount < current {
		return fmt.Sprintf(
			"the colluder count rose from %d to %d after its model was fitted",
			colluderCount,
			current,
		), 0
	}
	if minCount := protocol.GetMinPublisherCount(colluderCount); len(coveredSites) < minCount {
		return fmt.Sprintf("its model has %d publishers, below the minimum of %d", len(coveredSites), minCount), 0
	}
	for _, site := range slices.Sorted(maps.Keys(coveredSites)) {
		member, isMember := members.getShared(store, site)
		if member.IsSuspended || !isMember && isSuspendedRecoveredSite(store, site) {
			return fmt.Sprintf("its model has a vote of the suspended site %s", site), 0
		}
		if !membership.HasMember(site) {
			return fmt.Sprintf("its model has a vote of %s, which was removed from the table", site), 0
		}
	}
	publisherCount := len(coveredSites)
	for _, site := range viewPublishers.selectGroup(table).listKeys(store) {
		member, isMember := members.getShared(store, site)
		// Storage nodes fit only members, so no model could cover a site that a restore has lost.
		isCounted := isMember || !HasClusterVersion(store, protocol.ClusterVersion6)
		if isCounted && !member.IsSuspended && membership.HasMember(site) && !coveredSites[site] {
			publisherCount++
		}
	}
	if 100*len(coveredSites) < protocol.MinCoveragePercent*publisherCount {
		return fmt.Sprintf("its model covers %d of %d publishers", len(coveredSites), publisherCount), 0
	}
	return "", 100*len(coveredSites)/protocol.MinCoveragePercent - publisherCount
}

// findServedModel returns the model that the next version would serve, or nil. A ledger below
// cluster version 2 withdraws nothing, and a restored one issues no version until it is resumed.
func findServedModel(store kv.Reader, table string) *protocol.Entry {
	if !HasClusterVersion(store, protocol.ClusterVersion2) || IsRestoring(store) {
		return nil
	}
	model, err := poollog.FindLastModel(store, table)
	if err != nil || !model.HasModel() {
		return nil
	}
	return model
}

// reviewView withdraws the view of table if its model misses a condition. It returns the number of new publishers
// that would change nothing.
func (tx *transaction) reviewView(table string) (publisherMargin int) {
	model := findServedModel(tx, table)
	if model == nil {
		return math.MaxInt
	}
	coveredSites := map[string]bool{}
	for site, isCovered := range viewPublishers.selectGroup(table).scan(tx, "") {
		if isCovered {
			coveredSites[site] = true
		}
	}
	cause, publisherMargin := checkModel(tx, table, model.ColluderCount, coveredSites)
	if cause != "" {
		tx.withdrawView(table, cause)
		return math.MaxInt
	}
	return publisherMargin
}

// reviewViews follows a change of the colluder count or of a suspension.
func (tx *transaction) reviewViews() {
	for _, table := range tables.listKeys(tx) {
		tx.reviewView(table)
	}
}

func (tx *transaction) withdrawView(table, cause string) {
	entry := &protocol.Entry{
		Kind: protocol.EntryModel, TimeMs: tx.timeMs, Table: table, Reason: cause,
		ColluderCount: getMembership(tx, table).ColluderCount,
	}
	tx.appendEntry(entry)
	tx.appendEvent(&protocol.Event{Entry: entry})
}

// addViewPublisher precedes the entry of an accepted batch.
func (tx *transaction) addViewPublisher(table, site string) {
	publishers := viewPublishers.selectGroup(table)
	if _, isKnown := publishers.get(tx, site); !isKnown && HasClusterVersion(tx, protocol.ClusterVersion2) {
		publishers.set(tx, site, false)
		switch {
		case tx.memory == nil:
			tx.reviewView(table)
		case tx.memory.publisherMargins[table] > 0:
			tx.memory.publisherMargins[table]--
		default:
			tx.memory.publisherMargins[table] = tx.reviewView(table)
		}
	}
}

// applyRecallToViews precedes the entry of recall. It forgets a site that has no batch left, and below
// cluster version 4 any site that may have none.
func (tx *transaction) applyRecallToViews(recall protocol.Entry) {
	recall.Index = poollog.GetVersion(tx)
	for _, table := range tables.listKeys(tx) {
		if recall.Table != "" && recall.Table != table {
			continue
		}
		publishers := viewPublishers.selectGroup(table)
		isCovered, isKnown := publishers.get(tx, recall.Site)
		if !isKnown {
			continue
		}
		if isCovered {
			if indexes, isServed := findServedSources(tx, table, recall.Site); isServed {
				recalls := []*protocol.Entry{&recall}
				if !hasRecalledSource(mustGetSources(tx, indexes, recalls), recalls) {
					continue
				}
				tx.withdrawView(table, fmt.Sprintf("its model was fitted to a recalled batch of %s", recall.Site))
			}
		}
		if !HasClusterVersion(tx, protocol.ClusterVersion4) ||
			!hasUnrecalledBatch(tx, table, recall.Site, append(listSiteRecalls(tx, recall.Site), &recall)) {
			publishers.delete(tx, recall.Site)
		}
	}
}

// adoptViews reviews the models that the ledger did not check itself: those of cluster version 1,
// and those that a restore took from a storage node.
func (tx *transaction) adoptViews() {
	recalls := parseRecalls(tx)
	tx.indexRecalls(recalls...)
	for _, table := range tables.listKeys(tx) {
		if HasClusterVersion(tx, protocol.ClusterVersion4) {
			tx.addRecalledPublishers(table, recalls)
		}
		model := findServedModel(tx, table)
		if model == nil {
			continue
		}
		sources := mustGetSources(tx, model.SourceIndexes, recalls)
		if hasRecalledSource(sources, recalls) {
			tx.withdrawView(table, "its model was fitted to a recalled batch")
			continue
		}
		tx.setCoveredSites(table, collectSites(sources))
		tx.indexSources(model, sources)
		tx.reviewView(table)
	}
}

// addRecalledPublishers adds the sites that a recall below cluster version 4 removed, and that have a batch left.
func (tx *transaction) addRecalledPublishers(table string, recalls []*protocol.Entry) {
	publishers := viewPublishers.selectGroup(table)
	for _, site := range slices.Sorted(maps.Keys(collectSites(recalls))) {
		if _, isKnown := publishers.get(tx, site); !isKnown && hasUnrecalledBatch(tx, table, site, recalls) {
			publishers.set(tx, site, false)
		}
	}
}

func (tx *transaction) setCoveredSites(table string, coveredSites map[string]bool) {
	publishers := viewPublishers.selectGroup(table)
	sites := slices.AppendSeq(publishers.listKeys(tx), maps.Keys(coveredSites))
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		if isCovered, isKnown := publishers.get(tx, site); !isKnown || isCovered != coveredSites[site] {
			publishers.set(tx, site, coveredSites[site])
		}
	}
}

func collectSites(sources []*protocol.Entry) map[string]bool {
	sites := map[string]bool{}
	for _, source := range sources {
		sites[source.Site] = true
	}
	return sites
}

func hasRecalledSource(sources, recalls []*protocol.Entry) bool {
	return slices.ContainsFunc(sources, protocol.NewRecallSet(recalls).Covers)
}

// mustGetEntries reads indexes that the log itself names, so a failure means a corrupt store.
func mustGetEntries(store kv.Reader, indexes []int64) []*protocol.Entry {
	entries, err := poollog.GetEntries(store, indexes)
	if err != nil {
		panic(err)
	}
	return entries
}
