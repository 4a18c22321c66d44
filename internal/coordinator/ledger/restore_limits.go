package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
)

// limitsRequests outlasts Resume, so that no request is repeated on a state that has since overridden it.
var limitsRequests = newSingleton[[]LimitsRequest]("restore-limits-requests")

// earlierRestoreIDs identifies the restores before the last one. It is written outside the log.
var earlierRestoreIDs = newSingleton[[]int64]("earlier-restore-ids")

// LimitsRequest is a SetLimits that succeeded during a restore. TimeMs distinguishes equal commands.
type LimitsRequest struct {
	Command SetLimits
	TimeMs  int64
	// PrecedingRestoreIDs identifies the restores that preceded the request, but whose IDs exceed TimeMs.
	PrecedingRestoreIDs []int64 `cbor:",omitempty"`
}

func (r LimitsRequest) isEqual(other LimitsRequest) bool {
	return r.Command == other.Command && r.TimeMs == other.TimeMs
}

// precedesRestore relies on the clocks only if the history of the request lacks restoreID.
func (r LimitsRequest) precedesRestore(restoreID int64) bool {
	return r.TimeMs < restoreID && !slices.Contains(r.PrecedingRestoreIDs, restoreID)
}

func (tx *transaction) recordLimitsRequest(command SetLimits) {
	if isRecordingRequests(tx) {
		restoreIDs := append(earlierRestoreIDs.get(tx), alliance.get(tx).RestoreID)
		restoreIDs = slices.DeleteFunc(restoreIDs, func(restoreID int64) bool { return restoreID <= tx.timeMs })
		limitsRequests.set(tx, append(limitsRequests.get(tx), LimitsRequest{command, tx.timeMs, restoreIDs}))
	}
}

// ListLimitsRequests returns the requests of every restore in the history of store, oldest first.
func ListLimitsRequests(store kv.Reader) []LimitsRequest { return limitsRequests.get(store) }

// RepeatLimitsRequests precedes BeginRestore on a state that replaces the one which listed requests. It applies
// those that store lacks, unless its last restore is later, and returns the errors of the refused ones.
func RepeatLimitsRequests(store kv.ReadWriter, timeMs int64, requests []LimitsRequest) (refusals []error) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	known := limitsRequests.get(tx)
	recorded := slices.Clone(known)
	for _, request := range requests {
		if slices.ContainsFunc(known, request.isEqual) || request.precedesRestore(alliance.get(tx).RestoreID) {
			continue
		}
		if _, err := request.Command.apply(tx); err != nil {
			refusals = append(refusals, err)
		}
		// This replaces any record of apply, because the next archive must get the request with its first time.
		recorded = append(recorded, request)
		limitsRequests.set(tx, recorded)
	}
	return refusals
}
