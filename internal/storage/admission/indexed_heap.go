package admission

import "container/heap"

// indexedHeap is a min-heap from which any item can be removed in logarithmic time.
type indexedHeap[Item comparable] struct {
	compare func(a, b Item) int
	items   []Item
	indexes map[Item]int
}

func newIndexedHeap[Item comparable](compare func(a, b Item) int) *indexedHeap[Item] {
	return &indexedHeap[Item]{compare: compare, indexes: map[Item]int{}}
}

// updateItem adds item, or reorders it after a change of its key.
func (h *indexedHeap[Item]) updateItem(item Item) {
	if index, isPresent := h.indexes[item]; isPresent {
		heap.Fix(h, index)
	} else {
		heap.Push(h, item)
	}
}

func (h *indexedHeap[Item]) removeItem(item Item) {
	if index, isPresent := h.indexes[item]; isPresent {
		heap.Remove(h, index)
	}
}

// appendLeast appends the items that satisfy isLeast until result has maxCount. If isLeast holds for an item, it must
// hold for every lesser one.
func (h *indexedHeap[Item]) appendLeast(result []Item, maxCount int, isLeast func(Item) bool) []Item {
	for indexes := []int{0}; len(indexes) > 0 && len(result) < maxCount; indexes = indexes[1:] {
		if index := indexes[0]; index < len(h.items) && isLeast(h.items[index]) {
			result, indexes = append(result, h.items[index]), append(indexes, 2*index+1, 2*index+2)
		}
	}
	return result
}

func (h *indexedHeap[Item]) Len() int { return len(h.items) }

func (h *indexedHeap[Item]) Less(i, j int) bool { return h.compare(h.items[i], h.items[j]) < 0 }

func (h *indexedHeap[Item]) Swap(i, j int) {
	h.items[i], h.items[j] = h.items[j], h.items[i]
	h.indexes[h.items[i]], h.indexes[h.items[j]] = i, j
}

func (h *indexedHeap[Item]) Push(item any) {
	h.indexes[item.(Item)] = len(h.items)
	h.items = append(h.items, item.(Item))
}

func (h *indexedHeap[Item]) Pop() any {
	count := len(h.items) - 1
	last := h.items[count]
	clear(h.items[count:])
	h.items = h.items[:count]
	delete(h.indexes, last)
	return last
}
