package client

import (
	"context"
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/protocol"
)

// Error is a refusal by the exchange or by this client. Find it with errors.As.
type Error = protocol.Error

// Code classifies an Error. docs/reference/protocol.md lists the values.
type Code = protocol.Code

// The errors that a caller can act on. Test for them with errors.Is.
var (
	// ErrInvalid: an argument is wrong.
	ErrInvalid error = &Error{Code: protocol.CodeInvalid}
	// ErrNotFound: the version, table, site or entry does not exist.
	ErrNotFound error = &Error{Code: protocol.CodeNotFound}
	// ErrNotReady: the version has no consensus view of the table. A later version may.
	ErrNotReady error = &Error{Code: protocol.CodeNotReady}
	// ErrForbidden: the member is suspended, or its key is revoked.
	ErrForbidden error = &Error{Code: protocol.CodeForbidden}
	// ErrUnavailable: no node gave an answer in 30 seconds, or before the context's deadline.
	ErrUnavailable error = &Error{Code: protocol.CodeUnavailable}
	// ErrUnsupportedSchema: the table's schema is that of a later release. Other tables are unaffected.
	ErrUnsupportedSchema = errors.New("this release cannot read the schema; upgrade the client")
	// ErrVerification: a signature or a proof does not match, so the answer was forged or the pool was rolled back.
	ErrVerification = errors.New("verification failed")
)

func newVerificationError(cause error) error { return fmt.Errorf("%w: %w", ErrVerification, cause) }

// classifyFailure makes ErrUnavailable of every transient failure, because a read has no outcome to be unsure of.
func classifyFailure(err error) error {
	if !protocol.IsTransient(err) {
		return err
	}
	return protocol.NewError(protocol.CodeUnavailable, "%s", protocol.ConvertError(err).Message)
}

// classifyDeadline adds ErrUnavailable to a deadline that ended a wait outside runTransfer.
func classifyDeadline(err error) error {
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return errors.Join(protocol.NewError(protocol.CodeUnavailable, "no node answered before the deadline"), err)
}
