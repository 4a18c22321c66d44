package main

import (
	"context"
	"errors"
	"time"

	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// agentTimeout covers the time that 'site run' takes to start, or to fetch a new table's schema.
const agentTimeout = 3 * time.Second

// retryUntilTimeout repeats attempt while its error is retryable, and returns its last outcome.
func retryUntilTimeout[Result any](
	ctx context.Context,
	timeout time.Duration,
	isRetryable func(error) bool,
	attempt func() (Result, error),
) (result Result, err error) {
	_, _ = rpc.PollUntil(ctx, timeout, func() bool {
		result, err = attempt()
		return err == nil || !isRetryable(err)
	})
	return result, err
}

// retryOverloaded repeats attempt after the retry time of each overload refusal, until deadline.
func retryOverloaded[Result any](
	ctx context.Context,
	deadline time.Time,
	attempt func() (Result, error),
) (Result, error) {
	for {
		result, err := attempt()
		retryAfter, isRetryable := rpc.GetOverloadDelay(err)
		if !isRetryable || retryAfter > time.Until(deadline) || rpc.Sleep(ctx, retryAfter) != nil {
			return result, err
		}
	}
}

// waitForAgent lets a command directly follow 'site run &' or 'systemctl start'. It reports no
// error, because the caller's own request to the agent does.
func waitForAgent(ctx context.Context, site *state.Site) agent.Control {
	ctx, cancel := context.WithTimeout(ctx, agentTimeout)
	defer cancel()
	control := agent.Control{Directory: site.Directory()}
	isNotRunning := func(err error) bool { return errors.Is(err, agent.ErrNotRunning) }
	_, _ = retryUntilTimeout(
		ctx,
		agentTimeout,
		isNotRunning,
		func() (egress.Mode, error) { return control.ApplyMode(ctx) },
	)
	return control
}
