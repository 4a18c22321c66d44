package dp

// limitSteepness is the log odds that a count of zero stays within its limit.
const limitSteepness = 30

// ExceedsLimit compares count with a positive limit at random: the log odds of true are
// 30·(count/limit − 1). Changing count by 1 changes the probability of either result by a factor of
// at most exp(30/limit). No Accountant records that loss; see journal/input-gate.md.
func ExceedsLimit(count, limit int) bool {
	source, distance := newSampler(), uint64(max(count-limit, limit-count))
	// Each round returns the exact result with weight 1, and its opposite with weight exp(−|log odds|).
	for source.drawBernoulli(1, 2) {
		if source.drawExpBernoulli(limitSteepness*distance, uint64(limit)) {
			return count <= limit
		}
	}
	return count > limit
}
