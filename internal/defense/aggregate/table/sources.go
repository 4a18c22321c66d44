package table

const (
	// MaxVoteRowCount is the number of rows of one generator that a vote can use. Fewer rows add
	// sampling noise, which widens the spread of the votes, and with it what colluders can shift.
	MaxVoteRowCount = 200_000
	// revoteGrowthFactor limits a generator that publishes default batches to three votes.
	revoteGrowthFactor = 4
)

// NeedsNewVote reports whether a generator's vote on votedRowCount rows should be replaced, now
// that it has availableRowCount.
func NeedsNewVote(votedRowCount, availableRowCount int) bool {
	return votedRowCount < min(availableRowCount, MaxVoteRowCount) &&
		availableRowCount >= min(revoteGrowthFactor*votedRowCount, MaxVoteRowCount)
}
