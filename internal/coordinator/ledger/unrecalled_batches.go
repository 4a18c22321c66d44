package ledger

import (
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// hasUnrecalledBatch reports whether the pool log has a batch of site in table that none of recalls selects.
func hasUnrecalledBatch(store kv.Reader, table, site string, recalls []*protocol.Entry) bool {
	recalls = slices.DeleteFunc(slices.Clone(recalls), func(recall *protocol.Entry) bool { return recall.Site != site })
	recallSet, reader := protocol.NewRecallSet(recalls), newSummaryReader(store, recalls)
	isUnrecalled := func(entry *protocol.Entry) bool {
		return entry.Kind == protocol.EntryBatch && entry.Site == site && entry.Table == table &&
			!recallSet.Covers(entry)
	}
	sealedEnd := int64(GetSealedEnd(store, protocol.TileLeaves))
	// searchRange spans the sealed batches of the generators that no recall covers as a whole.
	searchRange := indexRange{First: sealedEnd, Last: -1}
	isSelected := map[uint32]bool{}
	for generatorID, number := range originNumbers.selectGroup(site).selectGroup(table).scan(store, "") {
		generator := protocol.Entry{Site: site, Table: table, GeneratorID: digest.Digest([]byte(generatorID))}
		batches := getOriginRange(store, number, sealedEnd)
		if batches.First = max(batches.First, recallSet.FindLastIndex(&generator)); batches.First > batches.Last {
			continue
		}
		// The search is needed only if both ends of every range are recalled one by one.
		if isUnrecalled(reader.getSource(batches.Last)) || isUnrecalled(reader.getSource(batches.First)) {
			return true
		}
		isSelected[number] = true
		searchRange = indexRange{
			First: min(searchRange.First, batches.First),
			Last:  max(searchRange.Last, batches.Last),
		}
	}
	start := max(sealedEnd, recallSet.FindLastIndex(&protocol.Entry{Site: site, Table: table}))
	for index := poollog.GetVersion(store) - 1; index >= start; index-- {
		if isUnrecalled(mustGetEntries(store, []int64{index})[0]) {
			return true
		}
	}
	for index := searchRange.Last; index >= searchRange.First; index-- {
		if isSelected[binary.BigEndian.Uint32(reader.getSummary(index))] && isUnrecalled(reader.getSource(index)) {
			return true
		}
	}
	return false
}
