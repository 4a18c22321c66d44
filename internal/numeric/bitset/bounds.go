package bitset

// FindBounds returns the least and the greatest of values, which must not be empty.
func FindBounds[Value byte | uint16 | uint32](values []Value) (least, greatest Value) {
	var lanes [64]Value
	laneCount, reducedCount := findBoundsVector(&lanes, values)
	least, greatest = values[0], values[0]
	for _, part := range [...][]Value{lanes[:laneCount], values[reducedCount:]} {
		for _, value := range part {
			least, greatest = min(least, value), max(greatest, value)
		}
	}
	return least, greatest
}
