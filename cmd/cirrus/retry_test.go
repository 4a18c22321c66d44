package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestRetryOverloaded(t *testing.T) {
	const refusalCount = 5
	for name, test := range map[string]struct {
		refusal              error
		timeout              time.Duration
		expectedAttemptCount int
	}{
		"overload":   {protocol.NewOverloadError(time.Second, "busy"), time.Minute, refusalCount + 1},
		"deadline":   {protocol.NewOverloadError(time.Second, "busy"), 2500 * time.Millisecond, 3},
		"rate limit": {protocol.NewOverloadError(time.Minute, "limited"), time.Hour, 1},
		"quota":      {protocol.NewError(protocol.CodeOverQuota, "full"), time.Hour, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			_, err := retryOverloaded(t.Context(), time.Now().Add(test.timeout), func() (int, error) {
				attemptCount++
				if attemptCount <= refusalCount {
					return 0, test.refusal
				}
				return 0, nil
			})
			require.Equal(t, test.expectedAttemptCount, attemptCount, name)
			require.Equal(t, attemptCount > refusalCount, err == nil, name)
		})
	}
}
