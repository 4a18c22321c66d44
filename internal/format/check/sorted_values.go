package check

import (
	"cmp"
	"slices"
)

// SortedValues is a multiset in ascending order.
type SortedValues[Value cmp.Ordered] []Value

// InsertValue adds one copy of value.
func (s *SortedValues[Value]) InsertValue(value Value) {
	index, _ := slices.BinarySearch(*s, value)
	*s = slices.Insert(*s, index, value)
}

// RemoveValue removes one copy of value, if there is any.
func (s *SortedValues[Value]) RemoveValue(value Value) {
	if index, isFound := slices.BinarySearch(*s, value); isFound {
		*s = slices.Delete(*s, index, index+1)
	}
}
