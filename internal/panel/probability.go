package panel

import (
	"math/big"

	lru "github.com/hashicorp/golang-lru/v2"
)

// captureOdds is the reciprocal of the tolerated probability that colluders fill a quorum.
const captureOdds = 1_000_000_000

// hypergeometric is the distribution of the number of colluders among the invited validators.
type hypergeometric struct{ validatorCount, colluderCount, invitedCount int }

// The constructor fails only for a size that is not positive.
var safeCountCache, _ = lru.New[hypergeometric, int](4096)

// getSafeCount returns the smallest count that the distribution reaches with a probability
// below 1/captureOdds.
func (h hypergeometric) getSafeCount() int {
	count, isCached := safeCountCache.Get(h)
	if !isCached {
		count = h.computeSafeCount()
		safeCountCache.Add(h, count)
	}
	return count
}

// computeSafeCount sums the upper tail in exact integers, so that every replica agrees.
func (h hypergeometric) computeSafeCount() int {
	total := int64(h.validatorCount)
	colluders := min(int64(h.colluderCount), total)
	invited := min(int64(h.invitedCount), total)
	honest := total - colluders
	allDraws := new(big.Int).Binomial(total, invited)

	count := min(colluders, invited)
	// term is captureOdds times the number of draws with exactly count colluders.
	term := new(big.Int).Binomial(colluders, count)
	term.Mul(term, new(big.Int).Binomial(honest, invited-count)).Mul(term, big.NewInt(captureOdds))
	for tail := new(big.Int); tail.Add(tail, term).Cmp(allDraws) < 0; count-- {
		term.Mul(term, big.NewInt(count*(honest-invited+count)))
		term.Quo(term, big.NewInt((colluders-count+1)*(invited-count+1)))
	}
	return int(count) + 1
}
