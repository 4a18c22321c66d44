package ledger

import (
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// hasUnrecalledBatch reports whether the pool log has a batch of site in table that none of recalls
// selects. It searches from the newest entry back to the site's last recall of the whole table.
func hasUnrecalledBatch(store kv.Reader, table, site string, recalls []*protocol.Entry) bool {
	recalls = slices.DeleteFunc(slices.Clone(recalls), func(recall *protocol.Entry) bool { return recall.Site != site })
	recallSet := protocol.NewRecallSet(recalls)
	isUnrecalled := func(entry *protocol.Entry) bool {
		return entry.Kind == protocol.EntryBatch && entry.Site == site && entry.Table == table &&
			!recallSet.Covers(entry)
	}
	start := int64(0)
	recalledIDs := map[string]string{}
	for _, recall := range recalls {
		recalledIDs[computeReleaseIDDigest(recall.ReleaseID)] = recall.ReleaseID
		if recall.ReleaseID == "" && recall.GeneratorID.IsZero() && (recall.Table == "" || recall.Table == table) {
			start = max(start, recall.Index)
		}
	}
	sealedEnd := int64(GetSealedEnd(store, protocol.TileLeaves))
	for index := poollog.GetVersion(store) - 1; index >= max(start, sealedEnd); index-- {
		if isUnrecalled(mustGetEntries(store, []int64{index})[0]) {
			return true
		}
	}
	originsByNumber := map[uint32]batchOrigin{}
	// Each of the site's generators is recalled as a whole up to coveredEnd.
	coveredEnd := sealedEnd
	for key, origin := range origins.scan(store, "") {
		if origin.Site == site && origin.Table == table {
			originsByNumber[uint32(binary.BigEndian.Uint64([]byte(key)))] = origin
			generator := protocol.Entry{Site: site, Table: table, GeneratorID: origin.GeneratorID}
			coveredEnd = min(coveredEnd, recallSet.FindLastIndex(&generator))
		}
	}
	var page []byte
	for index := sealedEnd - 1; index >= coveredEnd; index-- {
		if page == nil || index%summariesPerPage == summariesPerPage-1 {
			page, _ = summaryPages.get(store, encodeAscending(uint64(index/summariesPerPage)))
		}
		summary := page[index%summariesPerPage*summarySize:][:summarySize]
		origin, isSelected := originsByNumber[binary.BigEndian.Uint32(summary)]
		if isSelected && isUnrecalled(origin.buildEntry(index, summary, recalledIDs)) {
			return true
		}
	}
	return false
}
