package ledger

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// From cluster version 6, two indexes keep a recall from reading what belongs to other sites.

var (
	// siteRecalls is grouped by site, and keyed by pool log index.
	siteRecalls = newCollection[*protocol.Entry]("site-recall")
	// siteSources is grouped by table, and keyed by site.
	siteSources = newCollection[sourceRecord]("site-source")
)

// sourceRecord holds one site's part of the SourceIndexes of a model.
type sourceRecord struct {
	_          struct{} `cbor:",toarray"`
	ModelIndex int64
	Indexes    []int64
}

// hasRecallIndex is false during a restore, which appends leaves directly. adoptViews indexes those.
func hasRecallIndex(store kv.Reader) bool {
	return HasClusterVersion(store, protocol.ClusterVersion6) && !IsRestoring(store)
}

func (tx *transaction) indexRecalls(recalls ...*protocol.Entry) {
	if hasRecallIndex(tx) {
		for _, recall := range recalls {
			siteRecalls.selectGroup(recall.Site).set(tx, encodeAscending(uint64(recall.Index)), recall)
		}
	}
}

func parseRecalls(store kv.Reader) []*protocol.Entry {
	return mustGetEntries(store, poollog.ListRecallIndexes(store))
}

// listSiteRecalls returns the recalls of site, in order.
func listSiteRecalls(store kv.Reader, site string) (recalls []*protocol.Entry) {
	if !hasRecallIndex(store) {
		return slices.DeleteFunc(parseRecalls(store), func(recall *protocol.Entry) bool { return recall.Site != site })
	}
	for _, recall := range siteRecalls.selectGroup(site).scan(store, "") {
		recalls = append(recalls, recall)
	}
	return recalls
}

func (tx *transaction) indexSources(model *protocol.Entry, sources []*protocol.Entry) {
	if !HasClusterVersion(tx, protocol.ClusterVersion6) {
		return
	}
	indexesBySite := map[string][]int64{}
	for _, source := range sources {
		indexesBySite[source.Site] = append(indexesBySite[source.Site], source.Index)
	}
	for _, site := range slices.Sorted(maps.Keys(indexesBySite)) {
		siteSources.selectGroup(
			model.Table,
		).set(
			tx,
			site,
			sourceRecord{ModelIndex: model.Index, Indexes: indexesBySite[site]},
		)
	}
}

// findServedSources returns a superset of the sources that site has in the served model of table.
func findServedSources(store kv.Reader, table, site string) (indexes []int64, isServed bool) {
	record, isIndexed := siteSources.selectGroup(table).get(store, site)
	if isIndexed && !IsRestoring(store) && record.ModelIndex == poollog.FindLastModelIndex(store, table) {
		return record.Indexes, true
	}
	if model := findServedModel(store, table); model != nil {
		return model.SourceIndexes, true
	}
	return nil, false
}
