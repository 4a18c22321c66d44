package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// computeServedShare returns the bytes that the capped sampling readers got, over their caps.
func computeServedShare(h *history.History, start, end time.Duration) Number {
	var isCapped []bool
	var allowedMbit, servedMbit Number
	for _, group := range h.Runs[0].Workload.Readers {
		isGroupCapped := group.Mode == workload.ModeSample && group.MaxMbitS > 0
		isCapped = append(isCapped, slices.Repeat([]bool{isGroupCapped}, group.Count)...)
		if isGroupCapped {
			activeTime := max(0, end-max(start, group.StartS.Duration()))
			allowedMbit += Number(float64(group.Count) * group.MaxMbitS * activeTime.Seconds())
		}
	}
	for _, read := range h.Reads {
		if read.Reader >= 0 && isCapped[read.Reader] {
			servedMbit += Number(read.ByteCount) * computeOverlap(read.Interval, start, end) * 8 / 1e6
		}
	}
	if allowedMbit == 0 {
		return Number(math.NaN())
	}
	return servedMbit / allowedMbit
}

// MeasureViewLag summarizes, for each table, the time from a generator's first accepted batch to
// the first model with a source of its site that is at least as new. It uses one runner's clock.
func MeasureViewLag(h *history.History) map[string]Latency {
	run := &h.Runs[0]
	entries := slices.DeleteFunc(slices.Clone(h.Entries), func(observed history.Entry) bool {
		return observed.Runner != run.Runner || observed.Entry.Index < run.FirstVersion
	})
	slices.SortFunc(entries, func(a, b history.Entry) int {
		return cmp.Or(cmp.Compare(a.Entry.Index, b.Entry.Index), cmp.Compare(a.Time, b.Time))
	})
	isKnown := map[digest.Digest]bool{}
	for _, site := range h.Sites {
		for _, id := range site.PublishedGeneratorIDs {
			isKnown[id] = true
		}
	}
	lags := map[string][]time.Duration{}
	siteNames := map[int64]string{}
	var waiting []history.Entry
	for _, observed := range entries {
		entry := observed.Entry
		if entry.Kind == protocol.EntryBatch {
			siteNames[entry.Index] = entry.Site
			if !isKnown[entry.GeneratorID] {
				isKnown[entry.GeneratorID] = true
				waiting = append(waiting, observed)
			}
		}
		if entry.Kind != protocol.EntryModel {
			continue
		}
		newestIndexes := map[string]int64{}
		for _, index := range entry.SourceIndexes {
			newestIndexes[siteNames[index]] = max(newestIndexes[siteNames[index]], index+1)
		}
		waiting = slices.DeleteFunc(waiting, func(first history.Entry) bool {
			isCovered := first.Entry.Table == entry.Table && first.Entry.Index < newestIndexes[first.Entry.Site]
			if isCovered {
				lags[entry.Table] = append(lags[entry.Table], observed.Time-first.Time)
			}
			return isCovered
		})
	}
	for _, first := range waiting {
		lags[first.Entry.Table] = append(lags[first.Entry.Table], infinity)
	}
	return map[string]Latency{
		workload.TableLabs:  summarizeLatency(lags[workload.TableLabs]),
		workload.TableScans: summarizeLatency(lags[workload.TableScans]),
		workload.TableStays: summarizeLatency(lags[workload.TableStays]),
	}
}
