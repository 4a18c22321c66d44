package ledger

import (
	"fmt"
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
	// PrecedingRestoreIDs identifies the restores in the history of the request.
	PrecedingRestoreIDs []int64 `cbor:",omitempty"`
	// Issuer sent Command after AccessChangeCount accessChanges, including those of superseded restores.
	Issuer            operatorKey
	AccessChangeCount int `cbor:",omitempty"`

	// accessChanges is set by ListLimitsRequests, and is not stored.
	accessChanges []accessChange
}

func (r LimitsRequest) isEqual(other LimitsRequest) bool {
	return r.Command == other.Command && r.TimeMs == other.TimeMs
}

// followsLastRestore reports that the history of the request has the last restore of store, if any. Otherwise
// either may be the later one: a restore's ID comes from the clock of its host.
func (r LimitsRequest) followsLastRestore(store kv.Reader) bool {
	restoreID := alliance.get(store).RestoreID
	return restoreID == 0 || slices.Contains(r.PrecedingRestoreIDs, restoreID)
}

func (tx *transaction) recordLimitsRequest(command SetLimits) {
	if isRecordingRequests(tx) {
		restoreIDs := append(earlierRestoreIDs.get(tx), alliance.get(tx).RestoreID)
		limitsRequests.set(tx, append(limitsRequests.get(tx), LimitsRequest{
			Command: command, TimeMs: tx.timeMs, PrecedingRestoreIDs: restoreIDs,
			Issuer: tx.getActorKey(), AccessChangeCount: len(DescribeSupersededRestore(tx).AccessChanges),
		}))
	}
}

// ListLimitsRequests returns the requests of every restore in the history of store, oldest first.
func ListLimitsRequests(store kv.Reader) []LimitsRequest {
	requests, changes := slices.Clone(limitsRequests.get(store)), DescribeSupersededRestore(store).AccessChanges
	for index, request := range requests {
		// A restore after Resume discards the changes, but not the requests.
		requests[index].accessChanges = changes[:min(request.AccessChangeCount, len(changes))]
	}
	return requests
}

// ListSitesWithUnorderedLimits returns the site of each request that RepeatLimitsRequests may apply only in part.
func ListSitesWithUnorderedLimits(store kv.Reader, requests []LimitsRequest) (sites []string) {
	for _, request := range subtractRequests(requests, limitsRequests.get(store)) {
		if !request.followsLastRestore(store) {
			sites = append(sites, request.Command.Site)
		}
	}
	return sites
}

func subtractRequests(requests, excluded []LimitsRequest) []LimitsRequest {
	return slices.DeleteFunc(slices.Clone(requests), func(request LimitsRequest) bool {
		return slices.ContainsFunc(excluded, request.isEqual)
	})
}

// clampLimits returns a command that raises no limit of store, and changes no quota that ownRequests set.
func clampLimits(store kv.Reader, command SetLimits, ownRequests []LimitsRequest) SetLimits {
	account, _ := accounts.get(store, command.Site) // SetLimits refuses an unknown site.
	command.Cap.MicroEpsilon = min(command.Cap.MicroEpsilon, account.Cap.MicroEpsilon)
	command.Cap.PicoDelta = min(command.Cap.PicoDelta, account.Cap.PicoDelta)
	command.QuotaBytes = min(command.QuotaBytes, account.QuotaBytes)
	for _, own := range ownRequests {
		if own.Command.Site == command.Site && own.Command.QuotaBytes != 0 {
			command.QuotaBytes = 0
		}
	}
	return command
}

// RepeatLimitsRequests precedes BeginRestore on a state that replaces the one which listed requests. It applies
// those that store lacks, and returns the errors of the refused ones. It clamps those that may precede the last
// restore of store, because a site cannot take back what it spends under an outdated cap. A request whose Issuer
// store does not authorize raises no limit either.
func RepeatLimitsRequests(store kv.ReadWriter, timeMs int64, requests []LimitsRequest) (refusals []error) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	recorded := limitsRequests.get(tx)
	missing, ownRequests := subtractRequests(requests, recorded), subtractRequests(recorded, requests)
	// All are clamped before any applies, so that a request can raise a limit that its predecessor lowered.
	commands := make([]SetLimits, len(missing))
	for index, request := range missing {
		commands[index] = request.Command
		if !request.followsLastRestore(tx) {
			commands[index] = clampLimits(tx, request.Command, ownRequests)
		}
	}
	for index, request := range missing {
		if !replayAccessChanges(tx, request.accessChanges).isAuthorized(request.Issuer) {
			if clamped := clampLimits(tx, commands[index], nil); clamped != commands[index] {
				commands[index] = clamped
				refusals = append(refusals, fmt.Errorf("%s raised a limit of %s with a key that is not authorized",
					request.Issuer.Name, clamped.Site))
			}
		}
		if _, err := commands[index].apply(tx); err != nil {
			refusals = append(refusals, err)
		}
		// This replaces any record of apply, because the next archive must get the request with its first time.
		recorded = append(recorded, request)
		limitsRequests.set(tx, recorded)
	}
	return refusals
}
