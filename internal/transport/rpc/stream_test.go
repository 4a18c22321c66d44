package rpc

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowBody fills each buffer at 10 kB/s, as the body of a chunked response does on such a link.
type slowBody struct{ ctx context.Context }

func (b slowBody) Read(buffer []byte) (int, error) {
	if err := Sleep(b.ctx, time.Duration(len(buffer))*time.Second/10_000); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func TestSlowStreamDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := io.ReadFull(
			streamReader{slowBody{ctx}, time.AfterFunc(streamReadTimeout, cancel)},
			make([]byte, 1<<20),
		)
		require.NoError(t, err)
	})
}
