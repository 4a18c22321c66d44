package erasure

// GetWriteFaultCount returns the number of nodes whose loss a new file on targetCount nodes must
// survive. During a migration, that is a minority of the larger membership.
func GetWriteFaultCount(targetCount, currentCount int) int {
	return min(targetCount-1, GetFaultCount(max(targetCount, currentCount)))
}

// GetMinWriteCount returns the fewest of targetCount nodes that acknowledge a write which survives the
// loss of faultCount. Exactly half are too few, because every two writes must have a node in common.
func GetMinWriteCount(targetCount, faultCount int) int {
	if 2*(faultCount+1) == targetCount {
		return faultCount + 2
	}
	return faultCount + 1
}
