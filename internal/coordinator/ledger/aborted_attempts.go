package ledger

import (
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// Nodes delete only the shards of aborted attempts, and none of those can be committed, so garbage collection
// cannot race with a delayed registration. Clocks only decide when the records go; see journal/storage-retention.md.

const (
	// abortRetention exceeds the duration of any write, and the skew of clocks that TLS accepts.
	abortRetention = 7 * 24 * time.Hour
	// maxExpiredAbortCount bounds the records that one command deletes, beyond the number that it adds.
	maxExpiredAbortCount = 1024
)

var (
	// abortedAttempts is keyed by attempt ID, and so ordered by start time.
	abortedAttempts = newCollection[bool]("aborted")
	// minAttemptTime only rises. Each uncommitted attempt with an earlier start time is aborted without a record.
	minAttemptTime = newSingleton[int64]("min-attempt-time")
)

// checkNotAborted refuses an attempt whose shards may have been deleted.
func checkNotAborted(store kv.Reader, attempt protocol.Attempt) error {
	_, isAborted := abortedAttempts.get(store, string(attempt.AttemptID[:]))
	minTimeMs := minAttemptTime.get(store)
	if !isAborted && (attempt.AttemptID.GetStartTimeMs() >= minTimeMs || isCommitted(store, attempt)) {
		return nil
	}
	refusal := protocol.NewError(protocol.CodeOutdatedLayout, "attempt %s was aborted", attempt.AttemptID)
	refusal.MinAttemptTimeMs = minTimeMs
	return refusal
}

// AbortAttempts permanently aborts each attempt that is not its file's committed layout.
type AbortAttempts []protocol.Attempt

func (c AbortAttempts) apply(tx *transaction) (response protocol.AbortResponse, err error) {
	var newestTimeMs int64
	for _, attempt := range c {
		if !isCommitted(tx, attempt) {
			abortedAttempts.set(tx, string(attempt.AttemptID[:]), true)
			response.Aborted = append(response.Aborted, attempt)
		}
		// The clocks of the node and the leader must agree. That also excludes an ID that is wholly random.
		timeMs := attempt.AttemptID.GetStartTimeMs()
		if timeMs <= tx.timeMs && tx.timeMs-timeMs < abortRetention.Milliseconds() {
			newestTimeMs = max(newestTimeMs, timeMs)
		}
	}
	if HasClusterVersion(tx, protocol.ClusterVersion5) {
		tx.expireAborts(newestTimeMs-abortRetention.Milliseconds(), maxExpiredAbortCount+len(c))
	}
	response.MinAttemptTimeMs = minAttemptTime.get(tx)
	return response, nil
}

// expireAborts raises minAttemptTime to minTimeMs, and deletes up to maxCount of the records that it covers.
func (tx *transaction) expireAborts(minTimeMs int64, maxCount int) {
	if minTimeMs > minAttemptTime.get(tx) {
		minAttemptTime.set(tx, minTimeMs)
	}
	minTimeMs = minAttemptTime.get(tx)
	var expiredKeys []string
	for key := range abortedAttempts.scan(tx, "") {
		if protocol.AttemptID([]byte(key)).GetStartTimeMs() >= minTimeMs || len(expiredKeys) == maxCount {
			break
		}
		expiredKeys = append(expiredKeys, key)
	}
	for _, key := range expiredKeys {
		abortedAttempts.delete(tx, key)
	}
}
