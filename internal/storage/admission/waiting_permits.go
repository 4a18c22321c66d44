package admission

import (
	"cmp"
	"container/list"
	"time"
)

// permitGroup orders some of the waiting permits.
type permitGroup struct {
	byArrival, byRate *indexedHeap[*Permit]
	// overdueByRate holds those that have waited for refusalWait.
	overdueByRate *indexedHeap[*Permit]
}

func compareArrivals(a, b *Permit) int { return cmp.Compare(a.arrivalIndex, b.arrivalIndex) }

func compareRates(a, b *Permit) int {
	return cmp.Or(cmp.Compare(a.rate, b.rate), compareArrivals(a, b))
}

func newPermitGroup() permitGroup {
	return permitGroup{newIndexedHeap(compareArrivals), newIndexedHeap(compareRates), newIndexedHeap(compareRates)}
}

func (g permitGroup) addPermit(permit *Permit) {
	g.byArrival.updateItem(permit)
	g.byRate.updateItem(permit)
	if permit.recentElement == nil {
		g.overdueByRate.updateItem(permit)
	}
}

func (g permitGroup) removePermit(permit *Permit) {
	g.byArrival.removeItem(permit)
	g.byRate.removeItem(permit)
	g.overdueByRate.removeItem(permit)
}

// waitingPermits finds the oldest and the quietest upload without a scan.
type waitingPermits struct {
	// all has every permit, and unblocked those whose site has fewer than maxSiteStoredCount uploads in StageStored.
	all, unblocked permitGroup
	// recent holds each *Permit that is not yet overdue, in order of arrival.
	recent       list.List
	arrivalCount uint64
}

func (w *waitingPermits) isEmpty() bool { return w.all.byArrival.Len() == 0 }

func (w *waitingPermits) addPermit(permit *Permit) {
	w.arrivalCount++
	permit.arrivalIndex, permit.recentElement = w.arrivalCount, w.recent.PushBack(permit)
	permit.site.waiting[permit] = struct{}{}
	w.indexPermit(permit)
}

func (w *waitingPermits) indexPermit(permit *Permit) {
	w.all.addPermit(permit)
	if permit.site.storedCount < maxSiteStoredCount {
		w.unblocked.addPermit(permit)
	} else {
		w.unblocked.removePermit(permit)
	}
}

func (w *waitingPermits) removePermit(permit *Permit) {
	if permit.recentElement != nil {
		w.recent.Remove(permit.recentElement)
	}
	delete(permit.site.waiting, permit)
	w.all.removePermit(permit)
	w.unblocked.removePermit(permit)
}

func (w *waitingPermits) addStoredCount(site *siteLoad, count int) {
	wasBlocked := site.storedCount >= maxSiteStoredCount
	if site.storedCount += count; wasBlocked != (site.storedCount >= maxSiteStoredCount) {
		for permit := range site.waiting {
			w.indexPermit(permit)
		}
	}
}

func (w *waitingPermits) markOverdue(now time.Time) {
	for w.recent.Len() > 0 && now.Sub(w.recent.Front().Value.(*Permit).arrivalTime) >= refusalWait {
		permit := w.recent.Remove(w.recent.Front()).(*Permit)
		permit.recentElement = nil
		w.indexPermit(permit)
	}
}
