package erasure

// GetWriteFaultCount returns the number of nodes whose loss a new file on targetCount nodes must
// survive. During a migration, that is a minority of the larger membership.
func GetWriteFaultCount(targetCount, currentCount int) int {
	return min(targetCount-1, GetFaultCount(max(targetCount, currentCount)))
}
