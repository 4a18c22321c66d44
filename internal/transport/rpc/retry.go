package rpc

import (
	"context"
	"math/rand/v2"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// RetryTimeout bounds the retries of a call whose context has no deadline.
	RetryTimeout = 30 * time.Second

	minBackoff = 2 * time.Millisecond
	maxBackoff = 100 * time.Millisecond
)

// Sleep waits for duration, and returns the context's error if it ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// RetryTransient repeats attempt until it succeeds, is refused for a reason that is not
// transient, or times out. Once an attempt may have taken effect, a timeout or an overload is
// reported as an unknown outcome and never as a refusal.
func RetryTransient[Result any](ctx context.Context, attempt func(context.Context) (Result, error)) (Result, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(RetryTimeout)
	}
	var unknownOutcome error
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		result, err := attempt(ctx)
		code := protocol.GetCode(err)
		if code == protocol.CodeOutcomeUnknown {
			unknownOutcome = err
		}
		isUnresolved := unknownOutcome != nil && code == protocol.CodeOverloaded
		if !protocol.IsTransient(err) && !isUnresolved {
			return result, err
		}
		retryAfter := time.Duration(protocol.ConvertError(err).RetryAfterMs) * time.Millisecond
		delay := retryAfter + backoff/2 + rand.N(backoff/2)
		if delay > time.Until(deadline) || Sleep(ctx, delay) != nil {
			if unknownOutcome != nil {
				err = protocol.ConvertError(unknownOutcome)
			}
			return result, err
		}
	}
}

// GetOverloadDelay returns the retry time of an overload refusal, and whether err is one to wait out.
// A longer retry time than maxRetryAfter is a rate limit on the site, which the user should see.
func GetOverloadDelay(err error) (retryAfter time.Duration, isRetryable bool) {
	const maxRetryAfter = 2 * time.Second
	if protocol.GetCode(err) != protocol.CodeOverloaded {
		return 0, false
	}
	retryAfter = time.Duration(protocol.ConvertError(err).RetryAfterMs) * time.Millisecond
	return retryAfter, retryAfter <= maxRetryAfter
}
