package admission

import (
	"cmp"
	"container/list"
)

// memberLoad is one member's part of the window.
type memberLoad struct {
	weight int
	// startIndex is the window's startCount at the member's latest transfer.
	startIndex uint64
	queues     [classCount]memberQueue
}

// memberQueue holds the waiting transfers of one member and class, in order of arrival.
type memberQueue struct {
	member    *memberLoad
	transfers list.List
}

func (q *memberQueue) getFirst() *Transfer { return q.transfers.Front().Value.(*Transfer) }

// compareQueues prefers the member with the least in progress, and then the one that was served least recently.
func compareQueues(a, b *memberQueue) int {
	return cmp.Or(
		cmp.Compare(a.member.weight, b.member.weight),
		cmp.Compare(a.member.startIndex, b.member.startIndex),
		cmp.Compare(a.getFirst().arrivalIndex, b.getFirst().arrivalIndex),
	)
}

func newWindow() window {
	created := window{members: map[string]*memberLoad{}, socketTransfers: map[Socket]*Transfer{}}
	for class := range created.waiting {
		created.waiting[class] = newIndexedHeap(compareQueues)
	}
	return created
}

func (w *window) addWaiting(transfer *Transfer) {
	member := w.members[transfer.member]
	if member == nil {
		member = new(memberLoad)
		w.members[transfer.member] = member
	}
	w.arrivalCount++
	transfer.arrivalIndex = w.arrivalCount
	queue := &member.queues[transfer.class]
	if transfer.element = queue.transfers.PushBack(transfer); queue.transfers.Len() == 1 {
		queue.member = member
		w.waiting[transfer.class].updateItem(queue)
	}
}

func (w *window) removeWaiting(transfer *Transfer) {
	member := w.members[transfer.member]
	queue := &member.queues[transfer.class]
	if queue.transfers.Len() == 1 {
		w.waiting[transfer.class].removeItem(queue)
	}
	queue.transfers.Remove(transfer.element)
	transfer.element = nil
	w.reorderMember(member)
}

// reorderMember follows each change of what compareQueues reads.
func (w *window) reorderMember(member *memberLoad) {
	for class := range member.queues {
		if queue := &member.queues[class]; queue.transfers.Len() > 0 {
			w.waiting[class].updateItem(queue)
		}
	}
}
