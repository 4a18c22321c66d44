package tick

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitEndsAtASharedMultiple(t *testing.T) {
	for _, test := range []struct{ offset, interval, expected time.Duration }{
		{0, time.Second, time.Second},
		{400 * time.Millisecond, time.Second, time.Second},
		{900 * time.Millisecond, time.Second, 2 * time.Second},
		{time.Second, time.Minute, time.Minute + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			time.Sleep(test.offset)
			require.NoError(t, Wait(t.Context(), test.interval))
			require.Equal(t, test.expected, time.Since(startTime))
		})
	}
}
