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
	// all has every permit that is not late, and unblocked those whose site has fewer than maxSiteStoredCount uploads in
	// StageStored.
	all, unblocked permitGroup
	// late has the other permits of such sites, by rate.
	late       *indexedHeap[*Permit]
	totalCount int
	// recent holds each *Permit that is not yet overdue, in order of arrival.
	recent       list.List
	arrivalCount uint64
}

func newWaitingPermits() *waitingPermits {
	return &waitingPermits{all: newPermitGroup(), unblocked: newPermitGroup(), late: newIndexedHeap(compareRates)}
}

func (w *waitingPermits) isEmpty() bool { return w.totalCount == 0 }

func (w *waitingPermits) addPermit(permit *Permit) {
	w.arrivalCount++
	w.totalCount++
	permit.arrivalIndex, permit.recentElement = w.arrivalCount, w.recent.PushBack(permit)
	permit.site.waiting[permit] = struct{}{}
	w.indexPermit(permit)
}

func (w *waitingPermits) indexPermit(permit *Permit) {
	switch isBlocked := permit.site.storedCount >= maxSiteStoredCount; {
	case permit.request.IsLate && isBlocked:
		w.late.removeItem(permit)
	case permit.request.IsLate:
		w.late.updateItem(permit)
	case isBlocked:
		w.all.addPermit(permit)
		w.unblocked.removePermit(permit)
	default:
		w.all.addPermit(permit)
		w.unblocked.addPermit(permit)
	}
}

func (w *waitingPermits) removePermit(permit *Permit) {
	if permit.recentElement != nil {
		w.recent.Remove(permit.recentElement)
	}
	delete(permit.site.waiting, permit)
	w.totalCount--
	w.late.removeItem(permit)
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
