package protocol

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies a failed call. Every code except CodeOutcomeUnknown means that the call was
// refused and changed nothing.
type Code string

// The error codes.
const (
	CodeInvalid    Code = "invalid"
	CodeTooLarge   Code = "too_large"
	CodeForbidden  Code = "forbidden"
	CodeNotFound   Code = "not_found"
	CodeConflict   Code = "conflict"
	CodeOverBudget Code = "over_budget"
	CodeOverQuota  Code = "over_quota"
	// CodeStorageFull: too few storage nodes have free space.
	CodeStorageFull Code = "storage_full"
	// CodeUncharged: the release names a generator that the ledger has not charged.
	CodeUncharged Code = "uncharged"
	// CodeNotReady: the table lacks the validators, calibration or publishers for this call.
	CodeNotReady Code = "not_ready"
	// CodeOutdatedLayout: the attempt was aborted or its epoch has ended, so the file must be written again.
	CodeOutdatedLayout Code = "outdated_layout"
	// CodeOutdatedRequest: repeat the request with Error.OrderRevision in its RequestOrder.
	CodeOutdatedRequest Code = "outdated_request"
	// CodeOverloaded: retry after Error.RetryAfterMs.
	CodeOverloaded Code = "overloaded"
	// CodeNotLeader: retry at Error.Leader, or at any other coordinator if that is empty.
	CodeNotLeader   Code = "not_leader"
	CodeUnavailable Code = "unavailable"
	// CodeOutcomeUnknown: the call may have taken effect. Repeating it is safe.
	CodeOutcomeUnknown Code = "outcome_unknown"
)

// Error is a failure that a server reports to its caller.
type Error struct {
	Code         Code   `json:"code"`
	Message      string `json:"message"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`
	Leader       string `json:"leader,omitempty"`
	// IsRecoveryBlocked accompanies CodeNotLeader if the message names why no leader can be elected.
	IsRecoveryBlocked bool `json:"is_recovery_blocked,omitempty"`
	// IsConclusive accompanies IsRecoveryBlocked unless the cause is that too few nodes answer this coordinator, which
	// its own links may explain. AnswerCount is the number of nodes that answer it.
	IsConclusive bool `json:"is_conclusive,omitempty"`
	AnswerCount  int  `json:"answer_count,omitempty"`
	// IsShardMissing accompanies CodeUnavailable if the node's present disk lacks the shard, or has lost its sectors.
	IsShardMissing bool `json:"is_shard_missing,omitempty"`
	// IsOverShare accompanies CodeOverloaded if the site publishes more than its share of a lasting overload.
	IsOverShare bool `json:"is_over_share,omitempty"`
	// MinAttemptTimeMs accompanies CodeOutdatedLayout. The ledger commits no attempt with an earlier start time.
	MinAttemptTimeMs int64 `json:"min_attempt_time_ms,omitempty"`
	// OrderRevision accompanies CodeOutdatedRequest.
	OrderRevision string `json:"order_revision,omitempty"`
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// IsBetterInformedThan compares two coordinators' explanations of a missing leader. other may be nil.
func (e *Error) IsBetterInformedThan(other *Error) bool {
	switch {
	case other == nil:
		return true
	case e.IsRecoveryBlocked != other.IsRecoveryBlocked:
		return e.IsRecoveryBlocked
	case e.IsConclusive != other.IsConclusive:
		return e.IsConclusive
	}
	return e.AnswerCount > other.AnswerCount
}

// NewOverloadError returns a refusal that carries a retry time.
func NewOverloadError(retryAfter time.Duration, format string, arguments ...any) *Error {
	refusal := NewError(CodeOverloaded, format, arguments...)
	refusal.RetryAfterMs = max(1, retryAfter.Milliseconds())
	return refusal
}

// NewRefusedRetryError replaces a refusal that says nothing about an earlier attempt with an unknown outcome.
func NewRefusedRetryError(refusal error) *Error {
	return NewError(
		CodeOutcomeUnknown,
		"an earlier attempt may have succeeded, or may still, and its retry was refused: %s",
		ConvertError(refusal).Message,
	)
}

// ConvertRetryRefusal returns what to report for err, the result of a registration whose earlier attempt has
// an unknown outcome. Only a refusal that no later state lifts holds for that attempt too.
func ConvertRetryRefusal(err error) error {
	switch GetCode(err) {
	case "", CodeOutcomeUnknown, CodeInvalid, CodeTooLarge, CodeConflict, CodeOutdatedLayout:
		return err
	default:
		return NewRefusedRetryError(err)
	}
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

// ConvertError returns the Error in the chain of a non-nil err. Any other error, such as a
// timeout, has an unknown outcome.
func ConvertError(err error) *Error {
	if protocolError, isFound := errors.AsType[*Error](err); isFound {
		return protocolError
	}
	return &Error{Code: CodeOutcomeUnknown, Message: err.Error()}
}

// GetCode returns the code of err, or "" if err is nil.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	return ConvertError(err).Code
}

// IsTransient reports whether an immediate retry, possibly at another node, may succeed.
func IsTransient(err error) bool {
	code := GetCode(err)
	return code == CodeNotLeader || code == CodeUnavailable || code == CodeOutcomeUnknown
}
