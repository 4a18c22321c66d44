package protocol

// The conditions under which a consensus view is served. The ledger enforces them, so a change
// needs a new cluster version. journal/view-conditions.md has the harm at these limits.
const (
	// publishersPerColluder limits the colluders to a fifth of a model's votes.
	publishersPerColluder = 5
	// MinCoveragePercent is the least share of a table's active publishers that its model covers.
	MinCoveragePercent = 90
)

// GetMinPublisherCount returns the fewest publishers of a model that tolerates colluderCount.
func GetMinPublisherCount(colluderCount int) int {
	return publishersPerColluder * max(colluderCount, 1)
}

// IsWithdrawal reports whether e ends the consensus view of its table until the next model. It has
// the kind EntryModel, so that every copy of the log finds it in place of the withdrawn model.
func (e *Entry) IsWithdrawal() bool { return e.Kind == EntryModel && e.Reason != "" }

// HasModel reports whether e is an EntryModel with a file.
func (e *Entry) HasModel() bool { return e.Kind == EntryModel && !e.IsWithdrawal() }
