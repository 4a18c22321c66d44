package idle

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressRestartsEveryEnclosingTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancelOuter := WithTimeout(t.Context(), 2*time.Second)
		defer cancelOuter()
		inner, cancelInner := WithTimeout(outer, 3*time.Second)
		defer cancelInner()
		reader := NewReader(inner, strings.NewReader("12345"))
		startTime := time.Now()
		// The reads after the fifth return no byte.
		for inner.Err() == nil {
			time.Sleep(time.Second)
			_, _ = reader.Read(make([]byte, 1))
			synctest.Wait()
		}
		require.Equal(t, 7*time.Second, time.Since(startTime))
		require.ErrorIs(t, context.Cause(inner), context.DeadlineExceeded)
	})
}
